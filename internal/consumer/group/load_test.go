package group

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// slowLeader commits every entry after commitDelay.
type slowLeader struct {
	shardCount              uint32
	commitDelay, stateDelay time.Duration

	mutex sync.Mutex
	table Table
	// entryCursorCounts has the number of shards in each entry.
	entryCursorCounts []int
}

func (l *slowLeader) GetState() *peerpb.ClusterState {
	time.Sleep(l.stateDelay)
	return &peerpb.ClusterState{Config: &rootdiffv1.ClusterConfig{ShardCount: l.shardCount}}
}

func (l *slowLeader) Propose(_ context.Context, entry *peerpb.MetadataEntry) error {
	time.Sleep(l.commitDelay)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cursorCount := 0
	for _, change := range entry.GroupChanges {
		cursorCount += len(change.Record.Shards)
	}
	l.entryCursorCounts = append(l.entryCursorCounts, cursorCount)
	l.table.ApplyChanges(entry.GroupChanges)
	return nil
}

func (l *slowLeader) listRecords() []*peerpb.GroupRecord {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.table.ListRecords()
}

func (*slowLeader) ConfirmLeadership(context.Context) error        { return nil }
func (*slowLeader) GetAppliedIndex() uint64                        { return 0 }
func (*slowLeader) GetStandbyIndex() uint64                        { return math.MaxUint64 }
func (*slowLeader) ListNodeReports() map[uint32]*peerpb.NodeReport { return nil }

func (l *slowLeader) startService(t *testing.T) *Service {
	l.table = Table{}
	return NewService(t.Context(), l, l.listRecords, metadata.ClockBound{})
}

func renewGroup(t *testing.T, service *Service, groupIndex int) error {
	heartbeat := &rootdiffv1.GroupHeartbeat{Group: fmt.Sprint(groupIndex), Member: "a", StoresCursors: true, ProcessId: 1}
	_, err := service.CoordinateGroups(t.Context(), &peerpb.GroupHeartbeats{Heartbeats: []*rootdiffv1.GroupHeartbeat{heartbeat}})
	return err
}

// overload-3
func TestAnswerWaitsForAtMostTwoCommits(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		leader := &slowLeader{shardCount: 1, commitDelay: 101 * time.Millisecond}
		service := leader.startService(t)
		var calls sync.WaitGroup
		for groupIndex := range 50 {
			calls.Go(func() {
				startedAt := time.Now()
				assert.NoError(t, renewGroup(t, service, groupIndex))
				assert.LessOrEqual(t, time.Since(startedAt), 2*leader.commitDelay)
				isCommitted := false
				for _, record := range leader.listRecords() {
					isCommitted = isCommitted || record.Name == fmt.Sprint(groupIndex)
				}
				assert.True(t, isCommitted, "the answer to group %d precedes its commit", groupIndex)
			})
			time.Sleep(batchWindow)
		}
		calls.Wait()
	})
}

func TestPeriodicSaveOfManyGroupsIsDivided(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const groupCount, shardCount = 17, 512
		leader := &slowLeader{shardCount: shardCount}
		service := leader.startService(t)
		for range 2 {
			for groupIndex := range groupCount {
				require.NoError(t, renewGroup(t, service, groupIndex))
			}
			time.Sleep(formationDuration / 2) // No shard is granted yet.
		}
		time.Sleep(saveInterval)
		leader.entryCursorCounts = nil
		service.RunRound()
		require.Equal(t, []int{maxDueCursorCount, groupCount*shardCount - maxDueCursorCount}, leader.entryCursorCounts)
	})
}

func TestHeartbeatThatHasWaitedTooLongHasNoEffect(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		leader := &slowLeader{shardCount: 1}
		service := leader.startService(t)
		leader.stateDelay = wire.GroupHeartbeatTimeout // The first call of a term reads the state while it holds the coordinator's mutex.
		require.ErrorIs(t, renewGroup(t, service, 0), apierror.Overloaded)
		require.Empty(t, service.ListConsumers())
	})
}

// fleet-10
func TestIdleMemberReceivesUnderFourKilobytesPerSecond(t *testing.T) {
	const shardCount, maxBytesPerSecond, secondCount = 512, 100, 4
	h := newHarness(t, shardCount)
	member := h.startProcess("idle", false)
	for shard := range uint32(shardCount) {
		require.NoError(t, h.confirm(member.deliverBatch(shard, 7)))
	}
	renewMembership := func() {
		h.runProcesses(wire.GroupHeartbeatInterval)
		heartbeat := member.buildHeartbeat()
		heartbeat.NeedsLeases = true
		result := h.sendRequest(heartbeat)
		require.NoError(t, result.Err)
		member.adoptAnswer(heartbeat, result.Assignment)
		require.Len(t, member.shards, shardCount)
	}
	renewMembership()
	h.assignmentByteCount = 0
	for range secondCount * time.Second / wire.GroupHeartbeatInterval {
		renewMembership()
	}
	require.Less(t, h.assignmentByteCount/secondCount, maxBytesPerSecond)
}

func TestHeartbeatWithoutPackedLeasesGetsTheWholeAnswer(t *testing.T) {
	h := newHarness(t, 2)
	heartbeat := h.startProcess("a", false).buildHeartbeat()
	heartbeat.Group, heartbeat.NeedsLeases = groupName, true
	valid, err := ValidateHeartbeat(heartbeat, h.topology)
	require.NoError(t, err)
	wire.UnpackHeartbeat(valid)
	assignment := h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{valid}, h.topology, h.now)[0].Assignment
	wire.PackAssignment(valid, assignment)
	require.Equal(t, []uint32{0, 1}, assignment.Shards)
	require.Len(t, assignment.Leases, 2)
	require.NotNil(t, assignment.Leases[1].Cursor)
}

func TestMalformedPackedLeasesAreRefused(t *testing.T) {
	for _, damage := range []func(*rootdiffv1.GroupHeartbeat){
		func(heartbeat *rootdiffv1.GroupHeartbeat) { heartbeat.PackedLeases.Flags = nil },
		func(heartbeat *rootdiffv1.GroupHeartbeat) { heartbeat.Leases = []*rootdiffv1.HeldLease{{}} },
	} {
		heartbeat := wire.PackHeartbeat(&rootdiffv1.GroupHeartbeat{Group: groupName, Member: "a", Leases: []*rootdiffv1.HeldLease{{Id: 1}}})
		damage(heartbeat)
		_, err := ValidateHeartbeat(heartbeat, newTopology(2))
		require.ErrorIs(t, err, apierror.InvalidArgument)
	}
}
