package cli_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestMemberAppendsWhileAPausedMemberLocksTheFile(t *testing.T) {
	const takeoverTimeout = 3 * time.Second
	s := newBulkShell(t)
	output, err := os.OpenFile(s.getPath(s.writeFile("out", "")), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	process := s.startWithOutput(output, "follow", "--group=archive")
	s.waitUntil(func() bool { return strings.Contains(s.readFile("out"), `"caught_up":true`) })

	// This is the lock of a member that is paused in a write. Unlike F_SETLKW, F_OFD_SETLKW outlasts the close in readFile.
	pausedOutput, err := os.OpenFile(s.getPath("out"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	s.waitUntil(func() bool {
		return unix.FcntlFlock(pausedOutput.Fd(), unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK}) == nil
	})
	s.runCommand("put", "a", "1")
	time.Sleep(takeoverTimeout)
	hasChange := func() bool { return strings.Contains(s.readFile("out"), `"key":"a"`) }
	var violation error
	if !hasChange() {
		violation = errors.New("the running member has not appended the change of key a")
	}
	require.NoError(t, pausedOutput.Close())
	s.waitUntil(hasChange)
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	knownbug.ExpectFailure(t, "usr-5", violation)
}
