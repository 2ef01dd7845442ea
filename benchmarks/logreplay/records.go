package main

import (
	"iter"

	"github.com/cespare/xxhash/v2"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// A record is one byte with the length of the key, the key, and the value, which is empty for a delete.

// logDigest depends on every record and on their order.
type logDigest struct {
	recordCount int
	hash        uint64
}

// addRecord does the work that a consumer of real-size does for a change: it hashes the key and the value.
func (d *logDigest) addRecord(record []byte) {
	valueStart := 1 + int(record[0])
	d.hash = (d.hash^xxhash.Sum64(record[1:valueStart]))*0x9e3779b97f4a7c15 + xxhash.Sum64(record[valueStart:])
	d.recordCount++
}

// generateRecords yields the writes of the outage, and adds them to digest.
func generateRecords(c config, digest *logDigest) iter.Seq[[]byte] {
	data := dataset.New(dataset.Config{Seed: 1, ShardCount: 1, DepotCount: 1})
	traffic := dataset.Traffic{RecordCount: int(c.scale * dataset.ShardRecordCount), ZipfShare: 1, Shards: []uint32{0}}
	generator, mix := data.NewGenerators(traffic, 1)[0], dataset.AgingMix
	mix.IsUniform = c.keys == "uniform"
	return func(yield func([]byte) bool) {
		var operations []dataset.Operation
		var record []byte
		for range int(c.hours * c.scale * dataset.ShardHourWriteCount) {
			operations = generator.DrawWrite(&mix, operations)
			record = data.AppendKey(append(record[:0], 0), operations[0].Number)
			record[0] = byte(len(record) - 1)
			if operations[0].Version != 0 {
				record = data.AppendValue(record, operations[0].Number, operations[0].Version)
			}
			digest.addRecord(record)
			if !yield(record) {
				return
			}
		}
	}
}
