package server

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logWriteTimeout is how long a log call waits for an output that was keeping up.
	logWriteTimeout   = 10 * time.Millisecond
	maxQueuedLogLines = 4096
)

// logWriter keeps a stalled log output, such as a full pipe, from stopping the Raft workers. A line is normally
// written before its call returns, so a crash loses none. While the output is behind, lines are queued and then dropped.
type logWriter struct {
	lines       chan logLine
	queuedCount atomic.Int64
}

type logLine struct {
	data    []byte
	written chan struct{}
}

// NewLogWriter returns a writer for a slog handler that never waits for output for long.
func NewLogWriter(output io.Writer) io.Writer {
	w := &logWriter{lines: make(chan logLine, maxQueuedLogLines)}
	go func() {
		for line := range w.lines {
			_, _ = output.Write(line.data) // A failure has nowhere to be reported.
			w.queuedCount.Add(-1)
			close(line.written)
		}
	}()
	return w
}

func (w *logWriter) Write(data []byte) (int, error) {
	queuedCount := w.queuedCount.Add(1)
	if queuedCount > maxQueuedLogLines {
		w.queuedCount.Add(-1)
		return len(data), nil
	}
	line := logLine{bytes.Clone(data), make(chan struct{})}
	w.lines <- line
	if queuedCount == 1 {
		select {
		case <-line.written:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(data), nil
}
