//go:build unix

package doorbell

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportQuantile(b *testing.B, samples []time.Duration, quantile float64, unit string) {
	slices.Sort(samples)
	b.ReportMetric(samples[int(quantile*float64(len(samples)-1))].Seconds()*1000, unit)
}

// BenchmarkFanOut runs one relay and 3,000 loopback connections in this process, while each of 512
// shards publishes every 25 ms. A generation is its root's publication time. It reports the time from
// the oldest root that a doorbell covers to its receipt, the CPU use of both ends, and how late the
// publisher wakes, which stands for the delay that fan-out causes on the commit path.
func BenchmarkFanOut(b *testing.B) {
	const subscriberCount, shardCount, publishInterval = 3000, 512, 25 * time.Millisecond
	topology := &rootdiffv1.Topology{ShardCount: shardCount}
	node := &testNode{slots: NewSlots(shardCount)}
	node.relay = NewRelay(Config{
		NodeID: 1, Slots: node.slots, GetTopology: func() *rootdiffv1.Topology { return topology },
		GetRetention: func() wire.RetentionPolicy { return wire.RetentionPolicy{} },
		GetReplicaStatus: func(uint32) (ReplicaStatus, bool) {
			return ReplicaStatus{IsLeader: true, ConfirmedAt: time.Now()}, true
		},
	})
	defer node.relay.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	server := grpc.NewServer(append(rpc.NewServerOptions(), rpc.NewFramedServerOptions(nil, nil)...)...)
	rootdiffv1.RegisterReplicaServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	origin := time.Now()
	var isMeasuring atomic.Bool
	var receivers sync.WaitGroup
	delays := make([][]time.Duration, subscriberCount)
	for index := range subscriberCount {
		connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), rpc.NewFramedDialOptions()...)
		require.NoError(b, err)
		defer connection.Close()
		stream, err := rootdiffv1.NewReplicaClient(connection).WatchFrames(ctx, &rootdiffv1.WatchFramesRequest{})
		require.NoError(b, err)
		receivers.Go(func() {
			var previous wire.Doorbell
			var frame rootdiffv1.Frame
			_ = rpc.ReceiveEach(stream, func(message []byte) error {
				frame.Reset()
				err := frame.UnmarshalVTUnsafe(message)
				if len(frame.Doorbells) == shardCount*wire.DoorbellBytes {
					if isMeasuring.Load() {
						delays[index] = append(delays[index], time.Since(origin)-time.Duration(previous.Root.Generation)-publishInterval)
					}
					previous.Decode(frame.Doorbells)
				}
				return err
			})
		})
	}

	var wakeDelays []time.Duration
	step := uint32(0)
	publishForOneSecond := func() {
		for end := time.Now().Add(time.Second); time.Now().Before(end); step++ {
			const stepCount = 8
			for shard := step % stepCount; shard < shardCount; shard += stepCount {
				node.slots.Publish(shard, wire.Root{Position: wire.Position{Generation: uint64(time.Since(origin))}}, 0)
			}
			start := time.Now()
			time.Sleep(publishInterval / stepCount)
			wakeDelays = append(wakeDelays, time.Since(start)-publishInterval/stepCount)
		}
	}
	publishForOneSecond()
	wakeDelays = nil
	isMeasuring.Store(true)
	startCPU, before := getCPUTime(), node.relay.Stats()
	for b.Loop() {
		publishForOneSecond()
	}
	b.ReportMetric((getCPUTime()-startCPU).Seconds()/b.Elapsed().Seconds(), "cores")
	after := node.relay.Stats()
	cancel()
	receivers.Wait()
	b.ReportMetric(float64(after.FramesSent-before.FramesSent)/b.Elapsed().Seconds(), "frames/s")
	b.ReportMetric(float64(after.FramesEncoded-before.FramesEncoded)/b.Elapsed().Seconds(), "encodings/s")
	reportQuantile(b, slices.Concat(delays...), 0.999, "doorbell-p99.9-ms")
	reportQuantile(b, wakeDelays, 0.99, "wake-p99-ms")
}
