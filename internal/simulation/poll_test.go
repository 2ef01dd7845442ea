//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestMemberThatReturnsToANodeGetsNoOlderBatch(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{ShardCount: 1})
		for _, follow := range []*rootdiffv1.FollowRequest{{Group: "stored", Member: "a", StoreCursors: true}, {Group: "own", Member: "a"}} {
			p := cluster.newPoller(follow)
			// The first node learns of its replacement with its next heartbeat, so the phases differ.
			for round := range 6 {
				p.pollUntilIdle(0, 100*time.Millisecond)
				cluster.writeValue("key", fmt.Sprint("older", round))
				time.Sleep(time.Duration(3+round) * wire.GroupHeartbeatInterval / 5)
				if round%2 == 1 {
					cluster.GetNetwork().Isolate(0)
				}
				cluster.writeValue("key", fmt.Sprint("newer", round))
				p.pollUntil(1, 0, func(response *rootdiffv1.PollResponse) bool {
					return len(response.Batches) == 0 && len(p.listWrongShards(cluster.listShards())) == 0
				})
				cluster.GetNetwork().Heal()
				p.pollUntilIdle(0, 100*time.Millisecond)
				p.requireRightCopy()
			}
		}
	})
}

func TestMemberWhosePollsDoNotWaitGetsItsBatches(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		p := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "stored", Member: "a", StoreCursors: true})
		for _, value := range []string{"first", "second"} {
			cluster.writeValues(20, value)
			p.pollUntil(0, 0, func(*rootdiffv1.PollResponse) bool {
				time.Sleep(time.Second)
				return len(p.listWrongShards(cluster.listShards())) == 0
			})
			p.pollUntilIdle(0, 0)
		}
		require.Equal(t, 40, p.changeCount)
	})
}

func TestMemberGetsSnapshotsAfterARestoreOrARemoval(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		cluster.writeValues(20, "value")
		foreignCursor := string((&client.CursorInfo{ClusterID: client.ClusterID{1}}).GetCursor())
		for group, cursor := range map[string]string{"restored": foreignCursor, "removed": cluster.listCursors()[0]} {
			p := cluster.newPoller(&rootdiffv1.FollowRequest{Group: group, Member: "a", StoreCursors: true})
			p.lastCursors = []string{wire.Receipt{LeaseID: 1, BatchNumber: 1, Cursor: cursor}.String()}
			p.pollUntilIdle(0, 100*time.Millisecond)
			p.requireRightCopy()
		}
	})
}

func TestPollReportsARefusedCursorBesideBusyShards(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{ShardCount: 16})
		p := cluster.newPoller(new(rootdiffv1.FollowRequest))
		cluster.writeValues(100, "first")
		p.cursors = cluster.listCursors()
		unknown, err := client.ParseCursor(client.Cursor(p.cursors[15]))
		require.NoError(t, err)
		unknown.Root[0]++
		p.cursors[15] = string(unknown.GetCursor())
		cluster.writeValues(100, "second")
		_, err = p.sendRequest(0, p.buildRequest(time.Second))
		require.ErrorIs(t, err, apierror.Resnapshot)
	})
}

func TestSlowMemberWithItsOwnCursorsGetsItsShare(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		first, second := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "own", Member: "a"}), cluster.newPoller(&rootdiffv1.FollowRequest{Group: "own", Member: "b"})
		second.polledCopy = first.polledCopy
		first.pollUntilIdle(0, 100*time.Millisecond)
		countFirstShards := func() (shardCount int) {
			for range 10 {
				shardCount = len(first.pollNode(0, 0).Assignment.GetShards())
				time.Sleep(time.Second)
			}
			return shardCount
		}
		require.Empty(t, second.pollNode(1, 0).Assignment.GetShards())
		require.Equal(t, 2, countFirstShards())
		require.Len(t, second.pollNode(1, 0).Assignment.Shards, 2)

		// The parked session must not join again.
		require.NoError(t, cluster.store.ConfirmCursors(t.Context(), client.Confirmation{Group: "own", Member: "b", IsLeaving: true}))
		require.Equal(t, 4, countFirstShards())
	})
}

func TestEvictionEndsNoMembership(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		for _, follow := range []*rootdiffv1.FollowRequest{{Group: "fenced", Member: "a", FencedSink: true}, {Group: "own", Member: "a"}} {
			p := cluster.newPoller(follow)
			p.pollUntilIdle(0, 100*time.Millisecond)
			cluster.writeValues(60, strings.Repeat(follow.Group, 5000))
			p.changeCount = 0
			time.Sleep(time.Second)
			p.pollUntil(0, time.Second, func(response *rootdiffv1.PollResponse) bool {
				cluster.evictSessions(0)
				time.Sleep(3 * wire.GroupLeaseDuration)
				cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
					list, err := admin.ListConsumers(ctx, &rootdiffv1.ListConsumersRequest{})
					require.True(t, slices.ContainsFunc(list.GetConsumers(), func(status *rootdiffv1.ConsumerStatus) bool { return status.Name == follow.Group && status.IsOnline }))
					return err
				})
				return response.CaughtUp
			})
			p.requireRightCopy()
			require.Equal(t, 60, p.changeCount)
		}
	})
}

func TestPollOfACutOffNodeReturnsAfterItsWait(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		cluster.newPoller(new(rootdiffv1.FollowRequest)).pollUntilIdle(0, 0)
		cluster.GetNetwork().Isolate(0)
		p := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "stored", Member: "a", StoreCursors: true})
		for range 2 {
			startedAt := time.Now()
			require.False(t, p.pollNode(0, time.Second).CaughtUp)
			require.Less(t, time.Since(startedAt), 1100*time.Millisecond)
		}
	})
}
