package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestLastReportOfAHeldRunWaitsForItsCommit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		c.waitUntilSettled()
		l, follower := c.getMetadataLeader().agent.leader.Load(), c.getFollower()
		sendLastReport := func(name string, reporterID uint64) error {
			return follower.agent.ReportConsumer(t.Context(), &rootdiffv1.ConsumerReport{Name: name, ReporterId: reporterID, NeedsCommit: true})
		}
		require.NoError(t, sendLastReport("customs", 1))
		time.Sleep(3 * heartbeatInterval)
		_, err := l.holdConsumer(t.Context(), &rootdiffv1.HoldConsumerRequest{Name: "customs", LimitMs: uint64(2 * DefaultRetention.Milliseconds())})
		require.NoError(t, err)
		c.waitUntil("the follower has the hold", func() bool { return follower.agent.CanCommitReport("customs") })

		require.NoError(t, follower.agent.ReportConsumer(t.Context(), &rootdiffv1.ConsumerReport{Name: "customs", ReporterId: 2, IsFirst: true}))
		require.NoError(t, sendLastReport("customs", 2))
		saved := l.findSavedConsumer(consumerKey{name: "customs"})
		require.EqualValues(t, 2, saved.Report.ReporterId)
		require.False(t, saved.LacksFirstReport)
		require.NoError(t, sendLastReport("customs", 2))
		require.Same(t, saved, l.getConsumers()[consumerKey{name: "customs"}], "the repetition of a committed report changed the record")
		require.Empty(t, follower.agent.listConsumerReports())

		for _, node := range c.listRunning() {
			if node != follower {
				node.stop()
			}
		}
		require.ErrorIs(t, sendLastReport("customs", 3), apierror.Unavailable)
		require.NoError(t, sendLastReport("billing", 4))
		require.Len(t, follower.agent.listConsumerReports(), 2)
	})
}
