package multiraft

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

// scheduler is a host's only source of time and concurrency. No method blocks,
// except stop, and none calls back synchronously.
type scheduler interface {
	getTime() time.Time
	// getWallTime is comparable between the runs of a node, unless its clock has been set.
	getWallTime() time.Time
	// wakeWorker has the worker's runRound called soon, and again at each deadline that it returns.
	wakeWorker(*worker)
	// runQueues has each queue's takeTasks and runTasks called once.
	runQueues(...*machineQueue)
	startTask(func())
	// sendSnapshot is an asynchronous Transport.SendSnapshot.
	sendSnapshot(ctx context.Context, to NodeID, header []byte, writeBody func(io.Writer) error, done func(error))
	// stop waits for the scheduler's goroutines, after all workers have shut down.
	stop()
}

// liveScheduler runs a host on goroutines and the real clock.
type liveScheduler struct {
	transport  transport.Transport
	applyPool  *applyPool
	goroutines sync.WaitGroup
}

func newLiveScheduler(transport transport.Transport) *liveScheduler {
	s := &liveScheduler{transport: transport}
	s.applyPool = newApplyPool(s.goroutines.Go)
	return s
}

func (*liveScheduler) getWallTime() time.Time { return time.Now() }

func (s *liveScheduler) start(workers []*worker) {
	for _, w := range workers {
		s.goroutines.Go(func() { s.runWorker(w) })
	}
}

func (s *liveScheduler) runWorker(w *worker) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var armedDeadline timestamp
	for !w.isShutDown {
		select {
		case <-w.wakeSignal:
		case <-timer.C:
			armedDeadline = 0
		}
		// An early timer costs only an empty round, so a busy worker does not move it back.
		if deadline := w.runRound(); deadline != 0 && (armedDeadline == 0 || deadline < armedDeadline || deadline > armedDeadline && w.deferredUntil != 0) {
			armedDeadline = deadline
			timer.Reset(time.Duration(deadline - w.host.getTimestamp()))
		}
	}
}

func (s *liveScheduler) getTime() time.Time { return time.Now() }

func (s *liveScheduler) wakeWorker(w *worker) {
	wait.Notify(w.wakeSignal)
}

func (s *liveScheduler) runQueues(queues ...*machineQueue) { s.applyPool.addQueues(queues) }

func (s *liveScheduler) startTask(task func()) { go task() }

func (s *liveScheduler) sendSnapshot(ctx context.Context, to NodeID, header []byte, writeBody func(io.Writer) error, done func(error)) {
	s.goroutines.Go(func() {
		done(s.transport.SendSnapshot(ctx, to, header, writeBody))
	})
}

func (s *liveScheduler) stop() {
	s.applyPool.stop()
	s.goroutines.Wait()
}
