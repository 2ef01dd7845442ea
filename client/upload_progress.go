package client

import "time"

// minUploadStepBytes exceeds what pings and window updates send while a stream is blocked.
const minUploadStepBytes = 16 << 10

// uploadProgress estimates from the connection's acknowledged bytes how much of a stream's writes has reached the node. Other
// traffic on the connection makes it overestimate, so it never delays a timeout for longer than an upload takes.
type uploadProgress struct {
	sentBytes, uploadedBytes uint64
	// acknowledgedBytes is the connection's count at the last step, and advancedAt the time of that step.
	acknowledgedBytes uint64
	advancedAt        time.Duration
}

func (p *uploadProgress) isPending() bool { return p.sentBytes-p.uploadedBytes >= minUploadStepBytes }

func (p *uploadProgress) recordAcknowledgedBytes(byteCount uint64, now time.Duration) (hasAdvanced bool) {
	if byteCount < p.acknowledgedBytes+minUploadStepBytes {
		return false
	}
	p.uploadedBytes = min(p.sentBytes, p.uploadedBytes+byteCount-p.acknowledgedBytes)
	p.acknowledgedBytes, p.advancedAt = byteCount, now
	return true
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
		if upload.uploadedBytes < batch.uploadEndBytes {
			batch.sentAt = max(batch.sentAt, upload.advancedAt)
		}
		isOverdue = isOverdue || now-batch.sentAt > attemptTimeout
	}
	return isOverdue
}
