package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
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

func TestWriteAfterTruncationIsRefused(t *testing.T) {
	log, _, path := openSystemLog(t)
	require.NoError(t, os.Truncate(path, 0))
	var batch Batch
	batch.Remove(2)
	var violation error
	if log.Write(&batch) == nil {
		violation = errors.New("a write into a file without a header was acknowledged")
	}
	knownbug.ExpectFailure(t, "vguards-2", violation)
}

func TestOlderCopyOfAnIdleLogIsReplaced(t *testing.T) {
	log, _, path := openSystemLog(t)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	writeEntries(t, log, 1, 1)
	require.NoError(t, os.WriteFile(path+".copy", append(contents, make([]byte, 4096)...), 0o600))
	require.NoError(t, os.Rename(path+".copy", path))
	require.NoError(t, log.RestoreMissingFiles())
	knownbug.ExpectFailure(t, "last2-2", log.verifyStoredFile(log.findDurableRange(0)))
}
