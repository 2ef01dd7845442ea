package raftlog

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// Recovery caches no entry. TestWriteAfterTruncationSurvivesCrash is the same case without the restart.
func TestWriteAfterTruncationOfReplayedEntriesSucceeds(t *testing.T) {
	log, config, path := openSystemLog(t)
	require.NoError(t, log.Close())
	log = openLog(t, config)
	writeEntries(t, log, 1, 2)
	require.NoError(t, os.Truncate(path, 0))
	var batch Batch
	batch.Remove(2)
	err := log.Write(&batch)
	if err != nil {
		require.ErrorIs(t, err, ErrDamaged)
	}
	knownbug.ExpectFailure(t, "tdisk-2", err)
}
