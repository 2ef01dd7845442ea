//go:build netns && linux

package netns

import (
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

func TestWatchThatStaysConnectedConvergesAfterPartition(t *testing.T) {
	// With TCP's default backoff, retransmissions come after 6.5 s and 13 s.
	const subnet, subscriberAddress, outage = 77, "127.77.1.1", 8 * time.Second
	launcher := writeLauncher(t, subnet)
	t.Parallel()
	c := startWithLauncher(t, launcher, localcluster.Config{ShardCount: 1, Environment: []string{"GOMAXPROCS=4"}})
	subscriber := c.StartStoreWatch(c.Nodes()[0].ListenAddress, grpc.WithContextDialer(rpc.NewDialer(net.ParseIP(subscriberAddress))))
	subscriber.WaitForModel()
	heal := dropPackets(t, "open_watch", matchAddress(subscriberAddress))
	c.WriteEveryShard()
	time.Sleep(outage)
	healedAt := heal()
	verifyDelayAfterLoss(t, "record-8", subscriber.WaitForModel().Sub(healedAt))
}

// Heavy loss lets connections open, and then leaves their handshakes in TCP's backoff.
func TestGoSubscribersConvergeAfterHeavyPacketLoss(t *testing.T) {
	const subnet, subscriberAddress, subscriberCount, outage = 78, "127.78.1.1", 60, 12 * time.Second
	launcher := writeLauncher(t, subnet)
	t.Parallel()
	c := startWithLauncher(t, launcher, localcluster.Config{ShardCount: 1, Environment: []string{"GOMAXPROCS=4"}})
	var subscribers []*latestRoots
	for range subscriberCount {
		subscribers = append(subscribers, watchLatestRoots(c, c.NewClient(rpc.WithDialer(rpc.NewDialer(net.ParseIP(subscriberAddress))))))
	}
	c.WriteEveryShard()
	listConvergenceDelays(t, subscribers, c.ListRoots(), time.Now())
	var rules []string
	for _, match := range matchAddress(subscriberAddress) {
		rules = append(rules, match+" numgen random mod 100 < 60")
	}
	heal := dropPackets(t, "heavy_loss", rules)
	time.Sleep(outage)
	c.WriteEveryShard()
	expectedRoots := c.ListRoots()
	verifyDelayAfterLoss(t, "record-9", slices.Max(listConvergenceDelays(t, subscribers, expectedRoots, heal())))
}

// verifyDelayAfterLoss expects bugID before Linux 6.15, where a socket cannot limit the backoff.
func verifyDelayAfterLoss(t *testing.T, bugID string, delay time.Duration) {
	t.Helper()
	t.Logf("the latest root arrived %s after healing", delay)
	var violation error
	if delay > scenarios.ConvergenceBound {
		violation = fmt.Errorf("expected a delay of at most %s, actual %s", scenarios.ConvergenceBound, delay)
	}
	_, err := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms")
	if err == nil {
		require.NoError(t, violation)
		return
	}
	knownbug.ExpectRace(t, bugID, violation)
}
