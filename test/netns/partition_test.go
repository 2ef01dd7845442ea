//go:build netns && linux

package netns

import (
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

var partitionDuration = flag.Duration("partition-duration", 5*time.Minute, "how long packets are dropped")

// launcherScript makes the node with the data directory nodeN dial from 127.SUBNET.0.0 + N, by which a
// packet filter tells the nodes apart.
const launcherScript = `#!/bin/sh
if [ "$1" = serve ]; then number=${3##*node}; set -- "$@" --dial-from "127.%d.$((number / 256)).$((number %% 256))"; fi
exec %q "$@"
`

// writeLauncher must precede t.Parallel, because a process that is forked while the script is open for
// writing makes it busy.
func writeLauncher(t *testing.T, subnet int) string {
	launcher := filepath.Join(t.TempDir(), "rootdiff")
	require.NoError(t, os.WriteFile(launcher, fmt.Appendf(nil, launcherScript, subnet, clustertest.GetBinary(t)), 0o700))
	return launcher
}

func startWithLauncher(t *testing.T, launcher string, config localcluster.Config) *scenarios.Cluster {
	config.Binary, config.Temporary = launcher, true
	cluster, err := localcluster.Start(t.Context(), config)
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.NoError(t, cluster.Err())
		assert.NoError(t, cluster.Stop())
	})
	return scenarios.Attach(t, cluster)
}

// exemptAddress is a source address whose packets are never dropped.
const exemptAddress = "127.3.0.1"

// startPinnedSubscriber keeps a working connection to a node that is cut off, and cannot move.
func startPinnedSubscriber(c *scenarios.Cluster, index int) *scenarios.Subscriber {
	return c.StartStoreWatch(c.Nodes()[index].ListenAddress, grpc.WithContextDialer(rpc.NewDialer(net.ParseIP(exemptAddress))))
}

// dropPackets discards on arrival, so that no sender gets an error, each packet that matches a rule.
func dropPackets(t *testing.T, table string, rules []string) (heal func() time.Time) {
	runCommand(t, "nft", fmt.Sprintf("table ip %s { chain input { type filter hook input priority 0; ip saddr %[2]s accept; ip daddr %[2]s accept; %s drop; }; }",
		table, exemptAddress, strings.Join(rules, " drop; ")))
	return func() time.Time {
		runCommand(t, "nft", "delete", "table", "ip", table)
		return time.Now()
	}
}

func matchAddress(address string) []string {
	return []string{"ip saddr " + address, "ip daddr " + address}
}

// locateNode returns the address from which the node dials, and the port on which it listens.
func locateNode(c *scenarios.Cluster, subnet, index int) (sourceAddress, port string) {
	_, port, _ = net.SplitHostPort(c.Nodes()[index].ListenAddress)
	return fmt.Sprintf("127.%d.%d.%d", subnet, (index+1)/256, (index+1)%256), port
}

func matchNode(c *scenarios.Cluster, subnet, index int) []string {
	sourceAddress, port := locateNode(c, subnet, index)
	return append(matchAddress(sourceAddress), "tcp sport "+port, "tcp dport "+port)
}

func startSubscribers(c *scenarios.Cluster, newClient func() *client.Client) (subscribers []*scenarios.Subscriber) {
	for range 6 {
		subscribers = append(subscribers, c.StartWatch(newClient()), c.StartFollow(newClient(), nil, nil))
	}
	for _, subscriber := range subscribers {
		subscriber.WaitForModel()
	}
	return subscribers
}

func TestScenarioLongOutageBackoff(t *testing.T) {
	t.Parallel()
	config := localcluster.Config{ShardCount: 12, Environment: []string{"GOMAXPROCS=4"}}
	// One node and some subscribers are cut off while the majority takes writes.
	t.Run("minority", func(t *testing.T) {
		const subnet, subscriberAddress = 1, "127.1.1.1"
		launcher := writeLauncher(t, subnet)
		t.Parallel()
		c := startWithLauncher(t, launcher, config)
		connected := startSubscribers(c, func() *client.Client { return c.NewClient() })
		cutOff := startSubscribers(c, func() *client.Client {
			return c.NewClient(grpc.WithContextDialer(rpc.NewDialer(net.ParseIP(subscriberAddress))))
		})
		cutOff = append(cutOff, startPinnedSubscriber(c, 0))
		load := c.StartLoad("before/", 64)
		load.WaitForWrites(200)
		heal := dropPackets(t, "minority", append(matchNode(c, subnet, 0), matchAddress(subscriberAddress)...))
		load.WaitForWrites(500)
		load.Stop()
		time.Sleep(*partitionDuration)
		c.WriteEveryShard()
		writtenAt := time.Now()
		for _, subscriber := range connected {
			subscriber.VerifyConvergence(writtenAt)
		}
		require.True(t, cutOff[0].IsStale(0), "the packet filter has no effect")

		healedAt := heal()
		for _, subscriber := range cutOff {
			subscriber.VerifyConvergence(healedAt)
		}
		// The peers have reconnected if the node can replace another in every quorum.
		c.VerifyReplicas()
		c.Kill(1)
		c.WriteEveryShard()
	})
	// Nobody reaches anybody, so healing needs redials, elections and resubscription at once.
	t.Run("everyone", func(t *testing.T) {
		const subnet = 2
		launcher := writeLauncher(t, subnet)
		t.Parallel()
		c := startWithLauncher(t, launcher, config)
		subscribers := startSubscribers(c, func() *client.Client { return c.NewClient() })
		var rules []string
		for index := range c.Nodes() {
			subscribers = append(subscribers, startPinnedSubscriber(c, index))
			rules = append(rules, matchNode(c, subnet, index)...)
		}
		c.WriteEveryShard()
		heal := dropPackets(t, "everyone", rules)
		time.Sleep(*partitionDuration)
		require.True(t, subscribers[0].IsStale(0), "the packet filter has no effect")

		healedAt := heal()
		c.PutKeys("after/", 200, 16)
		for _, subscriber := range subscribers {
			subscriber.VerifyConvergence(healedAt)
		}
		c.VerifyReplicas()
	})
}
