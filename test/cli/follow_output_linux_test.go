package cli_test

import (
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startWithOutput starts a command that writes to output, and closes this process's copy of it.
func (s shell) startWithOutput(output *os.File, arguments ...string) *stream {
	command := s.newCommand(arguments...)
	command.Stdout = output
	require.NoError(s, command.Start())
	require.NoError(s, output.Close())
	return &stream{shell: s, command: command}
}

// startWithStalledReader returns once the command has written to a pipe that nobody reads.
func (s shell) startWithStalledReader(arguments ...string) *stream {
	reader, writer, err := os.Pipe()
	require.NoError(s, err)
	s.Cleanup(func() { _ = reader.Close() })
	process := s.startWithOutput(writer, arguments...)
	s.waitUntil(func() bool {
		unreadBytes, _ := unix.IoctlGetUint32(int(reader.Fd()), unix.TIOCINQ)
		return unreadBytes > 0
	})
	return process
}

func (s shell) openOutput(name string) *os.File {
	output, err := os.OpenFile(s.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s, err)
	return output
}

// followUntil appends to the file name until that contains text.
func (s shell) followUntil(name, text string, arguments ...string) {
	process := s.startWithOutput(s.openOutput(name), append([]string{"follow"}, arguments...)...)
	s.waitUntil(func() bool { return strings.Contains(s.readFile(name), text) })
	require.Zero(s, process.stopProcess(syscall.SIGTERM))
}

func (s shell) requireOutputRefused(name string, arguments ...string) {
	before, command := s.readFile(name), s.startWithOutput(s.openOutput(name), arguments...).command
	_ = command.Wait()
	require.Equal(s, exitConditionFailed, command.ProcessState.ExitCode(), arguments)
	require.Equal(s, before, s.readFile(name))
}

func TestFollowRemovesAnUnfinishedBatchOnlyIfItPrintsItAgain(t *testing.T) {
	s := newBulkShell(t)
	s.followUntil("out", `"caught_up":true`)
	committed := s.readFile("out")
	cursor := s.parseObject(committed)["cursor"].(string)
	s.writeFile("out", committed+`{"shard":0,"kind":"add","key":"deleted","value":""}`+"\n")
	s.runCommand("put", "a", "1")
	for _, arguments := range [][]string{{"follow"}, {"follow", "--cursor", string(s.listShards()[0].Cursor)}, {"watch"}, {"diff", "0"}} {
		s.requireOutputRefused("out", arguments...)
	}
	s.followUntil("out", `"key":"a"`, "--cursor", cursor)
	require.NotContains(t, s.readFile("out"), "deleted")
	s.runCommand("verify", "out")
}

// A kill in the first batch leaves what a file without its cursor lines also looks like.
func TestFollowRefusesAFirstBatchThatAKillCutShort(t *testing.T) {
	s := newBulkShell(t)
	s.requireOutputRefused(s.writeFile("out", `{"shard":0,"kind":"add","key":"deleted","value":""}`+"\n"+`{"sha`), "follow")
}

func TestOutputFileHasOneWriter(t *testing.T) {
	s := newBulkShell(t)
	first := s.startWithOutput(s.openOutput("out"), "follow", "--group=archive")
	s.waitUntil(func() bool { return strings.Contains(s.readFile("out"), `"caught_up":true`) })
	require.NoError(t, first.command.Process.Signal(syscall.SIGSTOP))
	s.runCommand("put", "a", "1")
	s.requireOutputRefused("out", "follow", "--group=archive")
	s.requireOutputRefused("out", "watch")
	waiting := s.startWithOutput(s.openOutput("out"), "diff", "0")

	// A member with its own file takes over from the paused one.
	s.followUntil("other", `"key":"a"`, "--group=archive")
	require.NotContains(t, s.readFile("out"), "add\ta")
	first.stopProcess(os.Kill)
	require.NoError(t, waiting.command.Wait())
	require.Contains(t, s.readFile("out"), "add\ta")
}

func TestVerifyOrdersTheFilesOfAGroupByVersion(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "updated", "first")
	s.runCommand("put", "deleted", "first")
	s.followUntil("a", `"caught_up":true`, "--group=archive")
	s.runCommand("put", "updated", "second")
	s.runCommand("del", "deleted")
	s.followUntil("b", `"kind":"delete"`, "--group=archive")
	s.runCommand("put", "updated", "third")
	s.followUntil("a", "third", "--group=archive")
	s.runCommand("verify", "a", "b")
	s.runCommand("verify", "b", "a")
	s.expectError(exitFailure, "does not match", "verify", "a")
}

func TestFollowRemovesItsOwnFailedWrite(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	command := s.newCommand("follow")
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -f 4; exec "$@" >>out`, "sh"}, command.Args...)
	require.EqualError(t, command.Run(), "exit status 1")
	require.Empty(t, s.readFile("out"))
}

func TestSignalEndsBlockedStreamsSuccessfully(t *testing.T) {
	s := newBulkShell(t)
	for _, name := range []string{"follow", "watch"} {
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		process := s.startStream(name, "--endpoints", silent.Addr().String())
		connection, err := silent.Accept()
		require.NoError(t, err)
		require.Zero(t, process.stopProcess(syscall.SIGTERM), name)
		require.NoError(t, connection.Close())
		require.NoError(t, silent.Close())
	}
	s.withStdin(strings.Repeat("\x01", 1<<20)).runCommand("put", "larger-than-the-pipe")
	require.Zero(t, s.startWithStalledReader("follow").stopProcess(syscall.SIGTERM))
}
