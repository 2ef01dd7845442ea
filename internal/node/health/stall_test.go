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

func TestTwoStallsAreReportedOnlyBesideALinkThatCarriesLargeMessages(t *testing.T) {
	for _, hasLargeMessages := range []bool{false, true} {
		now := time.Now()
		monitor := NewMonitor(now)
		for _, node := range []uint32{2, 3, 4} {
			monitor.HandleReport(node, now, Report{})
		}
		monitor.ObserveLargeMessage(2, now)
		monitor.ObserveLargeMessage(3, now)
		if hasLargeMessages {
			monitor.ObserveLargeMessage(4, now)
		}
		monitor.ObserveStall(2, now, time.Second)
		monitor.ObserveStall(3, now, time.Second)
		probe, _ := monitor.CreateProbe(3, now, 0)
		require.Equal(t, hasLargeMessages, probe.HasStall)
	}
}

func TestVerdictNeedsStallsFromMostProbersAndAtLeastTwo(t *testing.T) {
	const peerCount = 8
	for _, test := range []struct {
		proberCount, slowCount uint32
		hasStall, isUnhealthy  bool
	}{{1, 1, true, false}, {2, 1, true, false}, {2, 2, true, true}, {3, 2, true, true}, {4, 2, true, false}, {2, 2, false, false}} {
		now := time.Now()
		monitor := NewMonitor(now)
		for range 2 * periodCount {
			for node := range uint32(peerCount) {
				report := Report{IsReply: node >= test.proberCount}
				if node < test.slowCount {
					report.LinkDelay, report.HasStall = time.Second, test.hasStall
				} else if report.IsReply {
					probe, _ := monitor.CreateProbe(node, now, 0)
					report.SentAt = probe.SentAt
				}
				monitor.HandleReport(node, now, report)
			}
			now = now.Add(Period)
			monitor.Update(now)
		}
		require.Equal(t, test.isUnhealthy, monitor.GetProblem() != "", "%+v", test)
	}
}
