//go:build simulation

package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestEvictedMemberGetsItsChangesWithoutWait(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{ShardCount: 2})
		cluster.GetNetwork().SetDelay(0, 10*time.Millisecond)
		for _, follow := range []*rootdiffv1.FollowRequest{{Group: "stored", Member: "a", StoreCursors: true}, {Group: "own", Member: "a"}} {
			p := cluster.newPoller(follow)
			p.pollUntilIdle(0, 100*time.Millisecond)
			for round := range 6 {
				for _, shard := range cluster.listShards() {
					cluster.writeValue(cluster.findKey(shard), fmt.Sprint(follow.Group, round, strings.Repeat("v", 200_000)))
				}
				time.Sleep(time.Second)
				cluster.evictSessions(0)
				time.Sleep(time.Second)
				p.pollNode(0, 0)
				p.requireRightCopy()
			}
		}
	})
}

func TestMemberThatLosesAResponseIsServedAtTheMembershipLimit(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{ShardCount: 1})
		p := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "billing", Member: "a", FencedSink: true})
		p.pollUntilIdle(0, 100*time.Millisecond)
		// Concurrent joins exceed the limit, so it is still reached once the member's session has been closed.
		const joinCount = 20
		for round, isRefused := 0, false; !isRefused; round++ {
			require.Less(t, round, 30)
			errs := make(chan error, joinCount)
			for index := range joinCount {
				other := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "other", Member: fmt.Sprint(round, "-", index)})
				go func() {
					_, err := other.sendRequest(0, other.buildRequest(0))
					errs <- err
				}()
			}
			for range joinCount {
				if err := <-errs; err != nil {
					require.ErrorIs(t, err, apierror.Overloaded)
					isRefused = true
				}
			}
		}
		cluster.writeValue("key", "value")
		lost, err := p.sendRequest(0, p.buildRequest(time.Second))
		require.NoError(t, err)
		require.NotEmpty(t, lost.Batches)
		p.pollUntilIdle(0, 100*time.Millisecond)
		p.requireRightCopy()
	})
}
