package placement

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// leaderConnectTimeout bounds the wait for a new connection to the leader.
const leaderConnectTimeout = time.Second

// leaderCalls tracks the use of the connection to the metadata leader. A node that uses it also sends its
// heartbeats on it, because only they notice that it is silent.
type leaderCalls struct {
	mutex   sync.Mutex // Guards the fields below. Precedes the mutex of Agent.pool.
	count   int
	endedAt time.Time
}

// areRecent requires c.mutex.
func (c *leaderCalls) areRecent() bool {
	return c.count > 0 || time.Since(c.endedAt) < directSyncDuration
}

// useLeaderConnection keeps the node from using a delegate until directSyncDuration after the call of release.
func (a *Agent) useLeaderConnection() (release func()) {
	calls := &a.leaderCalls
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	calls.count++
	return func() {
		calls.mutex.Lock()
		defer calls.mutex.Unlock()
		calls.count, calls.endedAt = calls.count-1, time.Now()
	}
}

func (a *Agent) needsLeaderConnection() bool {
	a.leaderCalls.mutex.Lock()
	defer a.leaderCalls.mutex.Unlock()
	return a.leaderCalls.areRecent()
}

// releaseLeaderConnection calls closeConnections and returns true, unless the node needs the connection.
func (a *Agent) releaseLeaderConnection(closeConnections func()) bool {
	a.leaderCalls.mutex.Lock()
	defer a.leaderCalls.mutex.Unlock()
	if a.leaderCalls.areRecent() {
		return false
	}
	closeConnections()
	return true
}

// waitUntilConnected dials if necessary, and reports whether connection is established.
func waitUntilConnected(ctx context.Context, connection *grpc.ClientConn) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderConnectTimeout)
	defer cancel()
	connection.Connect()
	state := connection.GetState()
	for (state == connectivity.Idle || state == connectivity.Connecting) && connection.WaitForStateChange(ctx, state) {
		state = connection.GetState()
	}
	return state == connectivity.Ready
}
