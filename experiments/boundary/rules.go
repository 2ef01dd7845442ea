package main

import (
	"math"
	"math/rand/v2"
	"slices"
)

const maxFanout = 64

// rule is one way to split a level into nodes.
type rule struct {
	name string
	// findBoundary returns the length of the node that starts at priorities[0]. The slice extends to
	// the end of the level.
	findBoundary func(priorities []uint32) int
	// craftInterval returns the interval, as fractions of the priority range, from which the worst
	// known input for the rule takes priority index of count. Finding such a key takes 1/(high-low) hashes.
	craftInterval func(index, count int) (low, high float64)
}

func ascendPriorities(stride int) func(index, count int) (float64, float64) {
	// Every stride-th priority continues an ascending sequence; the others are higher than all of it.
	return func(index, count int) (low, high float64) {
		if index%stride != 0 {
			return 0.5, 1
		}
		width := 0.5 / float64(count/stride+1)
		return float64(index/stride) * width, float64(index/stride+1) * width
	}
}

// newThresholdRule ends a node of a given length with the probability that getProbability returns.
// Priorities between craftedLow and craftedHigh give all nodes the same length.
func newThresholdRule(name string, craftedLow, craftedHigh float64, getProbability func(length int) float64) rule {
	return rule{name, func(priorities []uint32) int {
		for index, priority := range priorities[:min(len(priorities), maxFanout)] {
			if float64(priority) < getProbability(index+1)*(1<<32) {
				return index + 1
			}
		}
		return min(len(priorities), maxFanout)
	}, func(int, int) (low, high float64) { return craftedLow, craftedHigh }}
}

// newMinimumRule ends a node at the first entry that is lower than behind predecessors in the node
// and ahead successors.
func newMinimumRule(name string, behind, ahead int) rule {
	return rule{name, func(priorities []uint32) int {
		for index := behind; index < maxFanout && index+ahead < len(priorities); index++ {
			if slices.Min(priorities[index-behind:index]) > priorities[index] &&
				(ahead == 0 || slices.Min(priorities[index+1:index+ahead+1]) > priorities[index]) {
				return index + 1
			}
		}
		return min(len(priorities), maxFanout)
	}, ascendPriorities(behind)}
}

// newWindowRule ends a node at the lowest priority among the lengths minLength to maxLength.
func newWindowRule(name string, minLength, maxLength int) rule {
	return rule{name, func(priorities []uint32) int {
		if len(priorities) <= maxLength {
			return len(priorities)
		}
		window := priorities[minLength-1 : maxLength]
		return minLength + slices.Index(window, slices.Min(window))
	}, ascendPriorities(minLength - 1)}
}

var rules = []rule{
	newThresholdRule("constant 1/16", 1.0/16, 1, func(int) float64 { return 1.0 / 16 }),
	newThresholdRule("rising, Weibull shape 4", 0.165, 0.185, func(length int) float64 {
		return 1 - math.Exp(math.Pow(float64(length-1)/17.1, 4)-math.Pow(float64(length)/17.1, 4))
	}),
	newWindowRule("lowest of lengths 8 to 24", 8, 24),
	newMinimumRule("lower than previous 9", 9, 0),
	newMinimumRule("local minimum, radius 7", 7, 7),
	newMinimumRule("local minimum, radius 8", 8, 8),
}

// craftPriorities returns the worst known priorities for the rule, and the expected number of hashes
// needed to find keys that have them.
func (r rule) craftPriorities(random *rand.Rand, count int) (priorities []uint32, hashCount float64) {
	for index := range count {
		low, high := r.craftInterval(index, count)
		priorities = append(priorities, uint32((low+random.Float64()*(high-low))*math.MaxUint32))
		hashCount += 1 / (high - low)
	}
	return priorities, hashCount
}
