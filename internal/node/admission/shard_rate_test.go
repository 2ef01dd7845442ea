package admission

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSampler returns the share of a minute for which each window was in force. getRate returns a shard's writes per second.
func runSampler(shardCount uint32, getRate func(shard uint32, window time.Duration) float64) map[time.Duration]float64 {
	sampler, start := RateSampler{Controller: new(Controller)}, time.Unix(1000, 0)
	counts, shares := map[uint32]uint64{}, map[time.Duration]float64{}
	for now := start; now.Sub(start) < time.Minute; {
		interval := sampler.AddSample(now, maps.Clone(counts))
		window := sampler.Controller.GetBatchWindow(now, 0)
		for shard := range shardCount {
			counts[shard] += uint64(getRate(shard, window) * interval.Seconds())
		}
		shares[window.Round(time.Millisecond)] += interval.Minutes()
		now = now.Add(interval)
	}
	return shares
}

func TestWindowFollowsTheMedianShard(t *testing.T) {
	for name, c := range map[string]struct {
		shardCount, busyCount uint32
		rate                  float64
		expectedWindow        time.Duration
	}{
		"quiet cluster":   {8, 8, 50, 0},
		"busy cluster":    {8, 8, 586, 20 * time.Millisecond},
		"few hot shards":  {300, 20, 40_000, 0},
		"only shard":      {1, 1, 1000, 0},
		"full entries":    {8, 8, 16_000, 4 * time.Millisecond},
		"half are active": {300, 150, 586, 20 * time.Millisecond},
	} {
		shares := runSampler(c.shardCount, func(shard uint32, _ time.Duration) float64 {
			if shard < c.busyCount {
				return c.rate
			}
			return 0
		})
		require.Greater(t, shares[c.expectedWindow], 0.9, "%s: %v", name, shares)
	}
}

func TestWindowAlsoFillsTheClientsMessages(t *testing.T) {
	for streamCount, expected := range map[int]time.Duration{1: 4 * time.Millisecond, 20: 10 * time.Millisecond, 64: 20 * time.Millisecond} {
		sampler, streams, now := RateSampler{Controller: new(Controller)}, make([]WriteStream, streamCount), time.Unix(1000, 0)
		for second := range uint64(5) {
			for range 10 {
				for index := range streams {
					streams[index].AddWrites(sampler.Controller, 3200/streamCount)
				}
			}
			count := 16_000 * second
			now = now.Add(time.Second)
			sampler.AddSample(now, map[uint32]uint64{0: count, 1: count, 2: count, 3: count})
		}
		require.Equal(t, expected, sampler.Controller.GetBatchWindow(now, 0), "%d streams", streamCount)
	}
}

func TestClientsThatAwaitEachWriteGetNoWindow(t *testing.T) {
	for _, clientsPerShard := range []float64{0.5, 1, 2} {
		shares := runSampler(16, func(_ uint32, window time.Duration) float64 {
			return clientsPerShard / (time.Millisecond + window).Seconds()
		})
		require.Greater(t, shares[0], 0.97, "%v clients per shard: %v", clientsPerShard, shares)
	}
}

func TestBusyClusterSendsFramesAtTheBusyInterval(t *testing.T) {
	var controller Controller
	now := time.Unix(1000, 0)
	require.Less(t, controller.GetInterval(now, FrameCadence, 1), time.Millisecond)
	controller.busyShardRate.Store(586)
	require.Equal(t, FrameCadence.Busy, controller.GetInterval(now, FrameCadence, 1))
}
