package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	followerCount          = 4
	returningFollowerCount = 3
	// maxOfflineDuration is long enough for a diff of several pages.
	maxOfflineDuration = 6 * time.Second
)

var errInjected = errors.New("injected consumer failure")

func convertRoot(position client.Position, hash tree.Hash) Root {
	return Root{Position(position), Hash(hash)}
}

func convertPrefixes(prefixes []string) (converted [][]byte) {
	for _, prefix := range prefixes {
		converted = append(converted, []byte(prefix))
	}
	return converted
}

func convertChanges(changes []client.Change, filter Filter) []Change {
	kinds := map[client.ChangeKind]string{client.ChangeAdd: "add", client.ChangeUpdate: "update", client.ChangeDelete: "delete"}
	converted := make([]Change, len(changes))
	for index, change := range changes {
		converted[index] = Change{Kind: kinds[change.Kind], Key: string(change.Key)}
		if len(change.Value) > 0 || !filter.KeysOnly && change.Kind != client.ChangeDelete {
			converted[index].Value = hashValue(change.Value)
		}
		if len(change.OldValue) > 0 || filter.OldValues && change.Kind != client.ChangeAdd {
			converted[index].OldValue = hashValue(change.OldValue)
		}
	}
	return converted
}

// drawFilter returns a filter that, on a shared cluster, selects only keys whose history is known.
func (r *run) drawFilter(random *rand.Rand) Filter {
	var filter Filter
	switch random.IntN(5) {
	case 0:
		filter.KeysOnly = true
	case 1, 2:
		filter.OldValues = true
	}
	switch prefix := r.getPipelinedPrefix(); {
	case random.IntN(3) == 0:
		all := []string{prefix + "small/0", prefix + "small/00", prefix + "small/5", prefix + "large/", prefix + "large/01", prefix + "chain", prefix + "none"}
		for _, index := range random.Perm(len(all))[:1+random.IntN(3)] {
			filter.Prefixes = append(filter.Prefixes, all[index])
		}
	case r.IsShared:
		filter.Prefixes = []string{prefix}
	}
	return filter
}

// runWatcher records doorbells. The last watcher also restarts every few seconds, from its cursors.
func (r *run) runWatcher(ctx context.Context, index int) {
	random := r.newRandom("watcher", index)
	cursors := map[uint32]client.Cursor{}
	for ctx.Err() == nil {
		store, err := r.newRoleClient(roleRead)
		if err != nil {
			r.recordFailure("watcher %d: %v", index, err)
			return
		}
		restartAt := r.getTime() + drawDuration(random, 0, 4*time.Second)
		options := client.WatchOptions{Shards: r.shards, Cursors: slices.Collect(maps.Values(cursors))}
		options.OnHeartbeat = func(staleShards []uint32) {
			r.recordHeartbeat("watcher", Filter{}, staleShards, func(shard uint32) (Position, bool) { return r.watched[index][shard], cursors[shard] != "" })
		}
		err = store.Watch(ctx, options, func(_ context.Context, doorbells []client.Doorbell) error {
			now := r.getTime()
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for _, doorbell := range doorbells {
				root := convertRoot(doorbell.Position, doorbell.Root)
				r.history.Doorbells = append(r.history.Doorbells, Doorbell{index, doorbell.Shard, Hash(doorbell.PriorRoot), root, now})
				r.watched[index][doorbell.Shard], cursors[doorbell.Shard] = root.Position, doorbell.Cursor()
				r.addDeliveredRoot(doorbell.Shard, deliveredRoot{root, cursors[doorbell.Shard], now})
			}
			if index == watcherCount-1 && now > restartAt && !r.isPaused.Load() {
				return errInjected
			}
			return nil
		})
		_ = store.Close()
		if ctx.Err() == nil && !errors.Is(err, errInjected) {
			r.recordFailure("watcher %d: Watch ended: %v", index, err)
			wait.Sleep(ctx, time.Second)
		}
	}
}

// runFollower runs consumers that crash, most often in the middle of a diff. Follower 0 keeps its
// storage for the whole run; the others start again with empty storage and a new filter. The last uses HTTP.
func (r *run) runFollower(ctx context.Context, index int) {
	random := r.newRandom("follower", index)
	for ctx.Err() == nil {
		follower := &Follower{Filter: r.drawFilter(random), UsesHTTP: index == followerCount-1, IsFinal: true}
		endTime := r.getTime() + drawDuration(random, 5*time.Second, 20*time.Second)
		if index == 0 {
			follower.Filter = Filter{OldValues: true}
			if r.IsShared {
				follower.Filter.Prefixes = []string{r.getPipelinedPrefix()}
			}
		}
		r.record(func(h *History) { h.Followers = append(h.Followers, follower) })
		cursors := map[uint32]client.Cursor{}
		for ctx.Err() == nil && (index == 0 || r.getTime() < endTime || r.isEnding.Load()) {
			r.followUntilCrash(ctx, random, follower, cursors)
			if random.IntN(6) == 0 && !r.isEnding.Load() {
				wait.Sleep(ctx, drawDuration(random, 0, 4*time.Second))
			}
		}
		r.record(func(*History) { follower.IsFinal = ctx.Err() != nil })
	}
}

// runReturningFollowers repeatedly starts several followers from the same old cursors, a moment apart, so
// that the nodes may end their first diffs at a shared, earlier root.
func (r *run) runReturningFollowers(ctx context.Context) {
	random := r.newRandom("returning followers", 0)
	for wait.Sleep(ctx, drawDuration(random, 2*time.Second, 6*time.Second)) {
		var initial []StoredCursor
		offlineAt := r.getTime() - min(maxOfflineDuration, r.history.Retention*3/4)
		r.record(func(*History) {
			for _, roots := range r.delivered {
				if index := slices.IndexFunc(roots, func(root deliveredRoot) bool { return root.at >= offlineAt }); index >= 0 {
					initial = append(initial, StoredCursor{string(roots[index].cursor), roots[index].Root})
				}
			}
		})
		if len(initial) < len(r.shards) || r.isPaused.Load() {
			continue
		}
		var followers sync.WaitGroup
		for range returningFollowerCount {
			follower, cursors := &Follower{Initial: initial}, map[uint32]client.Cursor{}
			if r.IsShared {
				follower.Filter.Prefixes = []string{r.getPipelinedPrefix()}
			}
			for shard, stored := range initial {
				cursors[uint32(shard)] = client.Cursor(stored.Cursor)
			}
			r.record(func(h *History) { h.Followers = append(h.Followers, follower) })
			followerRandom := r.newRandom("returning follower", random.Int())
			followers.Go(func() {
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				time.AfterFunc(time.Second, cancel)
				for ctx.Err() == nil {
					r.followUntilCrash(ctx, followerRandom, follower, cursors)
				}
			})
			wait.Sleep(ctx, drawDuration(random, 0, 200*time.Millisecond))
		}
		followers.Wait()
	}
}

// followUntilCrash is one run of a consumer process. cursors is its durable storage, under r.mutex.
func (r *run) followUntilCrash(ctx context.Context, random *rand.Rand, follower *Follower, cursors map[uint32]client.Cursor) {
	if err := r.followUntilError(ctx, random, follower, cursors); ctx.Err() == nil && !errors.Is(err, errInjected) {
		r.record(func(*History) { follower.Errors = append(follower.Errors, fmt.Sprint(err)) })
		wait.Sleep(ctx, time.Second)
	}
}

func (r *run) followUntilError(ctx context.Context, random *rand.Rand, follower *Follower, cursors map[uint32]client.Cursor) error {
	follow := func(ctx context.Context, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
		if follower.UsesHTTP {
			return r.followThroughHTTP(ctx, random, options, handler)
		}
		store, err := r.newRoleClient(roleRead)
		if err != nil {
			return err
		}
		defer store.Close()
		return store.Follow(ctx, options, handler)
	}
	hasCrashed, hasBatch, call := false, map[uint32]bool{}, r.getTime()
	// caughtUp has the shards whose last batch had CaughtUp and succeeded.
	caughtUp := map[uint32]Position{}
	return follow(ctx, client.FollowOptions{
		Shards: r.shards, Prefixes: convertPrefixes(follower.Filter.Prefixes), KeysOnly: follower.Filter.KeysOnly, OldValues: follower.Filter.OldValues,
		AllowResnapshot: true, Concurrency: 1 + random.IntN(4), OnError: func(error) {},
		LoadCursors: func(context.Context) (loaded map[uint32]client.Cursor, _ error) {
			r.record(func(*History) { loaded = maps.Clone(cursors) })
			return loaded, nil
		},
		OnHeartbeat: func(staleShards []uint32) {
			r.recordHeartbeat("follower", follower.Filter, staleShards, func(shard uint32) (Position, bool) {
				position, found := caughtUp[shard]
				return position, found
			})
		},
	}, func(_ context.Context, batch *client.Batch) error {
		changes := convertChanges(batch.Changes, follower.Filter)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		failureOdds := 500
		if !batch.Done {
			failureOdds = 5
		}
		fails := random.IntN(failureOdds) == 0 && !r.isEnding.Load()
		// A failure comes before or after the commit, and ends the process or only the handler.
		if !hasCrashed && (!fails || random.IntN(2) == 0) {
			follower.Batches = append(follower.Batches, Batch{
				Shard: batch.Shard, PreviousCursor: string(batch.PreviousCursor), Cursor: string(batch.Cursor),
				SnapshotBegin: batch.SnapshotBegin, SnapshotEnd: batch.SnapshotEnd, IsDone: batch.Done, IsCaughtUp: batch.CaughtUp, FollowCall: call,
				Target: convertRoot(batch.Position, batch.Root), Changes: changes, IsAfterCrash: !hasBatch[batch.Shard], At: r.getTime(),
			})
			cursors[batch.Shard], hasBatch[batch.Shard] = batch.Cursor, true
		}
		delete(caughtUp, batch.Shard)
		if batch.CaughtUp && !hasCrashed && !fails {
			caughtUp[batch.Shard] = Position(batch.Position)
		}
		hasCrashed = hasCrashed || fails && random.IntN(3) > 0
		if hasCrashed {
			return client.StopFollow(errInjected)
		} else if fails {
			return errInjected
		}
		return nil
	})
}

// hasFinalContents requires r.mutex. A follower with prefixes needs a final root only if a write may have changed its keys since its last diff.
func (r *run) hasFinalContents(follower *Follower) bool {
	positions := map[uint32]Position{}
	for _, batch := range follower.Batches {
		if batch.IsDone {
			positions[batch.Shard] = batch.Target.Position
		}
	}
	isBehind := func(shard uint32) bool { return positions[shard].compare(r.history.Final[shard].Root.Position) < 0 }
	if len(positions) < len(r.shards) {
		return false
	}
	if len(follower.Filter.Prefixes) == 0 {
		return !slices.ContainsFunc(r.shards, isBehind)
	}
	return !slices.ContainsFunc(r.history.Writes, func(write *Write) bool {
		mayBeLater := write.Outcome == OutcomeUnknown || write.Outcome == OutcomeChanged && write.Position.compare(positions[write.Shard]) > 0
		return mayBeLater && isBehind(write.Shard) &&
			slices.ContainsFunc(write.Operations, func(operation Operation) bool { return follower.Filter.selectsKey(operation.Key) })
	})
}

// awaitFollowers waits until the running followers have the final roots. The validator reports a timeout.
func (r *run) awaitFollowers(ctx context.Context) {
	_ = retryUntilSuccess(ctx, recoveryTimeout/3, func(context.Context) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if slices.ContainsFunc(r.history.SharedCopies, func(copied *SharedCopy) bool { return !copied.hasConverged(r.history.Final) }) {
			return errors.New("the unfenced copy differs")
		}
		followers := r.history.Followers
		if r.history.Group != nil {
			followers = append(slices.Clip(followers), &r.history.Group.Storage)
		}
		for _, follower := range followers {
			if follower.IsFinal && !r.hasFinalContents(follower) {
				return errors.New("a follower is behind")
			}
		}
		return nil
	})
}
