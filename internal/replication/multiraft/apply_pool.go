package multiraft

import (
	"runtime"
	"sync"
)

// minApplyWorkerCount lets a small machine overlap the disk waits of several groups.
const minApplyWorkerCount = 8

// applyPool runs the machineQueues. A round of proposals commits hundreds of entries at one instant. The
// leaders' go first, because clients wait for them, and the followers' are background work with at most half of the workers,
// so that processors remain for the next round's messages.
type applyPool struct {
	start                              func(func())
	maxWorkerCount, maxBackgroundCount int

	mutex sync.Mutex // Guards the fields below.
	// Each group's queue is in one of the lists at most once.
	foreground, background []*machineQueue
	// workerCount counts the workers that are not parked, of which backgroundCount run a background queue.
	workerCount, backgroundCount int
	// isWaking is true from waking a worker until it takes a queue. It then wakes the next if work remains, so
	// a few short tasks do not wake them all.
	isWaking bool
	// parked holds the signals of idle workers, whose stacks have grown to their size.
	parked    []chan struct{}
	isStopped bool
}

func newApplyPool(start func(func())) *applyPool {
	count := max(minApplyWorkerCount, runtime.GOMAXPROCS(0))
	return &applyPool{start: start, maxWorkerCount: count, maxBackgroundCount: count / 2}
}

func (p *applyPool) addQueues(queues []*machineQueue) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queue := range queues {
		if !queue.isBackground.Load() {
			p.foreground = append(p.foreground, queue)
		} else {
			p.background = append(p.background, queue)
		}
	}
	p.wakeWorker()
}

func (p *applyPool) canRunBackground() bool {
	return len(p.background) > 0 && p.backgroundCount < p.maxBackgroundCount
}

// wakeWorker requires the mutex.
func (p *applyPool) wakeWorker() {
	if p.isWaking || p.workerCount == p.maxWorkerCount || len(p.foreground) == 0 && !p.canRunBackground() {
		return
	}
	p.isWaking, p.workerCount = true, p.workerCount+1
	if last := len(p.parked) - 1; last >= 0 {
		p.parked[last] <- struct{}{}
		p.parked = p.parked[:last]
	} else {
		p.start(p.runWorker)
	}
}

func takeFirstQueue(queues *[]*machineQueue) *machineQueue {
	first := (*queues)[0]
	*queues = (*queues)[1:]
	return first
}

func (p *applyPool) runWorker() {
	signal := make(chan struct{}, 1)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.isWaking = false; ; {
		var queue *machineQueue
		backgroundChange := 0
		switch {
		// One worker is always open to the background, which would otherwise starve on a saturated node.
		case p.canRunBackground() && (len(p.foreground) == 0 || p.backgroundCount == 0 && p.workerCount > 1):
			queue, backgroundChange = takeFirstQueue(&p.background), 1
		case len(p.foreground) > 0:
			queue = takeFirstQueue(&p.foreground)
		case p.isStopped:
			p.workerCount--
			return
		default:
			p.parked, p.workerCount = append(p.parked, signal), p.workerCount-1
			p.mutex.Unlock()
			_, isWoken := <-signal
			p.mutex.Lock()
			if !isWoken {
				return
			}
			p.isWaking = false
			continue
		}
		p.backgroundCount += backgroundChange
		p.wakeWorker()
		p.mutex.Unlock()
		if tasks, isLong := queue.takeTasks(); isLong {
			p.start(func() { queue.runTasks(tasks) })
		} else {
			queue.runTasks(tasks)
		}
		p.mutex.Lock()
		p.backgroundCount -= backgroundChange
	}
}

// stop ends each worker once it has no work.
func (p *applyPool) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, signal := range p.parked {
		close(signal)
	}
	p.parked, p.isStopped = nil, true
}
