package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// slowFile takes twice hungDiskTimeout for a Sync.
type slowFile struct{ vfs.File }

func (slowFile) Sync() error {
	time.Sleep(2 * hungDiskTimeout)
	return nil
}

func TestHungDiskBlocksTransfersUntilItAnswers(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := &node{health: health.NewMonitor(time.Now()), fs: newWaitingFS(t.Context(), vfs.NewMem(), slog.New(slog.DiscardHandler))}
		go func() { _ = monitoredFile{File: slowFile{}, monitor: n.health}.Sync() }()
		time.Sleep(hungDiskTimeout / 2)
		require.False(t, n.isDiskBlocked())
		time.Sleep(hungDiskTimeout)
		require.True(t, n.isDiskBlocked())
		require.NotEmpty(t, n.getReportedProblem(), "no peer has a faster disk")
		require.True(t, n.newHostConfig(nil, false).IsDiskExhausted(), "a leadership transfer would rely on this node's vote")
		time.Sleep(hungDiskTimeout)
		require.False(t, n.isDiskBlocked())
	})
}
