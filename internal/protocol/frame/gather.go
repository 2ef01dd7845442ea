package frame

import "sync"

const (
	// maxGatherFrameCount bounds the time for which one write holds the connection.
	maxGatherFrameCount = 8
	// maxGatherPartCount excludes messages whose parts are cheaper to copy than to list.
	maxGatherPartCount = 32
)

// gatherList describes Data frames whose payload stays in the parts of a message.
type gatherList struct {
	headers [maxGatherFrameCount][headerBytes + sizeBytes]byte
	pieces  [][]byte
}

var gatherListPool = sync.Pool{New: func() any { return new(gatherList) }}

// canGather reports whether message is large, and the kernel can take it from where it is. It requires writer.mutex.
func (c *Channel) canGather(message *unsentMessage) bool {
	return min(message.byteCount, c.sendCredit) > batchBytes && len(message.parts) <= maxGatherPartCount && c.connection.isDirect() && c.connection.writer.err == nil
}

// writeGathered writes several frames of message with one system call. It copies only the rest of the frame in which the
// kernel stops. It requires writer.mutex, and a writer without output or backlog.
func (c *Channel) writeGathered(message *unsentMessage) {
	w, list := &c.connection.writer, gatherListPool.Get().(*gatherList)
	listed, totalBytes := *message, min(message.byteCount, c.sendCredit, maxGatherFrameCount*batchBytes)
	for offset := 0; offset < totalBytes; offset += batchBytes {
		payloadBytes := min(totalBytes-offset, batchBytes)
		head := appendHeader(list.headers[offset/batchBytes][:0], header{payloadBytes: payloadBytes, frameType: typeData, channelID: c.id})
		head, payloadBytes = listed.moveSize(head, payloadBytes)
		list.pieces = append(list.pieces, head)
		for payloadBytes > 0 {
			piece := listed.takePiece(payloadBytes)
			list.pieces, payloadBytes = append(list.pieces, piece), payloadBytes-len(piece)
		}
	}
	writtenBytes, err := c.connection.socket.descriptor.writePieces(list.pieces)
	clear(list.pieces)
	list.pieces = list.pieces[:0]
	gatherListPool.Put(list)
	if err != nil {
		w.failLocked(err)
	}
	frameCount := (totalBytes + batchBytes - 1) / batchBytes
	if writtenBytes == totalBytes+frameCount*headerBytes {
		*message, c.sendCredit = listed, c.sendCredit-totalBytes
		return
	}
	sentBytes := writtenBytes / (headerBytes + batchBytes) * batchBytes
	message.skipBytes(sentBytes)
	c.sendCredit -= sentBytes
	c.appendData(message, batchBytes)
	w.output = w.output[:copy(w.output, w.output[writtenBytes%(headerBytes+batchBytes):])]
	w.flushOutput()
}
