//go:build cluster

package stalls

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const (
	burstShardCount, burstRecordCount, burstValueBytes = 64, 50_000, 250
	warmUpBurstCount                                   = 6
	burstFollowerCount                                 = 500
	// The latency of the other writes is measured for burstWindow, or until the followers have the burst.
	burstWindow, probeInterval = 5 * time.Second, 2 * time.Millisecond
	followedEndpointsVariable  = "BURST_FOLLOWED_ENDPOINTS"
)

func generateBurstValues() []byte {
	values := make([]byte, burstRecordCount*burstValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(values)
	return values
}

// BenchmarkPushBurst writes 12 MiB under a prefix that 500 current followers share, beside a writer of other keys. With nice=19 the
// followers get only idle CPU time, as if they were on other machines. BURST_NODE_BINARY selects another build of the nodes.
func BenchmarkPushBurst(b *testing.B) {
	b.Run("followers=0", func(b *testing.B) { runPushBurst(b, "") })
	for _, niceness := range []string{"0", "19"} {
		b.Run(fmt.Sprintf("followers=%d/nice=%s", burstFollowerCount, niceness), func(b *testing.B) { runPushBurst(b, niceness) })
	}
}

// runPushBurst has no followers if niceness is empty.
func runPushBurst(b *testing.B, niceness string) {
	cluster := clustertest.Start(b, localcluster.Config{Binary: os.Getenv("BURST_NODE_BINARY"), NodeCount: 3, ShardCount: burstShardCount,
		ExtraArguments: []string{"--memory-limit", "768MiB"}})
	burstWriter, prober := newBurstClient(b, cluster.Endpoints()), newBurstClient(b, cluster.Endpoints())
	// The first growth of a node's heap delays writes with or without followers.
	values := generateBurstValues()
	for round := range warmUpBurstCount {
		writeBurst(b, burstWriter, fmt.Sprint("earlier/", round, "/"), values)
	}
	time.Sleep(burstWindow)
	waitForFollowers := func(string) {}
	if niceness != "" {
		waitForFollowers = startBurstFollowers(b, niceness, cluster.Endpoints())
	}
	waitForFollowers("current")

	var latencies []time.Duration
	var peakBytes int64
	ctx, stopProbes := context.WithCancel(b.Context())
	defer stopProbes()
	var probes sync.WaitGroup
	probes.Go(func() {
		for index, ticks := 0, time.Tick(probeInterval); ctx.Err() == nil; index++ {
			dueAt := <-ticks
			assert.NoError(b, prober.PutAsync(b.Context(), fmt.Append(nil, "other/", index), nil, func(_ client.WriteResult, err error) {
				assert.NoError(b, err)
				latencies = append(latencies, time.Since(dueAt))
			}))
			if index%16 == 0 {
				usage, _ := cluster.GetUsage(index % 3) // It is 0 without /proc.
				peakBytes = max(peakBytes, usage.RSSBytes)
			}
		}
	})
	startedAt := time.Now()
	writeBurst(b, burstWriter, "burst/", values)
	waitForFollowers("complete")
	b.ReportMetric(time.Since(startedAt).Seconds(), "delivery-s")
	time.Sleep(burstWindow - time.Since(startedAt))
	stopProbes()
	probes.Wait()
	require.NoError(b, prober.Close())
	slices.Sort(latencies)
	for unit, percent := range map[string]int{"write-p50-ms": 50, "write-p99-ms": 99, "write-max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percent/100].Seconds()*1000, unit)
	}
	b.ReportMetric(float64(peakBytes>>20), "node-MiB")
	b.ReportMetric(0, "ns/op")
}

func writeBurst(b *testing.B, writer *client.Client, prefix string, values []byte) {
	for index := range burstRecordCount {
		require.NoError(b, writer.PutAsync(b.Context(), fmt.Append(nil, prefix, index), values[index*burstValueBytes:][:burstValueBytes], nil))
	}
	require.NoError(b, writer.Flush(b.Context()))
}

func newBurstClient(b *testing.B, endpoints []string) *client.Client {
	store, err := client.New(client.Config{Endpoints: endpoints, Timeout: time.Minute})
	require.NoError(b, err)
	b.Cleanup(func() { _ = store.Close() })
	return store
}

// startBurstFollowers runs BenchmarkBurstFollowers in another process, so that the writers do not share its scheduler.
func startBurstFollowers(b *testing.B, niceness string, endpoints []string) (waitForLine func(expected string)) {
	command := exec.CommandContext(b.Context(), "nice", "-n", niceness, os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkBurstFollowers$", "-test.benchtime=1x")
	command.Env = append(os.Environ(), followedEndpointsVariable+"="+strings.Join(endpoints, ","))
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() }) // The end of the context kills it.
	lines := bufio.NewScanner(output)
	return func(expected string) {
		for lines.Scan() && lines.Text() != expected {
			if strings.HasPrefix(lines.Text(), "Follow") {
				b.Log(lines.Text())
			}
		}
		require.Equal(b, expected, lines.Text())
	}
}

// BenchmarkBurstFollowers is the child process of BenchmarkPushBurst. Each follower must get each record once.
func BenchmarkBurstFollowers(b *testing.B) {
	endpoints := os.Getenv(followedEndpointsVariable)
	if endpoints == "" {
		b.Skipf("%s is not set", followedEndpointsVariable)
	}
	values := generateBurstValues()
	var current, complete sync.WaitGroup
	current.Add(burstFollowerCount * burstShardCount)
	complete.Add(burstFollowerCount * burstRecordCount)
	for range burstFollowerCount {
		store := newBurstClient(b, strings.Split(endpoints, ","))
		isCaughtUp, isReceived := make([]bool, burstShardCount), make([]bool, burstRecordCount)
		go func() {
			err := store.Follow(context.Background(), client.FollowOptions{Prefixes: [][]byte{[]byte("burst/")}, ReuseBytes: true}, func(_ context.Context, batch *client.Batch) error {
				for _, change := range batch.Changes {
					index, _ := strconv.Atoi(string(change.Key[len("burst/"):]))
					if isReceived[index] || !bytes.Equal(change.Value, values[index*burstValueBytes:][:burstValueBytes]) {
						return fmt.Errorf("record %q is repeated or has a wrong value", change.Key)
					}
					isReceived[index] = true
				}
				complete.Add(-len(batch.Changes))
				if batch.CaughtUp && !isCaughtUp[batch.Shard] {
					isCaughtUp[batch.Shard] = true
					current.Done()
				}
				return nil
			})
			fmt.Println("Follow returned:", err)
			os.Exit(1)
		}()
	}
	current.Wait()
	time.Sleep(time.Second) // The last shards join their subscriptions.
	fmt.Println("\ncurrent")
	complete.Wait()
	fmt.Println("complete")
	time.Sleep(2 * burstWindow)
}
