package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// heldConsumerLifetime ends between two reports, so the consumer's last cursors are later than the reported ones.
	heldConsumerLifetime = 3 * time.Second
	heldDiffInterval     = 250 * time.Millisecond
)

// Hold describes a consumer that stopped early in the run and is held until its end.
type Hold struct {
	Shards    []uint32
	StoppedAt time.Duration
}

// coversShard accepts a nil hold.
func (h *Hold) coversShard(shard uint32) bool { return h != nil && slices.Contains(h.Shards, shard) }

// runHeldConsumer follows every second shard for a moment, is then held, and keeps diffing from its last cursors.
// The other shards show that roots still expire.
func (r *run) runHeldConsumer(ctx context.Context) {
	hold := &Hold{Shards: slices.DeleteFunc(slices.Clone(r.shards), func(shard uint32) bool { return shard%2 == 0 })}
	roots, err := r.followBriefly(ctx, hold.Shards)
	hold.StoppedAt = r.getTime()
	r.record(func(h *History) { h.Hold = hold })
	if err == nil {
		err = r.cluster.callAdmin(ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.HoldConsumer(ctx, &rootdiffv1.HoldConsumerRequest{Name: "held", LimitMs: uint64((2 * (r.history.Retention + r.Duration + writeTimeout)).Milliseconds())})
			return err
		})
	}
	if err != nil && ctx.Err() == nil {
		r.recordFailure("held consumer: %v", err)
		return
	}
	random := r.newRandom("held consumer", 0)
	for wait.Sleep(ctx, heldDiffInterval) {
		if shard := hold.Shards[random.IntN(len(hold.Shards))]; !r.isPaused.Load() {
			r.readHeldDiff(ctx, random, shard, roots[shard])
		}
	}
}

// readHeldDiff reads a diff from a held root. If its target expires, it repeats the diff until one is done,
// refused for another reason, or cancelled.
func (r *run) readHeldDiff(ctx context.Context, random *rand.Rand, shard uint32, from deliveredRoot) {
	filter, cursor := r.drawFilter(random), from.cursor
	// The readers may not reopen the consumer's slot, so its range ends either way. A cursor without the slot needs no metadata group.
	if info, err := client.ParseCursor(cursor); err == nil && random.IntN(2) == 0 {
		info.Slot = client.SlotID{}
		cursor = info.GetCursor()
	}
	options := client.DiffOptions{Shard: shard, From: cursor, Prefixes: convertPrefixes(filter.Prefixes), KeysOnly: filter.KeysOnly, OldValues: filter.OldValues}
	for isRepeat := false; ; isRepeat = true {
		diff := &Diff{Shard: shard, From: &from.Root, Filter: filter, IsHeld: true}
		r.readDiff(ctx, random, diff, options)
		needsRepeat := diff.hasExpiredTarget(r.history.Retention) || isRepeat && diff.IsFailed
		if !needsRepeat {
			return
		}
		wait.Sleep(ctx, heldDiffInterval) // The next diff records a cancellation.
	}
}

// hasExpiredTarget reports whether d was refused after its target's retention period. Without an open slot, a hold keeps only the source.
func (d *Diff) hasExpiredTarget(retention time.Duration) bool {
	return d.IsRefused && len(d.Targets) > 0 && d.Return-max(d.Call, d.TargetCall) >= retention
}

// followBriefly returns the last complete root of each shard.
func (r *run) followBriefly(ctx context.Context, shards []uint32) (map[uint32]deliveredRoot, error) {
	store, err := r.newRoleClient(roleRead)
	if err != nil {
		return nil, err
	}
	defer store.Close()
	var isCrashed atomic.Bool
	stopLater := sync.OnceFunc(func() {
		time.AfterFunc(heldConsumerLifetime, func() {
			isCrashed.Store(true)
			_ = store.Close() // Like a crash, this sends no final report.
		})
	})
	roots := map[uint32]deliveredRoot{}
	err = store.Follow(ctx, client.FollowOptions{Shards: shards, ConsumerName: "held"}, func(_ context.Context, batch *client.Batch) error {
		if batch.Done {
			roots[batch.Shard] = deliveredRoot{convertRoot(batch.Position, batch.Root), batch.Cursor, r.getTime()}
		}
		if len(roots) == len(shards) {
			stopLater()
		}
		return nil
	})
	if !isCrashed.Load() && ctx.Err() == nil {
		return nil, err
	}
	return roots, ctx.Err()
}

func validateHold(m *model, verdict *Verdict) {
	if m.IsExternal {
		verdict.Status, verdict.Summary = StatusSkipped, "a hold would keep history on an existing cluster"
	}
	if m.Hold == nil {
		return
	}
	var oldestAge time.Duration
	expiredTargetCount := 0
	heldDiffs := slices.DeleteFunc(slices.Clone(m.Diffs), func(diff *Diff) bool { return !diff.IsHeld })
	for index, diff := range heldDiffs {
		age := diff.Call - m.Hold.StoppedAt
		isRefusalValid := diff.hasExpiredTarget(m.Retention) && isRepeatedToLaterTarget(diff, heldDiffs[index+1:])
		if isRefusalValid {
			expiredTargetCount++
		}
		if diff.IsRefused && !isRefusalValid {
			verdict.addViolation("%s was refused %s after its held consumer stopped: %s", diff, age, diff.Error)
		} else if len(diff.Targets) > 0 {
			expected, isKnown := m.shards[diff.Shard].computeDiff(diff.From, diff.Targets[0], diff.Filter)
			if mismatch := describeMismatch(expected, diff.Changes, diff.IsDone); isKnown && mismatch != "" {
				verdict.addViolation("%s: %s", diff, mismatch)
			}
			if isKnown && diff.IsDone && age > m.Retention+wire.GetRetentionMargin(m.Retention) {
				verdict.CheckedCount++
				oldestAge = max(oldestAge, age)
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d diffs from held roots past the retention of %s, up to %.1f s old; %d refused after their target expired",
		verdict.CheckedCount, m.Retention, oldestAge.Seconds(), expiredTargetCount)
}

// isRepeatedToLaterTarget reports whether refused was repeated at once, and its source was then served with a later
// target. That excludes the refusal of a lost source and of the current root. The end of the run may cancel the repeat.
func isRepeatedToLaterTarget(refused *Diff, laterDiffs []*Diff) bool {
	for _, repeat := range laterDiffs {
		switch {
		case repeat.Shard != refused.Shard:
			return false
		case repeat.IsFailed:
		case len(repeat.Targets) > 0:
			return repeat.Targets[0].Position.compare(refused.Targets[0].Position) > 0
		default:
			return !repeat.IsRefused
		}
	}
	return false
}
