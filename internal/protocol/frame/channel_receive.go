package frame

import (
	"cmp"
	"encoding/binary"
	"io"
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
)

const (
	// maxInlineBytes is the largest message whose handler runs on the connection's reader.
	maxInlineBytes = 256 << 10
	// maxUnreservedBytes is what a channel may hold without its Account. It is no more than the stream itself takes.
	maxUnreservedBytes = 32 << 10
	// messageOverheadBytes estimates a receivedMessage in a queue that has grown.
	messageOverheadBytes = 96
)

type receivedMessage struct {
	data          []byte
	reservedBytes int
}

// startReceiving accepts a server's channel.
func (c *Channel) startReceiving() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	early := c.early
	c.early, c.isReceiving = nil, true
	c.parseMessages(early)
	c.addReceiveCredit(WindowBytes - earlyBytes)
}

// receiveBytes takes a part of the payload of a Data frame.
func (c *Channel) receiveBytes(data []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(data) > c.receiveCredit {
		return newMalformedError("channel %d got %d bytes with a credit of %d", c.id, len(data), c.receiveCredit)
	}
	c.receiveCredit -= len(data)
	if !c.isReceiving {
		c.early = append(c.early, data...)
		return nil
	}
	c.parseMessages(data)
	c.grantCredit(WindowBytes / 4)
	return nil
}

// grantCredit restores the peer's credit, less what the receiver has not taken, if that adds minBytes. So only a message
// with no other before it can exceed the window. It requires the mutex, as do the functions below up to Receive.
func (c *Channel) grantCredit(minBytes int) {
	byteCount := WindowBytes - c.receiveCredit
	if len(c.received) > 0 {
		byteCount -= c.queuedBytes + len(c.incomplete.data)
	}
	if byteCount >= minBytes && c.receiveErr == nil {
		c.addReceiveCredit(byteCount)
	}
}

func (c *Channel) addReceiveCredit(byteCount int) {
	c.receiveCredit += byteCount
	c.connection.writer.writeControl(typeCredit, c.id, byteCount)
}

func (c *Channel) parseMessages(data []byte) {
	for len(data) > 0 && c.receiveErr == nil {
		if c.missingBytes > 0 {
			data = c.continueMessage(data)
			continue
		}
		byteCount := copy(c.size[c.sizeCount:], data)
		data, c.sizeCount = data[byteCount:], (c.sizeCount+byteCount)%sizeBytes
		if c.sizeCount == 0 {
			data = c.beginMessage(binary.BigEndian.Uint32(c.size[:]), data)
		}
	}
}

// beginMessage returns the rest of data, as does continueMessage.
func (c *Channel) beginMessage(size uint32, data []byte) []byte {
	byteCount := int(min(size, math.MaxInt32))
	switch {
	case size == endMarker:
		c.endReceiving(io.EOF)
		return nil
	case byteCount > MaxMessageBytes:
		c.endReceiving(&SizeError{byteCount})
		return nil
	case byteCount <= len(data) && c.isHandlerIdle():
		c.callHandler(data[:byteCount:byteCount])
		return data[byteCount:]
	}
	memoryBytes, reservedBytes := byteCount+messageOverheadBytes, 0
	if c.account != nil && c.heldBytes+memoryBytes > maxUnreservedBytes {
		if err := c.account.ReserveReceive(memoryBytes, c.heldBytes+memoryBytes); err != nil {
			c.endReceiving(err)
			return nil
		}
		reservedBytes = memoryBytes
	}
	c.heldBytes += memoryBytes
	c.incomplete, c.missingBytes = receivedMessage{recycle.TakeBuffer(byteCount), reservedBytes}, byteCount
	return c.continueMessage(data)
}

func (c *Channel) continueMessage(data []byte) []byte {
	byteCount := min(c.missingBytes, len(data))
	c.incomplete.data, c.missingBytes = append(c.incomplete.data, data[:byteCount]...), c.missingBytes-byteCount
	if c.missingBytes > 0 {
		return nil
	}
	message := c.incomplete
	c.incomplete = receivedMessage{}
	if len(message.data) <= maxInlineBytes && c.isHandlerIdle() {
		c.releaseMessage(message, len(message.data))
		c.callHandler(message.data)
		recycle.RecycleBuffer(message.data)
	} else {
		c.received, c.queuedBytes = append(c.received, message), c.queuedBytes+sizeBytes+len(message.data)
		c.arrived.Signal()
	}
	return data[byteCount:]
}

// isPaused is a server's backpressure: a client that does not read its responses gets no further ones.
func (c *Channel) isPaused() bool { return c.connection.role == Server && !c.IsWritable() }

func (c *Channel) isHandlerIdle() bool {
	return c.handler != nil && !c.isDelivering && len(c.received) == 0 && !c.isPaused()
}

// callHandler releases the mutex meanwhile.
func (c *Channel) callHandler(message []byte) {
	handler := c.handler
	c.isDelivering = true
	c.mutex.Unlock()
	err := handler(message)
	c.mutex.Lock()
	c.isDelivering = false
	if err != nil {
		c.receiveErr = nil
		c.discardReceived(err)
	} else if c.receiveErr != nil {
		c.arrived.Signal()
	}
}

func (c *Channel) releaseMessage(message receivedMessage, byteCount int) {
	c.heldBytes -= byteCount + messageOverheadBytes
	if message.reservedBytes > 0 {
		c.account.ReleaseReceive(message.reservedBytes)
	}
}

func (c *Channel) takeMessage() []byte {
	message := c.received[0]
	c.received[0] = receivedMessage{}
	if len(c.received) == 1 {
		c.received = c.received[:0]
	} else {
		c.received = c.received[1:]
	}
	c.queuedBytes -= sizeBytes + len(message.data)
	c.releaseMessage(message, len(message.data))
	c.grantCredit(WindowBytes / 4)
	return message.data
}

// endReceiving makes err follow the complete messages, unless another error does.
func (c *Channel) endReceiving(err error) {
	if c.missingBytes > 0 {
		c.releaseMessage(c.incomplete, len(c.incomplete.data)+c.missingBytes)
		c.incomplete, c.missingBytes = receivedMessage{}, 0
	}
	c.receiveErr = cmp.Or(c.receiveErr, err)
	c.arrived.Signal()
}

func (c *Channel) discardReceived(err error) {
	if len(c.received) > 0 {
		c.receiveErr = err // An earlier io.EOF would hide the loss.
	}
	c.endReceiving(err)
	for len(c.received) > 0 {
		c.takeMessage()
	}
}

// Receive waits for the next message, which the caller then owns.
func (c *Channel) Receive() ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.received) == 0 {
		if c.receiveErr != nil {
			return nil, c.receiveErr
		}
		c.arrived.Wait()
	}
	return c.takeMessage(), nil
}

// ReceiveEach passes each message to handler, until handler or the channel fails. The calls are serial, and most
// are made by the connection's reader. handler must not block, and must not use message after it returns.
func (c *Channel) ReceiveEach(handler func(message []byte) error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handler = handler
	for c.isDelivering || len(c.received) > 0 || c.receiveErr == nil {
		if c.isDelivering || len(c.received) == 0 || c.isPaused() {
			c.arrived.Wait()
			continue
		}
		message := c.takeMessage()
		c.callHandler(message)
		recycle.RecycleBuffer(message)
	}
	c.handler = nil
	return c.receiveErr
}

func (c *Channel) resumeDelivery() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.arrived.Signal()
}
