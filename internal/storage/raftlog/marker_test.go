package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestMarkerInFormerDirectoryDoesNotProveRestoredDisk(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	requireDiskState(t, Empty, fs, markerFS, func(log *Log) { writeEntries(t, log, 1, 1) })
	oldDisk := cloneSyncedData(fs)

	config := newTestConfig(fs, markerFS)
	config.MarkerPath = markerFS.PathJoin("/other", markerFS.PathBase(testMarkerPath))
	log := openLog(t, config)
	require.NoError(t, log.EnableMarker())
	writeEntries(t, log, 1, 5)
	require.NoError(t, log.Close())

	requireDiskState(t, PossiblyOld, oldDisk, markerFS, nil)
}

func TestLogOpensWhileTheMarkerPathWaitsForSpace(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		fs, spaceFreed := vfs.NewMem(), make(chan struct{})
		config := newTestConfig(fs, vfs.NewMem())
		config.ManualSync, config.FS = false, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && fs.PathBase(operation.Path) == markerRecordFileName+".tmp" {
				<-spaceFreed
			}
			return nil
		}))
		log := openLog(t, config)
		writeEntries(t, log, 1, 1)
		marker, err := log.readMarker()
		assert.NoError(t, err)
		assert.Zero(t, marker, "a later run could not erase this marker")
		close(spaceFreed)
		require.NoError(t, log.Close())
		marker, err = log.readMarker()
		require.NoError(t, err)
		require.Equal(t, log.lastFrame, marker)
		record, err := readOptionalFile(fs, fs.PathJoin(config.Directory, markerRecordFileName))
		require.NoError(t, err)
		require.Equal(t, config.MarkerPath, decodeMarkerRecord(record).Marker.Path)
	})
}

func TestMarkerDoesNotProveReattachedVolume(t *testing.T) {
	config := newTestConfig(vfs.NewMem(), vfs.NewMem())
	for _, run := range []struct {
		attachmentID string
		expected     DiskState
	}{{"", Empty}, {"7", Current}, {"7", Current}, {"8", PossiblyOld}, {"8", Current}} {
		config.AttachmentID = run.attachmentID
		log := openLog(t, config)
		require.Equal(t, run.expected, log.GetDiskState(), "attachment %q", run.attachmentID)
		require.NoError(t, log.EnableMarker())
		writeEntries(t, log, 1, 1)
		require.NoError(t, log.Close())
	}
}

func TestSoleCopyRefusesRollbackThatMarkerProves(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	requireDiskState(t, Empty, fs, markerFS, func(log *Log) { writeEntries(t, log, 1, 1) })
	config := newTestConfig(cloneSyncedData(fs), markerFS)
	config.IsSoleCopy = true
	requireDiskState(t, Current, fs, markerFS, func(log *Log) { writeEntries(t, log, 1, 1) })
	for range 2 {
		_, err := Open(config)
		require.ErrorIs(t, err, ErrRolledBack)
		require.ErrorContains(t, err, testMarkerPath)
	}
	require.NoError(t, markerFS.Remove(testMarkerPath))
	require.Equal(t, PossiblyOld, openLog(t, config).GetDiskState())
}
