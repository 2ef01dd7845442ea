package raftlog

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// openSystemLog returns a log on the real filesystem that has 3 entries, and the path of its only file.
func openSystemLog(t *testing.T) (log *Log, config Config, path string) {
	directory := t.TempDir()
	config = newTestConfig(nil, nil)
	config.Directory, config.MarkerPath, config.GetFileSize = filepath.Join(directory, "log"), filepath.Join(directory, "marker"), GetSystemFileSize
	log = openLog(t, config)
	writeEntries(t, log, 1, 3)
	return log, config, log.getPath(log.files[0].number, logSuffix)
}

func TestWriteAfterReplacementByACopySurvivesARestart(t *testing.T) {
	log, config, path := openSystemLog(t)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	// A file that is written directly is padded, so its copy can be long enough for the next frame.
	require.NoError(t, os.WriteFile(path+".copy", append(contents, make([]byte, 4096)...), 0o600))
	require.NoError(t, os.Rename(path+".copy", path))
	writeEntries(t, log, 1, 1)
	require.NoError(t, log.Close())
	requireEntryCount(t, openLog(t, config), 4)
}

// requireEntriesAfterCrash opens a copy of the directory of a running log.
func requireEntriesAfterCrash(t *testing.T, config Config, expectedCount int) *Log {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(filepath.Join(directory, "log"), os.DirFS(config.Directory)))
	config.Directory, config.MarkerPath = filepath.Join(directory, "log"), filepath.Join(directory, "marker")
	log := openLog(t, config)
	requireEntryCount(t, log, expectedCount)
	return log
}

func TestWriteAfterTruncationSurvivesCrash(t *testing.T) {
	for _, size := range []int64{0, 2000} {
		log, config, path := openSystemLog(t)
		writeEntries(t, log, 1, 2) // A direct write repeats the last block, which must not be the first.
		require.NoError(t, os.Truncate(path, size))
		writeEntries(t, log, 1, 1)
		requireEntriesAfterCrash(t, config, 6)
	}
}

// The truncation precedes the check before the write, or the check after the sync. Two batches share the frame.
func TestCallbacksFollowTheRepairOfATruncatedFile(t *testing.T) {
	for _, truncatingCall := range []int{1, 2} {
		log, config, path := openSystemLog(t)
		writeEntries(t, log, 1, 2)
		callCount := 0
		log.config.GetFileSize = func(checkedPath string) (int64, error) {
			if callCount++; callCount == truncatingCall {
				require.NoError(t, os.Truncate(path, 0))
			}
			return GetSystemFileSize(checkedPath)
		}
		var acknowledged []uint64
		for _, index := range []uint64{6, 7} {
			var batch Batch
			batch.AppendEntries(1, []*raftpb.Entry{newEntry(index, 1, "data")})
			log.Append(&batch, func(err error) {
				require.NoError(t, err)
				requireEntriesAfterCrash(t, config, 7)
				acknowledged = append(acknowledged, index)
			})
		}
		require.NoError(t, log.Sync())
		require.Equal(t, []uint64{6, 7}, acknowledged)
	}
}

func TestRepairOfOneGroupEvictsNoEntryOfAnother(t *testing.T) {
	log, config, path := openSystemLog(t)
	writeEntries(t, log, 2, 3)
	require.NoError(t, os.Truncate(path, 0))
	var batch Batch
	batch.AppendEntries(1, []*raftpb.Entry{newEntry(4, 1, strings.Repeat("x", 1000))})
	require.NoError(t, log.Write(&batch))
	entries, err := requireEntriesAfterCrash(t, config, 4).GetGroup(2).Entries(1, 4, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, 3)
}

func TestWriteFailsAfterTruncationOfEvictedEntries(t *testing.T) {
	log, _, path := openSystemLog(t)
	writeEntries(t, log, 1, 10)
	require.NoError(t, os.Truncate(path, 0))
	var batch Batch
	batch.Remove(2)
	var result error
	log.Append(&batch, func(err error) { result = err })
	require.ErrorIs(t, log.Sync(), ErrDamaged)
	require.ErrorIs(t, result, ErrDamaged)
}

func TestOlderCopyOfALogIsReplaced(t *testing.T) {
	renameCopy := func(path string, contents []byte) {
		require.NoError(t, os.WriteFile(path+".copy", contents, 0o600))
		require.NoError(t, os.Rename(path+".copy", path))
	}
	overwriteFile := func(path string, contents []byte) { require.NoError(t, os.WriteFile(path, contents, 0o600)) }
	for name, test := range map[string]struct {
		replaceFile             func(path string, contents []byte)
		countBefore, countAfter int // of the writes between the copy and the replacement, and between that and the poll
	}{
		"renamed over an idle file":  {renameCopy, 1, 0},
		"renamed over a sealed file": {renameCopy, 35, 0},
		"written into an idle file":  {overwriteFile, 1, 0},
		"written into a busy file":   {overwriteFile, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			log, config, path := openSystemLog(t)
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			writeEntries(t, log, 1, test.countBefore)
			require.NoError(t, log.RestoreMissingFiles())
			test.replaceFile(path, append(contents, make([]byte, 2*config.MaxFileBytes)...))
			writeEntries(t, log, 1, test.countAfter)
			require.NoError(t, log.RestoreMissingFiles())
			requireEntriesAfterCrash(t, config, 3+test.countBefore+test.countAfter)
		})
	}
}
