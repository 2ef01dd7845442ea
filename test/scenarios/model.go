package scenarios

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Contents maps the keys of one shard to the hashes of their values.
type Contents map[string]tree.Hash

// ComputeRoot builds the root from scratch.
func (c Contents) ComputeRoot() tree.Hash {
	var builder tree.Builder
	for _, key := range slices.Sorted(maps.Keys(c)) {
		_ = builder.Add([]byte(key), c[key]) // The keys are sorted and distinct.
	}
	return builder.Finish()
}

// ApplyChanges fails on a change that does not fit the contents, such as a repeated one.
func (c Contents) ApplyChanges(changes []client.Change) error {
	for _, change := range changes {
		key, after := string(change.Key), tree.HashValue(change.Value)
		before, found := c[key]
		if found == (change.Kind == client.ChangeAdd) || change.Kind == client.ChangeUpdate && before == after {
			return fmt.Errorf("%s of key %q does not fit the copy (present: %t, equal value: %t)", change.Kind, key, found, before == after)
		}
		c[key] = after
		if change.Kind == client.ChangeDelete {
			delete(c, key)
		}
	}
	return nil
}

// Model holds the acknowledged writes. It is safe for concurrent use.
type Model struct {
	mutex  sync.Mutex
	shards []Contents
}

func newModel(shardCount int) *Model {
	model := &Model{}
	for range shardCount {
		model.shards = append(model.shards, Contents{})
	}
	return model
}

// Record notes a put, or a delete if value is nil.
func (m *Model) Record(key string, value []byte) {
	valueHash := tree.HashValue(value)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	contents := m.shards[keyspace.LocateKey([]byte(key), uint32(len(m.shards)))]
	contents[key] = valueHash
	if value == nil {
		delete(contents, key)
	}
}

// CopyShard returns the current contents of shard.
func (m *Model) CopyShard(shard uint32) Contents {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.shards[shard])
}

// ComputeRoots returns the expected root of each shard.
func (m *Model) ComputeRoots() (roots []tree.Hash) {
	for shard := range m.shards {
		roots = append(roots, m.CopyShard(uint32(shard)).ComputeRoot())
	}
	return roots
}

var valueCount atomic.Uint64

// NewValue returns an incompressible value that differs from every earlier one. size is at least 8.
func NewValue(size int) []byte {
	var seed [32]byte
	copy(seed[:], strconv.FormatUint(valueCount.Add(1), 10))
	value := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(value) // It never fails.
	return value
}

// GetShardPrefix returns a {tag} whose keys are in shard.
func (c *Cluster) GetShardPrefix(shard uint32) string {
	for tag := 0; ; tag++ {
		if prefix := fmt.Sprintf("{%d}/", tag); keyspace.LocateKey([]byte(prefix), uint32(c.ShardCount())) == shard {
			return prefix
		}
	}
}

// Put writes a value and records it.
func (c *Cluster) Put(key string, value []byte) client.WriteResult {
	c.t.Helper()
	result, err := c.Client.Put(c.t.Context(), []byte(key), value)
	require.NoError(c.t, err)
	c.Model.Record(key, value)
	return result
}

// PutKeys gives keyCount keys with prefix new values, pipelined.
func (c *Cluster) PutKeys(prefix string, keyCount, valueBytes int) {
	c.t.Helper()
	for index := range keyCount {
		key, value := fmt.Sprintf("%s%07d", prefix, index), NewValue(valueBytes)
		require.NoError(c.t, c.Client.PutAsync(c.t.Context(), []byte(key), value, nil))
		c.Model.Record(key, value)
	}
	require.NoError(c.t, c.Client.Flush(c.t.Context()))
}

// WriteEveryShard changes one key in each shard.
func (c *Cluster) WriteEveryShard() {
	c.t.Helper()
	for shard := range uint32(c.ShardCount()) {
		c.PutKeys(c.GetShardPrefix(shard), 1, 16)
	}
}

// Load is a set of background writers. Each of their writes must succeed.
type Load struct {
	cluster    *Cluster
	writeCount atomic.Int64
	cancel     context.CancelFunc
	writers    sync.WaitGroup
}

// StartLoad adds, overwrites and deletes keys with prefix until Stop. Half of the writes go to keys
// that are written once, so that no later write hides their loss.
func (c *Cluster) StartLoad(prefix string, valueBytes int) *Load {
	ctx, cancel := context.WithCancel(context.Background())
	load, writer := &Load{cluster: c, cancel: cancel}, c.NewClient()
	c.t.Cleanup(load.Stop)
	for writerIndex := range uint64(4) {
		load.writers.Go(func() {
			random := rand.New(rand.NewPCG(writerIndex, 0))
			for sequence := 0; ctx.Err() == nil; sequence++ {
				key, value := fmt.Sprintf("%s%d/new/%d", prefix, writerIndex, sequence), NewValue(valueBytes)
				if sequence%2 == 1 {
					key = fmt.Sprintf("%s%d/hot/%d", prefix, writerIndex, random.IntN(50))
				}
				var err error
				if sequence%8 == 7 {
					value = nil
					_, err = writer.Delete(c.t.Context(), []byte(key))
				} else {
					_, err = writer.Put(c.t.Context(), []byte(key), value)
				}
				if c.t.Context().Err() != nil || !assert.NoError(c.t, err, "key %q", key) {
					return
				}
				c.Model.Record(key, value)
				load.writeCount.Add(1)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	return load
}

// WaitForWrites waits until count more writes are acknowledged.
func (l *Load) WaitForWrites(count int64) {
	l.cluster.t.Helper()
	expected := l.writeCount.Load() + count
	WaitUntil(l.cluster.t, Timeout, func() error {
		if actual := l.writeCount.Load(); actual < expected {
			return fmt.Errorf("expected %d acknowledged writes, actual %d", expected, actual)
		}
		return nil
	})
}

// Stop waits for the writes in flight.
func (l *Load) Stop() {
	l.cancel()
	l.writers.Wait()
}
