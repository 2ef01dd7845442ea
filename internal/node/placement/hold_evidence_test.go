package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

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
		agent := c.getMetadataLeader().agent
		for _, name := range []string{"expired", "valid"} {
			time.Sleep(time.Minute)
			require.NoError(t, agent.ReportConsumer(t.Context(), &rootdiffv1.ConsumerReport{Name: name}))
		}
		time.Sleep(2 * time.Second)
		l := agent.leader.Load()
		_, err := l.setConfig(c.newContext(testTimeout), &rootdiffv1.SetConfigRequest{RetentionMs: 3_600_000})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Negative(t, l.listInstances("expired")[0].ExpiresInMs)
		require.Positive(t, l.listInstances("valid")[0].ExpiresInMs)
		response, err := l.holdConsumer(c.newContext(testTimeout), &rootdiffv1.HoldConsumerRequest{Name: "expired", LimitMs: 7_200_000})
		require.NoError(t, err)
		require.Negative(t, response.Consumers[0].ExpiresInMs)
	})
}
