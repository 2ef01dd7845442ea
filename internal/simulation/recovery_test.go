//go:build simulation

package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

// quorumLoss is the loss of some nodes of a cluster.
type quorumLoss struct {
	t       *testing.T
	cluster *Cluster
	// status is from before the loss.
	status *rootdiffv1.StatusResponse
	// The lists have node indexes.
	lost, survivors []int
	request         *rootdiffv1.RecoverRequest

	mutex sync.Mutex
	exits map[int]error
}

// newQuorumLoss selects the nodes to lose, in a healthy cluster. Only they may exit.
func newQuorumLoss(t *testing.T, cluster *Cluster, selectIDs func(*rootdiffv1.StatusResponse) []uint32) *quorumLoss {
	l := &quorumLoss{t: t, cluster: cluster, status: cluster.WaitUntilHealthy(), exits: map[int]error{}}
	l.request = &rootdiffv1.RecoverRequest{LostNodeIds: selectIDs(l.status)}
	for _, node := range l.status.Nodes {
		if slices.Contains(l.request.LostNodeIds, node.Id) {
			l.lost = append(l.lost, l.getIndex(node.Id))
		} else {
			l.survivors = append(l.survivors, l.getIndex(node.Id))
		}
	}
	cluster.SetExitHandler(func(index int, cause error) {
		assert.Contains(t, l.lost, index, "a survivor has exited: %v", cause)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.exits[index] = cause
	})
	return l
}

func (l *quorumLoss) getIndex(nodeID uint32) int {
	node := l.status.Nodes[slices.IndexFunc(l.status.Nodes, func(node *rootdiffv1.NodeStatus) bool { return node.Id == nodeID })]
	return slices.IndexFunc(l.cluster.ListNodes(), func(candidate check.Node) bool { return candidate.GRPCAddress == node.GrpcAddress })
}

// drawMajority selects a majority of a random group, and leaves every group a replica.
func drawMajority(status *rootdiffv1.StatusResponse) []uint32 {
	groups := append(slices.Clone(status.Shards), status.Metadata)
	for {
		nodeIDs := slices.Clone(groups[rand.IntN(len(groups))].NodeIds)
		rand.Shuffle(len(nodeIDs), func(i, j int) { nodeIDs[i], nodeIDs[j] = nodeIDs[j], nodeIDs[i] })
		nodeIDs = nodeIDs[:len(nodeIDs)/2+1]
		if !slices.ContainsFunc(groups, func(group *rootdiffv1.GroupStatus) bool {
			return !slices.ContainsFunc(group.NodeIds, func(id uint32) bool { return !slices.Contains(nodeIDs, id) })
		}) {
			return nodeIDs
		}
	}
}

// selectFirstShardMajority leaves shard 0 its last replica.
func selectFirstShardMajority(status *rootdiffv1.StatusResponse) []uint32 {
	nodeIDs := status.Shards[0].NodeIds
	return nodeIDs[:len(nodeIDs)-1]
}

// divergeHistories lets the lost nodes acknowledge writes that no survivor has, and then cuts them off from the clients too.
func (l *quorumLoss) divergeHistories() {
	l.cluster.GetNetwork().Partition(l.lost, l.survivors)
	time.Sleep(4 * time.Second)
	l.cluster.GetNetwork().Partition(l.lost, []int{linkfault.Clients})
	time.Sleep(time.Second)
}

func (l *quorumLoss) killLostNodes() {
	for _, index := range l.lost {
		l.cluster.Kill(index)
	}
}

func (l *quorumLoss) callNode(index int, call func(context.Context, rootdiffv1.AdminClient) error) error {
	connection, err := l.cluster.DialNode(index)
	require.NoError(l.t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	if err := call(ctx, rootdiffv1.NewAdminClient(connection)); err != nil {
		return apierror.Convert(err)
	}
	return nil
}

func (l *quorumLoss) confirmDisk(nodeID uint32) {
	require.NoError(l.t, l.callNode(l.getIndex(nodeID), func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.ConfirmDisk(ctx, &rootdiffv1.ConfirmDiskRequest{NodeId: nodeID})
		return err
	}))
}

// removeConsumer removes a member, or the whole group if member is empty.
func (l *quorumLoss) removeConsumer(index int, group, member string) error {
	return l.callNode(index, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.RemoveConsumer(ctx, &rootdiffv1.RemoveConsumerRequest{Name: group, Member: member})
		return err
	})
}

// callRecover makes one call to a random survivor.
func (l *quorumLoss) callRecover(request *rootdiffv1.RecoverRequest) (response *rootdiffv1.RecoverResponse, err error) {
	err = l.callNode(l.survivors[rand.IntN(len(l.survivors))], func(ctx context.Context, admin rootdiffv1.AdminClient) (err error) {
		response, err = admin.Recover(ctx, request)
		return err
	})
	l.t.Logf("%s: Recover(%v): %v, %v", time.Now().Format(logTimeLayout), request, response, err)
	return response, err
}

// requireRecovery expects one call to make every group available.
func (l *quorumLoss) requireRecovery() *rootdiffv1.RecoverResponse {
	response, err := l.callRecover(l.request)
	require.NoError(l.t, err)
	for _, group := range response.Groups {
		require.Empty(l.t, group.Problem)
	}
	return response
}

// returnLostNodes lets the lost nodes run with their disks. Each must exit.
func (l *quorumLoss) returnLostNodes() {
	l.cluster.GetNetwork().Heal()
	for _, index := range l.lost {
		if !l.cluster.IsRunning(index) {
			require.NoError(l.t, l.cluster.Restart(index))
		}
	}
	time.Sleep(15 * time.Second)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, index := range l.lost {
		require.ErrorContains(l.t, l.exits[index], "is no survivor", "node%d", index+1)
	}
}

// replaceLostNodes starts the lost nodes with empty disks, and waits until every group has all its replicas.
func (l *quorumLoss) replaceLostNodes() *rootdiffv1.StatusResponse {
	l.killLostNodes()
	l.cluster.GetNetwork().Heal()
	for _, index := range l.lost {
		require.NoError(l.t, errors.Join(l.cluster.GetDisk(index).Erase(), l.cluster.Restart(index)))
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Second) {
		if status := l.cluster.WaitUntilHealthy(); len(status.Nodes) == len(l.status.Nodes) {
			return status
		}
		require.True(l.t, time.Now().Before(deadline), "the lost nodes are still members")
	}
}

func drawRecoveryConfig() Config {
	return []Config{{NodeCount: 3}, {NodeCount: 4}, {NodeCount: 6}, {NodeCount: 5, ReplicaCount: 5}, {NodeCount: 7, ShardCount: 3}}[GetSeed()%5]
}

// The lost majority keeps running, and returns with a longer log. A second recovery follows the first, and the clocks jump before each.
func TestRecoverFromAMajorityThatReturns(t *testing.T) {
	RunTest(t, Options{SeedCount: 3}, func(t *testing.T) {
		cluster := StartCluster(t, drawRecoveryConfig())
		workload := startLossWorkload(t, cluster)
		for round := range 2 {
			loss, endLossPeriod := newQuorumLoss(t, cluster, drawMajority), workload.beginLossPeriod()
			loss.divergeHistories()
			endLossPeriod()
			if round == 1 {
				loss.killLostNodes()
			}
			for _, index := range loss.survivors {
				require.NoError(t, cluster.SetClockOffset(index, []time.Duration{0, 0, -30 * 24 * time.Hour, 30 * 24 * time.Hour}[rand.IntN(4)]))
			}
			plan, err := loss.callRecover(&rootdiffv1.RecoverRequest{LostNodeIds: loss.request.LostNodeIds, IsDryRun: true})
			require.NoError(t, err)
			require.NotEmpty(t, plan.Groups)
			require.Len(t, loss.requireRecovery().Groups, len(plan.Groups))
			loss.returnLostNodes()
			require.Empty(t, loss.requireRecovery().Groups)
			for _, node := range loss.replaceLostNodes().Nodes {
				assert.NotContains(t, loss.request.LostNodeIds, node.Id)
			}
		}
		t.Logf("%d acknowledged writes are lost", workload.finish())
	})
}

// Survivors are killed or lose power at random instants of one or two concurrent recoveries.
func TestRecoverIsSafeToInterrupt(t *testing.T) {
	RunTest(t, Options{SeedCount: 3}, func(t *testing.T) {
		cluster := StartCluster(t, drawRecoveryConfig())
		workload := startLossWorkload(t, cluster)
		loss, endLossPeriod := newQuorumLoss(t, cluster, drawMajority), workload.beginLossPeriod()
		loss.divergeHistories()
		loss.killLostNodes()
		cluster.GetNetwork().Heal()
		endLossPeriod()
		for range 4 {
			var calls sync.WaitGroup
			for range 1 + rand.IntN(2) {
				calls.Go(func() { _, _ = loss.callRecover(loss.request) }) // Any outcome is allowed.
			}
			time.Sleep(rand.N([]time.Duration{20 * time.Millisecond, 300 * time.Millisecond, time.Second}[rand.IntN(3)]))
			victims := slices.DeleteFunc(slices.Clone(loss.survivors), func(int) bool { return rand.IntN(2) == 0 })
			isPowerLoss := len(victims) > 0 && rand.IntN(3) > 0
			if isPowerLoss {
				_, err := cluster.CutPower(t.Context(), victims)
				require.NoError(t, err)
			}
			for _, index := range victims {
				require.NoError(t, cluster.Restart(index))
			}
			time.Sleep(2 * time.Second)
			for _, node := range loss.status.Nodes {
				if isPowerLoss && slices.Contains(victims, loss.getIndex(node.Id)) {
					loss.confirmDisk(node.Id)
				}
			}
			calls.Wait()
		}
		loss.requireRecovery()
		loss.returnLostNodes()
		loss.replaceLostNodes()
		workload.finish()
	})
}

// The nodes are lost at a random instant of a drain, so the best replica may be a learner, lack history, or be in a joint configuration.
func TestRecoverDuringMoves(t *testing.T) {
	RunTest(t, Options{SeedCount: 3}, func(t *testing.T) {
		cluster := StartCluster(t, Config{NodeCount: 5, ShardCount: 6})
		workload := startLossWorkload(t, cluster)
		loss := newQuorumLoss(t, cluster, drawMajority)
		drainedID := loss.status.Nodes[rand.IntN(len(loss.status.Nodes))].Id
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: drainedID})
			return err
		})
		time.Sleep(rand.N(2500 * time.Millisecond))
		endLossPeriod := workload.beginLossPeriod()
		loss.divergeHistories()
		endLossPeriod()
		plan, err := loss.callRecover(&rootdiffv1.RecoverRequest{LostNodeIds: loss.request.LostNodeIds, IsDryRun: true})
		require.NoError(t, err)
		for _, group := range plan.Groups {
			// A learner that has not caught up, or no replica at all, may be all that a moved shard has left.
			if !group.IsMetadata && time.Since(time.UnixMilli(group.CurrentUnixMs)) > 10*time.Second {
				workload.lossPeriods[0][0] = time.Time{}
			}
		}
		loss.request.EmptiesLostShards = true
		loss.requireRecovery()
		loss.returnLostNodes()
		loss.replaceLostNodes()
		workload.finish()
	})
}

// singleShardLoss writes to shard 0 and then loses two of its replicas, which have later writes than the third.
type singleShardLoss struct {
	*quorumLoss
	store *client.Client
	tag   string
}

func newSingleShardLoss(t *testing.T, config Config) *singleShardLoss {
	cluster := StartCluster(t, config)
	l := &singleShardLoss{quorumLoss: newQuorumLoss(t, cluster, selectFirstShardMajority), store: cluster.NewClient()}
	l.tag = findShardTags(t, cluster, l.store)[0]
	return l
}

// putKey returns the cursor of a root that has the write.
func (l *singleShardLoss) putKey(key, value string) client.Cursor {
	ctx, cancel := context.WithTimeout(l.t.Context(), 30*time.Second)
	defer cancel()
	_, err := l.store.Put(ctx, []byte(l.tag+key), []byte(value))
	require.NoError(l.t, err)
	roots, err := l.store.ListShards(ctx, 0)
	require.NoError(l.t, err)
	return roots[0].Cursor
}

func (l *singleShardLoss) readDiff(from client.Cursor) (changes map[string]string, _ error) {
	changes = map[string]string{}
	return changes, l.store.Diff(l.t.Context(), client.DiffOptions{From: from}, func(page client.Page) error {
		for _, change := range page.Changes {
			changes[string(change.Key[len(l.tag):])] = string(change.Value)
		}
		return nil
	})
}

func (l *singleShardLoss) requireDiff(from client.Cursor, expected map[string]string) {
	actual, err := l.readDiff(from)
	require.NoError(l.t, err)
	require.Equal(l.t, expected, actual)
}

func TestRecoverKeepsSurvivingCursorsAndRefusesLostOnes(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 3 + 2*int(GetSeed()%2), ShardCount: 2})
		early, last := l.putKey("a", "1"), l.putKey("b", "2")
		time.Sleep(time.Second)
		_, err := l.callRecover(l.request)
		require.ErrorIs(t, err, apierror.ConditionFailed, "the declared nodes answer")
		l.cluster.GetNetwork().Partition(l.lost, l.survivors)
		lost := l.putKey("a", "lost")
		l.killLostNodes()
		// The recovery confirms the disk for the groups that it forces. The metadata group of five nodes is none of them.
		survivorID := l.status.Shards[0].NodeIds[2]
		_, err = l.cluster.CutPower(t.Context(), []int{l.getIndex(survivorID)})
		require.NoError(t, errors.Join(err, l.cluster.Restart(l.getIndex(survivorID))))
		time.Sleep(2 * time.Second)
		if len(l.status.Nodes) == 5 {
			_, err = l.callRecover(l.request)
			require.ErrorContains(t, err, "confirm-disk")
			l.confirmDisk(survivorID)
			time.Sleep(2 * time.Second)
		}
		l.requireRecovery()
		l.putKey("c", "3")
		requireDiffs := func() {
			l.requireDiff(early, map[string]string{"b": "2", "c": "3"})
			l.requireDiff(last, map[string]string{"c": "3"})
			l.requireDiff("", map[string]string{"a": "1", "b": "2", "c": "3"})
			_, err = l.readDiff(lost)
			require.ErrorIs(t, err, client.ErrResnapshotRequired)
		}
		requireDiffs()
		// The new replicas have the same history.
		l.replaceLostNodes()
		l.cluster.Kill(l.getIndex(survivorID))
		requireDiffs()
	})
}

// The member has applied a lost value, and ends before the cluster has stored that cursor. Without a standby site, StandbyOnly
// changes nothing about that, whether it is set before or after the recovery.
func TestRecoverRefusesAStoredCursorThatTrailsItsSink(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 5, ShardCount: 1})
		l.putKey("a", "1")
		options := client.FollowOptions{Group: "billing", GroupMember: "only", StoreCursors: true, StandbyOnly: GetSeed()%2 == 0, OnError: func(error) {}}
		var mutex sync.Mutex
		copied := &shardCopy{values: map[string]string{}, versions: map[string]uint64{}}
		getValue := func() string {
			mutex.Lock()
			defer mutex.Unlock()
			return copied.values[l.tag+"a"]
		}
		follow := func(ctx context.Context, store *client.Client) error {
			return store.Follow(ctx, options, func(ctx context.Context, batch *client.Batch) error {
				mutex.Lock()
				copied.applyBatch(batch, false)
				mutex.Unlock()
				if getValue() == "lost" && len(batch.Changes) > 0 {
					<-ctx.Done()
				}
				return ctx.Err()
			})
		}
		member := l.cluster.StartClientProcess(func(config client.Config) {
			store, err := client.New(config)
			require.NoError(t, err)
			t.Errorf("Follow ended: %v", follow(context.Background(), store))
		})
		time.Sleep(15 * time.Second)
		l.cluster.GetNetwork().Partition(l.lost, l.survivors)
		l.putKey("a", "lost")
		require.Eventually(t, func() bool { return getValue() == "lost" }, 20*time.Second, 100*time.Millisecond)
		member.Kill()
		l.killLostNodes()
		l.requireRecovery()

		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if !options.StandbyOnly {
			options.StandbyOnly = true
			require.ErrorIs(t, follow(ctx, l.store), client.ErrConditionFailed)
			options.StandbyOnly = false
		}
		require.ErrorIs(t, follow(ctx, l.store), client.ErrResnapshotRequired)
		options.AllowResnapshot = true
		require.ErrorIs(t, follow(ctx, l.store), context.DeadlineExceeded)
		require.Equal(t, "1", getValue())
	})
}

func TestRecoverWaitsForSilentNodesAndEmptiesOnlyOnRequest(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 9, ShardCount: 2})
		cursor := l.putKey("a", "1")
		lastID := l.status.Shards[0].NodeIds[2]
		l.lost, l.survivors = append(l.lost, l.getIndex(lastID)), slices.DeleteFunc(l.survivors, func(index int) bool { return index == l.getIndex(lastID) })
		l.killLostNodes()
		findFirstShard := func(response *rootdiffv1.RecoverResponse) *rootdiffv1.GroupRecovery {
			return response.Groups[slices.IndexFunc(response.Groups, func(group *rootdiffv1.GroupRecovery) bool { return !group.IsMetadata })]
		}
		requireProblem := func(expected string) {
			response, err := l.callRecover(l.request)
			if errors.Is(err, apierror.ConditionFailed) { // The three nodes are a majority of the metadata voters too.
				require.ErrorContains(t, err, expected)
				return
			}
			require.NoError(t, err)
			require.Equal(t, rootdiffv1.RecoveryAction_RECOVERY_ACTION_NONE, findFirstShard(response).Action)
			require.Contains(t, findFirstShard(response).Problem, expected)
		}
		l.request.EmptiesLostShards = true
		requireProblem(fmt.Sprintf("nodes [%d] may have a replica", lastID))
		l.request = &rootdiffv1.RecoverRequest{LostNodeIds: l.status.Shards[0].NodeIds}
		requireProblem("--empty-lost-shards")
		l.request.EmptiesLostShards = true
		require.Equal(t, rootdiffv1.RecoveryAction_RECOVERY_ACTION_EMPTY, findFirstShard(l.requireRecovery()).Action)
		l.putKey("b", "2")
		l.requireDiff("", map[string]string{"b": "2"})
		_, err := l.readDiff(cursor)
		require.ErrorIs(t, err, client.ErrResnapshotRequired)
		l.returnLostNodes()
		l.replaceLostNodes()
	})
}

// The nodes have rejoined under their IDs before the recovery.
func TestRecoverAfterTheLostDisksAreReplaced(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		l := newSingleShardLoss(t, Config{NodeCount: 5, ShardCount: 4})
		cursor := l.putKey("a", "1")
		time.Sleep(time.Second)
		l.killLostNodes()
		for _, index := range l.lost {
			require.NoError(t, errors.Join(l.cluster.GetDisk(index).Erase(), l.cluster.Restart(index)))
		}
		time.Sleep(10 * time.Second)
		response := l.requireRecovery()
		require.NotEmpty(t, response.Groups)
		require.Empty(t, response.LostNodeIds)
		l.cluster.WaitUntilHealthy()
		require.Empty(t, l.requireRecovery().Groups)
		l.putKey("b", "2")
		l.requireDiff(cursor, map[string]string{"b": "2"})
		require.Empty(t, l.exits)
	})
}
