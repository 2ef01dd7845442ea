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

// SharedCopy is the copy of a group whose cursors the cluster stores. Its members apply every batch, however late.
type SharedCopy struct {
	// IsFenced is true if the copy keeps the highest version of each key. Otherwise it relies on exclusive leases.
	IsFenced bool
	// Contents is indexed by shard.
	Contents []map[string]Hash
	// LateBatchCount is the number of batches with changes that were applied after a later root of their shard.
	BatchCount, LateBatchCount int
	Errors                     []string

	shards []copiedShard // Guarded by run.mutex.
}

type copiedShard struct {
	// position is the latest applied root.
	position Position
	// versions has the version of each key and tombstone. Those below minVersion count as absent.
	versions   map[string]uint64
	minVersion uint64
	// unconfirmed has, unless the copy is fenced, the keys that a snapshot has yet to confirm.
	unconfirmed map[string]Hash
	// handlers has the members that have a batch to apply.
	handlers []*groupMember
}

// runStoredCursorGroups runs a group with a fenced sink, and one without.
func (r *run) runStoredCursorGroups(ctx context.Context) {
	var groups sync.WaitGroup
	defer groups.Wait()
	for _, isFenced := range []bool{true, false} {
		g := &sharingGroup{run: r, copied: &SharedCopy{IsFenced: isFenced}}
		for range r.shards {
			g.copied.Contents, g.copied.shards = append(g.copied.Contents, map[string]Hash{}),
				append(g.copied.shards, copiedShard{versions: map[string]uint64{}})
		}
		r.record(func(h *History) { h.SharedCopies = append(h.SharedCopies, g.copied) })
		groups.Go(func() {
			defer g.processes.Wait()
			if isFenced {
				g.runFencedMembers(ctx)
			} else {
				g.runExclusiveMembers(ctx)
			}
		})
	}
}

type sharingGroup struct {
	*run
	copied    *SharedCopy
	processes sync.WaitGroup
}

func (g *sharingGroup) startMember(ctx context.Context, id string) *groupMember {
	memberContext, cancel := context.WithCancel(ctx)
	member := &groupMember{cancel: cancel}
	g.processes.Go(func() {
		options := client.FollowOptions{Group: "check-" + g.copied.getKind(), GroupMember: id, StoreCursors: true, FencedSink: g.copied.IsFenced, StandbyOnly: g.HasSites}
		g.followAsMember(memberContext, member, options, &g.copied.Errors, func(_ context.Context, batch *client.Batch) error {
			return g.applyBatch(memberContext, member, batch)
		})
	})
	return member
}

// runFencedMembers pauses two members in turn, so that one always has a stale batch, and keeps killing a third. The last
// pause outlasts the writes, so that no later write hides what its batch overwrites.
func (g *sharingGroup) runFencedMembers(ctx context.Context) {
	paused, running, killed := g.startMember(ctx, ""), g.startMember(ctx, ""), g.startMember(ctx, "")
	for wait.Sleep(ctx, memberFaultDuration) && !g.isEnding.Load() {
		running.isPaused.Store(true)
		running.isCutOff.Store(true)
		if !wait.Sleep(ctx, time.Second) || g.isEnding.Load() {
			break
		}
		paused.resume()
		paused, running = running, paused
		killed.isCutOff.Store(true)
		killed.cancel()
		killed = g.startMember(ctx, "")
	}
	for hasFinalContents := false; !hasFinalContents && wait.Sleep(ctx, pollInterval); {
		g.record(func(h *History) {
			hasFinalContents = len(h.Final) == len(g.shards) && g.copied.hasReachedRoots(h.Final)
		})
	}
	paused.resume()
	running.resume()
}

// runExclusiveMembers pauses each member in turn for longer than its membership lasts. It then resumes it, or kills it and
// starts another with its ID.
func (g *sharingGroup) runExclusiveMembers(ctx context.Context) {
	members := make([]*groupMember, groupMemberCount)
	for index := range members {
		members[index] = g.startMember(ctx, fmt.Sprint("member-", index))
	}
	for round := 0; wait.Sleep(ctx, time.Second) && !g.isEnding.Load(); round++ {
		index := round % len(members)
		member := members[index]
		member.isPaused.Store(true)
		wait.Sleep(ctx, time.Second)
		member.isCutOff.Store(true)
		wait.Sleep(ctx, memberFaultDuration)
		if round%2 == 0 {
			member.resume()
			continue
		}
		g.record(func(*History) {
			member.cancel()
			for shard := range g.copied.shards {
				g.copied.shards[shard].removeHandler(member)
			}
		})
		members[index] = g.startMember(ctx, fmt.Sprint("member-", index))
	}
}

func (s *copiedShard) removeHandler(member *groupMember) {
	s.handlers = slices.DeleteFunc(s.handlers, func(other *groupMember) bool { return other == member })
}

// applyBatch waits for the end of a pause. Once memberContext has ended, only a member of a fenced group applies its batch.
func (g *sharingGroup) applyBatch(memberContext context.Context, member *groupMember, batch *client.Batch) error {
	changes, copied := convertChanges(batch.Changes, Filter{}), g.copied
	shard := &copied.shards[batch.Shard]
	isKilled := func() bool { return !copied.IsFenced && memberContext.Err() != nil }
	g.record(func(*History) {
		if isKilled() {
			return
		}
		if !copied.IsFenced && len(shard.handlers) > 0 {
			copied.Errors = append(copied.Errors, fmt.Sprintf("at %s, shard %d has two members with an unconfirmed batch", g.getTime(), batch.Shard))
		}
		shard.handlers = append(shard.handlers, member)
	})
	for len(changes) > 0 && member.isPaused.Load() && wait.Sleep(memberContext, pollInterval) {
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	shard.removeHandler(member)
	if isKilled() {
		return memberContext.Err()
	}
	if copied.IsFenced {
		shard.applyVersionedChanges(copied.Contents[batch.Shard], batch, changes)
	} else {
		shard.applyChanges(copied.Contents[batch.Shard], batch, changes)
	}
	if position := Position(batch.Position); len(changes) > 0 && position.compare(shard.position) < 0 {
		copied.LateBatchCount++
	} else if batch.Done && position.compare(shard.position) > 0 {
		shard.position = position
	}
	copied.BatchCount++
	return nil
}

func storeChange(contents map[string]Hash, change Change) {
	contents[change.Key] = change.Value
	if change.Kind == "delete" {
		delete(contents, change.Key)
	}
}

func (s *copiedShard) applyChanges(contents map[string]Hash, batch *client.Batch, changes []Change) {
	if batch.SnapshotBegin {
		s.unconfirmed = maps.Clone(contents)
	}
	for _, change := range changes {
		storeChange(contents, change)
		delete(s.unconfirmed, change.Key)
	}
	if batch.SnapshotEnd {
		for key := range s.unconfirmed {
			delete(contents, key)
		}
		s.unconfirmed = nil
	}
}

func (s *copiedShard) applyVersionedChanges(contents map[string]Hash, batch *client.Batch, changes []Change) {
	for _, change := range changes {
		if batch.Version >= max(s.versions[change.Key], s.minVersion) {
			s.versions[change.Key] = batch.Version
			storeChange(contents, change)
		}
	}
	if batch.SnapshotEnd {
		s.minVersion = max(s.minVersion, batch.Version)
		maps.DeleteFunc(contents, func(key string, _ Hash) bool { return s.versions[key] < s.minVersion })
	}
}

func (c *SharedCopy) getKind() string {
	if c.IsFenced {
		return "fenced"
	}
	return "exclusive"
}

func (c *SharedCopy) hasReachedRoots(final []Snapshot) bool {
	for shard, snapshot := range final {
		if c.shards[shard].position.compare(snapshot.Root.Position) < 0 {
			return false
		}
	}
	return true
}

// hasConverged reports whether the copy has the final contents, and no member a batch to apply.
func (c *SharedCopy) hasConverged(final []Snapshot) bool {
	return !slices.ContainsFunc(c.shards, func(shard copiedShard) bool { return len(shard.handlers) > 0 }) && len(c.listDifferences(final)) == 0
}

// listDifferences describes the first differing key of each shard.
func (c *SharedCopy) listDifferences(final []Snapshot) (differences []string) {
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

func validateSharedCopies(m *model, verdict *Verdict) {
	if m.IsExternal {
		verdict.Status, verdict.Summary = StatusSkipped, "a group would stay in the list of consumers of an existing cluster"
		return
	}
	lateBatchCount := 0
	for _, copied := range m.SharedCopies {
		for _, message := range copied.Errors {
			verdict.addViolation("the %s group failed: %s", copied.getKind(), message)
		}
		for _, difference := range copied.listDifferences(m.Final) {
			verdict.addViolation("the copy differs from the final root in the %s group: %s", copied.getKind(), difference)
		}
		verdict.CheckedCount, lateBatchCount = verdict.CheckedCount+copied.BatchCount, lateBatchCount+copied.LateBatchCount
		verdict.Summary = fmt.Sprintf("%d batches, %d of them applied after a later root", verdict.CheckedCount, lateBatchCount)
	}
}
