package cli_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const exitOutcomeUnknown = 7

// interruptBulkWrite sends SIGTERM after the command's first write, and returns its exit code and the last line of its standard error.
func (s shell) interruptBulkWrite(arguments ...string) (exitCode int, message string) {
	startRoot := s.listRoots()[0]
	var stderr strings.Builder
	command := s.newCommand(append(arguments, slowRate)...)
	command.Stderr = &stderr
	require.NoError(s, command.Start())
	s.waitUntil(func() bool { return s.listRoots()[0] != startRoot })
	require.NoError(s, command.Process.Signal(syscall.SIGTERM))
	require.Error(s, command.Wait())
	lines := strings.Split(strings.TrimSpace(stderr.String()), "\n")
	return command.ProcessState.ExitCode(), lines[len(lines)-1]
}

// runAdvisedCommand runs the command that message names, without its rate limit.
func (s shell) runAdvisedCommand(message string) {
	_, commandLine, found := strings.Cut(message, "continue with: rootdiff ")
	require.True(s, found, message)
	s.runCommand(append(strings.Fields(commandLine), "--rate=0")...)
}

// awaitShardSecond returns a time of the only shard that is after every earlier write, and before every later one.
func (s shell) awaitShardSecond() time.Time {
	present, err := s.client.GetTime(s.Context())
	require.NoError(s, err)
	next := present.Truncate(time.Second).Add(time.Second)
	_, err = s.client.ListShardsAt(s.Context(), next)
	require.NoError(s, err)
	return next
}

func TestInterruptedBulkWriteExitsWithOutcomeUnknown(t *testing.T) {
	s := newBulkShell(t)
	for _, arguments := range [][]string{{"import", "bulk.csv"}, {"del", "--prefix=bulk/", "--force"}} {
		exitCode, message := s.interruptBulkWrite(arguments...)
		require.Equal(t, exitOutcomeUnknown, exitCode, message)
		s.runCommand("import", "bulk.csv")
	}
}

func TestContinuedUndoRevertsThePeriodOfItsFirstRun(t *testing.T) {
	for name, testCase := range map[string]struct {
		flags     []string
		isAdvised bool
	}{
		"advised command":                {[]string{"--since=1h"}, true},
		"advised command without a file": {[]string{"--since=1h", "--undo-file=" + os.DevNull}, true},
		"advised command with --until":   {[]string{"--since=1h", "--until=0s", "--undo-file=" + os.DevNull}, true},
		"same undo file":                 {[]string{"--since=1h", "--undo-file=undo"}, false},
		"same undo file with --until":    {[]string{"--since=1h", "--until=0s", "--undo-file=undo"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBulkShell(t)
			s.runCommand("import", "bulk.csv")
			s.awaitShardSecond()
			arguments := append([]string{"undo", "--prefix=bulk/", "--force"}, testCase.flags...)
			_, message := s.interruptBulkWrite(arguments...)
			s.runCommand("put", "bulk/later", "kept")
			s.awaitShardSecond()
			if testCase.isAdvised {
				s.runAdvisedCommand(message)
			} else {
				s.runCommand(arguments...)
			}
			require.Equal(t, "bulk/later\tkept\n", s.runCommand("scan"))
		})
	}
}

func TestContinuedDeletionKeepsAKeyThatWasStoredAgain(t *testing.T) {
	for _, name := range []string{"advised command", "same undo file"} {
		t.Run(name, func(t *testing.T) {
			s := newBulkShell(t)
			s.runCommand("import", "bulk.csv")
			arguments := []string{"del", "--prefix=bulk/", "--force"}
			if name == "same undo file" {
				arguments = append(arguments, "--undo-file=undo")
			}
			_, message := s.interruptBulkWrite(arguments...)
			require.Equal(t, true, s.runJSON("put", "bulk/000", "imported")["changed"])
			if name == "same undo file" {
				require.NotContains(t, s.runCommand(append(arguments, "--dry-run")...), "bulk/000")
				s.runCommand(arguments...)
			} else {
				s.runAdvisedCommand(message)
			}
			require.Equal(t, "bulk/000\timported\n", s.runCommand("scan"))
		})
	}
}
