package raftlog

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

func TestGroupImplementsStorageSemantics(t *testing.T) {
	log := openLog(t, newTestConfig(vfs.NewMem(), nil))
	memory := raft.NewMemoryStorage()
	writeEntries(t, log, 1, 30)
	group := log.GetGroup(1)
	entries, err := group.Entries(1, 31, math.MaxUint64)
	require.NoError(t, err)
	require.NoError(t, memory.Append(entries))
	require.NoError(t, memory.Compact(5))
	var batch Batch
	batch.Truncate(1, 5)
	batch.Truncate(1, 3)
	require.NoError(t, log.Write(&batch))

	for low := range uint64(33) {
		expectedTerm, expectedErr := memory.Term(low)
		actualTerm, actualErr := group.Term(low)
		require.Equal(t, []any{expectedTerm, expectedErr}, []any{actualTerm, actualErr})
		for high := low + 1; high <= 31; high++ {
			for _, maxBytes := range []uint64{0, 3500, math.MaxUint64} {
				expected, expectedErr := memory.Entries(low, high, maxBytes)
				actual, actualErr := group.Entries(low, high, maxBytes)
				require.Equal(t, expectedErr, actualErr)
				require.True(t, slices.EqualFunc(expected, actual, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }))
			}
		}
	}
	_, err = group.Entries(30, 32, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrUnavailable)
}

func TestOneFsyncCompletesBatchesInOrder(t *testing.T) {
	log := openLog(t, newTestConfig(vfs.NewMem(), nil))
	var completed []GroupID
	var batch Batch
	for id := range GroupID(3) {
		batch.SetMetadata(id, []byte("metadata"))
		log.Append(&batch, func(err error) {
			require.NoError(t, err)
			marker, err := log.readMarker()
			require.NoError(t, err)
			require.EqualValues(t, 1, marker.header.sequence)
			completed = append(completed, id)
		})
		require.True(t, batch.IsEmpty())
	}
	require.Empty(t, completed)
	require.NoError(t, log.Sync())
	require.NoError(t, log.Sync())
	require.Equal(t, []GroupID{0, 1, 2}, completed)
	require.EqualValues(t, 1, log.Stats().SyncCount)
}

func TestInvalidBatchIsNeverWritten(t *testing.T) {
	for expected, addChange := range map[string]func(*Batch){
		"entry index 5 is outside [1, 4]":         func(batch *Batch) { batch.AppendEntries(1, []*raftpb.Entry{newEntry(5, 1, "")}) },
		"truncation index 4 exceeds last index 3": func(batch *Batch) { batch.Truncate(1, 4) },
		"actual index 18446744073709551615":       func(batch *Batch) { batch.Reset(1, math.MaxUint64, 1) },
	} {
		config := newTestConfig(vfs.NewMem(), nil)
		log := openLog(t, config)
		writeEntries(t, log, 1, 3)
		before := readModel(t, log)
		var batch Batch
		batch.SetNodeMetadata([]byte("metadata"))
		addChange(&batch)
		require.ErrorContains(t, log.Write(&batch), expected)
		require.Error(t, log.Close())
		require.True(t, readModel(t, openLog(t, config)).isEqual(before))
	}
}

func TestDirectoryLockAndClose(t *testing.T) {
	config := newTestConfig(vfs.NewMem(), nil)
	log := openLog(t, config)
	_, err := Open(config)
	require.Error(t, err)

	var batch Batch
	batch.SetNodeMetadata([]byte("deferred"))
	log.Append(&batch, nil)
	require.NoError(t, log.Close())
	results := make(chan error)
	log.Append(&batch, func(err error) { results <- err })
	require.ErrorIs(t, <-results, ErrClosed)
	require.ErrorIs(t, log.Write(&batch), ErrClosed)
	require.Equal(t, "deferred", string(openLog(t, config).GetNodeMetadata()))
}

func TestDiskUseStaysBounded(t *testing.T) {
	fs := vfs.NewMem()
	config := newTestConfig(fs, fs)
	log := openLog(t, config)
	// Group 1 is idle and never truncated. Group 2 is truncated only when it pins files.
	writeEntries(t, log, 1, 1)
	for range 2000 {
		writeEntries(t, log, 2, 1)
		var batch Batch
		for _, pinning := range log.ListPinningGroups(config.RetentionBytes) {
			if pinning.Group == 2 {
				last, _ := log.GetGroup(2).LastIndex()
				require.InDelta(t, config.RetentionBytes/1100, last-pinning.Index, 10)
				batch.Truncate(2, last)
			}
		}
		require.NoError(t, log.Write(&batch))
		require.Less(t, log.Stats().RetainedBytes, config.RetentionBytes+2*config.MaxFileBytes)
	}
	stats := log.Stats()
	require.Greater(t, stats.RecycledFiles, uint64(40))
	require.Less(t, stats.RewrittenBytes, stats.WrittenBytes/20)
	require.LessOrEqual(t, len(log.GetGroup(2).cached), 8)
	require.NoError(t, log.Close())
	require.Len(t, readModel(t, openLog(t, config)).groups[1].entries, 1)
}

func TestFileCapacityFollowsLoad(t *testing.T) {
	config := newTestConfig(vfs.NewMem(), nil)
	config.MaxFileBytes = 8 * minFileBytes
	log := openLog(t, config)
	writeFrames := func(count, frameBytes int) (capacity int64) {
		for range count {
			var batch Batch
			batch.SetMetadata(1, make([]byte, frameBytes))
			require.NoError(t, log.Write(&batch))
		}
		return log.files[len(log.files)-1].capacity
	}
	require.EqualValues(t, minFileBytes, writeFrames(100, 10))
	require.Len(t, listLogFiles(t, config.FS), 1)
	require.Equal(t, config.MaxFileBytes/4, writeFrames(100, 10000))
	for range 16 { // Live entries make the log long.
		writeEntries(t, log, 2, int(config.MaxFileBytes/1000))
	}
	require.Equal(t, config.MaxFileBytes, writeFrames(500, 10000))
	require.EqualValues(t, minFileBytes, writeFrames(90000, 1))
}

// TestConcurrentGroups reads old entries while files are rewritten and recycled.
func TestConcurrentGroups(t *testing.T) {
	config := newTestConfig(vfs.NewMem(), nil)
	config.ManualSync = false
	log := openLog(t, config)
	buildData := func(id GroupID, index uint64) string { return strings.Repeat(fmt.Sprint(id, index), int(index%50)) }
	var workers errgroup.Group
	for id := range GroupID(8) {
		workers.Go(func() error {
			group, results := log.GetGroup(id), make(chan error, 1)
			var batch Batch
			for index := uint64(1); index <= 10+300*uint64(id); index++ {
				batch.AppendEntries(id, []*raftpb.Entry{newEntry(index, 1, buildData(id, index))})
				batch.Truncate(id, max(index, 20)-20)
				log.Append(&batch, func(err error) { results <- err })
				first, _ := group.FirstIndex()
				entries, err := group.Entries(first, index+1, math.MaxUint64)
				if err != nil {
					return err
				}
				for _, entry := range entries {
					if expected := buildData(id, entry.GetIndex()); string(entry.Data) != expected {
						return fmt.Errorf("group %d, entry %d: expected %q, actual %q", id, entry.GetIndex(), expected, entry.Data)
					}
				}
				if err := <-results; err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	expected := readModel(t, log)
	require.NoError(t, log.Close())
	require.True(t, readModel(t, openLog(t, config)).isEqual(expected))
}

func TestRewriteKeepsConcurrentChanges(t *testing.T) {
	for name, index := range map[string]uint64{"append": 3, "overwrite": 2} {
		t.Run(name, func(t *testing.T) {
			var duringRead func()
			config := newTestConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if run := duringRead; run != nil && operation.Kind == errorfs.OpFileReadAt {
					duringRead = nil
					run()
				}
				return nil
			})), nil)
			log := openLog(t, config)
			writeEntries(t, log, 1, 2)
			writeEntries(t, log, 2, 100)
			duringRead = func() {
				var batch Batch
				batch.AppendEntries(1, []*raftpb.Entry{newEntry(index, 2, name)})
				log.Append(&batch, nil)
			}
			var batch Batch
			batch.Remove(2)
			require.NoError(t, log.Write(&batch))
			require.Nil(t, duringRead)
			require.Equal(t, name == "append", log.Stats().RewrittenBytes > 0)
			require.NoError(t, log.Sync())
			require.Equal(t, 1, log.Stats().FileCount)
			require.NoError(t, log.Close())

			entries := readModel(t, openLog(t, config)).groups[1].entries
			require.Len(t, entries, int(index))
			require.Equal(t, modelEntry{2, name}, entries[index-1])
		})
	}
}

func TestReadersNeverSeeHalfOfARewrite(t *testing.T) {
	const entryCount = 100
	log := openLog(t, newTestConfig(vfs.NewMem(), nil))
	writeEntries(t, log, 1, entryCount)
	group := log.GetGroup(1)
	entries, err := group.Entries(1, entryCount+1, 1<<30)
	require.NoError(t, err)

	var isFinished atomic.Bool
	go func() {
		defer isFinished.Store(true)
		for range 50 {
			var batch Batch
			batch.AppendEntries(1, entries)
			log.Append(&batch, nil)
		}
	}()
	lowestLastIndex := uint64(entryCount)
	for !isFinished.Load() {
		lastIndex, _ := group.LastIndex()
		lowestLastIndex = min(lowestLastIndex, lastIndex)
	}
	require.EqualValues(t, entryCount, lowestLastIndex)
}

func TestLargeGroupIsCopiedForwardOnlyInAnOverdueLog(t *testing.T) {
	fs := vfs.NewMem()
	config := newTestConfig(fs, fs)
	config.MaxFileBytes, config.RetentionBytes = 4<<20, 40<<20
	log := openLog(t, config)
	// Group 1 has more than maxRewriteBytes and is never truncated. Group 2 only lengthens the log.
	writeEntries(t, log, 1, 4400)
	for log.Stats().RewrittenBytes == 0 {
		require.Less(t, log.Stats().WrittenBytes, uint64(4*config.RetentionBytes))
		writeEntries(t, log, 2, 1000)
		last, _ := log.GetGroup(2).LastIndex()
		var batch Batch
		batch.Truncate(2, last)
		require.NoError(t, log.Write(&batch))
	}
	require.Greater(t, log.Stats().WrittenBytes, uint64(overdueRetentionFactor*config.RetentionBytes))
	require.NoError(t, log.Close())
}

func TestGroupWithManyEvictedEntriesIsNotCopiedForward(t *testing.T) {
	for entryCount, isCopied := range map[int]bool{maxRewriteReadCount: true, maxRewriteReadCount + 1: false} {
		fs := vfs.NewMem()
		config := newTestConfig(fs, fs)
		config.MaxFileBytes, config.RetentionBytes = 1<<20, 40<<20
		log := openLog(t, config)
		writeEntries(t, log, 1, entryCount)
		for log.Stats().WrittenBytes < 8<<20 {
			writeEntries(t, log, 2, 500)
			last, _ := log.GetGroup(2).LastIndex()
			var batch Batch
			batch.Truncate(2, last)
			require.NoError(t, log.Write(&batch))
		}
		require.Equal(t, isCopied, log.Stats().RewrittenBytes > 0, "%d entries", entryCount)
	}
}
