package group

import (
	"math"
	"slices"
	"sort"
	"time"
)

// maxSampleCount bounds a timeline. Older samples are thinned out, so an age is overstated by a few percent.
const maxSampleCount = 512

type generationSample struct {
	takenAt     time.Time
	generations []uint64 // By shard.
}

// timeline records how the shards' generations advanced, which dates a confirmed cursor without reading a shard.
type timeline []generationSample

// addSample takes ownership of generations, in which 0 means unknown.
func (t *timeline) addSample(now time.Time, generations []uint64) {
	samples := *t
	if len(samples) > 0 {
		for shard, previous := range samples[len(samples)-1].generations {
			generations[shard] = max(generations[shard], previous)
		}
	}
	if len(samples) >= maxSampleCount {
		index := samples.findRedundantIndex(now)
		samples = slices.Delete(samples, index, index+1)
	}
	*t = append(samples, generationSample{now, generations})
}

// findRedundantIndex returns the inner sample whose removal leaves the shortest gap relative to the age of that gap.
func (t timeline) findRedundantIndex(now time.Time) int {
	bestIndex, minRatio := 1, math.Inf(1)
	for index := 1; index < len(t)-1; index++ {
		startUnixMs, endUnixMs := t[index-1].takenAt.UnixMilli(), t[index+1].takenAt.UnixMilli()
		ratio := float64(endUnixMs-startUnixMs) / float64(max(now.UnixMilli()-endUnixMs, 1))
		if ratio < minRatio {
			bestIndex, minRatio = index, ratio
		}
	}
	return bestIndex
}

// findSupersededTime returns the last time at which shard had not passed generation, or the zero time if
// it still has not. isExact is false if the timeline began later, and the time is then that of its start.
func (t timeline) findSupersededTime(shard uint32, generation uint64) (supersededAt time.Time, isExact bool) {
	index := sort.Search(len(t), func(index int) bool { return t[index].generations[shard] > generation })
	if index == len(t) {
		return time.Time{}, len(t) > 0 && t[index-1].generations[shard] > 0 || generation == 0
	}
	previous := t[max(index-1, 0)]
	return previous.takenAt, index > 0 && (previous.generations[shard] > 0 || generation == 0)
}

// findGeneration returns a generation that shard had reached at a time, or 0.
func (t timeline) findGeneration(shard uint32, at time.Time) uint64 {
	count := sort.Search(len(t), func(index int) bool { return t[index].takenAt.After(at) })
	if count == 0 {
		return 0
	}
	return t[count-1].generations[shard]
}
