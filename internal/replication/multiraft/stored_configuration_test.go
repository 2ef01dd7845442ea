package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
)

func TestConfigurationOfFormat3IsRead(t *testing.T) {
	decoder := wire.NewDecoder([]byte{3, 9, 2, 1, 2, 1, 4, 7, 3, 1, 2, 4})
	members := membership.Configuration{Members: []ReplicaID{1, 2, 4}, Voters: []ReplicaID{1, 2}}
	require.Equal(t, &configuration{entryID{3, 9}, members, placement{7, []NodeID{1, 2, 4}, nil}}, readConfiguration(&decoder))
	require.NoError(t, decoder.Err())
	require.Zero(t, decoder.Len())
}

// stopWithFourVoters stops all nodes during a move from node 3 to node 4, which an entry of format 3 has promoted with partial history.
func stopWithFourVoters(t *testing.T, isCommitted bool) *simulator {
	s, _ := startMoveToPartialTarget(t)
	leader, target := s.findReplica(1, 0), s.findReplica(4, 0)
	context := appendIDs(appendIDs([]byte{0, 0}, []ReplicaID{1, 2, 3, target.id}), []ReplicaID{})
	context = appendIDs(wire.AppendUvarints(context, s.desiredVersion), s.desired[0])
	s.dropMessage = func(m message) bool { return !isCommitted && isRaftMessage(m, pb.MsgAppResp) }
	leader.worker.post(func() {
		require.NoError(t, leader.getNode().ProposeConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(target.id)), Context: context}))
		leader.handleReady()
		leader.leadership.isAcceptingProposals = false
	})
	s.runFor(50 * time.Millisecond)
	require.Equal(t, isCommitted, len(target.configuration.Voters) == 4)
	s.dropMessage = nil
	for _, node := range s.nodes {
		s.kill(node.id)
	}
	return s
}

func TestGroupThatWasStoppedWithFourVotersReturnsToThree(t *testing.T) {
	for name, test := range map[string]struct {
		isCommitted bool
		downNode    NodeID
		expected    []NodeID
	}{
		"committed":          {isCommitted: true, expected: []NodeID{1, 2, 3}},
		"uncommitted":        {expected: []NodeID{1, 2, 3}},
		"the target is down": {isCommitted: true, downNode: 4, expected: []NodeID{1, 2, 3}},
		"the source is down": {isCommitted: true, downNode: 3, expected: []NodeID{1, 2, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			s := stopWithFourVoters(t, test.isCommitted)
			s.wrapMachines = func(node *simulatedNode) MachineFactory {
				return copyFactory{node.machines, nil, &versionCopy{isIncomplete: node.id == 4}}
			}
			for _, node := range s.nodes {
				if node.id != test.downNode {
					s.start(node.id)
				}
			}
			s.runFor(5 * time.Second)
			members := s.findReplica(1, 0).group.GetMembers()
			require.ElementsMatch(t, test.expected, members.Voters)
			require.Len(t, members.Learners, 1)

			s.kill(3)
			s.kill(4)
			s.write(0, 3)
			s.wrapMachines = nil
			s.start(3)
			s.start(4)
			s.verifyConvergence()
		})
	}
}
