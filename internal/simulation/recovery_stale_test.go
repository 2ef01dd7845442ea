//go:build simulation

package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// The third node is down while three others join and replace its replicas. It returns after the loss of the first two, which are
// all the nodes that it knows, and coordinates. Even seeds name the endpoints, and odd ones leave the others time to call it.
func TestRecoverThroughAStaleNodeKeepsIntactQuorums(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) { recoverThroughStaleNode(t, GetSeed()%2 == 0, 15*time.Second) })
}

func TestRecoverThroughAJustStartedStaleNodeKeepsIntactQuorums(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) { recoverThroughStaleNode(t, false, 0) })
}

// recoverThroughStaleNode waits for startDelay after the node's start, unless namesEndpoints.
func recoverThroughStaleNode(t *testing.T, namesEndpoints bool, startDelay time.Duration) {
	const staleIndex = 2
	var initialSeeds []string
	cluster := StartCluster(t, Config{NodeCount: 3, ShardCount: 6, RepairGrace: 5 * time.Second, ConfigureNode: func(index int, config *server.Config) {
		if index == staleIndex && initialSeeds != nil {
			config.JoinAddresses = initialSeeds
		}
	}})
	initial := &quorumLoss{t: t, cluster: cluster, status: cluster.WaitUntilHealthy()}
	request := &rootdiffv1.RecoverRequest{}
	for _, node := range initial.status.Nodes {
		if initialSeeds = append(initialSeeds, node.GrpcAddress); initial.getIndex(node.Id) != staleIndex {
			request.LostNodeIds = append(request.LostNodeIds, node.Id)
		}
	}
	require.NoError(t, cluster.Terminate(staleIndex))
	for range 3 {
		_, err := cluster.AddNode()
		require.NoError(t, err)
	}
	time.Sleep(time.Minute)
	store := cluster.NewClient()
	tags := findShardTags(t, cluster, store)
	for _, tag := range tags {
		_, err := store.Put(t.Context(), []byte(tag), []byte("kept"))
		require.NoError(t, err)
	}
	time.Sleep(time.Second)
	l := &quorumLoss{t: t, cluster: cluster, lost: []int{0, 1}, survivors: []int{staleIndex}, request: request}
	l.killLostNodes()
	require.NoError(t, cluster.Restart(staleIndex))
	if namesEndpoints {
		for _, node := range cluster.ListNodes() {
			request.Endpoints = append(request.Endpoints, node.GRPCAddress)
		}
	} else {
		time.Sleep(startDelay)
	}
	require.Eventually(t, func() bool { // The node may be starting.
		_, err := l.callRecover(request)
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	for shard, tag := range tags {
		record, err := cluster.NewClient().Get(t.Context(), []byte(tag))
		require.NoError(t, err, "shard %d", shard)
		require.Equal(t, "kept", string(record.Value))
	}
	require.Empty(t, l.requireRecovery().Groups)
	for index := staleIndex; index < len(cluster.ListNodes()); index++ {
		require.True(t, cluster.IsRunning(index), "node%d", index+1)
	}
}

// staleMetadataLoss is a cluster of three nodes, whose only survivor is down during the last administrative changes.
type staleMetadataLoss struct{ *singleShardLoss }

func (l staleMetadataLoss) callAdmin(index int, call func(context.Context, rootdiffv1.AdminClient) error) {
	require.EventuallyWithT(l.t, func(t *assert.CollectT) { assert.NoError(t, l.callNode(index, call)) }, time.Minute, time.Second)
}

// recoverWithout loses change, which the first lost node serves.
func (l staleMetadataLoss) recoverWithout(change func(context.Context, rootdiffv1.AdminClient) error) {
	time.Sleep(2 * time.Second)
	require.NoError(l.t, l.cluster.Terminate(l.survivors[0]))
	time.Sleep(5 * time.Second)
	require.NoError(l.t, l.callNode(l.lost[0], change))
	l.killLostNodes()
	require.NoError(l.t, l.cluster.Restart(l.survivors[0]))
	time.Sleep(2 * time.Second)
	require.True(l.t, l.requireRecovery().IsMetadataUnconfirmed)
}

func (l staleMetadataLoss) confirmMetadata() {
	l.callAdmin(l.survivors[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.ConfirmMetadata(ctx, &rootdiffv1.ConfirmMetadataRequest{})
		return err
	})
}

func TestRecoveredExpiryRuleWaitsForTheConfirmation(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := staleMetadataLoss{newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})}
		l.callAdmin(l.lost[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.AddExpiryRule(ctx, &rootdiffv1.AddExpiryRuleRequest{Rule: &rootdiffv1.ExpiryRule{Prefix: []byte(l.tag), Field: "at"}})
			return err
		})
		l.putKey("a", fmt.Sprintf(`{"at":%d}`, time.Now().Unix()+20))
		l.recoverWithout(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.RemoveExpiryRule(ctx, &rootdiffv1.RemoveExpiryRuleRequest{Prefix: []byte(l.tag)})
			return err
		})
		time.Sleep(40 * time.Second)
		_, err := l.store.Get(t.Context(), []byte(l.tag+"a"))
		require.NoError(t, err)
		l.confirmMetadata()
		time.Sleep(10 * time.Second)
		_, err = l.store.Get(t.Context(), []byte(l.tag+"a"))
		require.ErrorIs(t, err, client.ErrNotFound, "the operator has kept the rule")
	})
}

func TestRecoveredTokensWaitForTheConfirmation(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l, secrets := staleMetadataLoss{newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1})}, map[string]string{}
		for _, name := range []string{"leaked", "kept"} {
			l.callAdmin(l.lost[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
				response, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: name, Rights: []string{"read", "write"}})
				secrets[name] = response.GetSecret()
				return err
			})
		}
		putKey := func(name string) error {
			config := l.cluster.GetClientConfig()
			config.Token, config.Endpoints = secrets[name], []string{l.cluster.ListNodes()[l.survivors[0]].GRPCAddress}
			store, err := client.New(config)
			require.NoError(t, err)
			defer store.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err = store.Put(ctx, []byte("key"), nil)
			return err
		}
		var tokensVersion uint64
		revokeToken := func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			status, err := admin.RevokeToken(ctx, &rootdiffv1.RevokeTokenRequest{Name: "leaked"})
			tokensVersion = status.GetTokensVersion()
			return err
		}
		l.recoverWithout(revokeToken)
		require.ErrorContains(t, putKey("leaked"), "confirm-metadata")
		require.ErrorIs(t, l.callNode(l.survivors[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.CheckRevocation(ctx, &rootdiffv1.CheckRevocationRequest{TokensVersion: tokensVersion})
			return err
		}), apierror.ConditionFailed)
		l.callAdmin(l.survivors[0], revokeToken)
		l.confirmMetadata()
		require.NoError(t, putKey("kept"))
		require.ErrorContains(t, putKey("leaked"), "unknown or revoked")
	})
}

// The recovery loses a hold and every report of its consumer. The operator repeats the hold long after the retention.
func TestRecoveryKeepsTheHistoryOfALostHold(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := staleMetadataLoss{newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1, Retention: 30 * time.Second})}
		cursor := l.putKey("a", "first")
		l.recoverWithout(func(context.Context, rootdiffv1.AdminClient) error { return nil })
		overwriteKey := func() {
			for index := range 30 {
				l.putKey("a", fmt.Sprint(index))
				time.Sleep(3 * time.Second)
			}
		}
		overwriteKey()
		l.callAdmin(l.survivors[0], func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.HoldConsumer(ctx, &rootdiffv1.HoldConsumerRequest{Name: "billing", LimitMs: uint64(time.Hour.Milliseconds())})
			return err
		})
		l.confirmMetadata()
		time.Sleep(10 * time.Second)
		l.putKey("a", "later")
		unheldCursor := l.putKey("a", "unheld")
		overwriteKey()
		l.requireDiff(cursor, map[string]string{"a": "29"})
		_, err := l.readDiff(unheldCursor)
		require.ErrorIs(t, err, client.ErrResnapshotRequired)
	})
}

// The survivor has appended a put as the leader. Its successor refuses the retry, and is then lost.
func TestRecoverAppliesNoRefusedWrite(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) { require.ErrorIs(t, readRefusedKeyAfterRecovery(t, false), client.ErrNotFound) })
}

func TestRecoverAppliesNoRefusedWriteOfACrashedLeader(t *testing.T) {
	RunTest(t, Options{SeedCount: 1}, func(t *testing.T) {
		var violation error
		if err := readRefusedKeyAfterRecovery(t, true); err == nil {
			violation = errors.New("the recovery has applied the refused write")
		} else {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		knownbug.ExpectFailure(t, "operator-3", violation)
	})
}

// readRefusedKeyAfterRecovery kills the survivor before it steps down if crashesAsLeader, and otherwise after that.
func readRefusedKeyAfterRecovery(t *testing.T, crashesAsLeader bool) error {
	cluster := StartCluster(t, Config{NodeCount: 3, ShardCount: 1})
	l := newQuorumLoss(t, cluster, func(status *rootdiffv1.StatusResponse) []uint32 {
		return slices.DeleteFunc(slices.Clone(status.Shards[0].NodeIds), func(id uint32) bool { return id == status.Shards[0].Leader })
	})
	putIfAbsent := func(store *client.Client, key, value string) error {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		_, err := store.Batch(ctx, []client.Operation{{Kind: client.OperationPut, Condition: client.ConditionAbsent, Key: []byte(key), Value: []byte(value)}})
		return err
	}
	results, isCutOff := make(chan error), make(chan struct{})
	writer := cluster.StartClientProcess(func(config client.Config) {
		store, err := client.New(config)
		require.NoError(t, err)
		results <- putIfAbsent(store, "first", "kept")
		<-isCutOff
		results <- putIfAbsent(store, "owner", "refused")
	})
	require.NoError(t, <-results)
	cluster.GetNetwork().Partition(l.lost, append([]int{writer.Party}, l.survivors...))
	close(isCutOff)
	if crashesAsLeader {
		time.Sleep(100 * time.Millisecond)
		cluster.Kill(l.survivors[0])
	}
	time.Sleep(5 * time.Second)
	require.NoError(t, putIfAbsent(cluster.NewClient(), "owner", "rival"))
	if !crashesAsLeader {
		cluster.Kill(l.survivors[0])
	}
	cluster.GetNetwork().Heal()
	require.ErrorIs(t, <-results, client.ErrConditionFailed)
	l.killLostNodes()
	require.NoError(t, cluster.Restart(l.survivors[0]))
	time.Sleep(2 * time.Second)
	l.requireRecovery()
	_, err := cluster.NewClient().Get(t.Context(), []byte("first"))
	require.NoError(t, err)
	_, err = cluster.NewClient().Get(t.Context(), []byte("owner"))
	return err
}
