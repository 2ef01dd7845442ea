package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func runShardTest(t *testing.T, test func(*replicatedShard)) {
	virtualtime.RunTest(t, func(t *testing.T) { test(newReplicatedShard(t, 2)) })
}

// beginRun returns the request of the run's first step.
func (s *replicatedShard) beginRun(request OperationRequest) OperationRequest {
	request.ID, request.RunID, request.Sequence, request.MaxKeys = operation.ID{byte(len(s.log)), byte(len(s.log) >> 8)}, 1, 0, wire.MaxStepKeys
	request.FenceIndex = s.getLeader().operations.GetStatus(request.ID).FenceIndex
	call := s.finishCall(s.startCall(s.getLeader(), request))
	require.NoError(s, call.err)
	request.Sequence, request.FenceIndex = 1, call.outcome.FenceIndex
	return request
}

func (s *replicatedShard) beginDeletion() OperationRequest {
	return s.beginRun(OperationRequest{Start: new(s.getLeader().store.GetCurrentRoot())})
}

func (s *replicatedShard) beginUndo(reverted OperationRequest) OperationRequest {
	return s.beginRun(OperationRequest{Header: operation.Header{IsUndo: true, Target: operation.Target{ID: reverted.ID}}, From: reverted.Start})
}

func (s *replicatedShard) runStep(request OperationRequest) operation.Result {
	call := s.finishCall(s.startCall(s.getLeader(), request))
	require.NoError(s, call.err)
	require.Nil(s, call.outcome.Refusal)
	return call.outcome.Result
}

// runAllSteps returns the result of each step.
func (s *replicatedShard) runAllSteps(request OperationRequest) (results []operation.Result) {
	for ; len(results) == 0 || len(request.AfterKey) > 0; request.Sequence++ {
		results = append(results, s.runStep(request))
		request.AfterKey = results[len(results)-1].LastKey
	}
	return results
}

// writeKeys commits and publishes puts of value.
func (s *replicatedShard) writeKeys(value string, keys ...string) {
	var last *completion
	for _, key := range keys {
		last = s.proposeWrite(key, value)
	}
	for last.Outcomes == nil || s.getLeader().store.GetCurrentRoot().Position != s.getLeader().position {
		require.Nil(s, last.refusal)
		s.runRound()
	}
}

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s%06d", prefix, index))
	}
	return keys
}

func TestKeyThatChangesBackWithinOnePublishIntervalIsKept(t *testing.T) {
	runShardTest(t, func(s *replicatedShard) {
		s.writeKeys("old", "deleted", "recreated", "transient")
		deletion := s.beginDeletion()
		s.proposeWrite("recreated", "")
		s.writeKeys("old", "recreated")
		require.Equal(s, deletion.Start.Hash, s.getLeader().store.GetCurrentRoot().Hash)
		require.Equal(s, operation.Result{ChangedCount: 2, SkippedCount: 1}, s.runStep(deletion))

		rootCount := len(s.nodes[0].published)
		s.proposeWrite("transient", "new")
		s.writeKeys("", "transient")
		require.Len(s, s.nodes[0].published, rootCount+1)
		require.Equal(s, operation.Result{ChangedCount: 1, SkippedCount: 1}, s.runStep(s.beginUndo(deletion)))
		require.Equal(s, map[string]string{"deleted": "old", "recreated": "old"}, s.readContents(s.getLeader()))
	})
}

func TestUndoRestoresAValueThatWasUnpublishedBeforeTheStep(t *testing.T) {
	runShardTest(t, func(s *replicatedShard) {
		step := s.beginRun(OperationRequest{Start: new(s.getLeader().store.GetCurrentRoot())})
		step.Records = wire.AppendChange(nil, wire.Change{Kind: wire.ChangeUpdate, Key: []byte("k"), Value: []byte("imported")})
		s.proposeWrite("k", "outside")
		s.runRound()
		require.Empty(s, s.readContents(s.getLeader()))
		require.Equal(s, operation.Result{ChangedCount: 1, ReplacedCount: 1}, s.runStep(step))
		s.runStep(s.beginUndo(step))
		require.Equal(s, map[string]string{"k": "outside"}, s.readContents(s.getLeader()))
	})
}

func TestWritesWaitOnlyBetweenABarrierAndItsStep(t *testing.T) {
	runShardTest(t, func(s *replicatedShard) {
		s.writeKeys("old", "after", "before", "untouched")
		deletion := s.beginDeletion()
		before := s.proposeWrite("before", "new")
		call := s.startCall(s.getLeader(), deletion)
		after := s.proposeWrite("after", "new")
		s.takeProposal()
		s.takeProposal()
		require.Equal(s, idleWakeInterval, s.takeProposal())
		require.Len(s, s.proposals, 2)
		s.commitProposal()
		s.commitProposal()
		require.NotNil(s, before.Outcomes)

		// The step and the next write share a round trip.
		s.takeProposal()
		s.takeProposal()
		s.commitProposal()
		s.commitProposal()
		require.Equal(s, operation.Result{ChangedCount: 2, SkippedCount: 1}, s.finishCall(call).outcome.Result)
		require.Equal(s, []wire.Outcome{wire.OutcomeChanged}, after.Outcomes)
		s.nodes[0].requireValue("after", "new")
		s.nodes[0].requireValue("before", "new")
		require.Zero(s, s.nodes[0].manager.GetPendingBytes())
	})
}

func TestLostLeadershipEndsABarrier(t *testing.T) {
	runShardTest(t, func(s *replicatedShard) {
		s.writeKeys("old", "k")
		call := s.startCall(s.getLeader(), s.beginDeletion())
		s.takeProposal()
		s.changeLeader(1, 1)
		s.changeLeader(1, 0)
		require.ErrorIs(s, s.finishCall(call).err, apierror.NotLeader)
		require.False(s, apierror.Convert(call.err).MayApply)
		require.Zero(s, s.nodes[0].manager.GetPendingBytes())
		s.writeKeys("new", "k")
	})
}

func TestStepsTakeAQuarterOfTheTimeOfABusyShardAndAllOfAnIdleOne(t *testing.T) {
	const commitDuration, stepCount = 10 * time.Millisecond, 40
	for _, isBusy := range []bool{false, true} {
		runShardTest(t, func(s *replicatedShard) {
			s.writeKeys("old", listKeys("k", stepCount)...)
			request := s.beginDeletion()
			request.MaxKeys = 1
			roundCount, blockedRoundCount := 0, 0
			for ; request.Sequence <= stepCount; request.Sequence++ {
				call := s.startCall(s.getLeader(), request)
				for ; !call.isDone(); roundCount++ {
					if isBusy {
						s.proposeWrite("other", fmt.Sprint(roundCount))
					}
					for s.takeProposal() < 0 {
					}
					if s.getLeader().proposer.barrier != nil {
						blockedRoundCount++
					}
					time.Sleep(commitDuration)
					for len(s.proposals) > 0 {
						s.commitProposal()
					}
				}
				require.EqualValues(s, 1, call.outcome.ChangedCount, "%v", call.err)
				request.AfterKey = call.outcome.LastKey
			}
			require.Equal(s, stepCount, blockedRoundCount)
			if isBusy {
				require.GreaterOrEqual(s, roundCount, 4*(stepCount-1))
			} else {
				require.Equal(s, 2*stepCount, roundCount)
			}
		})
	}
}

func TestStepsAreBoundedInKeysAndBytes(t *testing.T) {
	runShardTest(t, func(s *replicatedShard) {
		s.writeKeys(strings.Repeat("v", wire.MaxValueBytes), listKeys("large", 2)...)
		s.writeKeys("v", listKeys("small", wire.MaxStepKeys+1)...)
		deletion := s.beginDeletion()
		listCounts := func(results []operation.Result) (counts []uint64) {
			for _, result := range results {
				counts = append(counts, result.ChangedCount)
			}
			return counts
		}
		require.Equal(s, []uint64{wire.MaxStepKeys, 3}, listCounts(s.runAllSteps(deletion)))
		require.Equal(s, []uint64{1, 1, wire.MaxStepKeys, 1}, listCounts(s.runAllSteps(s.beginUndo(deletion))))
		require.Equal(s, deletion.Start.Hash, s.getLeader().store.GetCurrentRoot().Hash)
	})
}

// The keys that were created after the start outnumber what one scan examines.
func TestDeletionContinuesWhereItsScanOfLaterKeysEnded(t *testing.T) {
	runShardTest(t, func(s *replicatedShard) {
		s.writeKeys("old", "a", "x", "z")
		deletion := s.beginDeletion()
		s.writeKeys("new", append(listKeys("later", 20_000), "x")...)
		results := s.runAllSteps(deletion)
		require.Len(s, results, 2)
		require.Equal(s, operation.Result{ChangedCount: 1, SkippedCount: 1}, results[1])
		require.Len(s, s.readContents(s.getLeader()), 20_001)
		s.nodes[0].requireValue("x", "new")
	})
}

func TestSelectionNeedsAllHistorySinceItsStart(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*history.Store)
		expected error
	}{
		"expired": {func(*history.Store) {}, apierror.Resnapshot},
		"held":    {func(store *history.Store) { store.SetHolds([]history.Hold{{ToGeneration: 1 << 40}}) }, apierror.Resnapshot},
		"partial": {(*history.Store).MarkPartial, apierror.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runShardTest(t, func(s *replicatedShard) {
				s.writeKeys("old", "a", "b")
				deletion := s.beginDeletion()
				deletion.MaxKeys = 1
				s.runStep(deletion)
				undo := s.beginUndo(deletion)
				time.Sleep(2 * testRetention)
				s.runRound()
				test.prepare(s.getLeader().store)
				for _, request := range []OperationRequest{s.beginRun(OperationRequest{Start: deletion.Start}), s.beginRun(undo)} {
					request.FenceIndex = s.getLeader().operations.GetStatus(request.ID).FenceIndex
					require.ErrorIs(s, s.finishCall(s.startCall(s.getLeader(), request)).err, test.expected)
				}
				require.False(s, s.getLeader().operations.GetStatus(deletion.ID).IsRecorded)
				require.Equal(s, map[string]string{"b": "old"}, s.readContents(s.getLeader()))
			})
		})
	}
}

func TestDryRunListsOnlyChangedValuesAndProposesNothing(t *testing.T) {
	runShardTest(t, func(s *replicatedShard) {
		s.writeKeys("old", "restored")
		step := s.beginRun(OperationRequest{Start: new(s.getLeader().store.GetCurrentRoot())})
		for _, record := range [][2]string{{"restored", "new"}, {"restored", "old"}, {"added", "new"}} {
			step.Records = wire.AppendChange(step.Records, wire.Change{Kind: wire.ChangeUpdate, Key: []byte(record[0]), Value: []byte(record[1])})
		}
		require.Equal(s, operation.Result{ChangedCount: 3, ReplacedCount: 2}, s.runStep(step))
		entryCount := len(s.log)
		call := s.finishCall(s.startCall(s.getLeader(), OperationRequest{Header: operation.Header{IsUndo: true, Target: operation.Target{ID: step.ID}},
			From: step.Start, MaxKeys: 10, IsDryRun: true}))
		require.Equal(s, [][]byte{[]byte("added")}, call.keys)
		require.Len(s, s.log, entryCount)
		require.Equal(s, operation.Result{ChangedCount: 1}, s.runStep(s.beginUndo(step)))
	})
}
