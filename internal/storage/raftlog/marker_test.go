package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
