package server

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestEraserForcesTheTruncationOfARewrittenEntry(t *testing.T) {
	// isErased runs the eraser for ten minutes. A member of the idle group is absent, so that group truncates only when forced.
	isErased := func(t *testing.T, busyEntryCount uint64) bool {
		const idleGroup, busyGroup, period = 1, 2, 5 * time.Second
		filesystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
		config := raftlog.Config{FS: filesystem, Directory: "/log", MarkerFS: filesystem, MarkerPath: "/marker", Logger: logger,
			CacheBytes: 8 << 10, MaxFileBytes: 32 << 10, RetentionBytes: 1 << 20, ManualSync: true}
		log, err := raftlog.Open(config)
		require.NoError(t, err)
		defer func() { require.NoError(t, log.Close()) }()
		appendEntry := func(group raftlog.GroupID, index uint64) {
			var batch raftlog.Batch
			batch.AppendEntries(group, []*raftpb.Entry{{Index: new(index), Term: new(uint64(1)), Data: make([]byte, 1000)}})
			if group == busyGroup {
				batch.Truncate(group, index)
			}
			require.NoError(t, log.Write(&batch))
		}
		appendEntry(idleGroup, 1)
		runStep, busyIndex := (&eraser{node: &node{log: log, logger: logger}}).newLogEraser(), uint64(0)
		for range 10 * time.Minute / period {
			runStep(period)
			for _, pinning := range log.ListPinningGroups(config.RetentionBytes) {
				if pinning.Group == idleGroup && pinning.ForcedIndex > 0 {
					return true
				}
			}
			for range busyEntryCount {
				busyIndex++
				appendEntry(busyGroup, busyIndex)
			}
			time.Sleep(period)
		}
		return false
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		require.True(t, isErased(t, 0))
		var violation error
		if !isErased(t, 10) {
			violation = fmt.Errorf("beside the writes of another group, no truncation is forced in ten minutes, expected one after %s", minAbsenceTimeout)
		}
		knownbug.ExpectFailure(t, "engine-1", violation)
	})
}
