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

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// lossWorkload writes and follows every shard through clients that never restart, and validates what holds although
// acknowledged writes are lost.
type lossWorkload struct {
	t           *testing.T
	cluster     *Cluster
	store       *client.Client
	tags        []string
	stopWriters context.CancelFunc
	writers     sync.WaitGroup

	mutex sync.Mutex // Guards the fields below.
	// acknowledgedAt has, for each shard, the time of each sequence number's acknowledgement.
	acknowledgedAt [][]time.Time
	// lossPeriods has the periods in which an acknowledged write may be lost.
	lossPeriods [][2]time.Time
	// roots has the hash of every position that a consumer has reached, by shard.
	roots  []map[client.Position]tree.Hash
	copies map[string][]*shardCopy
}

// shardCopy is a sink that honours snapshots and versions.
type shardCopy struct {
	values     map[string]string
	versions   map[string]uint64
	minVersion uint64
	position   client.Position
	// snapshotCount includes the first snapshot.
	snapshotCount int
}

func (c *shardCopy) applyBatch(batch *client.Batch, isFenced bool) {
	if batch.SnapshotBegin {
		c.snapshotCount++
		if !isFenced {
			clear(c.values)
		}
	}
	for _, change := range batch.Changes {
		key := string(change.Key)
		if isFenced && batch.Version < max(c.versions[key], c.minVersion) {
			continue
		}
		c.values[key], c.versions[key] = string(change.Value), batch.Version
		if change.Kind == client.ChangeDelete {
			delete(c.values, key)
		}
	}
	if isFenced && batch.SnapshotEnd {
		c.minVersion = max(c.minVersion, batch.Version)
		maps.DeleteFunc(c.values, func(key, _ string) bool { return c.versions[key] < c.minVersion })
	}
}

func (c *shardCopy) computeRoot(t *testing.T) tree.Hash {
	var builder tree.Builder
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		require.NoError(t, builder.Add([]byte(key), tree.HashValue([]byte(c.values[key]))))
	}
	return builder.Finish()
}

func findShardTags(t *testing.T, cluster *Cluster, store *client.Client) []string {
	tags := make([]string, cluster.config.ShardCount)
	for number := 0; slices.Contains(tags, ""); number++ {
		shard, err := store.Locate(t.Context(), fmt.Appendf(nil, "{%d}", number))
		require.NoError(t, err)
		tags[shard] = fmt.Sprintf("{%d}", number)
	}
	return tags
}

func startLossWorkload(t *testing.T, cluster *Cluster) *lossWorkload {
	w := &lossWorkload{t: t, cluster: cluster, store: cluster.NewClient(), copies: map[string][]*shardCopy{}}
	w.tags = findShardTags(t, cluster, w.store)
	w.acknowledgedAt = make([][]time.Time, len(w.tags))
	var ctx context.Context
	ctx, w.stopWriters = context.WithCancel(t.Context())
	for shard := range w.tags {
		w.roots = append(w.roots, map[client.Position]tree.Hash{})
		w.writers.Go(func() { w.runWriter(ctx, shard) })
	}
	w.startFollower("own cursors", client.FollowOptions{})
	w.startFollower("exclusive", client.FollowOptions{Group: "exclusive", GroupMember: "only", StoreCursors: true})
	w.startFollower("fenced", client.FollowOptions{Group: "fenced", StoreCursors: true, FencedSink: true})
	time.Sleep(3 * time.Second)
	return w
}

func (w *lossWorkload) getSequenceKey(shard, sequence int) string {
	return fmt.Sprintf("%s/sequence/%06d", w.tags[shard], sequence)
}

// runWriter writes each sequence key once, together with a put or a delete of a key that keeps changing.
func (w *lossWorkload) runWriter(ctx context.Context, shard int) {
	for sequence := 0; wait.Sleep(ctx, 50*time.Millisecond+rand.N(200*time.Millisecond)); sequence++ {
		update := client.Operation{Kind: client.OperationDelete, Key: fmt.Appendf(nil, "%s/state/%d", w.tags[shard], rand.IntN(30))}
		if rand.IntN(4) > 0 {
			update.Kind, update.Value = client.OperationPut, fmt.Append(nil, sequence)
		}
		// A write that applied twice would fail its condition.
		insert := client.Operation{Kind: client.OperationPut, Condition: client.ConditionAbsent, Key: []byte(w.getSequenceKey(shard, sequence))}
		writeContext, cancel := context.WithTimeout(w.t.Context(), 4*time.Minute) // It outlasts every outage.
		_, err := w.store.Batch(writeContext, []client.Operation{insert, update})
		cancel()
		if !assert.NoError(w.t, err, "shard %d, sequence %d", shard, sequence) {
			return
		}
		w.mutex.Lock()
		w.acknowledgedAt[shard] = append(w.acknowledgedAt[shard], time.Now())
		w.mutex.Unlock()
	}
}

func (w *lossWorkload) startFollower(name string, options client.FollowOptions) {
	copies := make([]*shardCopy, len(w.tags))
	for shard := range copies {
		copies[shard] = &shardCopy{values: map[string]string{}, versions: map[string]uint64{}}
	}
	w.copies[name] = copies
	options.AllowResnapshot, options.OnError = true, func(error) {}
	store := w.cluster.NewClient()
	go func() {
		err := store.Follow(w.t.Context(), options, func(_ context.Context, batch *client.Batch) error {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			copied := copies[batch.Shard]
			copied.applyBatch(batch, options.FencedSink)
			if hash, isKnown := w.roots[batch.Shard][batch.Position]; isKnown {
				assert.Equal(w.t, hash, batch.Root, "%s: shard %d has two roots at %s", name, batch.Shard, batch.Position)
			}
			w.roots[batch.Shard][batch.Position] = batch.Root
			// A group repeats batches, so its copy need equal only the newest root.
			if batch.CaughtUp && batch.Position.Compare(copied.position) >= 0 || batch.Done && options.Group == "" {
				assert.Equal(w.t, batch.Root, copied.computeRoot(w.t), "%s: the copy of shard %d at %s", name, batch.Shard, batch.Position)
				assert.GreaterOrEqual(w.t, batch.Position.Generation, copied.position.Generation, "%s: shard %d", name, batch.Shard)
				assert.GreaterOrEqual(w.t, batch.Position.Epoch, copied.position.Epoch, "%s: shard %d", name, batch.Shard)
			}
			if batch.Position.Compare(copied.position) > 0 {
				copied.position = batch.Position
			}
			return nil
		})
		if w.t.Context().Err() == nil {
			w.t.Errorf("%s: Follow ended: %v", name, err)
		}
	}()
}

// beginLossPeriod allows the loss of the writes that are acknowledged until end is called. A follower may be a moment behind its leader.
func (w *lossWorkload) beginLossPeriod() (end func()) {
	start := time.Now().Add(-500 * time.Millisecond)
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.lossPeriods = append(w.lossPeriods, [2]time.Time{start, time.Now()})
	}
}

// finish stops the writers and validates the final state. It returns the number of acknowledged writes that are lost.
func (w *lossWorkload) finish() (lostCount int) {
	time.Sleep(2 * time.Second)
	w.stopWriters()
	w.writers.Wait()
	time.Sleep(10 * time.Second)
	for shard := range w.tags {
		actual := map[string]string{}
		require.NoError(w.t, w.cluster.NewClient().Diff(w.t.Context(), client.DiffOptions{Shard: uint32(shard)}, func(page client.Page) error {
			for _, change := range page.Changes {
				actual[string(change.Key)] = string(change.Value)
			}
			return nil
		}))
		w.mutex.Lock()
		gapCount, wasPresent := 0, true
		for sequence, acknowledgedAt := range w.acknowledgedAt[shard] {
			_, isPresent := actual[w.getSequenceKey(shard, sequence)]
			if !isPresent {
				lostCount++
				isExcused := slices.ContainsFunc(w.lossPeriods, func(period [2]time.Time) bool {
					return acknowledgedAt.After(period[0]) && !acknowledgedAt.After(period[1])
				})
				assert.True(w.t, isExcused, "shard %d has lost sequence %d, acknowledged at %s", shard, sequence, acknowledgedAt)
			}
			if wasPresent && !isPresent {
				gapCount++
			}
			wasPresent = isPresent
		}
		assert.LessOrEqual(w.t, gapCount, len(w.lossPeriods), "shard %d: each recovery must keep a prefix of the history", shard)
		for name, copies := range w.copies {
			assert.Equal(w.t, actual, copies[shard].values, "%s: shard %d", name, shard)
		}
		w.mutex.Unlock()
	}
	return lostCount
}
