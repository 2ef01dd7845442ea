package main

import (
	"context"
	"io"
	"time"
)

// outputGracePeriod is how long the reader of standard output may take after a signal.
const outputGracePeriod = 2 * time.Second

// newOutputContext returns a context that ends outputGracePeriod after ctx.
func newOutputContext(ctx context.Context) (context.Context, context.CancelFunc) {
	outputContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(outputGracePeriod, cancel) })
	return outputContext, cancel
}

// interruptibleWriter abandons a blocked write when ctx ends. The data of a failed write must not be modified.
type interruptibleWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	var byteCount int
	written := make(chan error, 1)
	go func() {
		var err error
		byteCount, err = w.output.Write(data)
		written <- err
	}()
	select {
	case err := <-written:
		return byteCount, err
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}
