package raftlog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestObserveSyncReceivesEachSync(t *testing.T) {
	var syncCount, syncNanoseconds uint64
	config := newTestConfig(vfs.NewMem(), vfs.NewMem())
	config.ObserveSync = func(duration time.Duration) {
		syncCount, syncNanoseconds = syncCount+1, syncNanoseconds+uint64(duration)
	}
	log := openLog(t, config)
	writeEntries(t, log, 1, 3)
	require.Positive(t, syncCount)
	require.Equal(t, log.Stats().SyncCount, syncCount)
	require.Equal(t, log.Stats().SyncNanoseconds, syncNanoseconds)
}
