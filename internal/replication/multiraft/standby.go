package multiraft

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
)

// A standby replica is a learner in another site. No commit, change of voters or snapshot of the primary site waits for it.
// The leader tells all members how far the log is stored in both sites, so that any of them can hold a reader back.

// standbyTimeoutTicks bounds the wait of AwaitStandby.
const standbyTimeoutTicks = 2 * ticksPerSecond

// ErrStandbyBehind is the result of an AwaitStandby that has timed out.
var ErrStandbyBehind = errors.New("the standby site has not stored the entry yet")

// standbyProgress is the part of a Group that knows which entries are stored in two sites.
type standbyProgress struct {
	// index never decreases. Only the worker stores it.
	index      atomic.Uint64
	hasWaiters atomic.Bool

	mutex   sync.Mutex // Guards the fields below. Never held during a callback.
	waiters []standbyWaiter
	// isStalled is true from a timeout until index advances. Waiters then fail at once, since each occupies a reader's window.
	isStalled bool
	isClosed  bool
}

type standbyWaiter struct {
	index     uint64
	tickCount int64
	done      func(error)
}

// GetStandbyIndex returns the highest committed index that is known to be stored in two sites. It takes no lock.
func (g *Group) GetStandbyIndex() uint64 { return g.standby.index.Load() }

// AwaitStandby calls done once: with nil as soon as the entry at index is stored in two sites, or with an error after at most
// two seconds. done may run on any goroutine, the caller's included, and must not block.
func (g *Group) AwaitStandby(index uint64, done func(error)) {
	s := &g.standby
	s.mutex.Lock()
	var err error
	switch {
	case index <= s.index.Load():
	case s.isClosed:
		err = ErrClosed
	case s.isStalled:
		err = ErrStandbyBehind
	default:
		s.waiters = append(s.waiters, standbyWaiter{index: index, done: done})
		s.hasWaiters.Store(true)
		s.mutex.Unlock()
		return
	}
	s.mutex.Unlock()
	done(err)
}

// finishWaiters calls update, and then passes err to the waiters that isFinished selects. Both functions run under the mutex.
func (s *standbyProgress) finishWaiters(update func(), isFinished func(standbyWaiter) bool, err error) {
	var callbacks []func(error)
	s.mutex.Lock()
	update()
	s.waiters = slices.DeleteFunc(s.waiters, func(waiter standbyWaiter) bool {
		if !isFinished(waiter) {
			return false
		}
		callbacks = append(callbacks, waiter.done)
		return true
	})
	s.hasWaiters.Store(len(s.waiters) > 0)
	s.mutex.Unlock()
	finishReads(callbacks, err)
}

func (s *standbyProgress) close() {
	s.finishWaiters(func() { s.isClosed = true }, func(standbyWaiter) bool { return true }, ErrClosed)
}

func (r *replica) advanceStandbyIndex(index uint64) {
	if s := &r.group.standby; index > s.index.Load() {
		s.finishWaiters(func() { s.index.Store(index); s.isStalled = false }, func(waiter standbyWaiter) bool { return waiter.index <= index }, nil)
	}
}

func (r *replica) tickStandbyWaiters() {
	s := &r.group.standby
	if !s.hasWaiters.Load() {
		return
	}
	isExpired := func(waiter standbyWaiter) bool { return waiter.tickCount >= standbyTimeoutTicks }
	s.finishWaiters(func() {
		for index := range s.waiters {
			s.waiters[index].tickCount++
		}
		s.isStalled = s.isStalled || slices.ContainsFunc(s.waiters, isExpired)
	}, isExpired, ErrStandbyBehind)
}

func (r *replica) isRemote(id ReplicaID) bool {
	isRemote := r.worker.host.config.IsRemote
	return isRemote != nil && isRemote(id.GetNodeID())
}

func (r *replica) isRemoteLearner(p *peer) bool { return p.isRemote && !r.configuration.IsVoter(p.id) }

// getRemoteIndex returns the last entry that p can contribute to a recovery in another site, or 0. A recovery selects the log with
// the latest term, so only a log that reaches the leader's term is sure to lose to no shorter one.
func (r *replica) getRemoteIndex(p *peer) uint64 {
	if !p.isRemote || p.isAbsent || p.reply.flags&flagDamaged != 0 || p.matchIndex < r.leadership.firstIndex {
		return 0
	}
	return p.matchIndex
}

// updateStandbyIndex runs on the leader. A learner that is about to be removed does not count, so the others can overtake it.
func (r *replica) updateStandbyIndex() {
	for _, p := range r.leadership.peers {
		p.isRemote = r.isRemote(p.id)
		if p.isRemote && (r.configuration.IsVoter(p.id) || slices.Contains(r.getPlacement().listHosts(), p.id.GetNodeID())) {
			r.advanceStandbyIndex(min(r.getRemoteIndex(p), r.commitIndex))
		}
	}
}

// isLastRemoteCopy reports whether p is a live remote member, and the standby members lack entries up to the standby index.
func (r *replica) isLastRemoteCopy(p *peer) bool {
	if !p.isRemote || !r.isPeerLive(p) {
		return false
	}
	desired, standbyIndex := r.getPlacement(), max(r.group.standby.index.Load(), 1)
	return len(desired.standbyNodes) > 0 && !slices.ContainsFunc(r.leadership.peers, func(other *peer) bool {
		return desired.isStandby(other.id) && r.getRemoteIndex(other) >= standbyIndex
	})
}

// isDisposable reports whether no other replica can need the files of id, which next has removed. previous is the last
// configuration in which id knew itself to be a member.
func isDisposable(id ReplicaID, previous, next *configuration) bool {
	if previous.desired.isStandby(id) && previous.IsLearner(id) {
		// It holds only what the voters have sent it, unless a recovery has replaced those.
		return slices.Equal(previous.Voters, next.Voters)
	}
	members := slices.DeleteFunc(slices.Clone(previous.Members), previous.desired.isStandby)
	return next.HasVerifiedSuccessor(id, &membership.Configuration{Members: members}, next.desired.nodes)
}
