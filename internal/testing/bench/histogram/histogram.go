// Package histogram records latencies in mergeable log-linear buckets.
package histogram

import (
	"math"
	"math/bits"
	"slices"
)

// subBucketBits gives 64 buckets per power of two, so a quantile is at most 1.6% too high.
const subBucketBits = 6

// Histogram counts latencies in microseconds. The zero value is empty. It is not safe for concurrent use.
type Histogram struct {
	Buckets []uint64 `json:"buckets"`
	Count   uint64   `json:"count"`
	MaxUs   int64    `json:"max_us"`
}

func (h *Histogram) growBuckets(size int) {
	h.Buckets = append(h.Buckets, make([]uint64, max(size-len(h.Buckets), 0))...)
}

func getBucketIndex(latencyUs int64) int {
	shift := max(bits.Len64(uint64(latencyUs))-subBucketBits-1, 0)
	return shift<<subBucketBits + int(latencyUs>>shift)
}

// Record adds count samples of latencyUs. A negative latency counts as 0.
func (h *Histogram) Record(latencyUs int64, count uint64) {
	latencyUs = max(latencyUs, 0)
	index := getBucketIndex(latencyUs)
	if index >= len(h.Buckets) {
		h.growBuckets(index + 1)
	}
	h.Buckets[index] += count
	h.Count += count
	h.MaxUs = max(h.MaxUs, latencyUs)
}

// Sample is Count latencies that started at StartUs.
type Sample struct {
	StartUs int64
	Count   uint32
}

// RecordSince is Record for each of samples, which ended at endUs.
func (h *Histogram) RecordSince(samples []Sample, endUs int64) {
	var totalCount uint64
	buckets, maxUs := h.Buckets, h.MaxUs
	for _, sample := range samples {
		latencyUs := max(endUs-sample.StartUs, 0)
		index := getBucketIndex(latencyUs)
		if index >= len(buckets) {
			h.growBuckets(index + 1)
			buckets = h.Buckets
		}
		buckets[index] += uint64(sample.Count)
		totalCount, maxUs = totalCount+uint64(sample.Count), max(maxUs, latencyUs)
	}
	h.Count, h.MaxUs = h.Count+totalCount, maxUs
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other *Histogram) {
	h.growBuckets(len(other.Buckets))
	for index, count := range other.Buckets {
		h.Buckets[index] += count
	}
	h.Count += other.Count
	h.MaxUs = max(h.MaxUs, other.MaxUs)
}

// Subtract returns the samples that h has gained since it equalled earlier. Their MaxUs is that of h.
func (h *Histogram) Subtract(earlier *Histogram) *Histogram {
	difference := &Histogram{Buckets: slices.Clone(h.Buckets), Count: h.Count - earlier.Count, MaxUs: h.MaxUs}
	for index, count := range earlier.Buckets {
		difference.Buckets[index] -= count
	}
	return difference
}

// GetQuantileMs returns an upper bound of the quantile, in milliseconds; 0 without samples.
func (h *Histogram) GetQuantileMs(quantile float64) float64 {
	rank := uint64(math.Ceil(quantile * float64(h.Count)))
	var seen uint64
	for index, count := range h.Buckets {
		seen += count
		if seen >= rank {
			shift := max(index>>subBucketBits-1, 0)
			upperUs := int64(index-shift<<subBucketBits+1)<<shift - 1
			return float64(min(upperUs, h.MaxUs)) / 1000
		}
	}
	return 0
}

// Summary holds the reported quantiles of a Histogram.
type Summary struct {
	Count  uint64  `json:"count"`
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// Summarize returns the reported quantiles.
func (h *Histogram) Summarize() Summary {
	return Summary{h.Count, h.GetQuantileMs(0.5), h.GetQuantileMs(0.99), h.GetQuantileMs(0.999), float64(h.MaxUs) / 1000}
}
