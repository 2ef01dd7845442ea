package placement

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

func isHeld(ranges []*peerpb.HeldRange, generation uint64) bool {
	return coversRanges(ranges, []*peerpb.HeldRange{{FromGeneration: generation, ToGeneration: generation}})
}

// A record that is dated by clockOffset is what a leader with such a wall clock leaves to its successor.
func TestConsumerRecordsSurviveLeadersWithDifferentClocks(t *testing.T) {
	for _, clockOffset := range []time.Duration{100 * time.Hour, -100 * time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, newSmallConfig())
				first := c.getMetadataLeader()
				l := first.agent.leader.Load()
				record := &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{Name: "billing"}, ReportedUnixMs: time.Now().Add(clockOffset).UnixMilli()}
				l.proposalMutex.Lock()
				isApplied := l.propose(&peerpb.MetadataEntry{BaseVersion: l.machine.getVersion(), Consumers: []*peerpb.ConsumerRecord{record}})
				l.proposalMutex.Unlock()
				require.True(t, isApplied)
				first.stop()
				time.Sleep(10 * time.Second)

				l = c.getMetadataLeader().agent.leader.Load()
				require.Len(t, l.machine.getConsumers(), 1)
				l.recordConsumers([]*peerpb.AgedConsumerReport{{Report: &rootdiffv1.ConsumerReport{Name: "billing", LagMs: 7}}}, time.Now())
				time.Sleep(consumerSaveInterval)
				require.EqualValues(t, 7, l.machine.getConsumers()[consumerKey{name: "billing"}].Report.LagMs)
			})
		})
	}
}

func TestHoldCoversEveryReporterOfAnInstance(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		config := newSmallConfig()
		config.RetentionMs = 1_000_000
		l := startCluster(t, 3, config).getMetadataLeader().agent.leader.Load()
		sendReport := func(reporterID, generation uint64, isFirst bool) {
			report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: reporterID, IsFirst: isFirst, Shards: []uint32{0}, Generations: []uint64{generation}}
			l.recordConsumers([]*peerpb.AgedConsumerReport{{Report: report}}, time.Now())
			time.Sleep(10 * time.Millisecond)
		}
		listRanges := func() []*peerpb.HeldRange { return listHeldRanges(l.agent.getState(), l.getConsumers(), "customs") }
		sendReport(1, 10, false)
		sendReport(2, 12, false)
		time.Sleep(2 * minSilenceLimit)
		sendReport(3, 100, false)
		l.recordEndGenerations(l.agent.getState(), []uint64{20}, time.Now())
		require.True(t, isHeld(listRanges(), 10))
		require.False(t, isHeld(listRanges(), 50))

		sendReport(4, 13, true)
		sendReport(4, 100, false)
		require.True(t, isHeld(listRanges(), 10), "either of the stopped reporters may be the one that is still offline")
		sendReport(5, 10, true)
		sendReport(5, 100, false)
		require.False(t, isHeld(listRanges(), 13))

		for reporterID := range uint64(50) {
			sendReport(10+reporterID, 200, false)
		}
		require.True(t, isHeld(listRanges(), 100))
		require.Less(t, len(l.getConsumers()[consumerKey{name: "customs"}].OtherReporters), 20)
	})
}

func TestHoldCoversTheRewindOfAPausedMember(t *testing.T) {
	now := time.Unix(1e9, 0)
	coordinator, consumers := group.NewCoordinator(nil, now), consumerTable{}
	sendHeartbeat := func(heartbeat *rootdiffv1.GroupHeartbeat, generation uint64) *rootdiffv1.GroupAssignment {
		heartbeat.Group, now = "archive", now.Add(time.Minute)
		result := coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{heartbeat}, 1, now)[0]
		require.NoError(t, result.Err)
		coordinator.RecordGenerations([]uint64{generation}, now)
		coordinator.TakeRecords(now, func(record *peerpb.ConsumerRecord, _ bool) { consumers[getConsumerKey(record.Report)] = record })
		return result.Assignment
	}
	runMember := func(member string, generations ...uint64) {
		lease := sendHeartbeat(&rootdiffv1.GroupHeartbeat{Member: member, StoresCursors: true}, generations[0]).Leases[0]
		for _, generation := range generations {
			cursor := (&client.Doorbell{Position: client.Position{Epoch: 1, Generation: generation}}).Cursor()
			receipt := wire.Receipt{LeaseID: lease.Id, BatchCount: generation, Cursor: string(cursor)}
			sendHeartbeat(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Cursors: []string{receipt.String()}}, generation)
		}
	}
	runMember("paused", 10)
	runMember("successor", 20, 100)
	ranges := listHeldRanges(nil, consumers, "archive")
	for generation, expected := range map[uint64]bool{9: false, 10: true, 20: true, 50: false, 100: true} {
		require.Equal(t, expected, isHeld(ranges, generation), "generation %d", generation)
	}
}

func TestOversizedMetadataChangeIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		setHoldName := func(name string) error {
			return c.getMetadataLeader().agent.leader.Load().mutate(c.newContext(testTimeout), func(d *draft) error {
				d.setHolds([]*peerpb.HoldRecord{{Name: name}})
				return nil
			})
		}
		require.ErrorIs(t, setHoldName(strings.Repeat("n", transport.MaxMessageBytes)), apierror.TooLarge)
		require.NoError(t, setHoldName("billing"))
	})
}

func TestCredentialGetsHalfOfTheListedConsumers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		l := startCluster(t, 3, newSmallConfig()).getMetadataLeader().agent.leader.Load()
		for _, credential := range []string{"dock", "billing"} {
			var reports []*peerpb.AgedConsumerReport
			for index := range map[string]int{"dock": maxConsumerCount/2 + 10, "billing": 1}[credential] {
				reports = append(reports, &peerpb.AgedConsumerReport{Report: &rootdiffv1.ConsumerReport{Name: credential, Instance: fmt.Sprint(index)}, Credential: credential})
			}
			l.recordConsumers(reports, time.Now())
			time.Sleep(3 * time.Second)
		}
		require.Equal(t, maxConsumerCount/2+1, len(l.machine.getConsumers()))
	})
}

func TestPrefixesStoredByEarlierReleaseAreDropped(t *testing.T) {
	info := client.CursorInfo{Position: client.Position{Epoch: 1, Generation: 5}}
	expected := info.GetSourceCursor()
	info.Prefixes = slices.Repeat([][]byte{bytes.Repeat([]byte("p"), wire.MaxKeyBytes)}, 100)
	consumers := consumerTable{}
	consumers.merge([]*peerpb.ConsumerRecord{{Report: &rootdiffv1.ConsumerReport{}, Progress: []*peerpb.GroupProgress{{Cursor: string(info.GetSourceCursor())}}}})
	require.Less(t, proto.Size(consumers[consumerKey{}]), 200)
	require.EqualValues(t, expected, consumers[consumerKey{}].Progress[0].Cursor)
}

func TestQueuedReportsOfRestartedProcessesArriveInOrder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		agent := c.getFollower().agent
		const lastGeneration = 21
		for generation := uint64(2); generation <= lastGeneration; generation++ {
			report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: generation / 2, IsFirst: generation%2 == 0, Shards: []uint32{0}, Generations: []uint64{generation}}
			require.NoError(t, agent.ReportConsumer(c.newContext(testTimeout), report))
			time.Sleep(time.Microsecond)
		}
		time.Sleep(3 * heartbeatInterval)
		record := c.getMetadataLeader().agent.leader.Load().getConsumers()[consumerKey{name: "customs"}]
		require.Empty(t, record.OtherReporters)
		require.Equal(t, []uint64{lastGeneration}, record.Report.Generations)
		require.Empty(t, agent.listConsumerReports())
	})
}

func TestCursorAgeOfAnOfflineGroupIsReplicated(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		l := c.getMetadataLeader().agent.leader.Load()
		record := &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{Name: "archive", Shards: []uint32{0}, Generations: []uint64{1}},
			ReportedUnixMs: time.Now().Add(-time.Hour).UnixMilli(), EndGenerations: []uint64{1}, MemberCount: 1, Progress: []*peerpb.GroupProgress{{Generation: 1}}}
		expected, now := proto.CloneOf(record), time.Now()
		expected.Progress[0].SupersededUnixMs = l.consumerClock.ConvertTime(now).UnixMilli()
		l.proposalMutex.Lock()
		isApplied := l.propose(&peerpb.MetadataEntry{BaseVersion: l.machine.getVersion(), Consumers: []*peerpb.ConsumerRecord{record}})
		for _, generation := range []uint64{1, 2} {
			l.collectGroupRecords(slices.Repeat([]uint64{generation}, len(l.agent.getState().Shards)), now)
		}
		l.proposalMutex.Unlock()
		require.True(t, isApplied)
		time.Sleep(3 * heartbeatInterval)
		actual := l.machine.getConsumers()[consumerKey{name: "archive"}]
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

// The next coordinator continues from the replicated cursor.
func TestHoldKeepsTheReplicatedCursorOfAGroup(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		l := startCluster(t, 3, newSmallConfig()).getMetadataLeader().agent.leader.Load()
		buildRecord := func(generation uint64) *peerpb.ConsumerRecord {
			return &peerpb.ConsumerRecord{Report: &rootdiffv1.ConsumerReport{Name: "archive", Shards: []uint32{0}, Generations: []uint64{generation}},
				ReportedUnixMs: time.Now().UnixMilli() + int64(generation), Progress: []*peerpb.GroupProgress{{Generation: generation}}}
		}
		key := consumerKey{name: "archive"}
		l.mutex.Lock()
		l.machine.mutex.Lock()
		l.machine.consumers[key], l.unsavedConsumers[key] = buildRecord(10), buildRecord(20)
		l.machine.mutex.Unlock()
		l.mutex.Unlock()
		_, err := l.holdConsumer(t.Context(), &rootdiffv1.HoldConsumerRequest{Name: "archive", LimitMs: uint64(2 * DefaultRetention.Milliseconds())})
		require.NoError(t, err)
		require.True(t, isHeld(findHold(l.agent.getState(), "archive").Ranges, 10))
		time.Sleep(consumerSaveInterval / 2)
		require.True(t, isHeld(findHold(l.agent.getState(), "archive").Ranges, 10))
	})
}

func TestReportThatWidensAHoldIsReplicatedAtOnce(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		c.waitUntilSettled()
		l := c.getMetadataLeader().agent.leader.Load()
		reportGeneration := func(reporterID, generation uint64, saveDelay time.Duration) (isSaved bool) {
			report := &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: reporterID, Shards: []uint32{0}, Generations: []uint64{generation}}
			l.recordConsumers([]*peerpb.AgedConsumerReport{{Report: report}}, time.Now())
			time.Sleep(saveDelay)
			return proto.Equal(report, l.machine.getConsumers()[consumerKey{name: "customs"}].GetReport())
		}
		require.True(t, reportGeneration(1, 10, 2*heartbeatInterval))
		require.True(t, reportGeneration(2, 20, 2*heartbeatInterval), "a new reporter before the hold")
		_, err := l.holdConsumer(t.Context(), &rootdiffv1.HoldConsumerRequest{Name: "customs", LimitMs: uint64(2 * DefaultRetention.Milliseconds())})
		require.NoError(t, err)
		require.True(t, reportGeneration(3, 30, heartbeatInterval/4), "a new reporter")
		require.True(t, reportGeneration(4, 40, heartbeatInterval/4), "another new reporter")
		require.False(t, reportGeneration(4, 50, 2*heartbeatInterval), "a report within the saved range")
		time.Sleep(2 * minSilenceLimit)
		require.True(t, reportGeneration(4, 60, heartbeatInterval/4), "a return")
	})
}
