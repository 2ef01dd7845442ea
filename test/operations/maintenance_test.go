//go:build cluster

package operations

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	shardCount = 24
	// checkedShardCount shards belong to the checker, which recomputes their roots. startWriters uses the others.
	checkedShardCount = 12
	// procedureWindow is the least time for which the checker's load surrounds a procedure.
	procedureWindow = 40 * time.Second
	// pipelineDepth is the number of writes that a pipelining writer issues before it waits.
	pipelineDepth = 16
)

// startWriters starts one writer per unchecked shard, with the default timeout, and returns a function that stops them.
// Any failed write fails the test. The checker's write counts cannot show that, because it gives
// some writes a timeout of under 2 ms. Every second writer pipelines its writes. Each write requires
// the value of the one before it, so a lost, repeated or reordered write fails too.
func (c *cluster) startWriters() (stop func()) {
	const writerCount = shardCount - checkedShardCount
	var writers sync.WaitGroup
	var isStopping atomic.Bool
	store, writeCounts, latencies := c.newClient(), make([]int, writerCount), make([]time.Duration, writerCount)
	for writerIndex := range writerCount {
		writers.Go(func() {
			var key []byte
			for suffix := 0; key == nil || int(keyspace.LocateKey(key, shardCount)) != checkedShardCount+writerIndex; suffix++ {
				key = fmt.Appendf(nil, "parcel/%d", suffix)
			}
			condition := client.IfAbsent()
			results := make(chan error, 1+writerIndex%2*(pipelineDepth-1))
			for !isStopping.Load() {
				startTime := time.Now()
				for range cap(results) {
					value := fmt.Append(nil, writeCounts[writerIndex])
					if err := store.PutAsync(context.Background(), key, value, func(_ client.WriteResult, err error) { results <- err }, condition); err != nil {
						results <- err
					}
					condition = client.IfValueHash(tree.HashValue(value))
					writeCounts[writerIndex]++
				}
				for range cap(results) {
					if !assert.NoError(c.t, <-results, "key %s", key) {
						return
					}
				}
				latencies[writerIndex] = max(latencies[writerIndex], time.Since(startTime))
			}
		})
	}
	stop = sync.OnceFunc(func() {
		isStopping.Store(true)
		writers.Wait()
		assert.NotZero(c.t, slices.Min(writeCounts))
		c.t.Logf("each of %d writers made at least %d writes; the slowest took %s", writerCount, slices.Min(writeCounts), slices.Max(latencies))
	})
	c.t.Cleanup(stop)
	return stop
}

// runUnderLoad runs procedure while the checker records clients. It requires that every promise
// holds, and that no write of startWriters fails.
func (c *cluster) runUnderLoad(procedure func()) {
	clustertest.GetBinary(c.t) // The first command would otherwise build it within procedureWindow.
	options := check.Options{
		Seed: 1, ShardCount: checkedShardCount, WriteRate: 2400, Directory: c.t.ArtifactDir(), Client: client.Config{Endpoints: c.Endpoints()},
		FaultsFrom: check.MinDuration, FaultsUntil: check.MinDuration + procedureWindow, Duration: check.MinDuration + procedureWindow + 5*time.Second,
	}
	windowOpened, procedureEnded := make(chan struct{}), make(chan struct{})
	options.FaultsEnded = procedureEnded
	options.OnFaultWindow = sync.OnceFunc(func() { close(windowOpened) })
	var report *check.Report
	var err error
	var checker sync.WaitGroup
	runStartTime := time.Now()
	c.t.Cleanup(checker.Wait)
	checker.Go(func() {
		defer options.OnFaultWindow() // A run that cannot start opens no window.
		report, err = check.Run(c.t.Context(), options)
	})
	<-windowOpened
	time.Sleep(time.Second)
	startTime := time.Now()
	stopWriters := c.startWriters()
	procedure()
	stopWriters()
	elapsed := time.Since(startTime)
	close(procedureEnded)
	checker.Wait()

	require.NoError(c.t, err)
	var text strings.Builder
	require.NoError(c.t, report.WriteText(&text))
	c.t.Logf("the procedure took %s\n%s", elapsed.Round(100*time.Millisecond), &text)
	// After a stall of the host, leaderships wait for seconds before they move.
	const procedureLimit = procedureWindow - 2*time.Second
	start := startTime.Sub(runStartTime)
	require.Less(c.t, report.HostStalls.MeasureDelay(start, start+elapsed, procedureLimit), procedureLimit, "the duration of the procedure")
	assert.True(c.t, report.Passed)
	assert.NotZero(c.t, report.WriteCounts[check.OutcomeChanged])
}

type nodeStatus struct {
	ID           uint32
	Zone         string
	ReplicaCount int `json:"replica_count"`
	LeaderCount  int `json:"leader_count"`
}

type clusterStatus struct {
	IsHealthy        bool `json:"is_healthy"`
	MovingShardCount int  `json:"moving_shard_count"`
	Nodes            []nodeStatus
	Shards           []*v1.GroupStatus
}

// waitUntilSettled waits until the cluster is healthy, nothing moves, and checkNode holds for every node.
func (c *cluster) waitUntilSettled(checkNode func(*assert.CollectT, nodeStatus)) (status clusterStatus) {
	c.t.Helper()
	c.waitUntil(func(collect *assert.CollectT) {
		status = clusterStatus{}
		c.decodeOutput(collect, &status, "status", "--all-shards")
		assert.True(collect, status.IsHealthy)
		assert.Zero(collect, status.MovingShardCount)
		for _, node := range status.Nodes {
			checkNode(collect, node)
		}
	})
	return status
}

func requireLeaders(collect *assert.CollectT, node nodeStatus) {
	assert.NotZero(collect, node.LeaderCount)
}

// TestProceduresUnderLoad runs apart from the package's other tests, because the checker bounds the time of each write
// and doorbell, and those tests start over 100 nodes at once.
func TestProceduresUnderLoad(t *testing.T) {
	t.Run("format_conversion", func(t *testing.T) {
		built := buildPrograms(t)
		startReleasedCluster(t, built.released[0], built.current, localcluster.Config{ShardCount: shardCount}).testConversionUnderLoad()
	})
	t.Run("rolling_restart", testRollingRestart)
	t.Run("growth_from_three_to_six_nodes", testGrowthFromThreeToSixNodes)
	t.Run("drain_and_remove", testDrainAndRemove)
}

func testRollingRestart(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: shardCount})
	c.runUnderLoad(func() {
		for index, node := range c.Nodes() {
			// The stop must have leaderships to transfer. Elections take them from a node that its machine has paused.
			c.waitUntil(func(collect *assert.CollectT) { assert.NotZero(collect, c.readMetrics(index)["rootdiff_leaders"]) })
			c.requireExitCode(0, "node", "safe-to-stop", c.formatID(index), "--wait", "1m")
			require.NoError(t, c.Terminate(index))
			assert.NotContains(t, node.ReadLogTail(), "not handed over")
			c.requireExitCode(4, "node", "safe-to-stop", c.formatID((index+1)%3))
			require.NoError(t, c.Restart(index))
			require.NoError(t, c.WaitUntilReady(c.newContext()))
		}
		c.waitUntilSettled(requireLeaders)
	})
	assert.Zero(t, c.sumMetric("rootdiff_snapshots_received_total"), "a restarted replica was rebuilt")
}

// TestGracefulStopAnswersAcceptedRequests completes a request's body only after SIGTERM has closed the listener.
func TestGracefulStopAnswersAcceptedRequests(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	node := c.Nodes()[0]
	connection, err := net.Dial("tcp", node.HTTPAddress)
	require.NoError(t, err)
	defer connection.Close()
	responses := bufio.NewReader(connection)
	requireStatus := func(request string, expected int) {
		_, err := io.WriteString(connection, request)
		require.NoError(t, err)
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
	}
	requireStatus("PUT /v1/kv/a HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n", http.StatusContinue)
	terminated := make(chan error, 1)
	go func() { terminated <- c.Terminate(0) }()
	for ctx := c.newContext(); !errors.Is(err, syscall.ECONNREFUSED) && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		_, err = node.Fetch(ctx, "/livez")
	}
	time.Sleep(time.Second) // This is longer than a stop waits for streams.
	requireStatus("b", http.StatusOK)
	require.NoError(t, <-terminated)
}

func testGrowthFromThreeToSixNodes(t *testing.T) {
	c := startCluster(t, localcluster.Config{ShardCount: shardCount})
	c.runUnderLoad(func() {
		for range 3 {
			_, err := c.AddNode()
			require.NoError(t, err)
		}
		require.NoError(t, c.WaitUntilReady(c.newContext()))
		status := c.waitUntilSettled(func(collect *assert.CollectT, node nodeStatus) {
			assert.InDelta(collect, shardCount*3/6, node.ReplicaCount, 2)
			requireLeaders(collect, node)
		})
		require.Len(t, status.Nodes, 6)
		require.Len(t, status.Shards, shardCount)
		for _, shard := range status.Shards {
			var zones []string
			for _, id := range shard.NodeIds {
				zones = append(zones, c.Nodes()[c.FindNodeIndex(id)].Zone)
			}
			assert.ElementsMatch(t, []string{"a", "b", "c"}, zones, "shard %d", shard.Shard)
		}
	})
}

func testDrainAndRemove(t *testing.T) {
	exitedIndexes := make(chan int, 4)
	c := startCluster(t, localcluster.Config{ShardCount: shardCount, OnExit: func(index int, _ error) { exitedIndexes <- index }})
	c.requireExitCode(4, "node", "drain", c.formatID(0))
	c.runUnderLoad(func() {
		_, err := c.AddNode()
		require.NoError(t, err)
		require.NoError(t, c.WaitUntilReady(c.newContext()))
		c.requireExitCode(0, "node", "drain", c.formatID(0), "--wait", "1m")
		c.waitUntil(func(collect *assert.CollectT) { assert.Zero(collect, c.readMetrics(0)["rootdiff_replicas"]) })
		c.requireExitCode(2, "node", "remove", c.formatID(0)) // It needs --force without a terminal.
		c.requireExitCode(0, "node", "remove", c.formatID(0), "--force", "--wait", "1m")
		c.waitUntil(func(collect *assert.CollectT) { assert.False(collect, c.IsRunning(0)) })
		status := c.waitUntilSettled(func(collect *assert.CollectT, node nodeStatus) { assert.Equal(collect, shardCount, node.ReplicaCount) })
		require.Len(t, status.Nodes, 3)
	})
	require.Len(t, exitedIndexes, 1)
	assert.Contains(t, c.Nodes()[<-exitedIndexes].ReadLogTail(), "was removed from the cluster")
}
