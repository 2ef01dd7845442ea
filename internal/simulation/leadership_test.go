//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

// callForAllKeys makes concurrent calls for enough keys to cover every shard, and returns the duration of the slowest.
func callForAllKeys(t *testing.T, timeout time.Duration, call func(ctx context.Context, key []byte) error) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var calls sync.WaitGroup
	startedAt := time.Now()
	for index := range 40 {
		calls.Go(func() { assert.NoError(t, call(ctx, fmt.Append(nil, "key", index))) })
	}
	calls.Wait()
	return time.Since(startedAt)
}

func writeAllKeys(t *testing.T, store *client.Client, timeout time.Duration) time.Duration {
	return callForAllKeys(t, timeout, func(ctx context.Context, key []byte) error {
		_, err := store.Put(ctx, key, fmt.Append(nil, rand.Uint64()))
		return err
	})
}

func TestLeadershipLeavesAHungDisk(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 3, ShardCount: 6})
		store, disk := cluster.NewClient(), cluster.GetDisk(rand.IntN(3))
		writeAllKeys(t, store, 10*time.Second)
		time.Sleep(3*time.Second + rand.N(time.Second))
		require.NoError(t, disk.SetFault(check.FaultStalledSyncs, true))
		t.Logf("writes resumed after %s", writeAllKeys(t, store, 3*time.Second))
		for range 10 {
			time.Sleep(time.Second)
			writeAllKeys(t, store, time.Second)
		}
		require.NoError(t, disk.SetFault(check.FaultStalledSyncs, false))
		cluster.WaitUntilHealthy()
	})
}

// One write reaches three of five nodes, so some of the hung disks have none, and only a probe shows their fault.
func TestLeadershipStaysWithoutAQuorumOfWorkingDisks(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 5, ShardCount: 10})
		store, hungNodes := cluster.NewClient(), rand.Perm(5)[:3]
		writeAllKeys(t, store, 10*time.Second)
		time.Sleep(20 * time.Second)
		for _, index := range hungNodes {
			require.NoError(t, cluster.GetDisk(index).SetFault(check.FaultStalledSyncs, true))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, _ = cluster.NewClient().Put(ctx, fmt.Append(nil, "other", rand.Uint64()), []byte("value")) // Its shard may lack a quorum.
		cancel()
		for range 4 {
			time.Sleep(time.Second)
			callForAllKeys(t, 2*time.Second, func(ctx context.Context, key []byte) error {
				_, err := store.Get(ctx, key)
				return err
			})
		}
		for _, index := range hungNodes {
			require.NoError(t, cluster.GetDisk(index).SetFault(check.FaultStalledSyncs, false))
		}
		writeAllKeys(t, store, 30*time.Second)
	})
}
