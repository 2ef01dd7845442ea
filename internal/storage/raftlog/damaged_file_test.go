package raftlog

import (
	"fmt"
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
