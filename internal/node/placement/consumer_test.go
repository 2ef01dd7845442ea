package placement

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

func (n *testNode) reportConsumer(report *rootdiffv1.ConsumerReport) error {
	ctx := n.cluster.newContext(testTimeout)
	request, err := registry.NewReportRequest(ctx, report, n.agent.GetTopology().ShardCount)
	if err == nil {
		_, err = n.agent.UpdateSlots(ctx, request)
	}
	return err
}

func TestFirstReportSurvivesTheLeaderThatAnsweredIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		node := c.getMetadataLeader()
		require.NoError(t, node.reportConsumer(&rootdiffv1.ConsumerReport{Name: "customs"}))
		node.stop()
		require.Len(t, c.getMetadataLeader().agent.leader.Load().consumers.ListConsumers(), 1)
	})
}

func TestReportWithoutAMetadataQuorumFailsWithinASecond(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		survivor := c.getMetadataLeader()
		for _, node := range c.nodes {
			if node != survivor {
				node.stop()
			}
		}
		for range 10 {
			startedAt := time.Now()
			require.ErrorIs(t, survivor.reportConsumer(&rootdiffv1.ConsumerReport{Name: "customs"}), apierror.Unavailable)
			require.Less(t, time.Since(startedAt), time.Second)
			time.Sleep(time.Second)
		}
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

func TestUnconfirmedReplicaReportsNoGeneration(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		agent := c.nodes[0].agent
		agent.rates.mutex.Lock()
		agent.config.GetLoad = func() Load { return Load{Contents: map[uint32]ShardContents{0: {Generation: 7}}} }
		agent.rates.mutex.Unlock()
		getGeneration := func() uint64 {
			time.Sleep(2 * commitTimeout)
			agent.buildReport()
			agent.rates.mutex.Lock()
			defer agent.rates.mutex.Unlock()
			return agent.rates.load.Contents[0].Generation
		}
		require.EqualValues(t, 7, getGeneration())
		c.nodes[1].stop()
		c.nodes[2].stop()
		require.Zero(t, getGeneration())
	})
}

func TestRaisedRetentionDoesNotReviveExpiredConsumer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		config := newSmallConfig()
		config.RetentionMs = 5000
		c := startCluster(t, 3, config)
		node := c.getMetadataLeader()
		for _, name := range []string{"expired", "valid"} {
			time.Sleep(time.Minute)
			require.NoError(t, node.reportConsumer(&rootdiffv1.ConsumerReport{Name: name}))
		}
		time.Sleep(2 * time.Second)
		l := node.agent.leader.Load()
		_, err := l.setConfig(c.newContext(testTimeout), &rootdiffv1.SetConfigRequest{RetentionMs: 3_600_000})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Negative(t, l.consumers.ListConsumers()[0].ExpiresInMs)
		require.Positive(t, l.consumers.ListConsumers()[1].ExpiresInMs)
		response, err := l.holdConsumer(c.newContext(testTimeout), &rootdiffv1.HoldConsumerRequest{Name: "expired", LimitMs: 7_200_000})
		require.NoError(t, err)
		require.Negative(t, response.Consumers[0].ExpiresInMs)
	})
}
