package raftlog

import (
	"math"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func verifyAllFiles(log *Log) (err error) {
	for number := uint64(0); ; {
		number, err = log.VerifyFile(number + 1)
		if number == 0 || err != nil {
			return err
		}
	}
}

func requireEntryCount(t *testing.T, log *Log, expected int) {
	lastIndex, _ := log.GetGroup(1).LastIndex()
	entries, err := log.GetGroup(1).Entries(1, lastIndex+1, math.MaxUint64)
	require.NoError(t, err)
	require.Len(t, entries, expected)
}

func removeLogFiles(t *testing.T, fs vfs.FS) {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, logSuffix) {
			require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
		}
	}
}

func TestScrubRestoresDeletedFiles(t *testing.T) {
	// The counts cover a log with and without a prepared next file.
	for entryCount := 70; entryCount < 100; entryCount += 7 {
		fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
		log := openLog(t, newTestConfig(fs, markerFS))
		writeEntries(t, log, 1, entryCount)
		removeLogFiles(t, fs)
		require.NoError(t, verifyAllFiles(log))
		writeEntries(t, log, 1, 40)
		requireDiskState(t, Current, cloneSyncedData(fs), markerFS, func(log *Log) { requireEntryCount(t, log, entryCount+40) })
	}
}

func TestReleaseOfDeletedFileDoesNotFailLog(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, newTestConfig(fs, vfs.NewMem()))
	writeEntries(t, log, 1, 100)
	removeLogFiles(t, fs)
	var batch Batch
	batch.Remove(1)
	require.NoError(t, log.Write(&batch))
	require.Equal(t, 1, log.Stats().FileCount)
}

func TestScrubReportsDeletedDirectoryAsDamage(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, newTestConfig(fs, vfs.NewMem()))
	writeEntries(t, log, 1, 3)
	require.NoError(t, fs.RemoveAll(testDirectory))
	require.ErrorIs(t, verifyAllFiles(log), ErrDamaged)
}

// badSectorFS fails reads of badPath through new handles, until that file is replaced. Older handles stand for the page cache.
type badSectorFS struct {
	vfs.FS
	badPath string
}

func (fs *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	var isBad atomic.Bool
	isBad.Store(path == fs.badPath)
	isRead := func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileReadAt }
	return errorfs.Wrap(fs.FS, injectWhen(&isBad, syscall.EIO, isRead)).Open(path, options...)
}

func (fs *badSectorFS) Rename(oldPath, newPath string) error {
	if newPath == fs.badPath {
		fs.badPath = ""
	}
	return fs.FS.Rename(oldPath, newPath)
}

func TestScrubReplacesFileThatIsDamagedBelowPageCache(t *testing.T) {
	fs, markerFS := &badSectorFS{FS: vfs.NewMem()}, vfs.NewMem()
	requireDiskState(t, Empty, fs, markerFS, func(log *Log) {
		writeEntries(t, log, 1, 100)
		fs.badPath = log.getPath(2, logSuffix)
		require.NoError(t, verifyAllFiles(log))
		require.Empty(t, fs.badPath, "the damaged file is still in use")
	})
	requireDiskState(t, Current, fs, markerFS, func(log *Log) { requireEntryCount(t, log, 100) })
}

func TestUnreadableDirectoryOrInodeIsDamage(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	requireDiskState(t, Empty, fs, markerFS, func(log *Log) { writeEntries(t, log, 1, 3) })
	var isEnabled atomic.Bool
	isEnabled.Store(true)
	for _, isFailing := range []func(errorfs.Op) bool{
		func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpList },
		func(operation errorfs.Op) bool { return strings.HasSuffix(operation.Path, logSuffix) },
	} {
		_, err := Open(newTestConfig(errorfs.Wrap(fs, injectWhen(&isEnabled, syscall.EIO, isFailing)), markerFS))
		require.ErrorIs(t, err, ErrDamaged)
	}
}
