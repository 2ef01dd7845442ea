package multiraft

import "sync/atomic"

// countdown calls a function after finish and every function returned by add have been called.
type countdown struct {
	remaining  atomic.Int32
	onFinished func()
}

func newCountdown(onFinished func()) *countdown {
	c := &countdown{onFinished: onFinished}
	c.remaining.Store(1)
	return c
}

func (c *countdown) add() (done func()) {
	c.remaining.Add(1)
	return c.finish
}

func (c *countdown) finish() {
	if c.remaining.Add(-1) == 0 {
		c.onFinished()
	}
}
