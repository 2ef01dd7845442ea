package dataset

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

var (
	testConfig = Config{Seed: 1, RunID: 7, ShardCount: 512, DepotCount: 2800}
	testMix    = Mix{Insert: 8, Delete: 4, Revert: 2, Rewrite: 1, Conditional: 10, Batch: 5}
)

func newTestGenerators(data *Dataset, recordCount int, zipfShare float64, isPartitioned bool, count int) []*Generator {
	traffic := Traffic{RecordCount: recordCount, ZipfShare: zipfShare, IsPartitioned: isPartitioned}
	for shard := range data.ShardCount {
		traffic.Shards = append(traffic.Shards, shard)
	}
	generators := data.NewGenerators(traffic, count)
	for _, generator := range generators {
		generator.PrepareBatches()
	}
	return generators
}

func TestHalfOfTheKeysAreZipfAndThePopularOnesDrift(t *testing.T) {
	const recordCount = 100_000
	generator := newTestGenerators(New(testConfig), recordCount, 0.5, false, 1)[0]
	for _, popularNumber := range []uint32{0, recordCount - 1} {
		popularCount := 0
		for range driftWriteCount {
			if generator.DrawWrite(&Mix{}, nil)[0].Number == popularNumber {
				popularCount++
			}
		}
		// The sum of the Zipf weights of 100,000 keys is 12.8.
		require.InEpsilon(t, 0.5/12.8, float64(popularCount)/driftWriteCount, 0.05)
	}
}

func TestKeysRoundTripAndStartWithTheirGroupPrefix(t *testing.T) {
	for _, binaryKeys := range []bool{false, true} {
		config := testConfig
		config.BinaryKeys = binaryKeys
		data := New(config)
		config.RunID++
		otherRun := New(config)
		for number := uint32(0); number < 1<<31; number += 100_003 {
			key := data.AppendKey(nil, number)
			actual, ok := data.ParseKey(key)
			require.True(t, ok)
			require.Equal(t, number, actual)
			require.True(t, bytes.HasPrefix(key, data.GetPrefix(data.GetGroup(number))))
			_, ok = otherRun.ParseKey(key)
			require.False(t, ok)
		}
	}
}

func TestValuesHaveTheStatedSizesAndEntropy(t *testing.T) {
	const count = 20_000
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	for incompressible, maxRatio := range map[bool]float64{false: 3.5, true: 1.01} {
		config := testConfig
		config.Incompressible = incompressible
		data := New(config)
		var all []byte
		for index := range uint32(count) {
			value := data.AppendValue(nil, index%100, index)
			require.True(t, len(value) >= 150 && len(value) <= 400, "size %d", len(value))
			require.True(t, incompressible || json.Valid(value), "%s", value)
			all = append(all, value...)
		}
		require.InDelta(t, 250, float64(len(all))/count, 2)
		ratio := float64(len(all)) / float64(len(encoder.EncodeAll(all, nil)))
		t.Logf("incompressible %t: zstd ratio %.2f, sample %q", incompressible, ratio, data.AppendValue(nil, 3, 9))
		require.Less(t, ratio, maxRatio)
	}
	for _, size := range []int{MinValueBytes, 16, 150, 65536} {
		config := testConfig
		config.ValueBytes = size
		require.Len(t, New(config).AppendValue(nil, 1, 1<<31), size)
	}
}

func TestOperationsFollowTheMixAndMatchTheRecord(t *testing.T) {
	const recordCount, operationCount = 200_000, 400_000
	data := New(testConfig)
	generators := newTestGenerators(data, recordCount, 1, true, 4)
	versions, seen := map[uint32]uint32{}, map[[2]uint32]bool{}
	counts := map[string]float64{}
	for index, generator := range generators {
		for record := range generator.ListRecords() {
			versions[record.Number], seen[[2]uint32{record.Number, record.Version}] = record.Version, true
		}
		for range int(generator.Share * operationCount) {
			operations := generator.DrawWrite(&testMix, nil)
			operation := operations[0]
			before, kind := versions[operation.Number], "update"
			switch {
			case len(operations) > 1:
				kind = "batch"
			case operation.IsConditional:
				kind = "conditional"
			case operation.Version == 0:
				kind = "delete"
			case before == 0:
				kind = "insert"
			case before == operation.Version:
				kind = "rewrite"
			case seen[[2]uint32{operation.Number, operation.Version}]:
				kind = "revert"
			}
			counts[kind]++
			counts[[]string{"other", "customs", "gate", "depot"}[min(operation.Group, FirstDepotGroup)]]++
			for _, next := range operations {
				if int(next.Shard)%4 != index || next.Shard != operation.Shard || next.PreviousVersion != versions[next.Number] || len(operations) > 5 {
					t.Fatalf("generator %d drew %+v at version %d", index, operations, versions[next.Number])
				}
				versions[next.Number], seen[[2]uint32{next.Number, next.Version}] = next.Version, true
			}
		}
	}
	for kind, expected := range map[string]float64{"update": 70, "conditional": 10, "batch": 5, "insert": 8, "delete": 4, "revert": 2, "rewrite": 1, "depot": 20, "customs": 2} {
		require.InEpsilon(t, expected, 100*counts[kind]/operationCount, 0.1, kind)
	}
	for _, generator := range generators {
		for record := range generator.ListRecords() {
			require.True(t, versions[record.Number] == record.Version)
			delete(versions, record.Number)
		}
	}
	for _, version := range versions {
		require.Zero(t, version)
	}
}

// Results of different versions compare only if they write the same bytes.
func TestKeysAndValuesDoNotChange(t *testing.T) {
	digest := xxhash.New()
	for _, valueBytes := range []int{0, MinValueBytes, 149, 150, 1000, 20_000} {
		config := testConfig
		config.ValueBytes = valueBytes
		data := New(config)
		for index := range uint32(3000) {
			_, _ = digest.Write(data.AppendValue(data.AppendKey(nil, index*1_431_655), index, index*index*477))
		}
	}
	require.Equal(t, uint64(0xf5ba6310d498c04e), digest.Sum64())
}

func BenchmarkWrite(b *testing.B) {
	data := New(testConfig)
	generators := newTestGenerators(data, 20_000_000, 0.5, false, 64)
	var operations []Operation
	var buffer []byte
	b.Run("draw", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			operations = generators[index/16%len(generators)].DrawWrite(&testMix, operations)
		}
	})
	b.Run("encode", func(b *testing.B) {
		for index := uint32(0); b.Loop(); index++ {
			buffer = data.AppendValue(data.AppendKey(buffer[:0], index), index, index)
		}
	})
}
