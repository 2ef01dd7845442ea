package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func TestRecoveryOmitsEntriesThatTheirSurvivingLeaderHasNotCommitted(t *testing.T) {
	configuration := &peerpb.VoterSets{Index: 5, Members: []uint64{1, 2, 3, 4}, Voters: []uint64{1, 2, 3}}
	for name, test := range map[string]struct{ learnerTerm, learnerCommitIndex, expected uint64 }{
		"the learner has the same entries":        {learnerTerm: 2, learnerCommitIndex: 8, expected: 10},
		"a successor has committed some":          {learnerTerm: 2, learnerCommitIndex: 11, expected: 11},
		"a successor may have committed them all": {learnerTerm: 3, learnerCommitIndex: 8, expected: 13},
	} {
		plan := planFirstShard(map[uint32]*peerpb.ReplicaInspection{
			3: {ReplicaId: 3, LastTerm: 2, LastIndex: 12, CommitIndex: 10, OwnTerm: 2, OwnUsableIndex: 10, Configuration: configuration},
			4: {ReplicaId: 4, LastTerm: test.learnerTerm, LastIndex: 13, CommitIndex: test.learnerCommitIndex, Configuration: configuration},
		}, []uint32{1, 2}, 0)
		require.Equal(t, test.expected, plan.force.LastIndex, name)
	}
}
