// Command boundary compares node boundary rules for the prolly tree and prints a Markdown table.
// Priorities are seeded random numbers, which is what SHA-256 makes of distinct keys.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	sizeSampleEntries = 4_000_000
	insertEntries     = 2_000
	insertCount       = 100_000
	craftedEntries    = 200_000
	craftedInserts    = 200
)

func generatePriorities(random *rand.Rand, count int) []uint32 {
	priorities := make([]uint32, count)
	for index := range priorities {
		priorities[index] = random.Uint32()
	}
	return priorities
}

// splitLevel returns the end index of each node.
func (r rule) splitLevel(priorities []uint32) (ends []int) {
	for start := 0; start < len(priorities); {
		start += r.findBoundary(priorities[start:])
		ends = append(ends, start)
	}
	return ends
}

// countNewNodes returns the number of nodes of one level that an insert at insertIndex creates.
func (r rule) countNewNodes(priorities []uint32, oldEnds []int, insertIndex int, priority uint32) (newCount int) {
	start := 0
	for _, end := range r.splitLevel(slices.Insert(slices.Clone(priorities), insertIndex, priority)) {
		shift := 0
		if start > insertIndex {
			shift = 1
		}
		index, found := slices.BinarySearch(oldEnds, end-shift)
		oldStart := 0
		if index > 0 {
			oldStart = oldEnds[index-1]
		}
		if !found || oldStart != start-shift || start <= insertIndex && insertIndex < end {
			newCount++
		}
		start = end
	}
	return newCount
}

func computeMean(values []int) (mean float64) {
	for _, value := range values {
		mean += float64(value)
	}
	return mean / float64(len(values))
}

func main() {
	fmt.Println("| Rule | Entries: min / mean / p99 / max | Nodes at 64 entries | Leaf bytes hashed per update | " +
		"New leaves per insert: mean / p99.9 / max | Crafted keys: most new leaves | Hashes to craft |")
	fmt.Println("|---|---|--:|--:|---|--:|--:|")
	for _, candidate := range rules {
		random := rand.New(rand.NewPCG(1, 2))
		var sizes, newCounts []int
		start, hashedBytes, fullCount := 0, 0, 0
		for _, end := range candidate.splitLevel(generatePriorities(random, sizeSampleEntries)) {
			size := end - start
			sizes, start = append(sizes, size), end
			hashedBytes += size * (35 + 32*size) // an update hits a node in proportion to its size
			if size == maxFanout {
				fullCount++
			}
		}
		sizes = slices.Sorted(slices.Values(sizes[:len(sizes)-1]))

		for range insertCount / 100 {
			priorities := generatePriorities(random, insertEntries)
			ends := candidate.splitLevel(priorities)
			for range 100 {
				newCounts = append(newCounts, candidate.countNewNodes(priorities, ends, random.IntN(insertEntries/2), random.Uint32()))
			}
		}
		slices.Sort(newCounts)

		crafted, hashCount := candidate.craftPriorities(random, craftedEntries)
		ends, worstCount := candidate.splitLevel(crafted), 0
		for range craftedInserts {
			worstCount = max(worstCount, candidate.countNewNodes(crafted, ends, random.IntN(100), random.Uint32()))
		}
		fmt.Printf("| %s | %d / %.1f / %d / %d | %.4f%% | %d | %.2f / %d / %d | %d | %.0e |\n", candidate.name,
			sizes[0], computeMean(sizes), sizes[len(sizes)*99/100], slices.Max(sizes),
			100*float64(fullCount)/float64(len(sizes)), hashedBytes/sizeSampleEntries,
			computeMean(newCounts), newCounts[len(newCounts)*999/1000], slices.Max(newCounts), worstCount, hashCount)
	}
}
