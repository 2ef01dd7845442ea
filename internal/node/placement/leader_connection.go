package placement

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// leaderConnectTimeout bounds the wait for a new connection to the leader.
const leaderConnectTimeout = time.Second

// leaderCalls tracks the use of the connection to the metadata leader. A node that uses it also sends its
// heartbeats on it, because only they notice that it is silent.
type leaderCalls struct {
	// started wakes the sync loop when the calls become recent.
	started chan struct{}

	mutex   sync.Mutex // Guards the fields below. Precedes the mutex of Agent.pool.
	count   int
	endedAt time.Time
}

// areRecent reports whether the node must do without forwarders.
func (c *leaderCalls) areRecent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.count > 0 || time.Since(c.endedAt) < livenessTimeout
}

// beginCall returns a function that ends the call.
func (c *leaderCalls) beginCall() (endCall func()) {
	if !c.areRecent() {
		defer wait.Notify(c.started)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.count++
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.count, c.endedAt = c.count-1, time.Now()
	}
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
