package raftlog

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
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
		pinningCount = len(log.ListPinningGroups(config.RetentionBytes))
		require.LessOrEqual(t, pinningCount-previousCount, groupCount/4, "after %d bytes", writtenBytes)
		if log.Stats().RetainedBytes < config.RetentionBytes*3/4 {
			require.Zero(t, pinningCount, "after %d bytes", writtenBytes)
		}
	}
	require.Equal(t, groupCount, pinningCount)
}

func TestRequestedRetentionIsClamped(t *testing.T) {
	const group = 0 // Its pinning distance is the whole retention.
	config := newTestConfig(vfs.NewMem(), nil)
	log := openLog(t, config)
	writeEntries(t, log, group, int(2*config.RetentionBytes/1000))
	lastIndex, _ := log.GetGroup(group).LastIndex()
	for requestedBytes, expectedBytes := range map[int64]int64{
		0: config.RetentionBytes / 4, config.RetentionBytes / 2: config.RetentionBytes / 2, math.MaxInt64: config.RetentionBytes,
	} {
		pinning := log.ListPinningGroups(requestedBytes)
		require.Len(t, pinning, 1)
		require.InEpsilon(t, expectedBytes/1100, lastIndex-pinning[0].Index, 0.1, "requested %d bytes", requestedBytes)
	}
}

func TestLowDiskReleasesFilesBehindAGroupThatCannotTruncate(t *testing.T) {
	config := newTestConfig(vfs.NewMem(), nil)
	config.MaxFileBytes, config.RetentionBytes, config.IsDiskLow = 16<<20, 512<<20, func() bool { return true }
	log, data := openLog(t, config), strings.Repeat("v", 1<<20)
	for index := uint64(1); index <= 120; index++ {
		var batch Batch
		entries := []*raftpb.Entry{newEntry(index, 1, data)}
		if index <= 5 {
			batch.AppendEntries(1, entries)
		}
		batch.AppendEntries(2, entries)
		batch.Truncate(2, index)
		require.NoError(t, log.Write(&batch))
	}
	require.Less(t, log.Stats().RetainedBytes, int64(100<<20))
	requireEntryCount(t, log, 5)
}
