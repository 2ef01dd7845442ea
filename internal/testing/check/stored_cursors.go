package check

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// UnfencedCopy is the copy of a group whose cursors the cluster stores. Its members apply every batch, however late.
type UnfencedCopy struct {
	// Contents is indexed by shard.
	Contents []map[string]Hash
	// LateBatchCount is the number of batches with changes that were applied after a later root of their shard.
	BatchCount, LateBatchCount int
	Errors                     []string

	// Per shard, under run.mutex: the latest applied root, and the keys that a snapshot has yet to confirm.
	positions   []Position
	unconfirmed []map[string]Hash
	// pausedCount is the number of handlers that wait for the end of a pause.
	pausedCount int
}

// runUnfencedGroup pauses two members in turn, so that one always has a stale batch, and keeps killing a third. The last
// pause outlasts the writes, so that no later write hides what its batch overwrites.
func (r *run) runUnfencedGroup(ctx context.Context) {
	copied := &UnfencedCopy{positions: make([]Position, len(r.shards)), unconfirmed: make([]map[string]Hash, len(r.shards))}
	for range r.shards {
		copied.Contents = append(copied.Contents, map[string]Hash{})
	}
	r.record(func(h *History) { h.UnfencedCopy = copied })
	var processes sync.WaitGroup
	defer processes.Wait()
	startMember := func() *groupMember {
		memberContext, cancel := context.WithCancel(ctx)
		member := &groupMember{cancel: cancel}
		processes.Go(func() {
			options := client.FollowOptions{Group: "check-unfenced", StoreCursors: true}
			r.followAsMember(memberContext, member, options, &copied.Errors, func(ctx context.Context, batch *client.Batch) error {
				r.applyUnfencedBatch(ctx, member, copied, batch)
				return nil
			})
		})
		return member
	}
	paused, running, killed := startMember(), startMember(), startMember()
	for wait.Sleep(ctx, memberFaultDuration) && !r.isEnding.Load() {
		running.isPaused.Store(true)
		running.isCutOff.Store(true)
		if !wait.Sleep(ctx, time.Second) || r.isEnding.Load() {
			break
		}
		paused.resume()
		paused, running = running, paused
		killed.isCutOff.Store(true)
		killed.cancel()
		killed = startMember()
	}
	for hasFinalContents := false; !hasFinalContents && wait.Sleep(ctx, pollInterval); {
		r.record(func(h *History) { hasFinalContents = len(h.Final) == len(r.shards) && copied.hasReachedRoots(h.Final) })
	}
	paused.resume()
	running.resume()
}

func (c *UnfencedCopy) hasReachedRoots(final []Snapshot) bool {
	for shard, snapshot := range final {
		if c.positions[shard].compare(snapshot.Root.Position) < 0 {
			return false
		}
	}
	return true
}

func (r *run) applyUnfencedBatch(ctx context.Context, member *groupMember, copied *UnfencedCopy, batch *client.Batch) {
	changes := convertChanges(batch.Changes, Filter{})
	r.record(func(*History) { copied.pausedCount++ })
	for len(changes) > 0 && member.isPaused.Load() && wait.Sleep(ctx, pollInterval) {
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copied.pausedCount--
	shard, position := batch.Shard, Position(batch.Position)
	contents := copied.Contents[shard]
	if batch.SnapshotBegin {
		copied.unconfirmed[shard] = maps.Clone(contents)
	}
	for _, change := range changes {
		contents[change.Key] = change.Value
		delete(copied.unconfirmed[shard], change.Key)
		if change.Kind == "delete" {
			delete(contents, change.Key)
		}
	}
	if batch.SnapshotEnd {
		for key := range copied.unconfirmed[shard] {
			delete(contents, key)
		}
		copied.unconfirmed[shard] = nil
	}
	if len(changes) > 0 && position.compare(copied.positions[shard]) < 0 {
		copied.LateBatchCount++
	} else if batch.Done && position.compare(copied.positions[shard]) > 0 {
		copied.positions[shard] = position
	}
	copied.BatchCount++
}

// listDifferences describes the first differing key of each shard.
func (c *UnfencedCopy) listDifferences(final []Snapshot) (differences []string) {
	for shard, snapshot := range final {
		actual := c.Contents[shard]
		keys := slices.Concat(slices.Collect(maps.Keys(snapshot.Contents)), slices.Collect(maps.Keys(actual)))
		keys = slices.DeleteFunc(keys, func(key string) bool { return snapshot.Contents[key] == actual[key] })
		if len(keys) > 0 {
			key := slices.Min(keys)
			differences = append(differences, fmt.Sprintf("shard %d, key %q: expected value %s, actual %s", shard, key, snapshot.Contents[key], actual[key]))
		}
	}
	return differences
}

func validateUnfencedCopy(m *model, verdict *Verdict) {
	if m.IsExternal {
		verdict.Status, verdict.Summary = StatusSkipped, "a group would stay in the list of consumers of an existing cluster"
	}
	copied := m.UnfencedCopy
	if copied == nil {
		return
	}
	for _, message := range copied.Errors {
		verdict.addViolation("Follow failed: %s", message)
	}
	for _, difference := range copied.listDifferences(m.Final) {
		verdict.addViolation("the copy differs from the final root: %s", difference)
	}
	verdict.CheckedCount = copied.BatchCount
	verdict.Summary = fmt.Sprintf("%d batches, %d of them applied after a later root", copied.BatchCount, copied.LateBatchCount)
}
