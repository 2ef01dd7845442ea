package check

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// expirySlack is how long a root may outlive the retention period and its margin.
const expirySlack = 3 * time.Second

// getExpiryAge returns the fault-free time after which a superseded root must be refused.
func getExpiryAge(retention time.Duration) time.Duration {
	return retention + max(retention/20, 2*time.Second) + expirySlack
}

// describeMismatch returns "" if actual equals expected or, in a diff that is not done, starts it.
func describeMismatch(expected, actual []Change, isDone bool) string {
	for index, change := range actual {
		if index == len(expected) {
			return fmt.Sprintf("expected %d changes, actual change %d is %+v", len(expected), index, change)
		}
		if change != expected[index] {
			return fmt.Sprintf("change %d: expected %+v, actual %+v", index, expected[index], change)
		}
	}
	if isDone && len(actual) < len(expected) {
		return fmt.Sprintf("done after %d of %d changes, without %+v", len(actual), len(expected), expected[len(actual)])
	}
	return ""
}

func (d *Diff) String() string {
	return fmt.Sprintf("diff of shard %d at %s from %v to %v with %+v", d.Shard, d.Call, d.From, d.Targets, d.Filter)
}

func validateDiffs(m *model, verdict *Verdict) {
	changeCount, resumedCount, httpCount := 0, 0, 0
	for _, diff := range m.Diffs {
		// A cursor names its shard, so another shard's cursor is refused as an invalid argument.
		isRefused := diff.IsFromInvalid && strings.HasPrefix(diff.Error, "invalid_argument")
		if diff.IsFailed && !isRefused && !isUnavailability(diff.Error) && m.isFaultFree(diff.Call, diff.Return) {
			verdict.addViolation("%s failed without a fault: %s", diff, diff.Error)
		}
		if diff.IsFromInvalid || len(diff.Targets) == 0 {
			continue
		}
		target := diff.Targets[0]
		switch {
		case len(diff.Targets) > 1:
			verdict.addViolation("%s: the target changed", diff)
		case diff.To != nil && diff.To.Hash != target.Hash:
			verdict.addViolation("%s: expected target %s", diff, diff.To)
		case diff.From != nil && target.Position.compare(diff.From.Position) < 0:
			verdict.addViolation("%s runs backwards", diff)
		default:
			expected, isKnown := m.shards[diff.Shard].computeDiff(diff.From, target, diff.Filter)
			if !isKnown {
				continue
			}
			if mismatch := describeMismatch(expected, diff.Changes, diff.IsDone); mismatch != "" {
				verdict.addViolation("%s: %s", diff, mismatch)
			}
			if diff.IsDone {
				verdict.CheckedCount++
				changeCount += len(expected)
				resumedCount += min(diff.ResumeCount, 1)
				if diff.UsesHTTP {
					httpCount++
				}
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d diffs with %d changes; %d resumed in the middle, %d through HTTP", verdict.CheckedCount, changeCount, resumedCount, httpCount)
	if resumedCount == 0 || httpCount == 0 {
		verdict.Status = StatusUnchecked
	}
}

// getDeliveryAge returns the time from the last delivery of root before call until end.
func (s *shardModel) getDeliveryAge(root Root, call, end time.Duration) (age time.Duration, wasDelivered bool) {
	var latest time.Duration
	if index, found := s.findRoot(root.Position); found {
		for _, at := range s.roots[index].deliveries {
			if at <= call {
				latest, wasDelivered = max(latest, at), true
			}
		}
	}
	return end - latest, wasDelivered
}

func validateRetention(m *model, verdict *Verdict) {
	var oldestAge time.Duration
	for _, diff := range m.Diffs {
		if diff.IsFromInvalid {
			continue
		}
		// The older of the two roots decides. A snapshot has only its target.
		root := diff.From
		if root == nil {
			root = diff.To
		}
		age, wasDelivered := diff.Return-diff.Call, true
		if root != nil {
			age, wasDelivered = m.shards[diff.Shard].getDeliveryAge(*root, diff.Call, diff.Return)
		}
		if !wasDelivered || age >= m.Retention {
			continue
		}
		if diff.IsRefused {
			verdict.addViolation("%s was refused %s after the delivery of its root, retention %s: %s", diff, age, m.Retention, diff.Error)
		} else if diff.IsDone && diff.From != nil {
			verdict.CheckedCount++
			oldestAge = max(oldestAge, age)
		}
	}
	for index, follower := range m.Followers {
		stored := map[uint32]Root{}
		for _, batch := range follower.Batches {
			if root, found := stored[batch.Shard]; found && batch.SnapshotBegin {
				if age, wasDelivered := m.shards[batch.Shard].getDeliveryAge(root, batch.At-time.Second, batch.At); wasDelivered && age < m.Retention {
					verdict.addViolation("follower %d had to resnapshot shard %d at %s, %s after the delivery of root %s", index, batch.Shard, batch.At, age, root)
				}
			}
			if batch.IsDone {
				stored[batch.Shard] = batch.Target
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d diffs from roots up to %.1f s old, retention %s", verdict.CheckedCount, oldestAge.Seconds(), m.Retention)
}

// measureFaultFreeTime returns the part of an interval in which the shard clocks certainly ran.
func (h *History) measureFaultFreeTime(start, end time.Duration) time.Duration {
	total := end - start - h.HostStalls.measureOverlap(start, end)
	for _, fault := range h.Faults {
		total -= max(0, min(end, fault.RecoveredAt)-max(start, fault.Start))
	}
	return total
}

func validateExpiry(m *model, verdict *Verdict) {
	expiryAge := getExpiryAge(m.Retention)
	for _, diff := range m.Diffs {
		// Beside a hold, each replica may keep other old roots, so one may serve a page and the next refuse.
		if diff.IsFromInvalid || diff.From == nil || m.Hold.coversShard(diff.Shard) && (diff.IsHeld || len(diff.Targets) > 0) {
			continue
		}
		// The root was superseded no later than when the root after its last occurrence was first seen.
		s := m.shards[diff.Shard]
		index := len(s.roots) - 1
		for index >= 0 && s.roots[index].Hash != diff.From.Hash {
			index--
		}
		if index < 0 || index == len(s.roots)-1 {
			continue
		}
		if age := m.measureFaultFreeTime(s.roots[index+1].firstSeenAt, diff.Call); age > expiryAge && len(diff.Targets) > 0 {
			verdict.addViolation("%s was served although its root was superseded %s earlier, not counting faults; limit %s", diff, age, expiryAge)
		} else if age > expiryAge && diff.IsRefused {
			verdict.CheckedCount++
		}
	}
	verdict.Summary = fmt.Sprintf("%d refusals of roots superseded for over %s", verdict.CheckedCount, expiryAge)
	if faultFreeTime := m.measureFaultFreeTime(0, m.Duration); m.IsExternal && verdict.CheckedCount == 0 && faultFreeTime < expiryAge+expirySlack {
		verdict.Status, verdict.Summary = StatusSkipped, fmt.Sprintf("the retention of %s is too long for %.0f s without faults", m.Retention, faultFreeTime.Seconds())
	}
}

func validateBadRoots(m *model, verdict *Verdict) {
	for _, diff := range m.Diffs {
		if diff.IsFromInvalid && (len(diff.Targets) > 0 || diff.IsDone) {
			verdict.addViolation("%s was served although the shard never had that root", diff)
		} else if diff.IsFromInvalid && diff.IsRefused {
			verdict.CheckedCount++
		}
	}
	verdict.Summary = fmt.Sprintf("%d refusals of invented roots and other shards' roots", verdict.CheckedCount)
}

// replayFollower checks that the stored batches form exact diffs. It calls visit before it applies each.
func (m *model) replayFollower(name string, follower *Follower, verdict *Verdict, visit func(*Batch, *followedShard)) {
	for _, message := range follower.Errors {
		verdict.addViolation("%s: Follow failed: %s", name, message)
	}
	shards := make([]followedShard, m.ShardCount)
	for shard, initial := range follower.Initial {
		shards[shard] = followedShard{cursor: initial.Cursor, root: &initial.Root}
	}
	for _, batch := range follower.Batches {
		followed := &shards[batch.Shard]
		verdict.CheckedCount++
		visit(&batch, followed)
		if violation := followed.applyBatch(m.shards[batch.Shard], follower.Filter, &batch); violation != "" {
			verdict.addViolation("%s, shard %d, at %s: %s", name, batch.Shard, batch.At, violation)
		}
	}
	for shard, final := range m.Final {
		if root := shards[shard].root; follower.IsFinal && (root == nil || m.shards[shard].skipUnmatchedRoots(root.Position, follower.Filter).compare(final.Root.Position) < 0) {
			verdict.addViolation("%s, shard %d: expected to end at %s, actual %v", name, shard, final.Root, root)
		}
	}
}

// followedShard is a follower's stored state of one shard.
type followedShard struct {
	cursor string
	// root is the end of the last complete diff; nil before the first and during a snapshot.
	root *Root
	// target and changes are those of the incomplete diff, if any.
	target  *Root
	changes []Change
}

// applyBatch returns a violation or "".
func (f *followedShard) applyBatch(s *shardModel, filter Filter, batch *Batch) (violation string) {
	switch {
	case batch.PreviousCursor != f.cursor:
		violation = fmt.Sprintf("expected previous cursor %q, actual %q", f.cursor, batch.PreviousCursor)
	case f.cursor == "" && !batch.SnapshotBegin:
		violation = "the first batch does not begin a snapshot"
	case f.root != nil && batch.Target.Position.compare(f.root.Position) < 0:
		violation = fmt.Sprintf("target %s is before the stored root %s", batch.Target, f.root)
	case f.target != nil && !batch.SnapshotBegin && *f.target != batch.Target:
		violation = fmt.Sprintf("the target changed from %s to %s in the middle of a diff", f.target, batch.Target)
	}
	if batch.SnapshotBegin {
		f.root, f.changes = nil, nil
	}
	f.cursor, f.target, f.changes = batch.Cursor, &batch.Target, append(f.changes, batch.Changes...)
	if expected := batch.IsDone && f.root == nil; violation == "" && batch.SnapshotEnd != expected {
		violation = fmt.Sprintf("expected SnapshotEnd %t", expected)
	}
	if expected, isKnown := s.computeDiff(f.root, batch.Target, filter); violation == "" && isKnown {
		violation = describeMismatch(expected, f.changes, batch.IsDone)
	}
	if batch.IsDone {
		f.root, f.target, f.changes = &batch.Target, nil, nil
	}
	return violation
}

// countSharedTargets counts the first diffs of returning followers that have the roots of another one.
func countSharedTargets(followers []*Follower) (count int) {
	isSeen := map[[2]Root]bool{}
	for _, follower := range followers {
		for shard, initial := range follower.Initial {
			if index := slices.IndexFunc(follower.Batches, func(batch Batch) bool { return int(batch.Shard) == shard }); index >= 0 {
				roots := [2]Root{initial.Root, follower.Batches[index].Target}
				if isSeen[roots] {
					count++
				}
				isSeen[roots] = true
			}
		}
	}
	return count
}

func validateFollowers(m *model, verdict *Verdict) {
	resumedCount, httpCount := 0, 0
	var getAcknowledged []func(time.Duration) Position
	for _, s := range m.shards {
		getAcknowledged = append(getAcknowledged, s.newAcknowledgedPositionLookup())
	}
	for index, follower := range m.Followers {
		if follower.UsesHTTP {
			httpCount += len(follower.Batches)
		}
		m.replayFollower(fmt.Sprint("follower ", index), follower, verdict, func(batch *Batch, followed *followedShard) {
			if batch.IsAfterCrash && followed.target != nil && !batch.SnapshotBegin {
				resumedCount++
			}
			if expected := getAcknowledged[batch.Shard](batch.FollowCall); batch.IsCaughtUp && batch.Target.Position.compare(expected) < 0 {
				verdict.addViolation("follower %d, shard %d, at %s: caught up at %s, but %s was acknowledged before Follow was called", index, batch.Shard, batch.At, batch.Target, expected)
			}
		})
	}
	verdict.Summary = fmt.Sprintf("%d batches, %d of them through HTTP; %d diffs resumed after a crash in the middle; %d shared a target",
		verdict.CheckedCount, httpCount, resumedCount, countSharedTargets(m.Followers))
	if resumedCount == 0 || httpCount == 0 {
		verdict.Status = StatusUnchecked
	}
}
