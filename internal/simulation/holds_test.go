//go:build simulation

package simulation

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	heldName       = "customs"
	heldShardCount = 3
	heldRetention  = 3 * time.Second
	holdLimit      = time.Hour
	// slotClosingDuration exceeds the silence after which a slot closes, and the retention after that.
	slotClosingDuration = 30 * time.Second
)

// heldStore is the database of one process with the name heldName.
type heldStore struct {
	group             string
	isPositionUnknown bool

	mutex      sync.Mutex
	cursors    map[uint32]client.Cursor
	batchCount int
}

func (s *heldStore) loadCursors(context.Context) (map[uint32]client.Cursor, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.cursors), nil
}

func (s *heldStore) storeCursor(shard uint32, cursor client.Cursor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cursors[shard] = cursor
	s.batchCount++
}

// dropReports loses that fraction of a client's reports, half of them after their arrival.
func dropReports(lossRate float64) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if method != rootdiffv1.Replica_ReportConsumer_FullMethodName || rand.Float64() >= lossRate {
			return invoke(ctx, method, request, response, connection, options...)
		}
		if lossRate < 1 && rand.IntN(2) == 0 {
			_ = invoke(ctx, method, request, response, connection, options...)
		}
		<-ctx.Done()
		return apierror.New(apierror.Unavailable, "injected")
	})
}

// startDiff stores the first page of a Diff from each cursor.
func (s *heldStore) startDiff(t *testing.T, cluster *Cluster) *ClientProcess {
	return cluster.StartClientProcess(func(config client.Config) {
		store, err := client.New(config)
		require.NoError(t, err)
		cursors, _ := s.loadCursors(context.Background())
		for shard, cursor := range cursors {
			assert.NotErrorIs(t, store.Diff(context.Background(), client.DiffOptions{Shard: shard, From: cursor}, func(page client.Page) error {
				s.storeCursor(shard, page.Cursor)
				return context.Canceled
			}), client.ErrResnapshotRequired)
		}
	})
}

func (s *heldStore) startFollow(t *testing.T, cluster *Cluster, lossRate float64) *ClientProcess {
	return cluster.StartClientProcess(func(config client.Config) {
		config.DialOptions = append(slices.Clip(config.DialOptions), dropReports(lossRate))
		store, err := client.New(config)
		require.NoError(t, err)
		ctx := context.Background()
		if s.isPositionUnknown {
			ctx = rpc.WithUnknownPosition(ctx)
		}
		options := client.FollowOptions{ConsumerName: heldName, Group: s.group, LoadCursors: s.loadCursors, OnError: func(error) {}}
		t.Errorf("Follow ended: %v", store.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
			s.storeCursor(batch.Shard, batch.Cursor)
			return nil
		}))
	})
}

// readWithoutSlot diffs from cursor, and changes no slot.
func readWithoutSlot(t *testing.T, store *client.Client, cursor client.Cursor) error {
	info, err := client.ParseCursor(cursor)
	require.NoError(t, err)
	info.Slot = client.SlotID{}
	return store.Diff(t.Context(), client.DiffOptions{Shard: info.Shard, From: info.GetCursor(), KeysOnly: true}, func(client.Page) error { return nil })
}

func changeEveryShard(t *testing.T, store *client.Client) {
	for index := range 10 * heldShardCount {
		_, err := store.Put(t.Context(), fmt.Append(nil, "key", index), fmt.Append(nil, rand.Uint64()))
		require.NoError(t, err)
	}
}

// killMetadataLeader restarts it after its successor has had time to answer reports.
func killMetadataLeader(t *testing.T, cluster *Cluster) {
	status := cluster.WaitUntilHealthy()
	node := status.Nodes[slices.IndexFunc(status.Nodes, func(node *rootdiffv1.NodeStatus) bool { return node.Id == status.Metadata.Leader })]
	for index, candidate := range cluster.ListNodes() {
		if candidate.GRPCAddress == node.GrpcAddress {
			cluster.Kill(index)
			time.Sleep(rand.N(4 * time.Second))
			require.NoError(t, cluster.Restart(index))
		}
	}
}

func TestEveryCursorOfAHeldConsumerStaysDiffable(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := StartCluster(t, Config{ShardCount: heldShardCount, Retention: heldRetention})
		store := cluster.NewClient()
		var actors sync.WaitGroup
		writerContext, stopWriter := context.WithCancel(t.Context())
		defer actors.Wait()
		defer stopWriter()
		actors.Go(func() {
			for count := 0; wait.Sleep(writerContext, 50*time.Millisecond); count++ {
				_, _ = store.Put(writerContext, fmt.Append(nil, "key", rand.IntN(300)), fmt.Append(nil, count)) // Any outcome supersedes roots often enough.
			}
		})
		stores := []*heldStore{{}, {}, {isPositionUnknown: true}, {group: heldName}}
		for _, s := range stores {
			s.cursors = map[uint32]client.Cursor{}
		}
		// Only the first store has reported before the hold.
		first := stores[0].startFollow(t, cluster, 0)
		time.Sleep(time.Second)
		first.Kill()
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.HoldConsumer(ctx, &rootdiffv1.HoldConsumerRequest{Name: heldName, LimitMs: uint64(holdLimit.Milliseconds())})
			return err
		})

		runContext, stopRuns := context.WithCancel(t.Context())
		var runs sync.WaitGroup
		for _, s := range stores {
			runs.Go(func() {
				for runContext.Err() == nil {
					var process *ClientProcess
					if rand.IntN(4) == 0 {
						process = s.startDiff(t, cluster)
					} else {
						process = s.startFollow(t, cluster, []float64{0, 0.3, 0.7, 1}[rand.IntN(4)])
					}
					wait.Sleep(runContext, []time.Duration{time.Second, 4 * time.Second, slotClosingDuration}[rand.IntN(3)])
					process.Kill()
					wait.Sleep(runContext, []time.Duration{0, time.Second, slotClosingDuration}[rand.IntN(3)])
				}
			})
		}
		for deadline := time.Now().Add(70 * time.Second); time.Now().Before(deadline); time.Sleep(rand.N(slotClosingDuration)) {
			killMetadataLeader(t, cluster)
		}
		cluster.InjectFaults(40*time.Second, "kill", "pause", "partition", "power_loss", "clock_jump")
		stopRuns()
		runs.Wait()

		stopWriter()
		actors.Wait()
		time.Sleep(slotClosingDuration)
		// Every slot is closed by now, and none of these runs can open its own.
		changeEveryShard(t, store)
		unheldRoots, err := store.ListShards(t.Context())
		require.NoError(t, err)
		changeEveryShard(t, store)
		for _, s := range stores[:3] {
			process := s.startFollow(t, cluster, 1)
			time.Sleep(time.Second)
			process.Kill()
		}
		changeEveryShard(t, store)
		time.Sleep(slotClosingDuration)
		var cursors []client.Cursor
		for index, s := range stores {
			t.Logf("store %d has had %d batches", index, s.batchCount)
			cursors = slices.AppendSeq(cursors, maps.Values(s.cursors))
		}
		require.Greater(t, len(cursors), heldShardCount)
		for _, cursor := range cursors {
			assert.NoError(t, readWithoutSlot(t, store, cursor))
		}
		for _, root := range unheldRoots {
			assert.ErrorIs(t, readWithoutSlot(t, store, root.Cursor), client.ErrResnapshotRequired, "shard %d keeps a root after the closing of every slot", root.Shard)
		}
	})
}
