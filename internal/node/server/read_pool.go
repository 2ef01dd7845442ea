package server

import "time"

// readWorkerLifetime returns the memory of a burst's goroutines.
const readWorkerLifetime = time.Second

// readPool is an unbuffered channel that reaches the idle workers of startRead.
type readPool chan func()

// startRead is a go statement that reuses goroutines. Growing a new one's stack to the depth of a tree
// lookup costs almost as much as the lookup.
func (p readPool) startRead(task func()) {
	select {
	case p <- task:
	default:
		go p.runWorker(task)
	}
}

func (p readPool) runWorker(task func()) {
	expiry := time.NewTimer(readWorkerLifetime)
	for {
		task()
		select {
		case task = <-p:
		case <-expiry.C:
			return
		}
	}
}
