package client

import "github.com/fourwinds-freight/rootdiff/internal/protocol/wire"

// A page or a push can take a copy ahead of its shard's doorbells, which then cause no diff until they pass it. They reach
// it within staleLag, unless the shard has lost that root, as after a restore of all its replicas from disk images. So a
// copy that stays ahead asks for a diff to the current root, which the shard refuses if it lacks the copy's.
// A replica confirms the roots of an active subscription instead. The functions require follower.mutex.

// awaitedRoot is the root of a copy that was ahead of the doorbells.
type awaitedRoot struct {
	shard *followedShard
	root  wire.Root
}

func (s *followedShard) isAheadOfDoorbells() bool {
	return s.pushState != pushActive && s.reader.fromKind == rootExact && !s.latest.Covers(s.reader.from)
}

// detectRegression precedes the recording of a doorbell for root.
func (s *followedShard) detectRegression(root *wire.Root) {
	if s.latest.Generation > 0 && !root.Covers(s.latest) {
		s.needsCurrentRoot, s.requiredPosition, s.lagMarks = true, root.Position, nil
	}
}

// scheduleRootCheck follows a completed diff of shard, or the end of its pushes.
func (f *follower) scheduleRootCheck(shard *followedShard) {
	if f.awaitedRoots == nil && shard.isAheadOfDoorbells() {
		f.awaitedRoots = []awaitedRoot{}
		f.runLater(staleLag, f.checkAwaitedRoots)
	}
}

func (f *follower) checkAwaitedRoots() {
	if f.ctx.Err() != nil {
		return
	}
	f.collectDoorbells()
	confirmed := f.cluster.hub.copyConfirmedShards()
	for _, awaited := range f.awaitedRoots {
		if shard := awaited.shard; shard.pushState != pushActive && confirmed.hasShard(shard.reader.shard) && !shard.latest.Covers(awaited.root) {
			f.stopPushes(shard)
			shard.needsCurrentRoot = true
			f.enqueueShard(shard)
		}
	}
	f.awaitedRoots = nil
	for index := range f.shards {
		if shard := f.shards[index]; shard.isAheadOfDoorbells() {
			f.awaitedRoots = append(f.awaitedRoots, awaitedRoot{shard, shard.reader.from})
		}
	}
	if f.awaitedRoots != nil {
		f.runLater(staleLag, f.checkAwaitedRoots)
	}
}
