package client

import "sync"

// handlerGate ends a member's follower at a moment when no handler runs. A slow call must not pause the other shards, and
// busy handlers must not put the end off forever. So calls keep starting until those that preceded close have returned.
type handlerGate struct {
	// onClosed is called under the mutex, at least once.
	onClosed func()

	mutex sync.Mutex
	// earlierCount counts those of the running calls that preceded close.
	runningCount, earlierCount int
	isClosing                  bool
}

// enter reports whether a call may start, and isEarlier for its exit. After close it needs mayContinue.
func (g *handlerGate) enter(mayContinue func() bool) (isEarlier, isAdmitted bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosing && (g.earlierCount == 0 || !mayContinue()) {
		return false, false
	}
	if g.runningCount++; !g.isClosing {
		g.earlierCount++
	}
	return !g.isClosing, true
}

func (g *handlerGate) exit(isEarlier bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isEarlier {
		g.earlierCount--
	}
	if g.runningCount--; g.isClosing && g.runningCount == 0 {
		g.onClosed()
	}
}

func (g *handlerGate) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosing = true; g.runningCount == 0 {
		g.onClosed()
	}
}
