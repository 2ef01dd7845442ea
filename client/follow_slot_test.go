package client_test

import (
	"context"
	"crypto/rand"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const slotShardCount = 2

// slotFixture is a cluster with a client of the consumer "customs".
type slotFixture struct {
	*testing.T
	cluster      *localcluster.Cluster
	admin        rootdiffv1.AdminClient
	store        *client.Client
	dropsReports atomic.Bool
}

func startSlotFixture(t *testing.T) *slotFixture {
	t.Parallel()
	f := &slotFixture{T: t, cluster: clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: slotShardCount})}
	connection, err := grpc.NewClient(f.cluster.Endpoints()[0], rpc.NewDialOptions()...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	f.admin = rootdiffv1.NewAdminClient(connection)
	dropReport := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker,
		options ...grpc.CallOption) error {
		if f.dropsReports.Load() && method == rootdiffv1.Replica_ReportConsumer_FullMethodName {
			return apierror.New(apierror.Unavailable, "injected")
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	f.store, err = client.New(client.Config{
		Endpoints: f.cluster.Endpoints(), ConsumerName: "customs", Timeout: time.Minute, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(dropReport)},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.store.Close() })
	return f
}

func (f *slotFixture) placeHold() {
	waitUntil(f.T, func() bool {
		_, err := f.admin.HoldConsumer(f.Context(), &rootdiffv1.HoldConsumerRequest{Name: "customs", LimitMs: uint64((72 * time.Hour).Milliseconds())})
		return err == nil
	})
}

// listSlotIDs returns nil while the cluster does not answer.
func (f *slotFixture) listSlotIDs() (ids []string) {
	response, _ := f.admin.ListConsumers(f.Context(), &rootdiffv1.ListConsumersRequest{})
	for _, consumer := range response.GetConsumers() {
		for _, slot := range consumer.Slots {
			ids = append(ids, slot.Id)
		}
	}
	return ids
}

// cursorStore is a consumer's database.
type cursorStore struct {
	mutex      sync.Mutex
	cursors    map[uint32]client.Cursor
	batchCount atomic.Int64
}

func newCursorStore(cursors map[uint32]client.Cursor) *cursorStore {
	return &cursorStore{cursors: cursors}
}

func (s *cursorStore) copyCursors() map[uint32]client.Cursor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.cursors)
}

// getSlotID returns "" unless every shard has a cursor, and all name one slot.
func (s *cursorStore) getSlotID() (id string) {
	cursors := s.copyCursors()
	for shard := range uint32(slotShardCount) {
		info, err := client.ParseCursor(cursors[shard])
		if err != nil || info.Slot == (client.SlotID{}) || shard > 0 && info.Slot.String() != id {
			return ""
		}
		id = info.Slot.String()
	}
	return id
}

// startRun returns without waiting for a batch.
func (f *slotFixture) startRun(s *cursorStore) (stop func()) {
	options := client.FollowOptions{LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) { return s.copyCursors(), nil }}
	return startFollow(f.T, f.store, options, func(_ context.Context, batch *client.Batch) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		assert.Equal(f, s.cursors[batch.Shard], batch.PreviousCursor)
		s.cursors[batch.Shard] = batch.Cursor
		s.batchCount.Add(1)
		return nil
	})
}

// startCurrentRun returns after a batch of every shard.
func (f *slotFixture) startCurrentRun(s *cursorStore) (stop func()) {
	expectedCount := s.batchCount.Load() + slotShardCount
	stop = f.startRun(s)
	waitUntil(f.T, func() bool { return s.batchCount.Load() >= expectedCount })
	return stop
}

func TestRestartsContinueTheSlotOfTheirCursors(t *testing.T) {
	f := startSlotFixture(t)
	roots, err := f.store.ListShards(t.Context())
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(roots[0].Cursor), "r1-"))
	s := newCursorStore(map[uint32]client.Cursor{0: roots[0].Cursor})
	f.startCurrentRun(s)()
	expectedID := s.getSlotID()
	require.NotEmpty(t, expectedID)
	f.placeHold()
	for range 100 {
		_, err := f.store.Put(t.Context(), []byte(rand.Text()), nil)
		require.NoError(t, err)
		f.startCurrentRun(s)()
	}
	require.Equal(t, expectedID, s.getSlotID())
	require.Equal(t, []string{expectedID}, f.listSlotIDs())
}

func TestProcessWhoseCursorsWereClonedContinuesUnderANewSlot(t *testing.T) {
	f := startSlotFixture(t)
	original := newCursorStore(map[uint32]client.Cursor{})
	f.startCurrentRun(original)
	f.placeHold()
	clone, firstID := newCursorStore(original.copyCursors()), original.getSlotID()
	f.startCurrentRun(clone)
	// The shards are idle, so only the new slot causes these batches.
	waitUntil(t, func() bool { return original.getSlotID() != firstID && original.getSlotID() != "" })
	require.Equal(t, firstID, clone.getSlotID())
	require.ElementsMatch(t, []string{firstID, original.getSlotID()}, f.listSlotIDs())
}

func TestOnlyAHeldConsumerWaitsForItsReport(t *testing.T) {
	f := startSlotFixture(t)
	f.startCurrentRun(newCursorStore(map[uint32]client.Cursor{}))()
	f.dropsReports.Store(true)
	f.startCurrentRun(newCursorStore(map[uint32]client.Cursor{}))()
	f.placeHold()

	held := newCursorStore(map[uint32]client.Cursor{})
	stop := f.startRun(held)
	time.Sleep(time.Second)
	require.Zero(t, held.batchCount.Load(), "the consumer has a cursor that no hold covers")
	f.dropsReports.Store(false)
	waitUntil(t, func() bool { return held.getSlotID() != "" })
	f.cluster.Kill(0)
	stop()
	require.NoError(t, f.cluster.Restart(0))
	waitUntil(t, func() bool { return len(f.listSlotIDs()) > 0 })
	require.Contains(t, f.listSlotIDs(), held.getSlotID())
}

func TestDiffFromTheCursorOfAForgottenSlotContinuesWithoutIt(t *testing.T) {
	f := startSlotFixture(t)
	forgotten, known := newCursorStore(map[uint32]client.Cursor{}), newCursorStore(map[uint32]client.Cursor{})
	f.dropsReports.Store(true)
	f.startCurrentRun(forgotten)()
	f.dropsReports.Store(false)
	f.startCurrentRun(known)()
	f.placeHold()
	for s, expectedPrefix := range map[*cursorStore]string{forgotten: "r1-", known: "r2-"} {
		require.NoError(t, f.store.Diff(t.Context(), client.DiffOptions{From: s.copyCursors()[0]}, func(page client.Page) error {
			require.EqualValues(t, expectedPrefix, page.Cursor[:len(expectedPrefix)])
			return nil
		}))
	}
}
