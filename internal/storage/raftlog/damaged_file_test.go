package raftlog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func flipFileBit(t *testing.T, fs *vfs.MemFS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	require.NoError(t, writeDurably(file, []byte{data[0] ^ 1}, offset))
	require.NoError(t, file.Close())
}

func TestScrubReleasesAFileWhoseLiveEntriesAreIntact(t *testing.T) {
	// The counts cover a damaged file that is sealed, active, or prepared as the next.
	for entryCount := 1; entryCount < 100; entryCount += 7 {
		for fileIndex := range 4 {
			for _, offset := range []int64{20, fileHeaderBytes + 10} {
				t.Run(fmt.Sprint(entryCount, fileIndex, offset), func(t *testing.T) {
					fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
					log := openLog(t, newTestConfig(fs, markerFS))
					var batch Batch
					batch.SetHardState(1, &raftpb.HardState{Term: new(uint64(7)), Vote: new(uint64(3))})
					require.NoError(t, log.Write(&batch))
					writeEntries(t, log, 1, entryCount)
					fileCount := len(log.files)
					if log.nextFile != nil {
						fileCount++
					}
					flipFileBit(t, fs, log.getPath(uint64(1+fileIndex%fileCount), logSuffix), offset)
					require.NoError(t, verifyAllFiles(log))
					writeEntries(t, log, 1, 5)
					requireDiskState(t, Current, cloneSyncedData(fs), markerFS, func(log *Log) {
						requireEntryCount(t, log, entryCount+5)
						require.EqualValues(t, 3, log.GetGroup(1).GetHardState().GetVote())
					})
				})
			}
		}
	}
}

func writeSoleCopy(t *testing.T, fs, markerFS vfs.FS, write func(*Log)) {
	config := newTestConfig(fs, markerFS)
	config.IsSoleCopy = true
	log := openLog(t, config)
	write(log)
	require.NoError(t, log.Close())
}

// newDamagedLog returns a closed log with a flipped bit at offset in its first file.
func newDamagedLog(t *testing.T, entryCount int, truncatedIndex uint64, offset int64) (fs, markerFS *vfs.MemFS) {
	fs, markerFS = vfs.NewMem(), vfs.NewMem()
	var path string
	writeSoleCopy(t, fs, markerFS, func(log *Log) {
		writeEntries(t, log, 1, entryCount)
		var batch Batch
		batch.Truncate(1, truncatedIndex)
		require.NoError(t, log.Write(&batch))
		path = log.getPath(1, logSuffix)
	})
	flipFileBit(t, fs, path, offset)
	return fs, markerFS
}

func TestSoleCopyOpensWithDamageInATruncatedEntry(t *testing.T) {
	fs, markerFS := newDamagedLog(t, 5, 4, 500)
	for range 2 {
		requireDiskState(t, Current, fs, markerFS, func(log *Log) {
			entries, err := log.GetGroup(1).Entries(5, 6, 0)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintf("%01000d", 5), string(entries[0].Data))
			number, err := log.VerifyFile(1)
			require.NoError(t, err)
			require.Greater(t, number, uint64(1))
		})
	}
}

func TestLogOpensWithDamageInATruncatedEntry(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	var path string
	requireDiskState(t, Empty, fs, markerFS, func(log *Log) {
		writeEntries(t, log, 1, 5)
		var batch Batch
		batch.Truncate(1, 4)
		require.NoError(t, log.Write(&batch))
		path = log.getPath(1, logSuffix)
	})
	flipFileBit(t, fs, path, 500)
	log, err := Open(newTestConfig(fs, markerFS))
	if err == nil {
		require.NoError(t, log.Close())
	}
	knownbug.ExpectFailure(t, "K21", err)
}

func TestLogOpensWithDamageInTheRecordHeaderOfATruncatedEntry(t *testing.T) {
	fs, markerFS := newDamagedLog(t, 5, 4, fileHeaderBytes+frameHeaderBytes+1)
	log, err := Open(newTestConfig(fs, markerFS))
	if err == nil {
		require.NoError(t, log.Close())
	}
	knownbug.ExpectFailure(t, "K21", err)
}

// A reboot has erased the marker. The closing frame is omitted, since its damage passes for a torn write.
func TestBitFlipBesideTruncatedEntriesChangesNoState(t *testing.T) {
	const truncatedBytes = 100
	describeState := func(log *Log) string {
		group := log.GetGroup(1)
		entries, err := group.Entries(group.baseIndex+1, group.getLastIndex()+1, 1<<20)
		require.NoError(t, err)
		return fmt.Sprint(log.ListGroups(), string(log.GetNodeMetadata()), group.baseIndex, group.baseTerm, entries, group.GetHardState(), string(group.GetMetadata()))
	}
	openCount := 0
	for offset, endOffset := int64(fileHeaderBytes), int64(fileHeaderBytes+1); offset < endOffset; offset++ {
		fs := vfs.NewMem()
		var path, expected string
		writeSoleCopy(t, fs, vfs.NewMem(), func(log *Log) {
			var batch Batch
			batch.AppendEntries(1, []*raftpb.Entry{newEntry(1, 2, strings.Repeat("x", truncatedBytes))})
			batch.SetHardState(1, &raftpb.HardState{Term: new(uint64(7)), Vote: new(uint64(3))})
			batch.SetMetadata(1, []byte("group"))
			batch.SetNodeMetadata([]byte("node"))
			require.NoError(t, log.Write(&batch))
			batch.AppendEntries(1, []*raftpb.Entry{newEntry(2, 2, "live")})
			batch.Truncate(1, 1)
			require.NoError(t, log.Write(&batch))
			path, expected, endOffset = log.getPath(1, logSuffix), describeState(log), log.files[0].getOffset(log.durablePosition)
		})
		flipFileBit(t, fs, path, offset)
		config := newTestConfig(fs, vfs.NewMem())
		for range 2 {
			log, err := Open(config)
			if err != nil {
				require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
				continue
			}
			openCount++
			require.Equal(t, expected, describeState(log), "offset %d", offset)
			require.Equal(t, PossiblyOld, log.GetDiskState())
			require.NoError(t, log.Close())
		}
	}
	require.GreaterOrEqual(t, openCount, 2*truncatedBytes)
}

func TestLogWhoseDamagedFileCannotBeReleasedDoesNotOpen(t *testing.T) {
	fs, markerFS := newDamagedLog(t, int(newTestConfig(nil, nil).RetentionBytes/1000)+50, 2, 500)
	// This start reads the file's index, which the scrub then deletes.
	log := openLog(t, newTestConfig(fs, markerFS))
	_, err := log.VerifyFile(1)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorIs(t, log.Close(), ErrDamaged)
	_, err = Open(newTestConfig(fs, markerFS))
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorContains(t, err, "release file 1")
}
