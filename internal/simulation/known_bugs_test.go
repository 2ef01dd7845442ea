//go:build simulation

package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// The consumer has applied the lost write to its copy, and has not saved that cursor.
func TestTrailingCursorDoesNotKeepALostValue(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})
		saved := l.putKey("a", "1")
		time.Sleep(time.Second)
		l.cluster.GetNetwork().Partition(l.lost, l.survivors)
		l.putKey("a", "lost")
		l.requireDiff(saved, map[string]string{"a": "lost"})
		l.killLostNodes()
		l.requireRecovery()
		l.putKey("b", "2")
		l.requireDiff("", map[string]string{"a": "1", "b": "2"})

		var violation error
		if changes, err := l.readDiff(saved); err != nil {
			require.ErrorIs(t, err, client.ErrResnapshotRequired)
		} else if changes["a"] != "1" {
			violation = fmt.Errorf("the diff %v is not refused, and does not revert the lost value", changes)
		}
		knownbug.ExpectFailure(t, "known-8", violation)
	})
}

func TestPastReadSucceedsBesideAPausedLeader(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})
		l.putKey("a", "1")
		time.Sleep(30 * time.Second)
		key, at := []byte(l.tag+"a"), time.Now().Add(-2*time.Second)
		_, err := l.store.GetAt(t.Context(), key, at)
		require.NoError(t, err)
		require.NoError(t, l.cluster.Pause(l.getIndex(l.status.Shards[0].NodeIds[0])))
		time.Sleep(10 * time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err = l.cluster.NewClient().Get(ctx, key)
		require.NoError(t, err)
		ctx, cancel = context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		_, err = l.cluster.NewClient().GetAt(ctx, key, at)
		knownbug.ExpectFailure(t, "history-5", err)
	})
}

// One survivor has the last write and is still fetching its history. The other has all earlier history.
func TestRecoveryKeepsTheHistoryOfASecondSurvivor(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 5, ShardCount: 1, ReplicaCount: 5, Retention: 24 * time.Hour,
			ConfigureNode: func(_ int, config *server.Config) { config.RepairBytesPerSecond = 256 << 10 }})
		selectLostIDs := func(status *rootdiffv1.StatusResponse) []uint32 { return status.Shards[0].NodeIds[:3] }
		l := &singleShardLoss{quorumLoss: newQuorumLoss(t, cluster, selectLostIDs), store: cluster.NewClient()}
		require.Len(t, l.survivors, 2)
		partial, complete := l.survivors[0], l.survivors[1]
		early := l.putKey("a", "1")
		l.putLargeValues()
		l.cluster.Kill(partial)
		require.NoError(t, errors.Join(l.cluster.GetDisk(partial).Erase(), l.cluster.Restart(partial)))
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.NoError(t, l.callNode(complete, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
				status, err := admin.Status(ctx, &rootdiffv1.StatusRequest{AllShards: true})
				require.NoError(t, err)
				assert.Contains(t, strings.Join(status.Shards[0].Problems, ""), "fetching the history")
				assert.Len(t, status.Shards[0].CaughtUpNodeIds, 5)
				return nil
			}))
		}, 2*time.Minute, 500*time.Millisecond)
		require.NoError(t, l.cluster.Terminate(complete))
		l.putKey("b", "2")
		time.Sleep(time.Second)
		l.killLostNodes()
		require.NoError(t, l.cluster.Restart(complete))
		time.Sleep(3 * time.Second)
		l.requireRecovery()
		l.putKey("c", "3")
		_, err := l.store.Get(t.Context(), []byte(l.tag+"b"))
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			_, err = l.readDiff(early)
			return !errors.Is(err, client.ErrUnavailable)
		}, 10*time.Minute, time.Second)
		if err != nil {
			require.ErrorIs(t, err, client.ErrResnapshotRequired)
		}
		knownbug.ExpectFailure(t, "known-2", err)
	})
}
