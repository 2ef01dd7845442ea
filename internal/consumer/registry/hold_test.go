package registry

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// stopSlotAt holds slot 2, which reports generation from and closes at generation to.
func (f *fixture) stopSlotAt(from, to uint64) {
	f.advanceShards(to)
	f.sendReport(newClaim(1, 2, from))
	f.placeHold()
	time.Sleep(closingDuration)
	require.False(f, f.isOpen(0, 2))
	f.requireHeldRoots(from, to)
}

func TestHoldCoversEachStoreOfCursors(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 12)
		// No report of the run that stored the cursors of slot 4 has arrived.
		f.advanceShards(100)
		require.False(f, f.isOpen(0, 4))
		f.sendReport(newClaim(3, 4, 100))
		require.True(f, f.isOpen(0, 4))
		f.requireHeldRoots(10, 12, 100, openEnd)
	})
}

func TestRangeEndsOnlyAfterTheShardHasClosedTheSlot(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendReport(newClaim(1, 2, 10))
		f.placeHold()
		f.runLocked(func() { f.shards[0].isCutOff = true })
		time.Sleep(3 * closingDuration)
		f.changeLeader()
		time.Sleep(3 * closingDuration)
		require.True(f, f.isOpen(0, 2))
		require.False(f, f.isOpen(1, 2))
		f.requireHeldRoots(10, openEnd)
		f.advanceShards(50)
		f.runLocked(func() { f.shards[0].isCutOff = false })
		time.Sleep(closingDuration)
		f.requireHeldRoots(10, 50)
	})
}

func TestOpenedSlotSurvivesTheMetadataLeader(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 12)
		f.advanceShards(40)
		f.runLocked(func() { f.lacksQuorum = true })
		_, err := f.sendReportAs(auth.Unrestricted, newClaim(2, 2, 12))
		require.Error(f, err)
		require.False(f, f.isOpen(0, 2), "the slot is open without a committed range")
		f.runLocked(func() { f.lacksQuorum = false })
		f.sendReport(newClaim(2, 2, 12))
		f.changeLeader()
		time.Sleep(2 * closingDuration)
		f.requireHeldRoots(12, 40)
	})
}

func TestUncommittedReportNarrowsNoRange(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendReport(newClaim(1, 2, 10))
		f.placeHold()
		entryCount := f.entryCount
		f.keepReporting(newReport(1, 2, 20), saveInterval/2)
		f.runLocked(func() { require.Equal(f, entryCount, f.entryCount, "a routine report has its own entry") })
		f.requireHeldRoots(10, openEnd)
		f.keepReporting(newReport(1, 2, 20), saveInterval)
		f.requireHeldRoots(20, openEnd)
		// The consumer's database was restored.
		f.sendReport(newReport(1, 2, 15))
		f.requireHeldRoots(15, openEnd)
	})
}

func TestDelayedReportIsIgnored(t *testing.T) {
	runFixture(t, func(f *fixture) {
		early, late := newClaim(1, 2, 20), newClaim(1, 2, 15)
		early.Sequence, late.Sequence = 1, 2
		f.sendReport(late)
		response, err := f.sendReportAs(auth.Unrestricted, early)
		require.NoError(f, err)
		require.NotEmpty(f, response.Problem)
		f.placeHold()
		f.requireHeldRoots(15, openEnd)
	})
}

func TestRestartsBesideAnotherProcessHoldNothingExtra(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendReport(newClaim(1, 2, 0))
		f.placeHold()
		const restartCount = 100
		for run := uint64(1); run <= restartCount; run++ {
			f.advanceShards(100 * run)
			f.sendReport(newReport(1, 2, 100*run))
			f.sendReport(newClaim(1+run, 4, 100*run))
			time.Sleep(time.Duration(run%3) * closingDuration / 2)
		}
		f.sendReport(newReport(1, 2, 100*restartCount))
		f.keepReporting(newReport(1+restartCount, 4, 100*restartCount), saveInterval+2*time.Second)
		f.requireHeldRoots(100*restartCount, openEnd)
		require.Len(f, f.table.ListRecords(), 2)
	})
}

func TestCloneFencesTheRunningProcess(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.advanceShards(20)
		f.sendReport(newClaim(1, 2, 10))
		f.placeHold()
		f.sendReport(newClaim(2, 2, 10))
		require.Equal(f, []uint32{0, 1}, f.sendReport(newReport(1, 2, 20)))
		f.requireHeldRoots(10, openEnd)
		f.sendReport(newReport(1, 4, 20))
		f.keepReporting(newReport(2, 2, 90), closingDuration)
		f.requireHeldRoots(20, 20, 90, openEnd)
	})
}

func TestRunReleasesTheSlotThatItNoLongerLoads(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendReport(newClaim(1, 2, 10))
		f.placeHold()
		f.sendReport(newClaim(1, 4, 30))
		require.False(f, f.isOpen(0, 2))
		f.requireHeldRoots(30, openEnd)
	})
}

func TestRepartitionedConsumerContinuesItsSlots(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for shard, instance := range []string{"0/2", "1/2"} {
			shards := []uint32{uint32(shard)}
			f.sendReport(&rootdiffv1.ConsumerReport{
				Name: testName, Instance: instance, ReporterId: 1, Shards: shards, ClaimedShards: shards, Generations: []uint64{10},
				SlotNumbers: []uint64{2 + 2*uint64(shard)},
			})
		}
		f.placeHold()
		require.Equal(f, []bool{true, false, false, true}, []bool{f.isOpen(0, 2), f.isOpen(1, 2), f.isOpen(0, 4), f.isOpen(1, 4)})
		joined := newClaim(2, 2, 30)
		joined.SlotNumbers, joined.SlotIndexes = []uint64{2, 4}, []uint32{0, 1}
		f.keepReporting(joined, 2*time.Second)
		require.Len(f, f.getInstance().Slots, 2)
		require.True(f, f.isOpen(0, 2) && f.isOpen(1, 4))
		f.requireHeldRoots(30, openEnd)
	})
}

func TestLateHoldCoversEachSlotUntilItsClosing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendReport(newClaim(1, 2, 10))
		f.placeHold()
		f.advanceShards(20)
		time.Sleep(closingDuration)
		_, err := f.leader.ReleaseConsumer(f.Context(), &rootdiffv1.ReleaseConsumerRequest{Name: testName})
		require.NoError(f, err)
		// Without a hold the consumer reads, although none of its reports arrives.
		f.advanceShards(70)
		require.True(f, f.isOpen(0, 2))
		require.Equal(f, newSlot(2).String(), f.placeHold().Consumers[0].Slots[0].Id)
		time.Sleep(closingDuration)
		f.requireHeldRoots(10, 70)
	})
}

func TestHoldKeepsNoHistoryBetweenLongStoppedProcesses(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 11)
		for _, generation := range []uint64{20, 30} {
			time.Sleep(2 * time.Hour)
			f.advanceShards(generation + 1)
			f.sendReport(newClaim(generation, generation, generation))
		}
		time.Sleep(closingDuration)
		f.placeHold()
		f.requireHeldRoots(10, 11, 20, 21, 30, 31)
	})
}

func TestHoldWaitsForEveryShard(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendReport(newClaim(1, 2, 10))
		f.runLocked(func() { f.shards[1].isCutOff = true })
		ctx, cancel := context.WithTimeout(f.Context(), 3*time.Second)
		defer cancel()
		_, err := f.leader.HoldConsumer(ctx, &rootdiffv1.HoldConsumerRequest{Name: testName, LimitMs: 1 << 30})
		require.ErrorIs(f, err, apierror.OutcomeUnknown)
		require.ErrorContains(f, err, "1 shards")
		f.requireHeldRoots(10, openEnd)
	})
}

func TestReopeningExtendsOneShardForThoseWhoMayUseTheName(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 12)
		f.advanceShards(40)
		f.runLocked(func() {
			f.state.Tokens = &peerpb.TokenSet{Records: []*peerpb.TokenRecord{{Token: &rootdiffv1.Token{Name: "broker", Consumers: []string{"cust*"}}}}}
		})
		for _, test := range []struct {
			credential string
			slotNumber uint64
			expected   bool
		}{{"search", 2, false}, {"broker", 4, false}, {"broker", 2, true}} {
			isOpen, err := f.reopenSlot(auth.Principal{Name: test.credential, Rights: auth.Read}, newSlot(test.slotNumber), 0)
			require.NoError(f, err)
			require.Equal(f, []bool{test.expected, test.expected, false}, []bool{isOpen, f.isOpen(0, 2), f.isOpen(1, 2)}, test)
		}
		require.GreaterOrEqual(f, f.getInstance().LagMs, uint64(closingDuration.Milliseconds()))
		time.Sleep(closingDuration)
		f.requireHeldRoots(10, 40)
		require.False(f, f.isHeld(1, 13))
	})
}

func TestTokenWithoutTheRightToAHeldNameReadsButHoldsNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 12)
		for _, slotNumber := range []uint64{4, 2} {
			_, err := f.sendReportAs(auth.Principal{Name: "search", Rights: auth.Read}, newClaim(slotNumber, slotNumber, 1))
			require.NoError(f, err)
		}
		require.True(f, f.isOpen(0, 4))
		f.requireHeldRoots(10, 12)
	})
}

func TestHoldOfAQualifiedNameIsEnforced(t *testing.T) {
	runFixture(t, func(f *fixture) {
		_, err := f.sendReportAs(auth.Principal{Name: "search", Rights: auth.Read}, newClaim(1, 2, 10))
		require.NoError(f, err)
		_, err = f.leader.HoldConsumer(f.Context(), &rootdiffv1.HoldConsumerRequest{Name: "search/" + testName, LimitMs: 1 << 30})
		require.NoError(f, err)
		require.Equal(f, []bool{true, false}, []bool{f.isOpen(0, 2), f.isOpen(0, 4)})
	})
}

func TestSlotOfAGroupFollowsItsCommittedCursorsAndItsHeartbeats(t *testing.T) {
	runFixture(t, func(f *fixture) {
		slot := wire.NewGroupSlotID(testName, wire.GroupInstancePrefix)
		setGroup := func(generation uint64, reportedUnixMs int64) {
			f.runLocked(func() {
				f.groups = []group.Slot{{
					Name: testName, Instance: wire.GroupInstancePrefix, ID: slot, Shards: []uint32{0}, FromGenerations: []uint64{generation}, ReportedUnixMs: reportedUnixMs,
				}}
			})
		}
		setGroup(10, 1000)
		f.advanceShards(12)
		f.placeHold()
		require.True(f, f.isOpen(0, slot.Number))
		time.Sleep(closingDuration)
		f.advanceShards(40)
		// The next coordinator knows only an earlier request, and its clock is behind.
		f.endTerm()
		synctest.Wait()
		setGroup(10, 900)
		f.changeLeader()
		time.Sleep(closingDuration)
		require.False(f, f.isOpen(0, slot.Number))
		f.requireHeldRoots(10, 12)
		setGroup(11, 901)
		time.Sleep(2 * time.Second)
		require.True(f, f.isOpen(0, slot.Number))
		f.requireHeldRoots(11, openEnd)
		require.Empty(f, f.table.ListRecords())
	})
}

func TestStoppedSlotsOfAnInstanceAreJoined(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 12)
		const runCount = 3 * maxStoppedRecordCount
		for run := uint64(2); run <= runCount; run++ {
			f.advanceShards(10*run + 2)
			f.sendReport(newClaim(run, 2*run, 10*run))
			time.Sleep(offlineTimeout + 2*time.Second)
		}
		require.Len(f, f.table.ListRecords(), maxStoppedRecordCount)
		for run := uint64(1); run <= runCount; run++ {
			require.True(f, f.isHeld(0, 10*run) && f.isHeld(1, 10*run+2), "run %d", run)
		}
		require.False(f, f.isHeld(0, 10*runCount-5))
	})
}

func TestRemovalKeepsTheLastInstanceOfAHold(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stopSlotAt(10, 12)
		time.Sleep(offlineTimeout)
		request := &rootdiffv1.RemoveConsumerRequest{Name: testName, OfflineOnly: true}
		_, err := f.leader.RemoveConsumer(f.Context(), request)
		require.ErrorIs(f, err, apierror.ConditionFailed)
		f.sendReport(newClaim(2, 4, 50))
		response, err := f.leader.RemoveConsumer(f.Context(), request)
		require.NoError(f, err)
		require.Equal(f, newSlot(2).String(), response.Consumers[0].Slots[0].Id)
		time.Sleep(2 * time.Second)
		f.requireHeldRoots(50, openEnd)
		_, err = f.leader.RemoveConsumer(f.Context(), request)
		require.ErrorIs(f, err, apierror.NotFound)
	})
}
