package idempotency

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

const shardPath = "/shard"

func getKey(index int) Fingerprint {
	return ComputeFingerprint(binary.AppendUvarint(nil, uint64(index)))
}

func decodeTable(t testing.TB, state []byte) *Table {
	table, decoder := new(Table), wire.NewDecoder(state)
	if len(state) > 0 {
		table.DecodeRecords(&decoder)
		table.DecodeRuns(&decoder)
	}
	require.NoError(t, decoder.Err())
	return table
}

func openTable(t testing.TB, environment *Environment, state []byte) *Table {
	table := decodeTable(t, state)
	require.NoError(t, table.Open(environment, shardPath))
	return table
}

func encodeTable(table *Table) []byte { return table.AppendRuns(table.AppendRecords(nil)) }

// fillTable inserts the keys below count, one per millisecond, and waits for each merge.
func fillTable(t *testing.T, table *Table, count int) {
	for index := range count {
		table.Insert(getKey(index), Record{ClockMs: uint64(index)})
		_, err := table.Maintain()
		require.NoError(t, err)
		if table.merge != nil {
			require.NoError(t, table.installMerge())
		}
	}
}

func listFiles(t *testing.T, table *Table) []string {
	names, err := table.directory.fs.List(table.directory.path)
	require.NoError(t, err)
	return names
}

func TestTableMatchesAMapThroughMergesExpiryAndPowerLoss(t *testing.T) {
	for seed, maxIndexBytes := range []int64{0, 20_000, 1 << 30} {
		random, filesystem := rand.New(rand.NewPCG(uint64(seed), 0)), vfs.NewCrashableMem()
		environment := &Environment{FS: filesystem, MaxIndexBytes: maxIndexBytes}
		table, expected := openTable(t, environment, nil), map[Fingerprint]Record{}
		var expiredBeforeMs uint64
		for step := range 60_000 {
			key, clockMs := getKey(random.IntN(50_000)), uint64(step)*20
			actual, found, err := table.Find(key)
			require.NoError(t, err)
			if record, isKnown := expected[key]; isKnown && record.ClockMs >= expiredBeforeMs {
				require.True(t, found && record == actual, "seed %d, step %d: expected %v, actual %v", seed, step, record, actual)
			} else {
				require.False(t, found, "seed %d, step %d", seed, step)
				expected[key] = Record{Transaction: getKey(-step), ClockMs: clockMs, Position: wire.Position{Epoch: 3, Generation: random.Uint64()}, Outcome: byte(step % 3)}
				table.Insert(key, expected[key])
			}
			if step%3000 == 0 && clockMs > 600_000 {
				expiredBeforeMs = clockMs - 600_000
				table.Expire(expiredBeforeMs)
			}
			_, err = table.Maintain()
			require.NoError(t, err)
			require.LessOrEqual(t, environment.GetIndexBytes(), maxIndexBytes)
			if random.IntN(5000) == 0 {
				state := encodeTable(table)
				table.PrepareFlush()()
				filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{})
				table.Close()
				require.Zero(t, environment.GetIndexBytes())
				environment.FS = filesystem
				table = openTable(t, environment, state)
			}
		}
		table.Close()
	}
}

func TestFilesOutliveTheLastStateThatNamesThem(t *testing.T) {
	table := openTable(t, &Environment{FS: vfs.NewMem()}, nil)
	defer table.Close()
	fillTable(t, table, 7*mergeRecordCount)
	require.Len(t, table.runs, 3)
	require.Len(t, listFiles(t, table), 7)
	table.PrepareFlush()()
	require.Len(t, listFiles(t, table), 3)

	release := table.Pin()
	table.Expire(1 << 40)
	isFlushDue, err := table.Maintain()
	require.NoError(t, err)
	require.True(t, isFlushDue)
	table.PrepareFlush()()
	require.Len(t, listFiles(t, table), 3)
	release()
	require.Empty(t, listFiles(t, table))
}

func TestDamageIsNeitherAMissNorExported(t *testing.T) {
	environment := &Environment{FS: vfs.NewMem()}
	table := openTable(t, environment, nil)
	fillTable(t, table, mergeRecordCount)
	state, path, fileBytes := encodeTable(table), table.directory.getPath(1), int64(table.runs[0].getFileBytes())
	table.Close()
	environment.MaxIndexBytes = 1 << 20
	file, err := environment.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	flipBit := func(offset int64) {
		var data [1]byte
		_, err := file.ReadAt(data[:], offset)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{data[0] ^ 1}, offset)
		require.NoError(t, err)
	}
	for _, offset := range []int64{0, fileBytes / 2, fileBytes - 10} {
		flipBit(offset)
		table, errorCount := openTable(t, environment, state), 0
		for index := range mergeRecordCount {
			if _, found, err := table.Find(getKey(index)); !found {
				require.ErrorIs(t, err, segment.ErrCorrupt)
				errorCount++
			}
		}
		require.Positive(t, errorCount)
		require.ErrorIs(t, table.Export(new(bytes.Buffer), decodeTable(t, state)), segment.ErrCorrupt)
		table.Close()
		flipBit(offset)
	}
	require.NoError(t, file.Close())
	require.NoError(t, environment.FS.Remove(path))
	require.ErrorIs(t, decodeTable(t, state).Open(environment, shardPath), segment.ErrCorrupt)
}

// BenchmarkHotShard inserts new keys at 40,000 per second of shard clock. 30 million reach the steady state.
func BenchmarkHotShard(b *testing.B) {
	environment, table := &Environment{FS: vfs.Default, MaxIndexBytes: 1 << 30}, new(Table)
	require.NoError(b, table.Open(environment, b.TempDir()))
	defer table.Close()
	for index := 0; b.Loop(); index++ {
		key, clockMs := getKey(index), uint64(index/40)
		if _, found, err := table.Find(key); found || err != nil {
			b.Fatalf("key %d: found %t, error %v", index, found, err)
		}
		table.Insert(key, Record{ClockMs: clockMs, Position: wire.Position{Epoch: 1, Generation: clockMs}})
		if index%40_000 == 0 {
			table.Expire(clockMs - min(clockMs, 600_000))
			table.PrepareFlush()()
		}
		if _, err := table.Maintain(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(environment.GetIndexBytes())/(1<<20), "index-MiB")
	b.ReportMetric(float64(len(table.runs)), "runs")
}

func TestOpenAddsNoSecondCopyOnALowDisk(t *testing.T) {
	environment := &Environment{FS: vfs.NewMem()}
	table := openTable(t, environment, nil)
	fillTable(t, table, mergeRecordCount)
	state, source := encodeTable(table), table.runs[0]
	table.Close()
	for _, isDiskLow := range []bool{true, false} {
		environment.StoresRunsTwice, environment.IsDiskLow = true, func() bool { return isDiskLow }
		openTable(t, environment, state).Close()
		info, err := environment.FS.Stat(table.directory.getPath(source.number))
		require.NoError(t, err)
		require.Equal(t, isDiskLow, info.Size() == int64(source.getFileBytes()))
	}
}

func TestMemtablesOfManyShardsShareABudget(t *testing.T) {
	const tableCount, budgetRecordCount = 16, 5000
	environment := &Environment{FS: vfs.NewMem(), MaxIndexBytes: 1 << 20, MaxMemtableBytes: budgetRecordCount * memtableRecordBytes}
	tables, memtableCount, keyCount := make([]Table, tableCount), 0, mergeRecordCount-1
	for index := range tables {
		table := &tables[index]
		require.NoError(t, table.Open(environment, fmt.Sprint(shardPath, index)))
		fillTable(t, table, keyCount)
		memtableCount += table.GetMemtableCount()
	}
	require.Less(t, memtableCount, budgetRecordCount+tableCount*minMergeRecordCount)
	for index := range tables {
		for keyIndex := range keyCount {
			_, found, err := tables[index].Find(getKey(keyIndex))
			require.True(t, found, "table %d, key %d: %v", index, keyIndex, err)
		}
		tables[index].Close()
	}
	require.Zero(t, environment.memtableBytes.Load())
}
