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
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// evictingPollCount sessions exceed what a node of a pollCluster parks.
const evictingPollCount = 30

// pollCluster has a gRPC client of each node, which network faults do not affect.
type pollCluster struct {
	*Cluster
	store  *client.Client
	stores []rootdiffv1.StoreClient
	// expected has the acknowledged writes, by shard.
	expected map[uint32]map[string]string
}

func startPollCluster(t *testing.T, config Config) *pollCluster {
	config.NodeCount, config.ConfigureNode = 3, func(_ int, config *server.Config) { config.MemoryLimitBytes = 128 << 20 }
	c := &pollCluster{Cluster: StartCluster(t, config), expected: map[uint32]map[string]string{}}
	c.store = c.NewClient()
	for index := range config.NodeCount {
		connection, err := c.DialNode(index)
		require.NoError(t, err)
		c.stores = append(c.stores, rootdiffv1.NewStoreClient(connection))
	}
	for shard := range uint32(c.config.ShardCount) {
		c.expected[shard] = map[string]string{}
	}
	return c
}

// writeValue deletes key if value is empty.
func (c *pollCluster) writeValue(key, value string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Minute) // It outlasts every fault.
	defer cancel()
	shard, err := c.store.Locate(ctx, []byte(key))
	require.NoError(c.t, err)
	if value == "" {
		_, err = c.store.Delete(ctx, []byte(key))
		delete(c.expected[shard], key)
	} else {
		_, err = c.store.Put(ctx, []byte(key), []byte(value))
		c.expected[shard][key] = value
	}
	require.NoError(c.t, err)
}

// evictSessions fills the parked sessions of a node with those of other consumers.
func (c *pollCluster) evictSessions(nodeIndex int) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
	defer cancel()
	var polls sync.WaitGroup
	for range evictingPollCount {
		request := &rootdiffv1.PollRequest{WaitMs: proto.Uint32(0), Follow: &rootdiffv1.FollowRequest{Prefixes: [][]byte{fmt.Appendf(nil, "{%d}", rand.Int())}}}
		polls.Go(func() { _, _ = c.stores[nodeIndex].Poll(ctx, request) }) // The node may be down.
	}
	polls.Wait()
}

// polledCopy is the database of a consumer or a group.
type polledCopy struct {
	mutex    sync.Mutex
	values   map[uint32]map[string]string
	versions map[string]uint64
	cursors  map[uint32]string
	// shardVersions has the version of each shard's last batch with caught_up.
	shardVersions map[uint32]uint64
	// changeCount includes repeated changes.
	changeCount int
}

func (c *pollCluster) newCopy() *polledCopy {
	copied := &polledCopy{values: map[uint32]map[string]string{}, versions: map[string]uint64{}, cursors: map[uint32]string{}, shardVersions: map[uint32]uint64{}}
	for shard := range c.expected {
		copied.values[shard] = map[string]string{}
	}
	return copied
}

// poller follows the manual.
type poller struct {
	*polledCopy
	cluster *pollCluster
	follow  *rootdiffv1.FollowRequest
	// lastCursors and continuation are those of the last response.
	lastCursors  []string
	continuation string
}

func (p *poller) hasStoredCursors() bool { return p.follow.StoreCursors || p.follow.FencedSink }

func (p *poller) buildRequest(timeout time.Duration) *rootdiffv1.PollRequest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	request := &rootdiffv1.PollRequest{Follow: proto.CloneOf(p.follow), WaitMs: proto.Uint32(uint32(timeout.Milliseconds()))}
	if request.Follow.Cursors = p.lastCursors; !p.hasStoredCursors() {
		request.Follow.Cursors = slices.Sorted(maps.Values(p.cursors))
	}
	return request
}

func (p *poller) sendRequest(nodeIndex int, request *rootdiffv1.PollRequest) (*rootdiffv1.PollResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(request.GetWaitMs())*time.Millisecond+3*time.Second)
	defer cancel()
	response, err := p.cluster.stores[nodeIndex].Poll(ctx, request)
	if err != nil {
		return nil, apierror.Convert(err)
	}
	return response, nil
}

// applyResponse returns false if a cursor swap has failed.
func (p *poller) applyResponse(response *rootdiffv1.PollResponse) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastCursors, p.continuation = nil, ""
	for _, batch := range response.Batches {
		if !p.hasStoredCursors() && batch.PreviousCursor != p.cursors[batch.Shard] {
			assert.NotEmpty(p.cluster.t, p.follow.Group, "shard %d: the batch does not continue the poll's cursor", batch.Shard)
			return false
		}
		// Only a resumed diff may end at an earlier root.
		if !p.follow.FencedSink && batch.CaughtUp {
			assert.GreaterOrEqual(p.cluster.t, batch.Version, p.shardVersions[batch.Shard], "group %q, shard %d: an older batch follows a newer one", p.follow.Group, batch.Shard)
			p.shardVersions[batch.Shard] = batch.Version
		}
		if batch.SnapshotBegin && !p.follow.FencedSink {
			clear(p.values[batch.Shard])
		}
		for _, change := range batch.Changes {
			key := string(change.Key)
			if p.changeCount++; p.follow.FencedSink && batch.Version < p.versions[key] {
				continue
			}
			if p.versions[key], p.values[batch.Shard][key] = batch.Version, string(change.Value); change.Kind == rootdiffv1.Change_KIND_DELETE {
				delete(p.values[batch.Shard], key)
			}
		}
		p.cursors[batch.Shard], p.lastCursors = batch.Cursor, append(p.lastCursors, batch.Cursor)
	}
	p.continuation = response.Continuation
	return true
}

// listWrongShards returns those of shards in which the copy differs from the acknowledged writes.
func (p *poller) listWrongShards(shards []uint32) []uint32 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(shards), func(shard uint32) bool { return maps.Equal(p.cluster.expected[shard], p.values[shard]) })
}

func (c *pollCluster) listShards() []uint32 { return slices.Sorted(maps.Keys(c.expected)) }

func (c *pollCluster) newPoller(follow *rootdiffv1.FollowRequest) *poller {
	return &poller{polledCopy: c.newCopy(), cluster: c, follow: follow}
}

func (c *pollCluster) writeValues(keyCount int, value string) {
	for index := range keyCount {
		c.writeValue(fmt.Sprint("key", index), value)
	}
}

func (c *pollCluster) listCursors() map[uint32]string {
	roots, err := c.store.ListShards(c.t.Context())
	require.NoError(c.t, err)
	cursors := map[uint32]string{}
	for _, root := range roots {
		cursors[root.Shard] = string(root.Cursor)
	}
	return cursors
}

func (p *poller) pollNode(nodeIndex int, timeout time.Duration) *rootdiffv1.PollResponse {
	response, err := p.sendRequest(nodeIndex, p.buildRequest(timeout))
	require.NoError(p.cluster.t, err)
	require.True(p.cluster.t, p.applyResponse(response))
	return response
}

// pollUntil fails the test after 100 polls.
func (p *poller) pollUntil(nodeIndex int, timeout time.Duration, isDone func(*rootdiffv1.PollResponse) bool) {
	for pollCount := 1; !isDone(p.pollNode(nodeIndex, timeout)); pollCount++ {
		require.Less(p.cluster.t, pollCount, 100)
	}
}

// pollUntilIdle ends with a response that has no cursors.
func (p *poller) pollUntilIdle(nodeIndex int, timeout time.Duration) {
	p.pollUntil(nodeIndex, timeout, func(response *rootdiffv1.PollResponse) bool {
		return response.CaughtUp && len(response.Batches) == 0 && (p.follow.Group == "" || len(response.Assignment.Shards) > 0)
	})
}

func (p *poller) requireRightCopy() {
	require.Empty(p.cluster.t, p.listWrongShards(p.cluster.listShards()))
}
