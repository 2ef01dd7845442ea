package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/mirror"
)

// databaseCopy is a consumer's copy of the only shard, with the cursor swap.
type databaseCopy struct {
	t       *testing.T
	records map[string]string
	// sortedKeys lists the keys before the first change of a reconciliation, which no later read covers.
	sortedKeys  []string
	cursor      client.Cursor
	changeCount int
}

func newDatabaseCopy(t *testing.T, records map[string]string) *databaseCopy {
	return &databaseCopy{t: t, records: records, sortedKeys: slices.Sorted(maps.Keys(records))}
}

func (c *databaseCopy) readRecords(_ context.Context, _ uint32, keys client.KeyRange) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		start, _ := slices.BinarySearch(c.sortedKeys, string(keys.AfterKey)+"\x00")
		for _, key := range c.sortedKeys[start:] {
			if !keys.Contains([]byte(key)) || !yield(client.Record{Key: []byte(key), Value: []byte(c.records[key])}, nil) {
				return
			}
		}
	}
}

func (c *databaseCopy) applyBatch(_ context.Context, batch *client.Batch) error {
	require.Equal(c.t, c.cursor, batch.PreviousCursor)
	require.False(c.t, batch.SnapshotBegin)
	for _, change := range batch.Changes {
		before, isPresent := c.records[string(change.Key)]
		if isPresent == (change.Kind == client.ChangeAdd) || change.Kind == client.ChangeUpdate && before == string(change.Value) {
			require.FailNow(c.t, "the change does not fit the copy", "%s of key %q", change.Kind, change.Key)
		}
		c.records[string(change.Key)] = string(change.Value)
		if change.Kind == client.ChangeDelete {
			delete(c.records, string(change.Key))
		}
	}
	c.cursor, c.changeCount = batch.Cursor, c.changeCount+len(batch.Changes)
	return nil
}

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(count))
	return count, err
}

func (c countingConnection) Write(buffer []byte) (int, error) {
	c.byteCount.Add(int64(len(buffer)))
	return c.Conn.Write(buffer)
}

// singleShard is a real cluster of one shard, and a client that counts its bytes in both directions.
type singleShard struct {
	*client.Client
	byteCount atomic.Int64
}

func startSingleShard(t *testing.T) *singleShard {
	s, cluster := &singleShard{}, clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1})
	var err error
	s.Client, err = client.New(client.Config{Endpoints: cluster.Endpoints(), Dial: func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return countingConnection{connection, &s.byteCount}, err
	}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func (s *singleShard) putRecords(t *testing.T, records map[string]string) {
	for key, value := range records {
		require.NoError(t, s.PutAsync(t.Context(), []byte(key), []byte(value), nil))
	}
	require.NoError(t, s.Flush(t.Context()))
}

func generateRecords(prefix string, recordCount int, generateValue func(*rand.Rand) string) map[string]string {
	random, records := rand.New(rand.NewPCG(1, uint64(recordCount))), map[string]string{}
	for range recordCount {
		records[fmt.Sprintf("%s%012x", prefix, random.Uint64()>>16)] = generateValue(random)
	}
	return records
}

func generateParcel(random *rand.Rand) string {
	return fmt.Sprintf(`{"scan_id":"%016x%08x","status":"out_for_delivery","updated_ms":%d,"weight_g":%d,"position":[%d,%d],"service":"express","vehicle":"TRK-%04d","signature":"%016x%016x%016x"}`,
		random.Uint64(), random.Uint32(), 1_790_000_000_000+random.Int64N(1e9), random.IntN(40_000), random.IntN(1e8), random.IntN(1e8), random.IntN(1e4), random.Uint64(), random.Uint64(), random.Uint64())
}

// damageRecords drops, alters or adds a neighbour to each of about fraction of the records.
func damageRecords(records map[string]string, fraction float64) (damaged map[string]string, changeCount int) {
	random, damaged := rand.New(rand.NewPCG(2, 0)), maps.Clone(records)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if random.Float64() >= fraction {
			continue
		}
		changeCount++
		switch random.IntN(3) {
		case 0:
			delete(damaged, key)
		case 1:
			damaged[key] += "!"
		default:
			damaged[key+"!"] = ""
		}
	}
	return damaged, changeCount
}

func TestReconciliationIsExactAndSendsFewBytes(t *testing.T) {
	t.Parallel()
	s := startSingleShard(t)
	// Each prefix is surrounded by the keys of others.
	datasets := map[string]map[string]string{
		"parcels/":  generateRecords("parcels/", 60_000, generateParcel),
		"empty/":    generateRecords("empty/", 60_000, func(*rand.Rand) string { return "" }),
		"constant/": generateRecords("constant/", 30_000, func(*rand.Rand) string { return strings.Repeat("x", 250) }),
		"long/":     generateRecords("long/"+strings.Repeat("k", 1000), 4000, generateParcel),
	}
	for _, records := range datasets {
		s.putRecords(t, records)
	}
	for prefix, records := range datasets {
		prefixes := [][]byte{[]byte(prefix)}
		s.byteCount.Store(0)
		require.NoError(t, s.Diff(t.Context(), client.DiffOptions{Prefixes: prefixes}, func(client.Page) error { return nil }))
		snapshotBytes := float64(s.byteCount.Load())
		for _, fraction := range []float64{0, 0.001, 0.03, 0.2, 1} {
			damaged, changeCount := damageRecords(records, fraction)
			damaged["outside"] = "kept"
			copied := newDatabaseCopy(t, damaged)
			s.byteCount.Store(0)
			require.NoError(t, s.Reconcile(t.Context(), client.ReconcileOptions{Prefixes: prefixes, ReadCopy: copied.readRecords}, copied.applyBatch))
			ratio := float64(s.byteCount.Load()) / snapshotBytes
			t.Logf("%s with %g changed: %.3f of a snapshot of %.0f bytes", prefix, fraction, ratio, snapshotBytes)
			require.Equal(t, "kept", copied.records["outside"])
			delete(copied.records, "outside")
			require.True(t, maps.Equal(records, copied.records), "%s with %g changed", prefix, fraction)
			assert.Equal(t, changeCount, copied.changeCount)
			assert.LessOrEqual(t, ratio, 1.1, "%s with %g changed", prefix, fraction)
			if limit, found := map[float64]float64{0.001: 0.05, 0.03: 0.4, 1: 1.02}[fraction]; found && prefix == "parcels/" {
				assert.LessOrEqual(t, ratio, limit, "%g changed", fraction)
			}
		}
	}
}

func TestFollowReconcilesRefusedCursorAndResumesAfterCrash(t *testing.T) {
	t.Parallel()
	s, records := startSingleShard(t), generateRecords("k", 2000, generateParcel)
	s.putRecords(t, records)
	// The deletions alone fill several batches.
	damaged, _ := damageRecords(records, 0.1)
	maps.Copy(damaged, generateRecords("k0", 30_000, func(*rand.Rand) string { return "" }))
	copied, foreign := newDatabaseCopy(t, damaged), newClient()
	defer foreign.Close()
	roots, err := foreign.ListShards(t.Context(), 0)
	require.NoError(t, err)
	copied.cursor = roots[0].Cursor

	var beginCount int
	errCrash := errors.New("injected crash")
	options := client.FollowOptions{ReadCopy: copied.readRecords, OnError: func(err error) { require.ErrorIs(t, err, errCrash) }}
	options.LoadCursors = func(context.Context) (map[uint32]client.Cursor, error) {
		copied.sortedKeys = slices.Sorted(maps.Keys(copied.records))
		return map[uint32]client.Cursor{0: copied.cursor}, nil
	}
	require.NoError(t, s.Follow(t.Context(), options, func(ctx context.Context, batch *client.Batch) error {
		require.NoError(t, copied.applyBatch(ctx, batch))
		if batch.ReconciliationBegin {
			beginCount++
		}
		switch {
		case beginCount == 1:
			require.False(t, batch.Done)
			require.ErrorIs(t, s.Diff(ctx, client.DiffOptions{From: batch.Cursor}, nil), client.ErrResnapshotRequired)
			return errCrash
		case copied.records["later"] != "":
			return client.StopFollow(nil)
		case batch.CaughtUp:
			records["later"] = "1"
			s.putRecords(t, map[string]string{"later": "1"})
		}
		return nil
	}))
	assert.Equal(t, 2, beginCount)
	assert.True(t, maps.Equal(records, copied.records))
}

func TestReconcileRefusesCopyThatWouldGiveWrongResult(t *testing.T) {
	t.Parallel()
	store := newClient()
	defer store.Close()
	shard, err := store.Locate(t.Context(), []byte("{own}"))
	require.NoError(t, err)
	foreignKey := "foreign"
	for keyspace.LocateKey([]byte(foreignKey), 8) == shard {
		foreignKey += "-"
	}
	for expected, keys := range map[string][]string{"in byte order": {"{own}b", "{own}B"}, "belongs to shard": {foreignKey}} {
		copied := &databaseCopy{t: t, sortedKeys: keys}
		err := store.Reconcile(t.Context(), client.ReconcileOptions{Shard: shard, ReadCopy: copied.readRecords}, copied.applyBatch)
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestMirrorMovesToAnotherClusterWithoutSnapshot(t *testing.T) {
	t.Parallel()
	var copied mirror.Mirror
	records := generateRecords("k", 20_000, generateParcel)
	followToCurrentRoot := func() (byteCount int64) {
		s := startSingleShard(t)
		s.putRecords(t, records)
		roots, err := s.ListShards(t.Context())
		require.NoError(t, err)
		s.byteCount.Store(0)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- copied.Follow(ctx, s.Client) }()
		assert.Eventually(t, func() bool { return copied.GetStates()[0].Cursor == roots[0].Cursor }, time.Minute, time.Millisecond)
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		return s.byteCount.Load()
	}
	snapshotBytes := followToCurrentRoot()
	records, _ = damageRecords(records, 0.001)
	assert.Less(t, followToCurrentRoot(), snapshotBytes/20)
}
