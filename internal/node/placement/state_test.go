package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

func addTestNode(d *draft) {
	d.Nodes = append(d.Nodes, &peerpb.NodeRecord{State: nodeActive})
	d.registerNode(&rootdiffv1.Node{Id: uint32(len(d.Nodes)), GrpcAddress: "10.100.200.123:7400", HttpAddress: "10.100.200.123:7401", Zone: "zone-1"}, 1<<63)
}

// newTestState returns a state whose nodes have all bootstrapped.
func newTestState(nodeCount int, shardCount uint32) *peerpb.ClusterState {
	d := newDraft(&peerpb.ClusterState{Version: foundingVersion, ClusterId: make([]byte, 16), Config: &rootdiffv1.ClusterConfig{ShardCount: shardCount, ReplicaCount: 3}})
	var nodes []planner.Node
	for range nodeCount {
		addTestNode(d)
		nodes = append(nodes, planner.Node{ID: uint32(len(d.Nodes)), Site: defaultSite, Health: planner.Live})
	}
	d.setPlacement(multiraft.MetadataGroup, []uint32{1}, nil)
	d.placeShards(nodes)
	for _, record := range d.Nodes {
		record.InitialShards = nil
	}
	return d.ClusterState
}

func TestDeltaFromAnyVersionRebuildsState(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	states := []*peerpb.ClusterState{nil, newTestState(4, 8)}
	copies := []*peerpb.ClusterState{nil, proto.CloneOf(states[1])}
	for range 60 {
		d := newDraft(states[len(states)-1])
		for range 1 + random.IntN(3) {
			switch id := random.Uint32N(uint32(len(d.Nodes))) + 1; random.IntN(5) {
			case 0:
				addTestNode(d)
			case 1:
				d.editNode(id).State = nodeRemoved
			case 2:
				d.setPlacement(random.Uint32N(8), []uint32{id}, nil)
			case 3:
				d.setTokens(make([]*peerpb.TokenRecord, random.IntN(2)))
			case 4:
				d.RelayNodeIds = []uint32{id}
			}
		}
		states, copies = append(states, d.ClusterState), append(copies, proto.CloneOf(d.ClusterState))
		for _, base := range states {
			require.True(t, proto.Equal(d.ClusterState, mergeDelta(base, computeDelta(d.ClusterState, base.GetVersion()))))
		}
	}
	for index, state := range states {
		require.True(t, proto.Equal(copies[index], state), "state %d was modified after it was published", index)
	}
}

func TestOneMoveCostsSmallDeltaAndFewSaves(t *testing.T) {
	base := newTestState(1000, 512)
	d := newDraft(base)
	old := base.Shards[7].Placement.NodeIds
	target := base.Shards[8].Placement.NodeIds[0]
	d.setPlacement(7, []uint32{old[0], old[1], target}, old[2:])
	deltaBytes := proto.Size(computeDelta(d.ClusterState, base.Version))
	t.Logf("state %d bytes, delta %d bytes", proto.Size(d.ClusterState), deltaBytes)
	require.Less(t, deltaBytes, 200)
	var savers []uint32
	for _, record := range d.Nodes {
		if mustSave(base, d.ClusterState, record.Node.Id) {
			savers = append(savers, record.Node.Id)
		}
	}
	require.ElementsMatch(t, append([]uint32{target}, old...), savers)
}

func TestMembershipSurvivesCrashAndOneDamagedCopy(t *testing.T) {
	fs := vfs.NewCrashableMem()
	d := directory{fs, "/placement"}
	require.NoError(t, d.create())
	expected := &peerpb.MembershipFile{NodeId: 3, DiskId: 9, State: newTestState(3, 4)}
	require.NoError(t, d.writeFiles(expected, membershipFileNames...))
	d.fs = fs.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range membershipFileNames {
		actual, err := d.readMembership()
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual))
		file, err := d.fs.OpenReadWrite("/placement/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 10)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	_, err := d.readMembership()
	require.ErrorIs(t, err, multiraft.ErrDamaged)
}

func TestMachineRefusesUnknownEntryFormat(t *testing.T) {
	data, err := proto.Marshal(&peerpb.MetadataEntry{FormatVersion: wire.LatestFormatVersion + 1})
	require.NoError(t, err)
	err = (&machine{}).Apply([]multiraft.Entry{{Index: 5, Data: data}})
	require.EqualError(t, err, "metadata entry 5: expected format version 1 to 5, actual 6")
}

func TestSilenceCountsFromStartOfListening(t *testing.T) {
	start := time.Unix(1000, 0)
	report := &peerpb.NodeReport{}
	for _, c := range []struct {
		heartbeat heartbeat
		elapsed   time.Duration
		expected  planner.Health
	}{
		{heartbeat{report: report, receivedAt: start}, time.Second, planner.Live},
		{heartbeat{report: report, receivedAt: start, isDisconnected: true}, time.Second, planner.Down},
		{heartbeat{receivedAt: start}, time.Second, planner.Unknown},
		{heartbeat{receivedAt: start}, 59 * time.Second, planner.Down},
		{heartbeat{receivedAt: start}, time.Minute, planner.Dead},
		{heartbeat{report: report, receivedAt: start.Add(-time.Hour)}, time.Second, planner.Unknown},
	} {
		require.Equal(t, c.expected, c.heartbeat.getHealth(start.Add(c.elapsed), start, time.Minute), "%+v", c)
	}
}

func TestSustainedRateIgnoresBurst(t *testing.T) {
	var tracker rateTracker
	now, count := time.Unix(1000, 0), uint64(0)
	run := func(seconds int, rate uint64) (result shardRate) {
		for range seconds {
			now, count = now.Add(time.Second), count+rate
			_, rates := tracker.update(now, func() Load { return Load{WriteCounts: map[uint32]uint64{3: count}} })
			result = rates[3]
		}
		return result
	}
	require.InEpsilon(t, 500, run(400, 500).getSustainedRate(), 0.01)
	burst := run(120, 40_000)
	require.InEpsilon(t, 40_000, burst.rate, 0.01)
	require.InEpsilon(t, 500, burst.getSustainedRate(), 0.01)
	count = 0 // The replica was reopened.
	require.InEpsilon(t, 40_000, run(300, 40_000).getSustainedRate(), 0.01)
}

func TestStopReasonsCoverBothSidesOfMove(t *testing.T) {
	record := &peerpb.PlacementRecord{Group: 4, Placement: &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 4}, LeavingNodeIds: []uint32{3}}}
	leader := &peerpb.ReplicaReport{Group: 4, Term: 2, IsLeader: true, Voters: []uint32{1, 2, 3}, CaughtUp: []uint32{1, 2, 3}}
	follower := &peerpb.NodeReport{Replicas: []*peerpb.ReplicaReport{{Group: 4, Term: 2}}}
	reports := nodeReports{1: {Replicas: []*peerpb.ReplicaReport{leader}}, 2: follower, 3: follower, 4: {}}
	groups := []*peerpb.PlacementRecord{record}
	require.Empty(t, findStopReasons(groups, reports, []uint32{2}))
	require.Equal(t, []string{"shard 4 needs 2 current voters of nodes [1 2 4] and would have 1"}, findStopReasons(groups, reports, []uint32{2, 4}))
	leader.CaughtUp = []uint32{1, 2}
	require.Equal(t, []string{"shard 4 needs 2 current voters of nodes [1 2 3] and would have 1"}, findStopReasons(groups, reports, []uint32{2}))
}

func TestStopReasonsCoverBothSetsOfAJointConfiguration(t *testing.T) {
	state, reports := newHealthyReports()
	reports[4] = &peerpb.NodeReport{}
	state.Shards[0].Placement = &rootdiffv1.ShardPlacement{NodeIds: []uint32{1, 2, 4}, LeavingNodeIds: []uint32{3}}
	require.Empty(t, findStopReasons(state.Shards, reports, []uint32{3}))
	require.Empty(t, findStopReasons(state.Shards, reports, []uint32{4}))
	require.Empty(t, findStopReasons(state.Shards, reports, []uint32{3, 4}))

	reports[4].Replicas = []*peerpb.ReplicaReport{{}}
	leader := indexReports(reports)[0].leader
	leader.Voters, leader.OutgoingVoters, leader.CaughtUp = []uint32{1, 2, 4}, []uint32{1, 2, 3}, []uint32{1, 2, 4}
	require.Empty(t, findStopReasons(state.Shards, reports, []uint32{3, 4}))
	require.Equal(t, []string{"shard 0 needs 2 current voters of nodes [1 2 3] and would have 1"}, findStopReasons(state.Shards, reports, []uint32{2}))
}
