package dataset

import (
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	zipfExponent = 0.99
	// bandGrowth is the ratio of the last rank of a band to its first. The keys of a band are drawn
	// with equal probability, so the first 64 ranks are exact and the others within 1%.
	bandGrowth = 1 + 1.0/64
	// recentUpdateCount is how many of a generator's latest updates a revert chooses from.
	recentUpdateCount = 4096
	// driftWriteCount is the number of writes, of all generators together, after which each generator's
	// keys move down by one rank and one of its least popular keys becomes its most popular.
	driftWriteCount                    = 300_000
	minBatchKeyCount, maxBatchKeyCount = 2, 5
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
	// Conditional updates a key on the condition that it has its previous value.
	Conditional int
	// Batch atomically updates a key and 1 to 4 uniformly chosen keys of its shard.
	Batch int
	// IsUniform ignores the keys' popularity. A generator's fraction of such writes is its UniformShare.
	IsUniform bool
}

// A shard in production has this many records, and takes this many writes an hour.
const ShardRecordCount, ShardHourWriteCount = 3_900_000, 2_100_000

// AgingMix keeps the number of records constant.
var AgingMix = Mix{Insert: 2, Delete: 2, Revert: 1}

// Operation takes one key from PreviousVersion to Version. Version 0 is an absent key.
type Operation struct {
	Number, PreviousVersion, Version uint32
	Shard                            uint16
	Group                            Group
	IsConditional                    bool
}

// ChangesState is false if the operation leaves its key as it was.
func (o Operation) ChangesState() bool { return o.Version != o.PreviousVersion }

// slot holds a live key, or none if version is 0. An insert takes over a deleted key's slot, and
// with it that key's popularity.
type slot struct {
	number, version, previousVersion uint32
	shard                            uint16
	group                            Group
}

func (s *slot) toOperation(previousVersion uint32) Operation {
	return Operation{Number: s.number, PreviousVersion: previousVersion, Version: s.version, Shard: s.shard, Group: s.group}
}

// Generator produces the writes to the keys that it owns, and is the record of their state. No two
// generators own a key, so each key's writes have one order. It is not safe for concurrent use.
type Generator struct {
	// Share is the generator's fraction of all writes, and UniformShare its fraction of the initial keys.
	Share, UniformShare float64

	dataset *Dataset
	// The generator owns the numbers nextNumber+i*stride, and the lower ones in that sequence, on the shards of ownsShard.
	nextNumber, stride uint32
	ownsShard          []bool
	// random draws the writes, so that the other draws do not change them.
	random, scheduleRandom  randomSource
	writtenSlots, readSlots slotStream
	// nextDeletedIndex is drawn ahead, so that its slot is in the cache.
	nextDeletedIndex int

	slots []slot // In initial order of popularity; inserts that found no free slot follow.
	// popularity draws one of the first rankCount slots.
	popularity []aliasColumn
	rankCount  uint32
	// slotsByShard lists the slots of each shard for batches. It also has slots that have since moved to another.
	slotsByShard  [][]uint32
	freeSlots     []uint32
	recentUpdates []uint32
	lastVersion   uint32
	writeCount    uint64
}

// Traffic describes the keys of all generators together.
type Traffic struct {
	RecordCount int
	// ZipfShare is the fraction of the keys that is drawn by Zipf 0.99. The others are uniform.
	ZipfShare float64
	// Shards are those that this process writes to.
	Shards []uint32
	// IsPartitioned divides the shards among the generators. Otherwise each writes to all of them.
	IsPartitioned bool
}

// band is a range of key numbers, up to end, that are equally popular.
type band struct {
	end int
	// keyShare is one key's fraction of all writes.
	keyShare float64
}

func listBands(traffic Traffic) (bands []band) {
	var totalWeight float64
	for start := 0; start < traffic.RecordCount; {
		end := min(max(start+1, int(float64(start)*bandGrowth)), traffic.RecordCount)
		keyWeight := math.Pow(float64(start+end+1)/2, -zipfExponent)
		totalWeight += keyWeight * float64(end-start)
		bands, start = append(bands, band{end, keyWeight}), end
	}
	for index := range bands {
		bands[index].keyShare = traffic.ZipfShare*bands[index].keyShare/totalWeight + (1-traffic.ZipfShare)/float64(traffic.RecordCount)
	}
	return bands
}

// NewGenerators returns count generators whose keys exist at version 1. A generator that owns none
// of the initial keys has a Share of 0 and must not be asked for operations.
func (d *Dataset) NewGenerators(traffic Traffic, count int) []*Generator {
	bands := listBands(traffic)
	generators := make([]*Generator, count)
	var builders sync.WaitGroup
	for index := range generators {
		g := &Generator{dataset: d, lastVersion: 1, nextNumber: uint32(index), stride: uint32(count), ownsShard: make([]bool, d.ShardCount)}
		if traffic.IsPartitioned {
			g.nextNumber, g.stride = 0, 1
		}
		for shardIndex, shard := range traffic.Shards {
			g.ownsShard[shard] = !traffic.IsPartitioned || shardIndex%count == index
		}
		// With a tag, every key is on the one shard of traffic.Shards, and the slice grows.
		g.slots = make([]slot, 0, traffic.RecordCount/count*len(traffic.Shards)/int(d.ShardCount)*17/16)
		generators[index] = g
		builders.Go(func() { g.addInitialKeys(bands) })
	}
	builders.Wait()
	return generators
}

func (g *Generator) addInitialKeys(bands []band) {
	var ranges []rankRange
	var weights []float64
	for _, next := range bands {
		for ; int(g.nextNumber) < next.end; g.nextNumber += g.stride {
			if shard := g.dataset.LocateNumber(g.nextNumber); g.ownsShard[shard] {
				g.slots = append(g.slots, slot{g.nextNumber, 1, 1, uint16(shard), g.dataset.GetGroup(g.nextNumber)})
			}
		}
		if keyCount := uint32(len(g.slots)) - g.rankCount; keyCount > 0 {
			ranges, weights = append(ranges, rankRange{g.rankCount, keyCount}), append(weights, next.keyShare*float64(keyCount))
			g.Share, g.rankCount = g.Share+weights[len(weights)-1], g.rankCount+keyCount
		}
	}
	g.popularity = newAliasTable(ranges, weights, g.Share)
	g.UniformShare = float64(len(g.slots)) / float64(bands[len(bands)-1].end)
	if len(g.slots) > 0 {
		g.random = newRandomSource(g.dataset.Seed+2, uint64(g.slots[0].number))
		g.scheduleRandom = newRandomSource(g.dataset.Seed+3, uint64(g.slots[0].number))
		g.writtenSlots.random = newRandomSource(g.dataset.Seed+4, uint64(g.slots[0].number))
		g.readSlots.random = newRandomSource(g.dataset.Seed+5, uint64(g.slots[0].number))
		g.nextDeletedIndex = g.random.nextIndex(len(g.slots))
	}
}

// ListRecords yields the insert that establishes each live key's current value.
func (g *Generator) ListRecords() iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		for index := range g.slots {
			if record := &g.slots[index]; record.version != 0 && !yield(record.toOperation(0)) {
				return
			}
		}
	}
}

// DrawInterval returns the time to the next arrival of a Poisson process with mean interval 1.
func (g *Generator) DrawInterval() float64 { return -math.Log(1 - g.scheduleRandom.nextFraction()) }

// DrawRead returns the current state of a key that is drawn as for an update.
func (g *Generator) DrawRead() Operation {
	record := &g.slots[g.drawPopularSlot(&g.readSlots)]
	return record.toOperation(record.version)
}

func (g *Generator) drawSlot(mix *Mix) int {
	if mix.IsUniform {
		return g.random.nextIndex(len(g.slots))
	}
	return g.drawPopularSlot(&g.writtenSlots)
}

// DrawWrite applies the next write to the record, and returns its operations in buffer: one, or an atomic batch.
func (g *Generator) DrawWrite(mix *Mix, buffer []Operation) []Operation {
	g.writeCount++
	for {
		var operation Operation
		var ok bool
		percentile := g.random.nextIndex(100)
		isWithin := func(percent int) bool {
			percentile -= percent
			return percentile < 0
		}
		switch {
		case isWithin(mix.Insert):
			operation, ok = g.insertKey(), true
		case isWithin(mix.Delete):
			operation, ok = g.deleteKey()
		case isWithin(mix.Revert):
			operation, ok = g.revertKey()
		case isWithin(mix.Rewrite):
			record := &g.slots[g.drawSlot(mix)]
			operation, ok = record.toOperation(record.version), record.version != 0
		case isWithin(mix.Conditional):
			operation, ok = g.updateKey(g.drawSlot(mix))
			operation.IsConditional = true
		case isWithin(mix.Batch):
			operation, ok = g.updateKey(g.drawSlot(mix))
			if ok {
				return g.extendBatch(append(buffer[:0], operation))
			}
		default:
			operation, ok = g.updateKey(g.drawSlot(mix))
		}
		if ok {
			return append(buffer[:0], operation)
		}
	}
}

// PrepareBatches must precede the first DrawWrite whose mix has batches.
func (g *Generator) PrepareBatches() {
	g.slotsByShard = make([][]uint32, g.dataset.ShardCount)
	for index := range g.slots {
		shard := g.slots[index].shard
		g.slotsByShard[shard] = append(g.slotsByShard[shard], uint32(index))
	}
}

// extendBatch adds fewer keys than it drew only if the generator has few on the shard.
func (g *Generator) extendBatch(batch []Operation) []Operation {
	keyCount, shard := minBatchKeyCount+g.random.nextIndex(maxBatchKeyCount-minBatchKeyCount+1), batch[0].Shard
	// A copy of the source draws the same choices, unless a stale candidate is removed.
	ahead := g.random
	for range keyCount - 1 {
		prefetch.Write(&g.slots[g.slotsByShard[shard][ahead.nextIndex(len(g.slotsByShard[shard]))]])
	}
	for attempt := 0; len(batch) < keyCount && attempt < 4*maxBatchKeyCount; attempt++ {
		candidates := g.slotsByShard[shard]
		choice := g.random.nextIndex(len(candidates))
		record := &g.slots[candidates[choice]]
		if record.shard != shard {
			candidates[choice], g.slotsByShard[shard] = candidates[len(candidates)-1], candidates[:len(candidates)-1]
		} else if record.version != 0 && !slices.ContainsFunc(batch, func(added Operation) bool { return added.Number == record.number }) {
			operation, _ := g.updateKey(int(candidates[choice]))
			batch = append(batch, operation)
		}
	}
	return batch
}

func (g *Generator) insertKey() Operation {
	number, shard := g.nextNumber, g.dataset.LocateNumber(g.nextNumber)
	for !g.ownsShard[shard] {
		number += g.stride
		shard = g.dataset.LocateNumber(number)
	}
	g.nextNumber = number + g.stride
	record, index := slot{number, 1, 1, uint16(shard), g.dataset.GetGroup(number)}, uint32(len(g.slots))
	if last := len(g.freeSlots) - 1; last >= 0 {
		index, g.freeSlots = g.freeSlots[last], g.freeSlots[:last]
		g.slots[index] = record
	} else {
		g.slots = append(g.slots, record)
	}
	if g.slotsByShard != nil {
		g.slotsByShard[shard] = append(g.slotsByShard[shard], index)
	}
	return record.toOperation(0)
}

func (g *Generator) deleteKey() (Operation, bool) {
	index := g.nextDeletedIndex
	g.nextDeletedIndex = g.random.nextIndex(len(g.slots))
	prefetch.Write(&g.slots[g.nextDeletedIndex])
	record := &g.slots[index]
	previousVersion := record.version
	if previousVersion == 0 {
		return Operation{}, false
	}
	record.version, g.freeSlots = 0, append(g.freeSlots, uint32(index))
	return record.toOperation(previousVersion), true
}

func (g *Generator) updateKey(index int) (Operation, bool) {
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
	return record.toOperation(record.previousVersion), true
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
	return record.toOperation(record.previousVersion), true
}
