package raftlog

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRetiredFilesTakeTruncatedEntriesWithThem(t *testing.T) {
	// The counts leave the log at different points of a file, with and without free files and a recycled successor.
	for entryCount := 5; entryCount < 400; entryCount += 13 {
		fs := vfs.NewMem()
		config := newTestConfig(fs, fs)
		log := openLog(t, config)
		hasEntryData := func() (found bool) {
			names, err := fs.List(config.Directory)
			require.NoError(t, err)
			for _, name := range names {
				file, err := fs.Open(fs.PathJoin(config.Directory, name))
				require.NoError(t, err)
				data, err := io.ReadAll(file)
				require.NoError(t, err)
				require.NoError(t, file.Close())
				found = found || bytes.Contains(data, fmt.Appendf(nil, "%0100d", 0))
			}
			return found
		}
		truncateGroups := func() {
			var batch Batch
			for _, pinning := range log.ListPinningGroups(config.RetentionBytes) {
				batch.Truncate(pinning.Group, pinning.Index)
			}
			require.NoError(t, log.Write(&batch))
		}
		for range entryCount {
			writeEntries(t, log, 1, 1)
			truncateGroups()
		}
		for range 2 {
			retirement, err := log.RetireFiles()
			require.NoError(t, err)
			log.RequestTruncation(retirement, Retirement{})
			truncateGroups()
			require.True(t, log.IsReleased(retirement))
		}
		require.False(t, hasEntryData(), "after %d entries", entryCount)
		writeEntries(t, log, 1, 1)
		require.True(t, hasEntryData())
		require.NoError(t, log.Close())
		require.Len(t, readModel(t, openLog(t, config)).groups[1].entries, 1)
	}
}
