//go:build postgres && linux

package sink

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A copy of the data directory from before the sink's start stands for a standby that lags.
func TestRunningSinkCreatesOnlyTheTablesThatAFailoverHasLost(t *testing.T) {
	f := newFixture(t, oneNode)
	restartServer := func(whileStopped func()) {
		require.NoError(t, f.server.Process.Signal(syscall.SIGINT))
		require.NoError(t, f.server.Wait())
		whileStopped()
		f.startServer()
	}
	copyDirectory := f.directory + "-copy"
	t.Cleanup(func() { _ = os.RemoveAll(copyDirectory) })
	restartServer(func() { require.NoError(t, exec.Command("cp", "-a", f.directory, copyDirectory).Run()) })
	f.execute(`SELECT pg_switch_wal()`) // The copy's own activity cannot reach this position.
	records := generateRecords("a", 200)
	f.putRecords(records)
	sink := f.startSink("--table", "parcels")
	f.waitUntilEqual("parcels", records)

	restartServer(func() {
		require.NoError(t, os.RemoveAll(f.directory))
		require.NoError(t, os.Rename(copyDirectory, f.directory))
	})
	f.waitUntilEqual("parcels", records)

	restartServer(func() {})
	f.execute(`ALTER SCHEMA public RENAME TO dump; CREATE SCHEMA public`)
	countErrors := func() int { return strings.Count(sink.readLog(), "does not exist") }
	formerCount := countErrors()
	require.Eventually(t, func() bool { return countErrors() > formerCount }, convergenceTimeout, 20*time.Millisecond)
	require.Nil(t, f.queryMap(`SELECT key, value FROM parcels`))
}
