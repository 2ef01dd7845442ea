package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestGroupsThatStartTogetherBecomePinningGradually(t *testing.T) {
	const groupCount = 20
	fs := vfs.NewMem()
	config := newTestConfig(fs, fs)
	config.RetentionBytes = 1 << 20
	log := openLog(t, config)
	pinningCount := 0
	for writtenBytes := int64(0); writtenBytes < config.RetentionBytes; writtenBytes += groupCount * 1000 {
		for index := range GroupID(groupCount) {
			writeEntries(t, log, 1+64*index, 1)
		}
		previousCount := pinningCount
		pinningCount = len(log.ListPinningGroups())
		require.LessOrEqual(t, pinningCount-previousCount, groupCount/4, "after %d bytes", writtenBytes)
		if log.Stats().RetainedBytes < config.RetentionBytes*3/4 {
			require.Zero(t, pinningCount, "after %d bytes", writtenBytes)
		}
	}
	require.Equal(t, groupCount, pinningCount)
}
