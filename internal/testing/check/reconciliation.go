package check

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// ReconciledCopy is a damaged copy of one shard after a reconciliation, or after the diff that continued from it.
type ReconciledCopy struct {
	Shard  uint32
	Filter Filter
	Target Root
	// Records is in key order, each as an add.
	Records []Change
	// IsContinued marks the copy after a diff from the reconciliation's cursor.
	IsContinued bool `json:",omitzero"`
	// WasInterrupted marks a reconciliation that began with a partly repaired copy.
	WasInterrupted bool `json:",omitzero"`
	// Errors lists the changes that did not fit the copy, and broken cursor chains.
	Errors []string
	At     time.Duration
}

// damagedCopy is the storage of a consumer that reconciles one shard.
type damagedCopy struct {
	shard          uint32
	filter         Filter
	contents       map[string]Hash
	cursor         client.Cursor
	wasInterrupted bool
	errors         []string
}

func (c *damagedCopy) readRecords(_ context.Context, _ uint32, keys client.KeyRange) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(c.contents)) {
			isInRange := key > string(keys.AfterKey) && (len(keys.EndKey) == 0 || key <= string(keys.EndKey))
			if isInRange && !yield(client.Record{Key: []byte(key), ValueHash: tree.Hash(c.contents[key])}, nil) {
				return
			}
		}
	}
}

func (c *damagedCopy) applyBatch(batch *client.Batch) {
	if batch.PreviousCursor != c.cursor || batch.SnapshotBegin {
		c.errors = append(c.errors, fmt.Sprintf("expected previous cursor %q and no snapshot, actual %q and %t", c.cursor, batch.PreviousCursor, batch.SnapshotBegin))
	}
	for _, change := range convertChanges(batch.Changes, c.filter) {
		before, isPresent := c.contents[change.Key]
		if isPresent == (change.Kind == "add") || before == change.Value {
			c.errors = append(c.errors, fmt.Sprintf("%+v does not change the copy's value %s in that way", change, before))
		}
		c.contents[change.Key] = change.Value
		if change.Kind == "delete" {
			delete(c.contents, change.Key)
		}
	}
	c.cursor = batch.Cursor
}

// damageCopy drops, alters and invents records inside the filter, and forgets the cursor.
func (r *run) damageCopy(random *rand.Rand, c *damagedCopy) {
	c.cursor = ""
	odds := 2 << random.IntN(8)
	for _, key := range slices.Sorted(maps.Keys(c.contents)) {
		switch random.IntN(3 * odds) {
		case 0:
			delete(c.contents, key)
		case 1:
			c.contents[key] = hashValue([]byte("altered"))
		case 2:
			// A key without a tag would move to another shard.
			if invented := key + "/invented"; r.isInShard(invented, c.shard) {
				c.contents[invented] = hashValue([]byte("invented"))
			}
		}
	}
}

func (r *run) isInShard(key string, shard uint32) bool {
	actual, err := r.clients[0].Locate(context.Background(), []byte(key))
	return err == nil && actual == shard
}

func (r *run) recordCopy(c *damagedCopy, batch *client.Batch, isContinued bool) {
	record := &ReconciledCopy{Shard: c.shard, Filter: c.filter, Target: convertRoot(batch.Position, batch.Root),
		IsContinued: isContinued, WasInterrupted: c.wasInterrupted, Errors: c.errors, At: r.getTime()}
	for _, key := range slices.Sorted(maps.Keys(c.contents)) {
		record.Records = append(record.Records, Change{Kind: "add", Key: key, Value: c.contents[key]})
	}
	c.errors, c.wasInterrupted = nil, false
	r.record(func(h *History) { h.ReconciledCopies = append(h.ReconciledCopies, record) })
}

// repairCopy reconciles c through Reconcile or through Follow, and then follows until it has caught up. It may
// stop in the middle of the reconciliation.
func (r *run) repairCopy(ctx context.Context, random *rand.Rand, store *client.Client, c *damagedCopy) error {
	ctx, cancel := context.WithTimeout(ctx, diffTimeout)
	defer cancel()
	isReconciling, mayStop := false, !c.wasInterrupted && random.IntN(3) == 0
	handleBatch := func(_ context.Context, batch *client.Batch) error {
		c.applyBatch(batch)
		isReconciling = isReconciling || batch.ReconciliationBegin
		switch {
		case batch.Done:
			r.recordCopy(c, batch, !isReconciling)
			isReconciling = false
		case isReconciling && mayStop:
			c.wasInterrupted = true
			return client.StopFollow(errInjected)
		}
		if batch.CaughtUp {
			return client.StopFollow(nil)
		}
		return nil
	}
	prefixes := convertPrefixes(c.filter.Prefixes)
	if random.IntN(2) == 0 {
		if err := store.Reconcile(ctx, client.ReconcileOptions{Shard: c.shard, Prefixes: prefixes, ReadCopy: c.readRecords, Cursor: c.cursor}, handleBatch); err != nil {
			return err
		}
	}
	loadCursors := func(context.Context) (map[uint32]client.Cursor, error) {
		return map[uint32]client.Cursor{c.shard: c.cursor}, nil
	}
	return store.Follow(ctx, client.FollowOptions{Shards: []uint32{c.shard}, Prefixes: prefixes, ReadCopy: c.readRecords, LoadCursors: loadCursors,
		OnError: func(err error) { c.errors = append(c.errors, err.Error()) }}, handleBatch)
}

// runReconciler repeatedly damages and repairs a copy, and now and then starts another with a new filter.
func (r *run) runReconciler(ctx context.Context) {
	random := r.newRandom("reconciler", 0)
	store, err := r.newRoleClient(roleRead)
	if err != nil {
		r.recordFailure("reconciler: %v", err)
		return
	}
	defer store.Close()
	var c *damagedCopy
	for wait.Sleep(ctx, r.scaleInterval(drawDuration(random, 0, 600*time.Millisecond))) {
		if r.isPaused.Load() {
			continue
		}
		if c == nil || random.IntN(8) == 0 {
			c = &damagedCopy{shard: r.shards[random.IntN(len(r.shards))], filter: Filter{Prefixes: r.drawFilter(random).Prefixes}, contents: map[string]Hash{}}
		}
		r.damageCopy(random, c)
		err := r.repairCopy(ctx, random, store, c)
		if errors.Is(err, errInjected) {
			err = r.repairCopy(ctx, random, store, c)
		}
		if errors.Is(err, client.ErrInternal) || errors.Is(err, client.ErrInvalidArgument) {
			r.recordFailure("reconciliation of shard %d with %+v: %v", c.shard, c.filter, err)
		}
	}
}

func validateReconciliations(m *model, verdict *Verdict) {
	continuedCount, filteredCount, interruptedCount := 0, 0, 0
	for _, copied := range m.ReconciledCopies {
		subject := fmt.Sprintf("copy of shard %d with %+v, reconciled at %s to %s", copied.Shard, copied.Filter, copied.At, copied.Target)
		for _, message := range copied.Errors {
			verdict.addViolation("%s: %s", subject, message)
		}
		expected, isKnown := m.shards[copied.Shard].computeDiff(nil, copied.Target, copied.Filter)
		if !isKnown {
			continue
		}
		if mismatch := describeMismatch(expected, copied.Records, true); mismatch != "" {
			verdict.addViolation("%s: %s", subject, mismatch)
		}
		if copied.IsContinued {
			continuedCount++
			continue
		}
		verdict.CheckedCount++
		filteredCount += min(len(copied.Filter.Prefixes), 1)
		if copied.WasInterrupted {
			interruptedCount++
		}
	}
	verdict.Summary = fmt.Sprintf("%d copies reconciled, %d with prefixes and %d after an interruption; %d diffs continued from them",
		verdict.CheckedCount, filteredCount, interruptedCount, continuedCount)
	if continuedCount == 0 {
		verdict.Status = StatusUnchecked
	}
}
