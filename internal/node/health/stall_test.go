package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallIsReportedOnlyWhileAnotherPeerIsHeard(t *testing.T) {
	const stalledNode, otherNode, stallTime = 2, 3, 700 * time.Millisecond
	startedAt := time.Now()
	monitor := NewMonitor(startedAt)
	monitor.HandleReport(otherNode, startedAt, Report{})
	monitor.HandleReport(stalledNode, startedAt, Report{})
	for elapsed := time.Duration(0); elapsed < 2*peerLifetime; elapsed += Period / 10 {
		now := startedAt.Add(elapsed)
		monitor.Update(now)
		monitor.ObserveStall(stalledNode, now, stallTime)
		probe, _ := monitor.CreateProbe(stalledNode, now, 0)
		monitor.HandleReport(stalledNode, now, Report{IsReply: true, SentAt: probe.SentAt})
		if elapsed <= Period {
			require.Equal(t, stallTime, probe.LinkDelay)
		} else {
			require.Zero(t, probe.LinkDelay, "node %d was last heard %s ago", otherNode, elapsed)
		}
	}
}
