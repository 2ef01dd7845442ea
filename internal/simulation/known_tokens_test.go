//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// newRestrictedClient returns a client whose token has the name and the rates of limits, and may read and write prefix.
func newRestrictedClient(t *testing.T, cluster *Cluster, prefix string, limits *rootdiffv1.SetTokenRequest) *client.Client {
	config := cluster.GetClientConfig()
	cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		response, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: limits.Name, Rights: []string{"read", "write"}, Prefixes: [][]byte{[]byte(prefix)}})
		config.Token = response.GetSecret()
		time.Sleep(time.Duration(response.GetRemainingWaitMs()) * time.Millisecond)
		return err
	})
	if limits.WriteRate != nil || limits.ByteRate != nil {
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.SetToken(ctx, limits)
			return err
		})
	}
	time.Sleep(2 * time.Second)
	config.TLS.Certificates, config.Timeout = nil, 10*time.Minute
	store, err := client.New(config)
	require.NoError(t, err)
	return store
}

func listLatestCursors(t *testing.T, store *client.Client) (cursors []client.Cursor) {
	roots, err := store.ListShards(t.Context())
	require.NoError(t, err)
	for _, root := range roots {
		cursors = append(cursors, root.Cursor)
	}
	return cursors
}

// putParcels returns the roots that have the keys.
func putParcels(t *testing.T, store *client.Client, keyCount, valueBytes int) []client.Cursor {
	for index := range keyCount {
		require.NoError(t, store.PutAsync(t.Context(), fmt.Append(nil, "parcels/", index), make([]byte, valueBytes), nil))
	}
	require.NoError(t, store.Flush(t.Context()))
	return listLatestCursors(t, store)
}

// runFirstSteps runs the first step of a deletion or an undo of the parcels on each shard, and returns the number of changed keys.
func runFirstSteps(t *testing.T, store *client.Client, options client.OperationOptions) (changedCount int) {
	run, err := store.BeginOperation(t.Context(), options)
	require.NoError(t, err)
	results, err := run.StartSteps(t.Context(), [][]byte{[]byte("parcels/")})
	require.NoError(t, err)
	for _, result := range results {
		changedCount += int(result.ChangedCount)
	}
	return changedCount
}

func TestUndoOfAnotherPrefixDoesNotEndAnImport(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
		store, other := cluster.NewClient(), newRestrictedClient(t, cluster, "labels/", &rootdiffv1.SetTokenRequest{Name: "labels"})
		target := &client.RevertTarget{Operation: client.NewOperationID(), From: listLatestCursors(t, store)}
		run, err := store.BeginOperation(t.Context(), client.OperationOptions{ID: target.Operation})
		require.NoError(t, err)
		_, err = run.WriteRecords(t.Context(), 0, []client.Record{{Key: []byte("parcels/1")}}, false)
		require.NoError(t, err)

		undo, err := other.BeginOperation(t.Context(), client.OperationOptions{ID: client.NewOperationID(), Reverts: target})
		if err == nil {
			_, err = undo.RevertStep(t.Context(), client.StepOptions{Prefixes: [][]byte{[]byte("parcels/")}})
		}
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		if _, err = run.WriteRecords(t.Context(), 0, []client.Record{{Key: []byte("parcels/2")}}, false); err != nil {
			require.ErrorIs(t, err, client.ErrConditionFailed)
		}
		knownbug.ExpectFailure(t, "rights-12", err)
	})
}

func TestUndoCountsTowardTheByteRate(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		const bytesPerSecond, valueBytes = 1 << 10, 100 << 10
		cluster := StartCluster(t, Config{NodeCount: 1, ShardCount: 1, ReplicaCount: 1})
		store, limited := cluster.NewClient(), newRestrictedClient(t, cluster, "parcels/", &rootdiffv1.SetTokenRequest{Name: "limited", ByteRate: new(uint64(bytesPerSecond))})
		deletion := client.OperationOptions{ID: client.NewOperationID(), Start: putParcels(t, store, 1, valueBytes)}
		require.Equal(t, 1, runFirstSteps(t, store, deletion))

		startedAt := time.Now()
		undo := client.OperationOptions{ID: client.NewOperationID(), Reverts: &client.RevertTarget{Operation: deletion.ID, From: deletion.Start}}
		require.Equal(t, 1, runFirstSteps(t, limited, undo))
		_, err := limited.Put(t.Context(), []byte("parcels/next"), nil)
		require.NoError(t, err)
		var violation error
		if elapsed := time.Since(startedAt); elapsed < valueBytes/bytesPerSecond*time.Second/2 {
			violation = fmt.Errorf("an undo of %d bytes and the next write took %s at %d bytes per second", valueBytes, elapsed, bytesPerSecond)
		}
		knownbug.ExpectFailure(t, "rights-4", violation)
	})
}

func TestConcurrentDeletionStepsShareTheWriteRate(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		const writesPerSecond, shardCount, keyCount, stepKeyCount = 1, 8, 400, 16
		cluster := StartCluster(t, Config{NodeCount: 3, ShardCount: shardCount})
		limited := newRestrictedClient(t, cluster, "parcels/", &rootdiffv1.SetTokenRequest{Name: "limited", WriteRate: new(uint64(writesPerSecond))})
		deletion := client.OperationOptions{ID: client.NewOperationID(), Start: putParcels(t, cluster.NewClient(), keyCount, 1)}
		// Every step then reaches its leader before the first has committed.
		for index := range cluster.ListNodes() {
			cluster.GetNetwork().SetDelay(index, 20*time.Millisecond)
		}
		startedAt := time.Now()
		deletedCount := runFirstSteps(t, limited, deletion)
		require.Equal(t, shardCount*stepKeyCount, deletedCount)
		// One step per node may exceed the rate. The others must wait for that debt.
		var violation error
		if elapsed := time.Since(startedAt); elapsed < stepKeyCount/writesPerSecond*time.Second/2 {
			violation = fmt.Errorf("deleted %d keys of %d shards in %s at %d write per second", deletedCount, shardCount, elapsed, writesPerSecond)
		}
		knownbug.ExpectFailure(t, "rights-5", violation)
	})
}
