package traffic

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// samplesPerSecond gives a key with 1% of a node's requests about 120 samples in a Window.
const samplesPerSecond = 200

// keySampler keeps a random sample of the keys of the last Window. Each access is drawn with the probability
// 1/interval, and then stands for interval accesses. A quiet node has the interval 1, and so exact counts.
type keySampler struct {
	interval atomic.Int64
	// periodEnd is the time of the Meter from which the interval must be recomputed.
	periodEnd atomic.Int64

	mutex   sync.Mutex // Guards the fields below.
	samples []keySample
	// These describe the samples since the interval was recomputed.
	periodSampleCount int
	periodWeight      int64
}

type keySample struct {
	key        string
	takenAt    time.Duration
	weight     int64
	isWrite    bool
	writeBytes int
}

// getInterval makes the interval follow the rate of the last second.
func (s *keySampler) getInterval(now time.Duration) int64 {
	if int64(now) >= s.periodEnd.Load() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if end := time.Duration(s.periodEnd.Load()); now >= end {
			rate := float64(s.periodWeight) / (now - end + time.Second).Seconds()
			if now-end >= time.Second {
				rate = 0 // Any access since end would have started a period.
			}
			s.interval.Store(max(1, int64(rate/samplesPerSecond)))
			s.periodEnd.Store(int64(now + time.Second))
			s.periodSampleCount, s.periodWeight = 0, 0
			s.dropOldSamples(now)
		}
	}
	return s.interval.Load()
}

// dropOldSamples requires the mutex.
func (s *keySampler) dropOldSamples(now time.Duration) {
	for len(s.samples) > 0 && now-s.samples[0].takenAt > Window {
		s.samples[0], s.samples = keySample{}, s.samples[1:]
	}
}

// addSample raises the interval when a burst has used twice the samples of a second, and again after each further half of them.
func (s *keySampler) addSample(sample keySample) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = append(s.samples, sample)
	s.periodSampleCount++
	s.periodWeight += sample.weight
	if s.periodSampleCount >= 2*samplesPerSecond && s.periodSampleCount%(samplesPerSecond/2) == 0 {
		s.interval.Store(max(s.interval.Load(), 4*s.periodWeight/samplesPerSecond))
	}
}

// drawSkipCount returns the number of accesses before the next sample. The distribution is geometric, so a count
// may be redrawn at any time without a bias, and no periodic pattern of keys is missed.
func drawSkipCount(interval int64) int {
	if interval == 1 {
		return 0
	}
	return int(rand.ExpFloat64() / -math.Log1p(-1/float64(interval)))
}

// ListKeys returns the estimated counts of the sampled keys of the last Window, in no order and without shards.
func (m *Meter) ListKeys() []*rootdiffv1.KeyTraffic {
	m.keys.mutex.Lock()
	m.keys.dropOldSamples(m.getTime())
	samples := slices.Clone(m.keys.samples)
	m.keys.mutex.Unlock()
	sumsByKey := map[string]*rootdiffv1.KeyTraffic{}
	for _, sample := range samples {
		sum := getOrCreate(sumsByKey, sample.key)
		if sum.Key == nil {
			sum.Key = []byte(sample.key)
		}
		sum.SampleCount++
		if sample.isWrite {
			sum.WriteCount += uint64(sample.weight)
			sum.WriteBytes += uint64(sample.weight) * uint64(sample.writeBytes)
		} else {
			sum.ReadCount += uint64(sample.weight)
		}
	}
	return slices.Collect(maps.Values(sumsByKey))
}
