package server

import "time"

// readWorkerLifetime returns the memory of a burst's goroutines.
const readWorkerLifetime = time.Second

// readTasks reaches the idle workers of startRead.
var readTasks = make(chan func())

// startRead is a go statement that reuses goroutines. Growing a new one's stack to the depth of a tree
// lookup costs almost as much as the lookup.
func startRead(task func()) {
	select {
	case readTasks <- task:
	default:
		go runReadWorker(task)
	}
}

func runReadWorker(task func()) {
	expiry := time.NewTimer(readWorkerLifetime)
	for {
		task()
		select {
		case task = <-readTasks:
		case <-expiry.C:
			return
		}
	}
}
