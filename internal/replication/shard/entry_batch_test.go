package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

func TestFollowerThatAppliesEntriesTogetherReachesTheSameState(t *testing.T) {
	leader, follower, random := newFixture(t), newFixture(t), rand.New(rand.NewPCG(1, 2))
	leader.batchWindow = 20 * time.Millisecond
	var entries []multiraft.Entry
	var sequences [8]uint64
	for range 300 {
		for range 1 + random.IntN(6) {
			var operations []wire.Operation
			for range 1 + random.IntN(2)*random.IntN(2*maxComparedOperations) {
				operation := newPut(fmt.Sprint("k", random.IntN(20)), strings.Repeat(fmt.Sprint(random.IntN(3)), 300))
				operation.Kind = wire.OperationKind(1 + random.IntN(3))
				if random.IntN(8) == 0 {
					operation.Condition = wire.ConditionPresent
				}
				operations = append(operations, operation)
			}
			session := random.IntN(len(sequences))
			sequences[session]++
			command := newCommand(byte(session), sequences[session], operations...)
			command.AcknowledgedSequence = command.Sequence - min(command.Sequence, uint64(1+random.IntN(3)))
			leader.propose(command)
		}
		leader.now = leader.now.Add(leader.batchWindow)
		proposal, _ := leader.replica.TakeProposal(leader.now)
		leader.applyProposal(proposal)
		entries = append(entries, multiraft.Entry{Term: 1, Index: leader.index, Data: proposal.Data})
		if !follower.replica.CanDeferApply(proposal.Data) && random.IntN(2) == 0 {
			require.NoError(t, follower.replica.Apply(entries))
			entries = nil
		}
	}
	require.NoError(t, follower.replica.Apply(entries))
	require.InDelta(t, 100, len(leader.published), 3, "every third round publishes")
	require.Equal(t, leader.published, follower.published)
	require.Equal(t, leader.replica.describeSessions(), follower.replica.describeSessions())
}

func TestOnlyTheLastWriteOfATransactionToAKeyCounts(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "v")))
	for index, count := range []int{1, maxComparedOperations} {
		var operations []wire.Operation
		for range count {
			operations = append(operations, newPut("k", "intermediate"))
		}
		operations = append(operations, newPut("k", "v"), wire.Operation{Kind: wire.OperationCheck, Key: []byte("k")})
		require.Equal(t, []byte{wire.OutcomeUnchanged}, f.execute(newCommand(1, uint64(index)+2, operations...)).Outcomes)
	}
}
