//go:build netns && linux

package netns

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// With one shard, no node sends entries to the leader, so only its link checks show that it receives no large packets.
func TestLeaderThatLosesLargePacketsTransfersItsLeadership(t *testing.T) {
	for index, direction := range []string{"inbound", "outbound"} {
		t.Run(direction, func(t *testing.T) {
			subnet := 79 + index
			launcher := writeLauncher(t, subnet)
			t.Parallel()
			c := startWithLauncher(t, launcher, localcluster.Config{ShardCount: 1, Environment: []string{"GOMAXPROCS=4"}})
			c.WaitUntilHealthy()
			leader, _ := c.FindRoles(0)
			address, port := locateNode(c, subnet, leader)
			matches := map[string][]string{"inbound": {"ip daddr " + address, "tcp dport " + port}, "outbound": {"ip saddr " + address, "tcp sport " + port}}[direction]
			store, value := c.NewClient(), make([]byte, 3000)
			writeValue := func(timeout time.Duration) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, _ = rand.Read(value)
				_, err := store.Put(ctx, []byte("key"), value)
				require.NoError(t, err)
			}
			writeValue(10 * time.Second)
			heal, startedAt := dropPackets(t, "large_"+direction, []string{matches[0] + " ip length > 1400", matches[1] + " ip length > 1400"}), time.Now()
			defer heal()
			writeValue(30 * time.Second)
			t.Logf("writes resumed after %s", time.Since(startedAt))
			// The preferred node is probed again in this time, and must not get the shard back.
			for range 15 {
				time.Sleep(time.Second)
				writeValue(5 * time.Second)
			}
		})
	}
}
