package shard

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// This file reads the past by time. Only the leader does, because an idle shard needs an entry to end a second.

const (
	// maxAwaitedTime is how far in the future a reader's time may be, which allows for the skew of its clock.
	maxAwaitedTime = time.Second
	// A reader polls for the entry that ends its second, at intervals that double between these bounds.
	minTimePollInterval = 250 * time.Microsecond
	maxTimePollInterval = 10 * time.Millisecond
	maxPageVersionCount = 4096
)

// GetTime returns the present time by the voters' clocks. Only the leader knows it.
func (r *Replica) GetTime() (time.Time, error) {
	present, _, err := r.proposer.requestTime(0)
	return present, err
}

// requestTime returns the present time, and the time that the clocks of a quorum have reached. Once the present has reached
// timeMs, it has the shard's time reach it too, and set back if it is far ahead. A timeMs of 0 requests nothing.
func (p *proposer) requestTime(timeMs uint64) (present, quorumTime time.Time, err error) {
	now, t := time.Now(), &p.time
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isLeader || t.source == nil || !t.readMedians(now) {
		return present, quorumTime, p.newNotLeaderError(false)
	}
	nextMs := t.getTimeMs(p.clock.value + now.Sub(p.clock.updatedAt))
	present, quorumTime = time.UnixMilli(int64(nextMs)).Add(t.getCorrection(nextMs)), t.medians[0].Earliest
	lastMs, presentMs := t.getTimeMs(t.stamp), uint64(max(present.UnixMilli(), 0))
	switch {
	case timeMs == 0:
		return present, quorumTime, nil
	case lastMs > presentMs+uint64(maxTimeLead.Milliseconds()):
		t.requestedMs = 1
	case lastMs < timeMs && timeMs <= presentMs && (t.requestedMs == 0 || timeMs < t.requestedMs):
		t.requestedMs = timeMs
	}
	if t.requestedMs > 0 {
		p.replica.group.Wake()
	}
	return present, quorumTime, nil
}

func formatTime(at time.Time) string { return at.UTC().Format(time.RFC3339) }

// awaitTime returns once every write before at, a whole second after 1970, is published, and no further one can follow.
func (r *Replica) awaitTime(ctx context.Context, at time.Time) (applied *appliedTime, present time.Time, err error) {
	timeMs := uint64(at.UnixMilli())
	for interval := minTimePollInterval; ; interval = min(2*interval, maxTimePollInterval) {
		if present, _, err = r.proposer.requestTime(timeMs); err != nil {
			return nil, present, err
		}
		if at.Sub(present) > maxAwaitedTime {
			return nil, present, apierror.New(apierror.InvalidArgument, "time %s is in the future: the cluster's time is %s", formatTime(at), formatTime(present))
		}
		applied = r.appliedTime.Load()
		isAhead := time.UnixMilli(int64(applied.timeMs)).Sub(present) > maxTimeLead
		if applied.timeMs >= timeMs && !isAhead && r.store.GetCurrentRoot().Compare(applied.position) >= 0 {
			return applied, present, nil
		}
		if !wait.Sleep(ctx, interval) {
			return nil, present, apierror.New(apierror.Unavailable, "shard %d has committed no entry at or after %s: %v", r.shard, formatTime(at), ctx.Err())
		}
	}
}

// ResolveTime returns the root that has exactly the writes with a time before unixSeconds. It returns resnapshot if that
// is before the retention period, the shard's first mark or the end of a restore, and invalid_argument if it is in the future.
func (r *Replica) ResolveTime(ctx context.Context, unixSeconds int64) (wire.Root, error) {
	const maxUnixSeconds = 253_402_300_799 // The end of the year 9999.
	at := time.Unix(min(max(unixSeconds, 1), maxUnixSeconds), 0)
	applied, present, err := r.awaitTime(ctx, at)
	if err != nil {
		return wire.Root{}, err
	}
	stampMs, isDated := applied.getStampMs(uint64(at.UnixMilli()))
	root, err := r.store.FindRootAt(stampMs)
	// The horizon of an idle shard stands still. The test of the age gives all shards the same limit.
	policy := r.GetRetention()
	isExpired := !policy.ConfirmedAt.IsZero() && present.Sub(at) > getExpiryAge(policy.Period, time.Now(), policy)
	restoreEndMs, isRestored := r.operations.GetRestoreEnd()
	switch {
	case isRestored && restoreEndMs == math.MaxUint64:
		return wire.Root{}, r.newExpiredError(ctx, `the cluster has no past until its restore has ended; if "rootdiff backup restore" was interrupted, run it again`)
	case isRestored && stampMs <= restoreEndMs:
		return wire.Root{}, r.newExpiredError(ctx, "time %s is before the end of the cluster's restore from a backup", formatTime(at))
	case isExpired || errors.Is(err, history.ErrRootNotRetained):
		return wire.Root{}, r.newExpiredError(ctx, "time %s is before the retention period of %s", formatTime(at), policy.Period)
	case err == nil && root.Generation == 0 && r.mayHaveUnrecordedRestore(applied):
		return wire.Root{}, r.newExpiredError(ctx, "time %s is before the shard's first write, which an earlier release may have restored from a backup", formatTime(at))
	case err == nil && !isDated && root.Generation > 0:
		return wire.Root{}, r.newExpiredError(ctx, "time %s is before %s, from which on the shard's history has times", formatTime(at),
			formatTime(time.UnixMilli(int64(applied.marks[0].timeMs)+999)))
	}
	return root, r.convertHistoryError(err)
}

// mayHaveUnrecordedRestore reports whether the shard's first writes have format version 4, whose restores look like any other writes.
func (r *Replica) mayHaveUnrecordedRestore(applied *appliedTime) bool {
	return applied.version == wire.FormatVersion4 && r.store.GetCurrentRoot().Generation > 0 || r.operations.GetStatus(wire.UpgradeID).IsRecorded
}

// newExpiredError returns resnapshot if the replica is confirmed as current.
func (r *Replica) newExpiredError(ctx context.Context, format string, arguments ...any) error {
	if _, err := r.checkRoots(ctx, &OperationRequest{}); err != nil {
		return err
	}
	return apierror.New(apierror.Resnapshot, "shard %d: "+format, append([]any{r.shard}, arguments...)...)
}

// GetAt returns the value of key at a result of ResolveTime.
func (r *Replica) GetAt(ctx context.Context, key []byte, root wire.Root) (value []byte, found bool, err error) {
	if err := r.manager.pastReadPermits.Acquire(ctx, 1); err != nil {
		return nil, false, r.newStepTimeoutError(ctx)
	}
	defer r.manager.pastReadPermits.Release(1)
	value, found, err = r.store.GetAt(key, root)
	return value, found, r.convertHistoryError(err)
}

// KeyVersion is a change of a key with its Unix time, which is 0 if that is unknown.
type KeyVersion struct {
	history.KeyChange
	TimeMs uint64
	// IsBulk is true if a step of a recorded operation may have written the version.
	IsBulk bool
}

// ListVersions is history.Store.ReadKeyChanges. Its last page covers every write that was acknowledged before the call.
func (r *Replica) ListVersions(ctx context.Context, key []byte, after *wire.Root) (versions []KeyVersion, next *wire.Root, err error) {
	if _, err := r.checkRoots(ctx, &OperationRequest{Start: after}); err != nil {
		return nil, nil, err
	}
	if err := r.manager.pastReadPermits.Acquire(ctx, 1); err != nil {
		return nil, nil, r.newStepTimeoutError(ctx)
	}
	defer r.manager.pastReadPermits.Release(1)
	changes, next, err := r.store.ReadKeyChanges(history.KeyChangesRequest{Key: key, After: after, MaxVersions: maxPageVersionCount, MaxBytes: wire.MaxStepBytes})
	applied := r.appliedTime.Load()
	generations, stampsMs := make([]uint64, len(changes)), make([]uint64, len(changes))
	for index := range changes {
		generations[index], stampsMs[index] = changes[index].Root.Generation, changes[index].StampMs
	}
	isStep := r.operations.FindSteps(generations, stampsMs)
	for index, change := range changes {
		// A version without a stamp may be older than its root.
		versions = append(versions, KeyVersion{change, applied.getTimeMs(change.StampMs), isStep[index] && change.StampMs != 0})
	}
	return versions, next, r.convertHistoryError(err)
}
