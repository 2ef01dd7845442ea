//go:build netns && linux

package netns

import (
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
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
	_, err := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms")
	if err == nil {
		subscriber.VerifyConvergence(healedAt)
		return
	}
	// Before Linux 6.15 a socket cannot limit the backoff.
	var violation error
	delay := subscriber.WaitForModel().Sub(healedAt)
	if delay > 2*time.Second {
		violation = fmt.Errorf("the latest root arrived %s after healing", delay)
	}
	knownbug.ExpectRace(t, "record-8", violation)
}
