package server

import "time"

// pooledGoroutineLifetime returns the memory of a burst's goroutines.
const pooledGoroutineLifetime = time.Second

// goroutinePool is an unbuffered channel that reaches the idle workers of startTask.
type goroutinePool chan func()

// startTask is a go statement that reuses goroutines. Growing a new one's stack to the depth of a tree
// lookup costs almost as much as the lookup.
func (p goroutinePool) startTask(task func()) {
	select {
	case p <- task:
	default:
		go p.runWorker(task)
	}
}

func (p goroutinePool) runWorker(task func()) {
	expiry := time.NewTimer(pooledGoroutineLifetime)
	for {
		task()
		select {
		case task = <-p:
		case <-expiry.C:
			return
		}
	}
}
