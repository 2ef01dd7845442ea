package rpc

import (
	"bytes"
	"context"
	"sync"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/frame"
)

// SendStream is a grpc.ClientStream or a grpc.ServerStream.
type SendStream interface {
	Context() context.Context
	SendMsg(message any) error
}

// Sender sends encoded messages on a stream without ever blocking. Its caller bounds the memory with IsWritable. It is
// safe for concurrent use, and replaces the stream's SendMsg.
type Sender struct {
	onWritable func()
	// framed is nil for a stream of gRPC alone, which has fallback instead.
	framed   *framedStream
	fallback *queuedSender
}

// NewSender returns the Sender of stream. onWritable, which may be nil, is as in IsWritable.
func NewSender(stream SendStream, onWritable func()) *Sender {
	var key any = clientStreamKey{}
	if _, isServer := stream.(grpc.ServerStream); isServer {
		key = serverStreamKey{}
	}
	s := &Sender{onWritable: onWritable}
	if s.framed, _ = stream.Context().Value(key).(*framedStream); s.framed == nil {
		s.fallback = &queuedSender{stream: stream}
	}
	return s
}

// Send sends the concatenation of parts as one message, and does not refer to them afterwards. It fails
// once the stream has ended.
func (s *Sender) Send(parts ...[]byte) error { return s.sendMessage(parts, true) }

// Enqueue is Send for a message that may wait for Flush, so that several share one write to the socket.
func (s *Sender) Enqueue(parts ...[]byte) error { return s.sendMessage(parts, false) }

func (s *Sender) sendMessage(parts [][]byte, isFlushed bool) error {
	if s.framed == nil {
		return s.fallback.queueMessage(bytes.Join(parts, nil))
	}
	s.framed.prepareSend()
	if err := s.framed.channel.Send(parts, isFlushed); err != nil {
		return s.framed.convertSendError(err)
	}
	return nil
}

// Flush writes the enqueued messages of all streams of the connection.
func (s *Sender) Flush() {
	if s.framed != nil {
		s.framed.channel.Flush()
	}
}

// GetUnsentBytes returns the size of the messages that wait for the receiver or the network.
func (s *Sender) GetUnsentBytes() int {
	if s.framed == nil {
		return s.fallback.getUnsentBytes()
	}
	return s.framed.channel.GetUnsentBytes()
}

// IsWritable reports whether fewer than frame.MaxWritableBytes are unsent. After it has returned false, onWritable runs
// once when that changes or the stream ends. It runs on another goroutine, and must not block.
func (s *Sender) IsWritable() bool {
	if s.framed == nil {
		return s.fallback.notifyWhenWritable(s.onWritable)
	}
	return s.framed.channel.IsWritable() || s.framed.channel.NotifyWhenWritable(s.onWritable)
}

// queuedSender calls a blocking SendMsg on a goroutine that runs while it has messages.
type queuedSender struct {
	stream SendStream

	mutex sync.Mutex // Guards the fields below.
	// messages begins with the one that is being sent.
	messages    []Raw
	unsentBytes int
	onWritable  func()
	err         error
}

func (s *queuedSender) queueMessage(message Raw) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	s.messages, s.unsentBytes = append(s.messages, message), s.unsentBytes+len(message)+1
	if len(s.messages) == 1 {
		go s.sendMessages(message)
	}
	return nil
}

func (s *queuedSender) sendMessages(next Raw) {
	for hasNext := true; hasNext; {
		err := s.stream.SendMsg(next)
		var onWritable func()
		s.mutex.Lock()
		s.messages[0], s.messages, s.unsentBytes = nil, s.messages[1:], s.unsentBytes-len(next)-1
		if err != nil {
			s.messages, s.unsentBytes, s.err = nil, 0, err
		}
		if s.unsentBytes < frame.MaxWritableBytes {
			onWritable, s.onWritable = s.onWritable, nil
		}
		if hasNext = len(s.messages) > 0; hasNext {
			next = s.messages[0]
		}
		s.mutex.Unlock()
		if onWritable != nil {
			onWritable()
		}
	}
}

func (s *queuedSender) getUnsentBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsentBytes
}

func (s *queuedSender) notifyWhenWritable(callback func()) (isWritable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isWritable = s.unsentBytes < frame.MaxWritableBytes
	if !isWritable {
		s.onWritable = callback
	}
	return isWritable
}
