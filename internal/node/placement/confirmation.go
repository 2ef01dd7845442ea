package placement

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// stateConfirmation tracks the latest time at which the metadata group had committed no state newer than
// this node's. An answer from the metadata leader does not prove that, because it may have been deposed.
// A quorum confirmation of a metadata replica does, and each heartbeat response passes the sender's on.
//
// A writer publishes the state before the time, and a reader loads the time before the state.
type stateConfirmation struct {
	// replica is the local replica of the metadata group, or nil.
	replica atomic.Pointer[multiraft.Group]
	// mutex serializes the writers of receivedTime, which is the latest time that another node passed on.
	mutex        sync.Mutex
	receivedTime atomic.Pointer[time.Time]
}

// getTime returns the zero time if the state has not been confirmed since this process started.
func (c *stateConfirmation) getTime() (confirmedAt time.Time) {
	if replica := c.replica.Load(); replica != nil {
		confirmedAt = replica.GetStatus().ConfirmedAt
	}
	if received := c.receivedTime.Load(); received != nil && received.After(confirmedAt) {
		return *received
	}
	return confirmedAt
}

// getOffsetMs returns the confirmation time, rounded down, relative to the arrival of a request, or nil.
func (c *stateConfirmation) getOffsetMs(arrivedAt time.Time) *int64 {
	confirmedAt := c.getTime()
	if confirmedAt.IsZero() {
		return nil
	}
	return new(confirmedAt.Sub(arrivedAt).Milliseconds() - 1)
}

// recordOffset adopts another node's getOffsetMs. sentAt precedes the arrival of the request, so the
// result is never later than that node's confirmation.
func (c *stateConfirmation) recordOffset(sentAt time.Time, offsetMs *int64) {
	if offsetMs == nil {
		return
	}
	confirmedAt := sentAt.Add(time.Duration(*offsetMs) * time.Millisecond)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.receivedTime.Load(); previous == nil || confirmedAt.After(*previous) {
		c.receivedTime.Store(&confirmedAt)
	}
}

// GetRetention returns the retention settings with their confirmation. It takes no lock.
func (a *Agent) GetRetention() wire.RetentionPolicy {
	confirmedAt := a.confirmation.getTime()
	current := a.view.Load()
	if !isMigrated(current.state) {
		confirmedAt = time.Time{} // A copy in an earlier format may lack the holds.
	}
	return wire.RetentionPolicy{Period: time.Duration(current.topology.GetRetentionMs()) * time.Millisecond, ConfirmedAt: confirmedAt,
		RaisedAt: current.retentionRaisedAt, Holds: current.holds, IsSuspended: current.state.GetIsUnconfirmed()}
}
