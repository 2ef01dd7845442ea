//go:build cluster

package rootdiffdriver

import (
	"context"
	"flag"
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
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

var (
	stormConsumerCount = flag.Int("storm.consumers", 150, "consumers, a third on each protocol")
	stormKeyCount      = flag.Int("storm.keys", 100_000, "keys; the missed history has twice as many writes")
	stormShardCount    = flag.Int("storm.shards", 16, "shards, of which each consumer follows 4")
	stormTimeout       = flag.Duration("storm.timeout", 5*time.Minute, "longest wait for the consumers")
)

// stormWriter issues its writes from one goroutine, so each shard applies them in the order of their ordinals.
type stormWriter struct {
	t       *testing.T
	model   *stormModel
	client  *client.Client
	random  *rand.Rand
	ordinal uint32
}

// writeRandomKeys returns once all are acknowledged. A tenth are deletes.
func (w *stormWriter) writeRandomKeys(count int) {
	for range count {
		w.ordinal++
		write := acknowledgedWrite{keyIndex: w.random.IntN(*stormKeyCount), ordinal: w.ordinal}
		done := func(result client.WriteResult, err error) {
			if assert.NoError(w.t, err) {
				write.generation = result.Position.Generation
				w.model.recordWrite(result.Shard, write)
			}
		}
		if w.random.IntN(10) == 0 {
			require.NoError(w.t, w.client.DeleteAsync(w.t.Context(), formatKey(write.keyIndex), done))
			continue
		}
		write.version = w.ordinal
		require.NoError(w.t, w.client.PutAsync(w.t.Context(), formatKey(write.keyIndex), formatValue(write.version), done))
	}
	require.NoError(w.t, w.client.Flush(w.t.Context()))
}

// writeHistory returns consumers that went offline at 20 different roots.
func (w *stormWriter) writeHistory(cluster *localcluster.Cluster) (consumers []*stormConsumer) {
	const rootCount, followedShardCount = 20, 4
	w.writeRandomKeys(*stormKeyCount)
	for rootIndex := range rootCount {
		roots, err := w.client.ListShards(w.t.Context())
		require.NoError(w.t, err)
		var states []*shardCopy
		for _, root := range roots {
			states = append(states, w.model.replayShard(root.Shard, map[shardDigest]bool{}))
		}
		for index := rootIndex; index < *stormConsumerCount; index += rootCount {
			consumer := &stormConsumer{t: w.t, model: w.model, cluster: cluster, index: index, copies: map[uint32]*shardCopy{}, caughtUpAt: map[uint32]time.Time{}}
			for _, shard := range w.random.Perm(len(roots))[:followedShardCount] {
				consumer.copies[uint32(shard)] = &shardCopy{string(roots[shard].Cursor), slices.Clone(states[shard].versions), states[shard].digest}
			}
			consumers = append(consumers, consumer)
		}
		w.writeRandomKeys(2 * *stormKeyCount / rootCount)
	}
	return consumers
}

// findLaggingConsumer describes a consumer with a shard for which isCurrent is false, or returns nil.
func findLaggingConsumer(consumers []*stormConsumer, isCurrent func(c *stormConsumer, shard uint32) bool) (lag error) {
	for _, c := range consumers {
		c.mutex.Lock()
		for shard := range c.copies {
			if !isCurrent(c, shard) {
				lag = fmt.Errorf("%s consumer %d is behind on shard %d after %d errors, the last of them %w", c.getProtocol(), c.index, shard, c.errorCount, c.lastError)
			}
		}
		c.mutex.Unlock()
	}
	return lag
}

func TestReconnectStormOverEveryProtocolIsExact(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: *stormShardCount, ExtraArguments: []string{"--memory-limit", "1GiB"}})
	writerClient, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: *stormTimeout})
	require.NoError(t, err)
	defer writerClient.Close()
	model := newStormModel(*stormKeyCount, *stormShardCount)
	writer := &stormWriter{t: t, model: model, client: writerClient, random: rand.New(rand.NewPCG(1, 0))}
	consumers := writer.writeHistory(cluster)

	for index := range cluster.Nodes() {
		cluster.Kill(index)
	}
	for index := range cluster.Nodes() {
		require.NoError(t, cluster.Restart(index))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var followers sync.WaitGroup
	defer followers.Wait()
	defer cancel()
	startedAt := time.Now()
	for _, c := range consumers {
		followers.Go(func() { c.runFollows(ctx) })
	}
	writer.writeRandomKeys(10 * *stormShardCount) // These wait for the restart.
	var latencies []time.Duration
	for lag := error(nil); len(latencies) == 0 || lag != nil; time.Sleep(50 * time.Millisecond) {
		require.Less(t, time.Since(startedAt), *stormTimeout, "%v", lag)
		issuedAt := time.Now()
		writer.writeRandomKeys(50)
		latencies = append(latencies, time.Since(issuedAt))
		lag = findLaggingConsumer(consumers, func(c *stormConsumer, shard uint32) bool { return !c.caughtUpAt[shard].IsZero() })
	}

	committedDigests, latestDigests := map[shardDigest]bool{}, map[uint32]uint64{}
	for shard := range uint32(*stormShardCount) {
		latestDigests[shard] = model.replayShard(shard, committedDigests).digest
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, findLaggingConsumer(consumers, func(c *stormConsumer, shard uint32) bool { return c.copies[shard].digest == latestDigests[shard] }))
	}, *stormTimeout, 50*time.Millisecond)
	cancel()
	followers.Wait()
	verifyStormDiffs(t, consumers, committedDigests, startedAt)

	slices.Sort(latencies)
	slowest := latencies[len(latencies)-1]
	t.Logf("%d rounds of writes: median %s, slowest %s", len(latencies), latencies[len(latencies)/2], slowest)
	var violation error
	if slowest > time.Second {
		violation = fmt.Errorf("a write took %s beside the returning consumers", slowest)
	}
	knownbug.ExpectRace(t, "K26", violation)
}

func verifyStormDiffs(t *testing.T, consumers []*stormConsumer, committedDigests map[shardDigest]bool, startedAt time.Time) {
	for _, protocol := range stormProtocols {
		var diffCount, changeCount, errorCount int
		var catchUpTime time.Duration
		for _, c := range consumers {
			if c.getProtocol() != protocol {
				continue
			}
			for _, actual := range c.diffDigests {
				require.True(t, committedDigests[actual], "a diff gave %s consumer %d a state that shard %d never had", protocol, c.index, actual.shard)
			}
			diffCount, changeCount, errorCount = diffCount+len(c.diffDigests), changeCount+c.changeCount, errorCount+c.errorCount
			catchUpTime = max(catchUpTime, slices.MaxFunc(slices.Collect(maps.Values(c.caughtUpAt)), time.Time.Compare).Sub(startedAt))
		}
		t.Logf("%s: caught up after %s; %d diffs with %d changes; %d streams failed", protocol, catchUpTime, diffCount, changeCount, errorCount)
	}
}
