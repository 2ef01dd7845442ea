package raftlog

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestSoleCopyRefusesRollbackWithoutMarker(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	requireDiskState(t, Empty, fs, markerFS, func(log *Log) { writeEntries(t, log, 1, 1) })
	config := newTestConfig(cloneSyncedData(fs), vfs.NewMem())
	config.IsSoleCopy = true
	requireDiskState(t, Current, fs, markerFS, func(log *Log) { writeEntries(t, log, 1, 1) })
	var violation error
	log, err := Open(config)
	if !errors.Is(err, ErrRolledBack) {
		require.NoError(t, err)
		require.NoError(t, log.Close())
		violation = errors.New("the only copy of a log opens without its last synced entry")
	}
	knownbug.ExpectFailure(t, "K2", violation)
}
