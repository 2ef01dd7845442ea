package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// publishTimeout is how long ReadCurrentRoot waits for the publish point that follows an applied write.
const publishTimeout = 400 * time.Millisecond

// maxFollowerLag is the age of its last confirmation beyond which a follower holds no request.
const maxFollowerLag = time.Second

// lagCheckInterval is how often a follower checks its lag while it holds a read.
const lagCheckInterval = 100 * time.Millisecond

type positionWaiter struct {
	position wire.Position
	timer    *time.Timer
	done     func(error)
}

// readerState is what readers may know of the applier's progress.
type readerState struct {
	slots atomic.Pointer[appliedSlots] // nil until the cluster has had a hold.

	mutex     sync.Mutex // Never held during a callback.
	applied   wire.Position
	clockMs   uint64
	clockTime time.Time
	losses    clockLosses
	// undatedClockMs is the latest stamp that was applied before this replica was first current.
	undatedClockMs uint64
	published      wire.Root
	// publishedConfirmedAt is the last confirmation before the first change after published was applied.
	publishedConfirmedAt time.Time
	waiters              []*positionWaiter
}

func (r *Replica) setApplied(position wire.Position, clockMs uint64) {
	v, now := &r.view, time.Now()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.applied == v.published.Position {
		v.publishedConfirmedAt = r.group.GetStatus().ConfirmedAt
	}
	if v.publishedConfirmedAt.IsZero() {
		v.undatedClockMs = clockMs
	}
	v.applied, v.clockMs, v.clockTime = position, clockMs, now
	v.losses = v.losses.addSample(clockMs, now)
}

// setPublished wakes the waiters that root covers and reports whether the position advanced.
func (v *readerState) setPublished(root wire.Root) (advanced bool) {
	var covered []*positionWaiter
	v.mutex.Lock()
	advanced, v.published = root.Position != v.published.Position, root
	v.waiters = slices.DeleteFunc(v.waiters, func(waiter *positionWaiter) bool {
		isCovered := waiter.position.Compare(root.Position) <= 0
		if isCovered {
			covered = append(covered, waiter)
		}
		return isCovered
	})
	v.mutex.Unlock()
	for _, waiter := range covered {
		waiter.timer.Stop()
		waiter.done(nil)
	}
	return advanced
}

// GetPublishedStatus is GetStatus for the published root. A confirmation covers the applied state, so it
// ends at the first unpublished change if the publish point is overdue, as after a pause of the process.
func (r *Replica) GetPublishedStatus() multiraft.Status {
	status, v := r.group.GetStatus(), &r.view
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.applied != v.published.Position && status.ConfirmedAt.Sub(v.publishedConfirmedAt) > maxFollowerLag {
		status.ConfirmedAt = v.publishedConfirmedAt
	}
	return status
}

// GetClockMs estimates the shard clock, which on an idle shard advances only now and then.
func (r *Replica) GetClockMs() uint64 {
	r.view.mutex.Lock()
	defer r.view.mutex.Unlock()
	return r.view.clockMs + uint64(time.Since(r.view.clockTime).Milliseconds())
}

// checkLag returns unavailable on a follower that is far behind a known leader, as after a restart.
// Catching up can take seconds, and the client gets its answer sooner from another replica.
func (r *Replica) checkLag() error {
	if status := r.group.GetStatus(); !status.IsLeader && status.Leader != 0 && time.Since(status.ConfirmedAt) > maxFollowerLag {
		return apierror.New(apierror.Unavailable, "shard %d: this replica is more than %s behind its leader, node %d", r.shard, maxFollowerLag, status.Leader)
	}
	return nil
}

// failOnLag calls done with the error of checkLag, unless the returned function calls it first. A follower
// that stalls would otherwise hold a read for the 5 s of a ReadIndex, while the leader could answer.
func (r *Replica) failOnLag(done func(error)) func(error) {
	var isDone atomic.Bool
	complete := func(err error) {
		if !isDone.Swap(true) {
			done(err)
		}
	}
	var pollLag func()
	pollLag = func() {
		if err := r.checkLag(); err != nil {
			complete(err)
		} else if !isDone.Load() {
			time.AfterFunc(lagCheckInterval, pollLag)
		}
	}
	firstTimer := time.AfterFunc(lagCheckInterval, pollLag)
	return func(err error) {
		firstTimer.Stop()
		complete(err)
	}
}

// AwaitPosition calls done once the published root is at or past position, or with unavailable after
// timeout. done must not block.
func (r *Replica) AwaitPosition(position wire.Position, timeout time.Duration, done func(error)) {
	v, lagErr := &r.view, r.checkLag()
	v.mutex.Lock()
	if position.Compare(v.published.Position) <= 0 {
		v.mutex.Unlock()
		done(nil)
		return
	}
	if lagErr != nil {
		v.mutex.Unlock()
		done(lagErr)
		return
	}
	defer v.mutex.Unlock()
	waiter := &positionWaiter{position: position, done: done}
	waiter.timer = time.AfterFunc(timeout, func() {
		v.mutex.Lock()
		index, published := slices.Index(v.waiters, waiter), v.published.Position
		if index >= 0 {
			v.waiters = slices.Delete(v.waiters, index, index+1)
		}
		v.mutex.Unlock()
		if index >= 0 {
			done(apierror.New(apierror.Unavailable, "shard %d: this replica is at position %s, behind %s", r.shard, published, position))
		}
	})
	v.waiters = append(v.waiters, waiter)
}

// AwaitCurrent calls done once the replica has applied every write that was acknowledged before the
// call, or with unavailable. done must not block.
func (r *Replica) AwaitCurrent(done func(error)) {
	if err := r.checkLag(); err != nil {
		done(err)
		return
	}
	if !r.group.GetStatus().IsLeader {
		done = r.failOnLag(done)
	}
	r.group.ReadIndex(func(err error) {
		// After a snapshot the group confirms reads for this Replica's successor.
		if err == nil && r.manager.GetReplica(r.shard) != r {
			err = multiraft.ErrClosed
		}
		if err != nil {
			err = apierror.New(apierror.Unavailable, "shard %d: %v", r.shard, err)
		}
		done(err)
	})
}

// ReadCurrentRoot calls done with a published root that covers every write that was acknowledged
// before the call, or with unavailable. done must not block.
func (r *Replica) ReadCurrentRoot(done func(wire.Root, error)) {
	r.AwaitCurrent(func(err error) {
		if err != nil {
			done(wire.Root{}, err)
			return
		}
		r.view.mutex.Lock()
		applied, published := r.view.applied, r.view.published.Position
		r.view.mutex.Unlock()
		if applied != published {
			r.proposer.requestPublish()
		}
		r.AwaitPosition(applied, publishTimeout, func(err error) { done(r.store.GetCurrentRoot(), err) })
	})
}
