package raftlog

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
)

func TestWriteAfterFileRemovalSurvivesCrash(t *testing.T) {
	rotateFiles := func(t *testing.T, fs vfs.FS) {
		for _, path := range listLogFiles(t, fs) {
			require.NoError(t, fs.Rename(path, path+".1"))
			file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
	}
	for name, removeFiles := range map[string]func(*testing.T, vfs.FS){"deletion": removeLogFiles, "rotation": rotateFiles} {
		t.Run(name, func(t *testing.T) {
			// The counts cover a prepared next file, a sealing frame and the first frame of a file.
			for entryCount := 40; entryCount < 75; entryCount++ {
				fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
				log := openLog(t, newTestConfig(fs, markerFS))
				writeEntries(t, log, 1, entryCount)
				removeFiles(t, fs)
				require.NoError(t, fsync.SyncDirectory(fs, testDirectory))
				writeEntries(t, log, 1, 1)
				requireDiskState(t, Current, cloneSyncedData(fs), markerFS, func(log *Log) { requireEntryCount(t, log, entryCount+1) })
			}
		})
	}
}

func TestWriteAfterRemovalOfNextFileSurvivesCrash(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	log, entryCount := openLog(t, newTestConfig(fs, markerFS)), 0
	for ; log.nextFile == nil; entryCount++ {
		writeEntries(t, log, 1, 1)
	}
	require.NoError(t, fs.Remove(log.getPath(log.nextFile.number, logSuffix)))
	require.NoError(t, fsync.SyncDirectory(fs, testDirectory))
	for ; !log.lastFrame.header.sealed; entryCount++ {
		writeEntries(t, log, 1, 1)
	}
	requireDiskState(t, Current, cloneSyncedData(fs), markerFS, func(log *Log) { requireEntryCount(t, log, entryCount) })
}

func TestWriteFailsAfterDirectoryRemoval(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, newTestConfig(fs, vfs.NewMem()))
	writeEntries(t, log, 1, 3)
	require.NoError(t, fs.RemoveAll(testDirectory))
	var batch Batch
	batch.Remove(1)
	require.ErrorIs(t, log.Write(&batch), ErrDamaged)
}

func TestRemovedOldFileIsRestoredWithoutWrite(t *testing.T) {
	for name, restore := range map[string]func(*Log) error{"Close": (*Log).Close, "RestoreMissingFiles": (*Log).RestoreMissingFiles} {
		t.Run(name, func(t *testing.T) {
			fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
			log := openLog(t, newTestConfig(fs, markerFS))
			writeEntries(t, log, 1, 100)
			require.NoError(t, fs.Remove(listLogFiles(t, fs)[0]))
			require.NoError(t, fsync.SyncDirectory(fs, testDirectory))
			require.NoError(t, restore(log))
			requireDiskState(t, Current, cloneSyncedData(fs), markerFS, func(log *Log) { requireEntryCount(t, log, 100) })
		})
	}
}

func TestRestorationOverlapsWithMaintenance(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	config := newTestConfig(fs, markerFS)
	config.ManualSync = false
	log := openLog(t, config)
	var writers sync.WaitGroup
	writers.Go(func() {
		for range 20 {
			writeEntries(t, log, 2, 50)
			var batch Batch
			batch.Remove(2)
			require.NoError(t, log.Write(&batch))
		}
	})
	for index := range 200 {
		writeEntries(t, log, 1, 1)
		log.mutex.Lock()
		number := log.files[len(log.files)-1].number
		log.mutex.Unlock()
		require.NoError(t, fs.RemoveAll(log.getPath(number, logSuffix)), "write %d", index)
	}
	writers.Wait()
	require.NoError(t, log.Close())
	requireDiskState(t, Current, fs, markerFS, func(log *Log) { requireEntryCount(t, log, 200) })
}
