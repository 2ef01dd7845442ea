package bench

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// maxRecordCount leaves room for inserts in the 32 bits of a key's number.
const maxRecordCount = 3_000_000_000

// plan is what the writers' and the consumers' processes both derive from a run's options. It is immutable.
type plan struct {
	// options has the workload's defaults filled in.
	options    Options
	definition *workload
	info       StoreInfo
	data       *dataset.Dataset
	population population
	// activeShards have keys. ownedShards are those that this worker writes to.
	activeShards, ownedShards []uint32
}

func newPlan(definition *workload, options Options, info StoreInfo) (plan, error) {
	p := plan{options: options, definition: definition, info: info, population: newPopulation(options.ConsumerCount, options.WorkerCount)}
	if options.WorkerCount > info.ShardCount {
		return p, newOptionError("--worker-count is %d, expected at most %d, the number of shards", options.WorkerCount, info.ShardCount)
	}
	if options.RecordCount > maxRecordCount {
		return p, newOptionError("the run has %d records, expected at most %d", options.RecordCount, maxRecordCount)
	}
	config := dataset.Config{
		Seed: options.Seed, RunID: options.RunID, ShardCount: uint32(info.ShardCount), DepotCount: p.population.displayCount,
		BinaryKeys: options.BinaryKeys, Incompressible: options.Incompressible, ValueBytes: options.ValueBytes, HasEvenDepots: definition.isRealSize,
		HasSpreadDepots: options.SpreadDisplays,
	}
	if definition.usesOneShard && info.ShardCount > 1 {
		config.Tag = "{hot}"
	}
	p.data = dataset.New(config)
	for shard := range config.ShardCount {
		if config.Tag != "" && shard != keyspace.LocateKey([]byte(config.Tag), config.ShardCount) {
			continue
		}
		p.activeShards = append(p.activeShards, shard)
		if p.isOwnedShard(shard) {
			p.ownedShards = append(p.ownedShards, shard)
		}
	}
	return p, nil
}

// isOwnedShard reports whether this worker writes to shard. A worker owns whole partitions of the
// consumer fleets, so that it can time and check its fleet members against its own writes.
func (p *plan) isOwnedShard(shard uint32) bool { return p.getOwner(shard) == p.options.WorkerIndex }

func (p *plan) getOwner(shard uint32) (workerIndex int) {
	return int(shard) % p.population.fleetSize % p.options.WorkerCount
}

func (p *plan) getTimelineIndexer() timelineIndexer {
	return timelineIndexer{p.info.ShardCount, p.data.DepotCount, p.data.HasSpreadDepots}
}

// clock gives the timestamps of a run. All of its processes on one machine have the same origin.
type clock struct{ origin time.Time }

func (c clock) getTimeUs() int64 { return time.Since(c.origin).Microseconds() }

// timelineIndexer numbers the pairs of a group and one of its shards.
type timelineIndexer struct {
	shardCount, depotCount int
	hasSpreadDepots        bool
}

// getTimelineIndex returns shard for AllKeys.
func (t timelineIndexer) getTimelineIndex(group dataset.Group, shard uint32) int {
	if group >= dataset.FirstDepotGroup && !t.hasSpreadDepots {
		return int(dataset.FirstDepotGroup)*t.shardCount + int(group-dataset.FirstDepotGroup)
	}
	return int(group)*t.shardCount + int(shard)
}

func (t timelineIndexer) countTimelines() int {
	return t.getTimelineIndex(dataset.FirstDepotGroup+dataset.Group(t.depotCount), 0)
}
