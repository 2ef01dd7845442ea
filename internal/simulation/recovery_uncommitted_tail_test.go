//go:build simulation

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

// A cut-off leader appends an unconditional write, and then a conditional one. Its successor acknowledges the first retry and
// refuses the second. Only the former leader survives.
func TestRecoverKeepsUnconditionalWritesOfAFormerLeader(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 3, ShardCount: 1})
		l := newQuorumLoss(t, cluster, func(status *rootdiffv1.StatusResponse) []uint32 {
			return slices.DeleteFunc(slices.Clone(status.Shards[0].NodeIds), func(id uint32) bool { return id == status.Shards[0].Leader })
		})
		putKey := func(store *client.Client, operation client.Operation) error {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			operation.Kind = client.OperationPut
			_, err := store.Batch(ctx, []client.Operation{operation})
			return err
		}
		startWriter := func(operation client.Operation) (party int, start chan struct{}, results chan error) {
			start, results = make(chan struct{}), make(chan error)
			writer := cluster.StartClientProcess(func(config client.Config) {
				store, err := client.New(config)
				require.NoError(t, err)
				results <- putKey(store, client.Operation{Key: []byte("first"), Value: []byte("kept")})
				<-start
				results <- putKey(store, operation)
			})
			require.NoError(t, <-results)
			return writer.Party, start, results
		}
		plainParty, plainStart, plainResults := startWriter(client.Operation{Key: []byte("parcel"), Value: []byte("acknowledged")})
		conditionalParty, conditionalStart, conditionalResults := startWriter(client.Operation{Condition: client.ConditionAbsent, Key: []byte("owner"), Value: []byte("refused")})
		cluster.GetNetwork().Partition(l.lost, append([]int{plainParty, conditionalParty}, l.survivors...))
		close(plainStart)
		time.Sleep(50 * time.Millisecond)
		close(conditionalStart)
		time.Sleep(5 * time.Second)
		require.NoError(t, putKey(cluster.NewClient(), client.Operation{Key: []byte("owner"), Value: []byte("rival")}))
		cluster.Kill(l.survivors[0])
		cluster.GetNetwork().Heal()
		require.NoError(t, <-plainResults)
		require.ErrorIs(t, <-conditionalResults, client.ErrConditionFailed)
		l.killLostNodes()
		require.NoError(t, cluster.Restart(l.survivors[0]))
		time.Sleep(2 * time.Second)
		l.requireRecovery()
		record, err := cluster.NewClient().Get(t.Context(), []byte("parcel"))
		require.NoError(t, err)
		require.Equal(t, "acknowledged", string(record.Value))
		_, err = cluster.NewClient().Get(t.Context(), []byte("owner"))
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}
