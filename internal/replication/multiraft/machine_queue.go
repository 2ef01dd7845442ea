package multiraft

import (
	"sync"
	"sync/atomic"
)

// machineQueue runs one group's state machine calls in order, off the worker. Only the worker pushes to it, and hands
// all queues that got work to the scheduler at once.
type machineQueue struct {
	worker *worker
	// isBackground is true for a follower on a busy node; see applyPool.
	isBackground atomic.Bool

	mutex             sync.Mutex // Guards the fields below.
	tasks, spareTasks []func()
	hasLongTask       bool
	isScheduled       bool
}

func (q *machineQueue) push(task func()) { q.pushTask(task, false) }

// pushLong queues a task that may wait for long, so it must not occupy the apply pool.
func (q *machineQueue) pushLong(task func()) { q.pushTask(task, true) }

func (q *machineQueue) pushTask(task func(), isLong bool) {
	q.mutex.Lock()
	q.tasks, q.hasLongTask = append(q.tasks, task), q.hasLongTask || isLong
	wasScheduled := q.isScheduled
	q.isScheduled = true
	q.mutex.Unlock()
	if !wasScheduled {
		q.worker.readyQueues = append(q.worker.readyQueues, q)
	}
}

func (w *worker) startReadyQueues() {
	if len(w.readyQueues) > 0 {
		w.host.scheduler.runQueues(w.readyQueues...)
		w.readyQueues = w.readyQueues[:0]
	}
}

func (q *machineQueue) takeTasks() (tasks []func(), isLong bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	tasks, isLong = q.tasks, q.hasLongTask
	q.tasks, q.spareTasks, q.hasLongTask = q.spareTasks, nil, false
	return tasks, isLong
}

// runTasks runs the result of takeTasks. Tasks that arrive meanwhile wait behind other groups.
func (q *machineQueue) runTasks(tasks []func()) {
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	q.mutex.Lock()
	hasMore := len(q.tasks) > 0
	q.isScheduled, q.spareTasks = hasMore, tasks[:0]
	q.mutex.Unlock()
	if hasMore {
		q.worker.host.scheduler.runQueues(q)
	}
}
