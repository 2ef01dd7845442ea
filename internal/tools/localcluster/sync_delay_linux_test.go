package localcluster

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterceptedSyncWaitsForTheDelay(t *testing.T) {
	const expectedDelay = 300 * time.Millisecond
	var delay atomic.Int64
	delay.Store(int64(expectedDelay))
	logPath, exits := filepath.Join(t.TempDir(), "log"), make(chan error, 1)
	start := time.Now()
	_, err := launchProcess([]string{"sync", logPath}, nil, logPath, func() error { return interceptSyncs(&delay) }, func(cause error) { exits <- cause })
	require.NoError(t, err)
	require.EqualError(t, <-exits, "exit status 0")
	require.GreaterOrEqual(t, time.Since(start), expectedDelay)
}
