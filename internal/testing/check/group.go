package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	groupMemberCount = 3
	// memberFaultDuration outlasts a lease, so that a paused or partitioned member returns to shards that it has lost.
	memberFaultDuration = 3 * time.Second
	takeoverLimit       = 3 * time.Second
	// coordinatorRecoveryLimit is how long a coordinator may wait for the members after a fault.
	coordinatorRecoveryLimit = 5 * time.Second
)

var errCursorMoved = errors.New("another member moved the cursor")

// Group is a consumer group whose members share one storage, in which they swap cursors.
type Group struct {
	// Storage has the batches whose swap succeeded.
	Storage Follower
	// ConflictCount is the number of swaps that failed.
	ConflictCount int
	// FaultCounts is indexed by kind.
	FaultCounts map[string]int
	Takeovers   []Takeover
}

// Takeover is the time from the death of a member until the others had its shards, or until the run stopped waiting.
type Takeover struct{ KilledAt, End time.Duration }

// groupMember is one process of the group.
type groupMember struct {
	// isCutOff fails its calls to the coordinator, and isPaused also stops its handler just before the swap.
	isCutOff, isPaused atomic.Bool
	cancel             context.CancelFunc
	// shards is guarded by run.mutex.
	shards []uint32
}

func (m *groupMember) resume() {
	m.isPaused.Store(false)
	m.isCutOff.Store(false)
}

// runGroup kills, pauses and partitions the members of a group, one at a time. It ends with a death, so
// that the final roots are reached only after a takeover.
func (r *run) runGroup(ctx context.Context) {
	random := r.newRandom("group", 0)
	group := &Group{Storage: Follower{Filter: Filter{OldValues: true}, IsFinal: true}, FaultCounts: map[string]int{}}
	r.record(func(h *History) { h.Group = group })
	cursors := map[uint32]client.Cursor{}
	var processes sync.WaitGroup
	defer processes.Wait()
	members := make([]*groupMember, groupMemberCount)
	startMember := func(index int) {
		memberContext, cancel := context.WithCancel(ctx)
		member := &groupMember{cancel: cancel}
		members[index] = member
		processes.Go(func() { r.runGroupMember(memberContext, member, group, cursors) })
	}
	for index := range members {
		startMember(index)
	}
	for round, isLast := 0, false; !isLast && wait.Sleep(ctx, drawDuration(random, time.Second, 2*time.Second)); round++ {
		index, kind := random.IntN(len(members)), []string{"kill", "partition", "pause"}[round%3]
		member := members[index]
		isLast = r.isEnding.Load()
		member.isCutOff.Store(true)
		if kind == "kill" || isLast {
			kind = "kill"
			member.cancel()
			r.awaitTakeover(ctx, group, slices.Delete(slices.Clone(members), index, index+1))
			startMember(index)
		} else {
			member.isPaused.Store(kind == "pause")
			wait.Sleep(ctx, memberFaultDuration)
			member.resume()
		}
		r.record(func(*History) { group.FaultCounts[kind]++ })
	}
}

func (r *run) awaitTakeover(ctx context.Context, group *Group, survivors []*groupMember) {
	killedAt := r.getTime()
	_ = retryUntilSuccess(ctx, takeoverLimit+time.Second, func(context.Context) error { // The validator reports a timeout.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, shard := range r.shards {
			if !slices.ContainsFunc(survivors, func(member *groupMember) bool { return slices.Contains(member.shards, shard) }) {
				return errors.New("a shard has no member")
			}
		}
		return nil
	})
	if ctx.Err() == nil {
		r.record(func(*History) { group.Takeovers = append(group.Takeovers, Takeover{killedAt, r.getTime()}) })
	}
}

// runGroupMember follows until ctx ends. cursors is the group's durable storage, under r.mutex.
func (r *run) runGroupMember(ctx context.Context, member *groupMember, group *Group, cursors map[uint32]client.Cursor) {
	options := client.FollowOptions{
		Group: "check", OldValues: true,
		OnAssign: func(shards []uint32) { r.record(func(*History) { member.shards = shards }) },
		LoadCursors: func(context.Context) (loaded map[uint32]client.Cursor, _ error) {
			r.record(func(*History) { loaded = maps.Clone(cursors) })
			return loaded, nil
		},
	}
	handleBatch := func(ctx context.Context, batch *client.Batch) error {
		for member.isPaused.Load() && wait.Sleep(ctx, pollInterval) {
		}
		changes := convertChanges(batch.Changes, group.Storage.Filter)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if cursors[batch.Shard] != batch.PreviousCursor {
			group.ConflictCount++
			return errCursorMoved
		}
		cursors[batch.Shard] = batch.Cursor
		group.Storage.Batches = append(group.Storage.Batches, Batch{
			Shard: batch.Shard, PreviousCursor: string(batch.PreviousCursor), Cursor: string(batch.Cursor), SnapshotBegin: batch.SnapshotBegin,
			SnapshotEnd: batch.SnapshotEnd, IsDone: batch.Done, Target: convertRoot(batch.Position, batch.Root), Changes: changes, At: r.getTime(),
		})
		return nil
	}
	r.followAsMember(ctx, member, options, &group.Storage.Errors, handleBatch)
}

// followAsMember follows until ctx ends, and adds to errorMessages under r.mutex.
func (r *run) followAsMember(ctx context.Context, member *groupMember, options client.FollowOptions, errorMessages *[]string, handleBatch func(context.Context, *client.Batch) error) {
	memberContext := ctx
	blockCoordinator := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if member.isCutOff.Load() && strings.HasPrefix(method, "/"+rootdiffv1.RoutedGroups_ServiceDesc.ServiceName) {
			if memberContext.Err() != nil {
				return client.ErrNotFound // A killed member does not retry.
			}
			return client.ErrUnavailable
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	store, err := r.newRoleClient(roleRead, grpc.WithChainUnaryInterceptor(blockCoordinator))
	if err != nil {
		r.recordFailure("group member: %v", err)
		return
	}
	defer store.Close()
	options.AllowResnapshot, options.Concurrency, options.OnError = true, 2, func(error) {}
	for ctx.Err() == nil {
		// A member that starts during an outage times out on its first contact.
		if err := store.Follow(ctx, options, handleBatch); ctx.Err() == nil && !errors.Is(err, client.ErrUnavailable) {
			r.record(func(*History) { *errorMessages = append(*errorMessages, fmt.Sprint(err)) })
			wait.Sleep(ctx, time.Second)
		}
	}
}

func validateGroup(m *model, verdict *Verdict) {
	if m.IsExternal {
		verdict.Status, verdict.Summary = StatusSkipped, "a group would stay in the list of consumers of an existing cluster"
	}
	group := m.Group
	if group == nil {
		return
	}
	var longestTakeover time.Duration
	for _, takeover := range group.Takeovers {
		start, duration := max(takeover.KilledAt-coordinatorRecoveryLimit, 0), takeover.End-takeover.KilledAt
		if m.measureFaultFreeTime(start, takeover.End) < takeover.End-start {
			continue
		}
		longestTakeover = max(longestTakeover, duration)
		if duration > takeoverLimit {
			verdict.addViolation("the shards of the member that was killed at %s had no other member after %s, limit %s", takeover.KilledAt, duration, takeoverLimit)
		}
	}
	m.replayFollower("the group", &group.Storage, verdict, func(*Batch, *followedShard) {})
	verdict.Summary = fmt.Sprintf("%d batches and %d failed swaps; members: %d killed, %d paused, %d partitioned; takeover within %.1f s",
		verdict.CheckedCount, group.ConflictCount, group.FaultCounts["kill"], group.FaultCounts["pause"], group.FaultCounts["partition"], longestTakeover.Seconds())
}
