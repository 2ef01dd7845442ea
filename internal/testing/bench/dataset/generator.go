package dataset

import (
	"iter"
	"math"
	"slices"
)

const (
	// ZipfExponent is the skew of the default key distribution.
	ZipfExponent = 0.99
	// bandGrowth is the ratio of the last rank of a band to its first. The keys of a band are drawn
	// with equal probability, so the first 64 ranks are exact and the others within 1%.
	bandGrowth = 1 + 1.0/64
	// recentUpdateCount is how many of a generator's latest updates a revert chooses from.
	recentUpdateCount = 4096
)

// Mix gives the percentage of each kind of write. The remainder updates an existing key.
type Mix struct {
	// Insert adds a key that never existed.
	Insert int
	// Delete removes a uniformly chosen key.
	Delete int
	// Revert restores the previous value of a recently updated key.
	Revert int
	// Rewrite stores the value that the key has already.
	Rewrite int
}

// Operation is one write.
type Operation struct {
	Number, Version uint32
	Shard           uint16
	Group           Group
	IsDelete        bool
	// ChangesState is false if the write leaves its key as it was.
	ChangesState bool
}

// slot holds a live key, or none if version is 0. An insert takes over a deleted key's slot, and
// with it that key's popularity.
type slot struct {
	number, version, previousVersion uint32
	shard                            uint16
	group                            Group
}

func (s *slot) toOperation(changesState bool) Operation {
	return Operation{Number: s.number, Version: s.version, Shard: s.shard, Group: s.group, IsDelete: s.version == 0, ChangesState: changesState}
}

// Generator produces the writes to the keys that it owns, and is the record of their state. No two
// generators own a key, so each key's writes have one order. It is not safe for concurrent use.
type Generator struct {
	// Share is the generator's fraction of all writes.
	Share float64
	// OperationCount counts the calls of DrawOperation, and determines the state of the keys.
	OperationCount uint64

	dataset *Dataset
	mix     Mix
	isOwner func(number, shard uint32) bool
	// random draws the operations, and intervalRandom the intervals.
	random, intervalRandom randomSource

	slots []slot // In order of popularity; inserts that found no free slot follow.
	// Band i holds the slots from bandStarts[i] to bandStarts[i+1]. cumulativeWeights is by band.
	bandStarts        []int
	cumulativeWeights []float64
	freeSlots         []uint32
	recentUpdates     []uint32
	lastVersion       uint32
	nextNumber        uint32
}

// Traffic describes the writes of all generators together.
type Traffic struct {
	RecordCount int
	// Exponent is the Zipf exponent; 0 is uniform.
	Exponent float64
	Mix      Mix
	// GetOwner returns the index of a key's generator, or -1 if another process writes the key.
	GetOwner func(number, shard uint32) int
}

// NewGenerators returns count generators whose keys exist at version 1. A generator that owns none
// of the initial keys has a Share of 0 and must not be asked for operations.
func (d *Dataset) NewGenerators(traffic Traffic, count int) []*Generator {
	generators := make([]*Generator, count)
	for index := range generators {
		generators[index] = &Generator{
			dataset: d, mix: traffic.Mix, bandStarts: []int{0}, lastVersion: 1, nextNumber: uint32(traffic.RecordCount),
			isOwner: func(number, shard uint32) bool { return traffic.GetOwner(number, shard) == index },
		}
	}
	var totalWeight float64
	for start := 0; start < traffic.RecordCount; {
		end := min(max(start+1, int(float64(start)*bandGrowth)), traffic.RecordCount)
		keyWeight := math.Pow(float64(start+end+1)/2, -traffic.Exponent)
		totalWeight += keyWeight * float64(end-start)
		for number := uint32(start); number < uint32(end); number++ {
			shard := d.LocateNumber(number)
			if owner := traffic.GetOwner(number, shard); owner >= 0 {
				generators[owner].slots = append(generators[owner].slots, slot{number, 1, 1, uint16(shard), d.GetGroup(number)})
			}
		}
		for _, g := range generators {
			if keyCount := len(g.slots) - g.bandStarts[len(g.bandStarts)-1]; keyCount > 0 {
				g.Share += keyWeight * float64(keyCount)
				g.bandStarts, g.cumulativeWeights = append(g.bandStarts, len(g.slots)), append(g.cumulativeWeights, g.Share)
			}
		}
		start = end
	}
	for _, g := range generators {
		g.Share /= totalWeight
		if len(g.slots) > 0 {
			g.random = newRandomSource(d.Seed+2, uint64(g.slots[0].number))
			g.intervalRandom = newRandomSource(d.Seed+3, uint64(g.slots[0].number))
		}
	}
	return generators
}

// ListRecords yields the put that establishes each live key's current value.
func (g *Generator) ListRecords() iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		for index := range g.slots {
			if record := &g.slots[index]; record.version != 0 && !yield(record.toOperation(true)) {
				return
			}
		}
	}
}

// DrawInterval returns the time to the next arrival of a Poisson process with mean interval 1.
func (g *Generator) DrawInterval() float64 { return -math.Log(1 - g.intervalRandom.nextFraction()) }

func (g *Generator) drawPopularSlot() int {
	weight := g.random.nextFraction() * g.cumulativeWeights[len(g.cumulativeWeights)-1]
	band, _ := slices.BinarySearch(g.cumulativeWeights, weight)
	return g.bandStarts[band] + g.random.nextIndex(g.bandStarts[band+1]-g.bandStarts[band])
}

// DrawOperation returns the next write and applies it to the record.
func (g *Generator) DrawOperation() Operation {
	g.OperationCount++
	for {
		var operation Operation
		var ok bool
		switch percentile, mix := g.random.nextIndex(100), &g.mix; {
		case percentile < mix.Insert:
			return g.insertKey()
		case percentile < mix.Insert+mix.Delete:
			operation, ok = g.deleteKey()
		case percentile < mix.Insert+mix.Delete+mix.Revert:
			operation, ok = g.revertKey()
		case percentile < mix.Insert+mix.Delete+mix.Revert+mix.Rewrite:
			record := &g.slots[g.drawPopularSlot()]
			operation, ok = record.toOperation(false), record.version != 0
		default:
			operation, ok = g.updateKey()
		}
		if ok {
			return operation
		}
	}
}

func (g *Generator) insertKey() Operation {
	number, shard := g.nextNumber, g.dataset.LocateNumber(g.nextNumber)
	for !g.isOwner(number, shard) {
		number++
		shard = g.dataset.LocateNumber(number)
	}
	g.nextNumber = number + 1
	record := slot{number, 1, 1, uint16(shard), g.dataset.GetGroup(number)}
	if last := len(g.freeSlots) - 1; last >= 0 {
		g.slots[g.freeSlots[last]], g.freeSlots = record, g.freeSlots[:last]
	} else {
		g.slots = append(g.slots, record)
	}
	return record.toOperation(true)
}

func (g *Generator) deleteKey() (Operation, bool) {
	index := g.random.nextIndex(len(g.slots))
	record := &g.slots[index]
	if record.version == 0 {
		return Operation{}, false
	}
	record.version, g.freeSlots = 0, append(g.freeSlots, uint32(index))
	return record.toOperation(true), true
}

func (g *Generator) updateKey() (Operation, bool) {
	index := g.drawPopularSlot()
	record := &g.slots[index]
	if record.version == 0 {
		return Operation{}, false
	}
	g.lastVersion++
	record.previousVersion, record.version = record.version, g.lastVersion
	if len(g.recentUpdates) < recentUpdateCount {
		g.recentUpdates = append(g.recentUpdates, uint32(index))
	} else {
		g.recentUpdates[g.lastVersion%recentUpdateCount] = uint32(index)
	}
	return record.toOperation(true), true
}

func (g *Generator) revertKey() (Operation, bool) {
	if len(g.recentUpdates) == 0 {
		return Operation{}, false
	}
	record := &g.slots[g.recentUpdates[g.random.nextIndex(len(g.recentUpdates))]]
	if record.version == 0 || record.version == record.previousVersion {
		return Operation{}, false
	}
	record.version, record.previousVersion = record.previousVersion, record.version
	return record.toOperation(true), true
}
