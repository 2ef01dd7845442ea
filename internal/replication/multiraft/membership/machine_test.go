package membership

import (
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const modelNodeCount = 7

var healthyStatus = Status{Health: Current, IsReplicating: true, HasConfiguration: true, HasAllHistory: true, CanLead: true}

// model is a group whose leader carries out each step at once.
type model struct {
	t      *testing.T
	random *rand.Rand
	View
	machine Machine
	// history has every configuration, including the present one.
	history []*Configuration
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	m.drawDesiredNodes()
	m.Configuration = &Configuration{}
	for _, node := range m.Desired {
		m.Members = append(m.Members, ReplicaID(node))
	}
	m.Voters, m.Leader, m.history = m.Members, m.Members[0], []*Configuration{m.Configuration}
	return m
}

func (m *model) drawDesiredNodes() {
	m.Desired = nil
	for _, index := range m.random.Perm(modelNodeCount)[:1+2*m.random.IntN(3)] {
		m.Desired = append(m.Desired, NodeID(index+1))
	}
}

func (m *model) drawStatus(maxHealth Health) Status {
	if m.random.IntN(4) > 0 {
		return healthyStatus
	}
	drawBool := func() bool { return m.random.IntN(2) == 0 }
	return Status{Health(m.random.IntN(int(maxHealth) + 1)), drawBool(), drawBool(), drawBool(), drawBool(), drawBool(), false}
}

func (m *model) runStep(getStatus func() Status) {
	m.Statuses = nil
	for _, id := range m.Members {
		status := healthyStatus
		if id != m.Leader {
			status = getStatus()
		}
		m.Statuses = append(m.Statuses, status)
	}
	step := m.machine.ComputeStep(&m.View)
	if node := m.machine.SelectMissingNode(m.Configuration, m.Desired); step.Action == Wait && node != 0 {
		step = m.machine.AddLearner(&m.View, ReplicaID(len(m.history))<<NodeIDBits|ReplicaID(node))
	}
	switch step.Action {
	case Propose:
		require.NoError(m.t, step.Next.Validate())
		require.True(m.t, step.Next.IsVoter(m.Leader))
		require.Len(m.t, m.ListChangesTo(&step.Next), 1)
		m.Configuration, m.history = &step.Next, append(m.history, &step.Next)
	case TransferLeadership:
		m.electLeader(removeID(m.Voters, m.Leader))
	}
}

func (m *model) electLeader(candidates []ReplicaID) {
	m.Leader, m.machine = candidates[m.random.IntN(len(candidates))], Machine{}
}

// runFaults changes statuses, leaders and desired nodes at random.
func (m *model) runFaults() {
	for range 100 {
		switch m.random.IntN(12) {
		case 0:
			m.drawDesiredNodes()
		case 1:
			m.electLeader(m.ListAllVoters())
		}
		m.runStep(func() Status { return m.drawStatus(Absent) })
	}
}

func (m *model) runUntilStable(getStatus func() Status) {
	for stepCount := 0; m.GetState() != Stable; stepCount++ {
		require.Less(m.t, stepCount, 2000, "state %d of %+v, desired %v", m.GetState(), m.Configuration, m.Desired)
		m.runStep(getStatus)
	}
}

func TestMoveSurvivesEveryLossThatBothEndsSurvive(t *testing.T) {
	for seed := range uint64(1000) {
		m := newModel(t, seed)
		m.drawDesiredNodes()
		// A slow member changes no step, it only delays them.
		m.runUntilStable(func() Status {
			status := m.drawStatus(Current)
			status.IsRecoveryBlocked = false
			return status
		})
		first := m.history[0]
		for lostMask := range 1 << modelNodeCount {
			isAlive := func(id ReplicaID) bool { return lostMask>>(id.GetNodeID()-1)&1 == 0 }
			for _, c := range m.history {
				if first.HasQuorum(isAlive) && m.HasQuorum(isAlive) && !c.HasQuorum(isAlive) {
					t.Fatalf("seed %d: %+v between %+v and %+v has no quorum without the nodes in mask %b", seed, c, first, m.Configuration, lostMask)
				}
			}
		}
	}
}

func TestGroupReachesItsDesiredNodesAfterAnyFaults(t *testing.T) {
	for seed := range uint64(1000) {
		m := newModel(t, seed)
		m.GetLocation = func(node NodeID) Location {
			return Location{Zone: fmt.Sprint(uint64(node) % (1 + seed%4)), Host: fmt.Sprint(node / 2)}
		}
		m.runFaults()
		m.runUntilStable(func() Status { return healthyStatus })
		require.ElementsMatch(t, m.Members, m.Voters)
	}
}

type configuredStorage struct {
	*raft.MemoryStorage
	state *pb.ConfState
}

func (s configuredStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{}, s.state, nil
}

// A replica can learn a configuration from a peer, and skip those before it.
func TestRaftReachesAnyLaterConfiguration(t *testing.T) {
	for seed := range uint64(10) {
		m := newModel(t, seed)
		m.runFaults()
		for index, previous := range m.history {
			for _, next := range m.history[index+1:] {
				node, err := raft.NewRawNode(&raft.Config{
					ID: uint64(previous.Members[0]), Storage: configuredStorage{raft.NewMemoryStorage(), previous.ToConfState()},
					HeartbeatTick: 1, ElectionTick: 10, MaxInflightMsgs: 1, Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
				})
				require.NoError(t, err)
				actual := previous.ToConfState()
				for _, change := range previous.ListChangesTo(next) {
					actual = node.ApplyConfChange(change)
				}
				require.NoError(t, next.ToConfState().Equivalent(actual))
			}
		}
	}
}

func TestQuorumValueNeedsBothSetsOfVoters(t *testing.T) {
	getValue := func(id ReplicaID) int64 { return int64(id) }
	require.EqualValues(t, 2, (&Configuration{Voters: []ReplicaID{4, 3, 2, 1}}).GetQuorumValue(getValue))
	require.EqualValues(t, 4, (&Configuration{Voters: []ReplicaID{1, 4, 5}}).GetQuorumValue(getValue))
	require.EqualValues(t, 2, (&Configuration{Voters: []ReplicaID{1, 4, 5}, OutgoingVoters: []ReplicaID{1, 2, 5}}).GetQuorumValue(getValue))
}

func TestOneLearnerDoesNotMakeTheVotersEven(t *testing.T) {
	view := &View{
		Configuration: &Configuration{Members: []ReplicaID{1, 2, 3, 4, 5}, Voters: []ReplicaID{1, 2, 3}},
		Leader:        1, Desired: []NodeID{1, 2, 3, 4, 5}, Statuses: slices.Repeat([]Status{healthyStatus}, 5),
	}
	view.Statuses[4].Health = Failed
	require.Equal(t, Step{}, new(Machine).ComputeStep(view))
}

// Node 3 moves to node 6, and node 2 to node 5. Nodes whose IDs differ by 3 share a zone or a machine.
func TestVoteOfAFailedSourceDoesNotPassToTheTargetOfAnotherMove(t *testing.T) {
	for _, getLocation := range []func(NodeID) Location{
		func(node NodeID) Location { return Location{Zone: fmt.Sprint(node % 3), Host: fmt.Sprint(node)} },
		func(node NodeID) Location { return Location{Host: fmt.Sprint(node % 3)} },
	} {
		view := &View{
			Configuration: &Configuration{Members: []ReplicaID{1, 2, 3, 5, 6}, Voters: []ReplicaID{1, 2, 3}},
			Leader:        1, Desired: []NodeID{1, 5, 6}, Statuses: slices.Repeat([]Status{healthyStatus}, 5), GetLocation: getLocation,
		}
		view.Statuses[2], view.Statuses[4] = Status{Health: Failed}, Status{Health: Lagging}
		require.Equal(t, Step{}, new(Machine).ComputeStep(view))
		view.Statuses[4] = Status{Health: Current, IsReplicating: true, HasConfiguration: true}
		require.Equal(t, []ReplicaID{1, 2, 6}, new(Machine).ComputeStep(view).Next.Voters)
	}
}

// Node 3 was wiped while node 2 moves to node 5, in the same zone.
func TestVoteOfAWipedReplicaDoesNotPassToTheTargetOfAMove(t *testing.T) {
	view := &View{
		Configuration: &Configuration{Members: []ReplicaID{1, 2, 5, 3}, Voters: []ReplicaID{1, 2}},
		Leader:        1, Desired: []NodeID{1, 3, 5}, Statuses: slices.Repeat([]Status{healthyStatus}, 4),
		GetLocation: func(node NodeID) Location { return Location{Zone: fmt.Sprint(node % 3), Host: fmt.Sprint(node)} },
	}
	view.Statuses[3] = Status{Health: Lagging}
	require.Equal(t, Step{}, new(Machine).ComputeStep(view))
	view.Statuses[3] = Status{Health: Current, IsReplicating: true, HasConfiguration: true}
	require.Equal(t, []ReplicaID{1, 2, 3}, new(Machine).ComputeStep(view).Next.Voters)
}
