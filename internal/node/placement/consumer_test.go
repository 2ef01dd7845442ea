package placement

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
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
