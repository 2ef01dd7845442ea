package client

import (
	"maps"
	"net"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	// minUploadStepBytes exceeds what pings and window updates send while a stream is blocked.
	minUploadStepBytes = 2 << 10
	// minBacklogBytes exceeds what small writes have in flight. The kernel of a paused node acknowledges those too.
	minBacklogBytes = 16 << 10
	// presumedUploadBytesPerSecond is the first estimate for an upload whose progress cannot be observed.
	presumedUploadBytesPerSecond = 64 << 10
)

// uploadProgress estimates from the connection's acknowledged bytes how much of a stream's writes has reached the node. Other
// traffic on the connection makes it overestimate, so it never delays a timeout for longer than an upload takes.
type uploadProgress struct {
	sentBytes, uploadedBytes uint64
	// backlogEndBytes is sentBytes as of the last step that left a backlog.
	backlogEndBytes uint64
	// acknowledgedBytes is the connection's count at the last step, and advancedAt the time of that step.
	acknowledgedBytes uint64
	advancedAt        time.Duration
	// socketEndBytes is the connection's count at which the socket's last backlog has arrived.
	socketEndBytes uint64
	// The upload counts as advancing, without evidence, until presumedEndAt or an answer to the write that ends at presumedEndBytes.
	presumedEndAt    time.Duration
	presumedEndBytes uint64
}

// presumeUpload gives a large batch time for an upload that the socket does not show: outside Linux, or in a proxy's buffer. The latter
// is assumed once an attempt got no response. Each further such attempt doubles the time, so that a write fits any link in the end.
func (p *uploadProgress) presumeUpload(byteCount, unansweredCount int, now time.Duration) {
	attemptCount := unansweredCount
	if p.acknowledgedBytes == 0 {
		attemptCount++
	}
	if attemptCount > 0 && byteCount >= minBacklogBytes {
		uploadTime := time.Duration(byteCount) * time.Second / presumedUploadBytesPerSecond
		p.presumedEndAt, p.presumedEndBytes = max(p.presumedEndAt, now+uploadTime<<min(attemptCount-1, 8)), p.sentBytes
	}
}

func (p *uploadProgress) recordAnswer(uploadEndBytes uint64) {
	if uploadEndBytes >= p.presumedEndBytes {
		p.presumedEndAt = 0
	}
}

// advanceByPresumption reports whether the time that presumeUpload gave has yet to end, and then counts as a step.
func (p *uploadProgress) advanceByPresumption(now time.Duration) bool {
	if now < p.presumedEndAt {
		p.advancedAt = now
	}
	return now < p.presumedEndAt
}

// isPending reports whether a backlog of writes is on its way, down to its last bytes.
func (p *uploadProgress) isPending() bool {
	return p.uploadedBytes < p.backlogEndBytes || p.sentBytes-p.uploadedBytes >= minBacklogBytes
}

// recordSentBytes adds a write. One that begins a backlog gets no credit for the connection's earlier traffic.
func (p *uploadProgress) recordSentBytes(byteCount uint64, getSocket func() net.Conn) {
	if !p.isPending() && p.sentBytes+byteCount-p.uploadedBytes >= minBacklogBytes {
		p.creditAcknowledgedBytes(max(p.acknowledgedBytes, rpc.GetAcknowledgedBytes(getSocket())))
	}
	p.sentBytes += byteCount
}

func (p *uploadProgress) creditAcknowledgedBytes(byteCount uint64) {
	p.uploadedBytes = min(p.sentBytes, p.uploadedBytes+byteCount-p.acknowledgedBytes)
	p.acknowledgedBytes = byteCount
}

// recordAcknowledgedBytes reports whether a backlog has advanced, and is not at its end. After the socket's own backlog,
// the writes wait for the node's flow control and not for the network, and the acknowledged bytes are those of other requests.
func (p *uploadProgress) recordAcknowledgedBytes(byteCount, socketBacklogBytes uint64, now time.Duration) (hasAdvanced bool) {
	if byteCount < p.acknowledgedBytes+minUploadStepBytes {
		return false
	}
	p.creditAcknowledgedBytes(byteCount)
	if socketBacklogBytes > 0 {
		p.socketEndBytes = byteCount + socketBacklogBytes
	}
	if byteCount > p.socketEndBytes {
		return false
	}
	p.advancedAt = now
	if p.sentBytes-p.uploadedBytes >= minBacklogBytes {
		p.backlogEndBytes = p.sentBytes
	}
	return p.isPending()
}

// isUploadingTo reports whether an upload to address has advanced within the silence limit.
func (c *cluster) isUploadingTo(address string, now time.Duration) bool {
	c.mutex.RLock()
	nodes := slices.Collect(maps.Values(c.nodes))
	c.mutex.RUnlock()
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.address == address && n.isUploading(now) })
}

func (n *node) isUploading(now time.Duration) bool {
	advancedAt := time.Duration(n.uploadAdvancedAt.Load())
	if advancedAt != 0 && now-advancedAt < (exchangeSilenceTicks-1)*monitorInterval {
		return true
	}
	// A pause of this process ages advancedAt, but counts as one tick of the stream.
	return slices.ContainsFunc(n.appendExchanges(nil), func(e *exchange) bool {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return len(e.sentWrites) > 0 && e.upload.uploadedBytes < e.upload.backlogEndBytes && e.silence.TickCount < exchangeSilenceTicks-1
	})
}

// getUpload returns the progress as of the last tick.
func (e *exchange) getUpload() uploadProgress {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.upload
}

// hasOverdueAttempt counts attemptTimeout from the last progress of an attempt's upload. It requires the mutex.
func (w *shardWriter) hasOverdueAttempt(now time.Duration) (isOverdue bool) {
	if w.inFlightCount == 0 || w.stream == nil {
		return false
	}
	upload := w.stream.getUpload()
	for _, batch := range w.queue {
		if batch.attemptID == 0 {
			continue
		}
		if upload.uploadedBytes < batch.uploadEndBytes || now < upload.presumedEndAt {
			batch.sentAt = max(batch.sentAt, upload.advancedAt)
		}
		isOverdue = isOverdue || now-batch.sentAt > attemptTimeout
	}
	return isOverdue
}
