//go:build simulation

package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

type sinkRow struct {
	shard     uint32
	value     string
	version   uint64
	isDeleted bool
}

// groupSink is the copy of a group whose cursors the cluster stores.
type groupSink struct {
	t        *testing.T
	cluster  *Cluster
	isFenced bool

	mutex       sync.Mutex // Guards the fields below.
	rows        map[string]sinkRow
	minVersions map[uint32]uint64
	// pendingBatches has the batch of each running handler.
	pendingBatches map[*client.Batch]*sinkMember
	// lateBatches are those of killed members, which a fenced sink gets at the end.
	lateBatches []*client.Batch
}

type sinkMember struct {
	*ClientProcess
	id string
}

func (s *groupSink) applyBatch(batch *client.Batch) {
	if batch.SnapshotBegin && !s.isFenced {
		maps.DeleteFunc(s.rows, func(_ string, row sinkRow) bool { return row.shard == batch.Shard })
	}
	for _, change := range batch.Changes {
		if key := string(change.Key); !s.isFenced || batch.Version >= s.rows[key].version {
			s.rows[key] = sinkRow{batch.Shard, string(change.Value), batch.Version, change.Kind == client.ChangeDelete}
		}
	}
	if batch.SnapshotEnd && s.isFenced {
		s.minVersions[batch.Shard] = max(s.minVersions[batch.Shard], batch.Version)
	}
}

func (s *groupSink) getContents() map[string]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	contents := map[string]string{}
	for key, row := range s.rows {
		if !row.isDeleted && row.version >= s.minVersions[row.shard] {
			contents[key] = row.value
		}
	}
	return contents
}

func (s *groupSink) startMember(id string) *sinkMember {
	member := &sinkMember{id: id}
	handleBatch := func(_ context.Context, batch *client.Batch) error {
		s.mutex.Lock()
		for other, otherMember := range s.pendingBatches {
			assert.True(s.t, s.isFenced || other.Shard != batch.Shard, "shard %d has the members %s and %s", batch.Shard, otherMember.id, id)
		}
		s.pendingBatches[batch] = member
		s.mutex.Unlock()
		time.Sleep(rand.N(100 * time.Millisecond))
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.pendingBatches, batch)
		s.applyBatch(batch)
		return nil
	}
	member.ClientProcess = s.cluster.StartClientProcess(func(config client.Config) {
		store, err := client.New(config)
		require.NoError(s.t, err)
		options := client.FollowOptions{Group: "archive", GroupMember: id, StoreCursors: true, FencedSink: s.isFenced, Concurrency: 4, OnError: func(error) {}}
		// A member that starts during an outage times out on its first contact.
		for err = client.ErrUnavailable; errors.Is(err, client.ErrUnavailable); {
			err = store.Follow(context.Background(), options, handleBatch)
		}
		s.t.Errorf("Follow of member %s ended: %v", id, err)
	})
	return member
}

func (s *groupSink) killMember(member *sinkMember) {
	member.Kill()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for batch, owner := range s.pendingBatches {
		if owner != member {
			continue
		}
		delete(s.pendingBatches, batch)
		if s.isFenced {
			s.lateBatches = append(s.lateBatches, batch)
		} else if rand.IntN(2) == 0 {
			s.applyBatch(batch)
		}
	}
}

// injectMemberFaults returns the IDs of the members that it has killed and not restarted.
func (s *groupSink) injectMemberFaults(ctx context.Context) (stoppedIDs []string) {
	members := []*sinkMember{s.startMember("a"), s.startMember("b"), s.startMember("c")}
	for round := 0; wait.Sleep(ctx, rand.N(3*time.Second)); round++ {
		index := rand.IntN(len(members))
		member, duration := members[index], rand.N(3*wire.GroupLeaseDuration)
		switch action := rand.IntN(10); {
		case action < 4:
			member.Pause()
			time.Sleep(duration)
			member.Resume()
		case action < 6:
			s.cluster.GetNetwork().Isolate(member.Party)
			time.Sleep(duration)
			s.cluster.GetNetwork().Heal()
		case action < 9:
			s.killMember(member)
			time.Sleep(duration)
			members[index] = s.startMember(member.id)
		default:
			s.killMember(member)
			stoppedIDs, members[index] = append(stoppedIDs, member.id), s.startMember(fmt.Sprint("member-", round))
		}
	}
	return stoppedIDs
}

// writeRecords sets few keys to few values, so that many change back.
func writeRecords(ctx context.Context, t *testing.T, store *client.Client) map[string]string {
	contents := map[string]string{}
	for wait.Sleep(ctx, 10*time.Millisecond) {
		key, value := fmt.Sprint("key", rand.IntN(200)), fmt.Sprint(rand.IntN(2))
		operation := client.Operation{Kind: client.OperationPut, Key: []byte(key), Value: []byte(value)}
		contents[key] = value
		if rand.IntN(3) == 0 {
			operation.Kind, operation.Value = client.OperationDelete, nil
			delete(contents, key)
		}
		writeContext, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // It outlasts every fault.
		_, err := store.Batch(writeContext, []client.Operation{operation})
		cancel()
		assert.NoError(t, err)
	}
	return contents
}

func TestExclusiveGroupNeverHasTwoMembersOnAShard(t *testing.T) {
	testGroupCopyEqualsTheWrites(t, false)
}

func TestFencedSinkAcceptsBatchesInAnyOrder(t *testing.T) { testGroupCopyEqualsTheWrites(t, true) }

func testGroupCopyEqualsTheWrites(t *testing.T, isFenced bool) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		cluster := StartCluster(t, Config{Retention: time.Hour})
		sink := &groupSink{t: t, cluster: cluster, isFenced: isFenced, rows: map[string]sinkRow{}, minVersions: map[uint32]uint64{},
			pendingBatches: map[*client.Batch]*sinkMember{}}
		ctx, stopWorkload := context.WithCancel(t.Context())
		var workload sync.WaitGroup
		var expected map[string]string
		var stoppedIDs []string
		workload.Go(func() { expected = writeRecords(ctx, t, cluster.NewClient()) })
		workload.Go(func() { stoppedIDs = sink.injectMemberFaults(ctx) })
		cluster.InjectFaults(time.Minute, "kill", "pause", "partition", "power_loss", "cluster_power_loss", "empty_disk", "clock_jump", "drain_node")
		stopWorkload()
		workload.Wait()
		time.Sleep(10 * time.Second)
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			response, err := admin.ListConsumers(ctx, &rootdiffv1.ListConsumersRequest{})
			require.NoError(t, err)
			for _, blocker := range response.Consumers[0].BlockingMembers {
				assert.True(t, !isFenced && slices.Contains(stoppedIDs, blocker.Member), "shards %v wait for member %s", blocker.Shards, blocker.Member)
				_, err = admin.RemoveConsumer(ctx, &rootdiffv1.RemoveConsumerRequest{Name: "archive", Member: blocker.Member})
				require.NoError(t, err)
			}
			return nil
		})
		time.Sleep(5 * time.Second)
		require.NotEmpty(t, expected)
		require.Equal(t, expected, sink.getContents())
		sink.mutex.Lock()
		for _, index := range rand.Perm(len(sink.lateBatches)) {
			sink.applyBatch(sink.lateBatches[index])
		}
		sink.mutex.Unlock()
		require.Equal(t, expected, sink.getContents(), "after the late batches")
	})
}

func TestStalledMemberLosesItsShardsUnlessTheyAreExclusive(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		store := StartCluster(t, Config{ShardCount: 1, Retention: time.Hour}).NewClient()
		ctx, cancel := context.WithCancel(t.Context())
		var members sync.WaitGroup
		var mutex sync.Mutex
		startedAt, takeoverDelays := time.Now(), map[string]time.Duration{}
		for _, options := range []client.FollowOptions{
			{Group: "own cursors"}, {Group: "fenced", StoreCursors: true, FencedSink: true}, {Group: "exclusive", StoreCursors: true},
			{Group: "fenced, unconfirmed", StoreCursors: true, FencedSink: true, DeferConfirmation: true},
			{Group: "exclusive, unconfirmed", StoreCursors: true, DeferConfirmation: true},
		} {
			members.Go(func() {
				_ = store.Follow(ctx, options, func(ctx context.Context, _ *client.Batch) error {
					if !options.DeferConfirmation {
						<-ctx.Done()
					}
					return nil
				})
			})
			members.Go(func() {
				time.Sleep(2 * wire.GroupLeaseDuration)
				_ = store.Follow(ctx, options, func(context.Context, *client.Batch) error {
					mutex.Lock()
					defer mutex.Unlock()
					takeoverDelays[options.Group] = time.Since(startedAt).Truncate(10 * time.Second)
					return client.StopFollow(nil)
				})
			})
		}
		time.Sleep(wire.GroupStallTimeout + 30*time.Second)
		mutex.Lock()
		expected := wire.GroupStallTimeout
		assert.Equal(t, map[string]time.Duration{"own cursors": expected, "fenced": expected, "fenced, unconfirmed": expected}, takeoverDelays)
		mutex.Unlock()
		cancel()
		members.Wait()
	})
}
