package group

import (
	"slices"
	"sort"
	"time"
)

// maxSampleCount bounds a timeline. Older samples are thinned out, so the error of an age grows with it.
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
		const thinnedCount = maxSampleCount / 4
		for index := range thinnedCount {
			samples[index] = samples[2*index]
		}
		samples = slices.Delete(samples, thinnedCount, 2*thinnedCount)
	}
	*t = append(samples, generationSample{now, generations})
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

// getLatestGeneration returns 0 if the generation of shard is unknown.
func (t timeline) getLatestGeneration(shard uint32) uint64 {
	if len(t) == 0 {
		return 0
	}
	return t[len(t)-1].generations[shard]
}
