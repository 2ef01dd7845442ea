//go:build unix

package frame

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFanOut reports the CPU time of both ends for one message on each of many connections.
func BenchmarkFanOut(b *testing.B) {
	const connectionCount = 200
	for _, transportName := range transportNames[:2] {
		for _, messageBytes := range []int{300, 25_000, 200_000} {
			b.Run(fmt.Sprintf("%s/%d", transportName, messageBytes), func(b *testing.B) {
				var channels []*Channel
				received := make(chan struct{}, connectionCount)
				for range connectionCount {
					client, server := connectEnds(b, transportName)
					clientChannel, serverChannel := openChannels(b, client, server, 1, nil)
					go func() { _ = clientChannel.ReceiveEach(func([]byte) error { received <- struct{}{}; return nil }) }()
					channels = append(channels, serverChannel)
				}
				parts, start := [][]byte{messagePattern[:messageBytes]}, getCPUTime(b)
				b.ReportAllocs()
				for b.Loop() {
					for _, channel := range channels {
						_ = channel.Send(parts, true)
					}
					for range channels {
						<-received
					}
				}
				b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(b.N*connectionCount), "CPU-µs/message")
			})
		}
	}
}
