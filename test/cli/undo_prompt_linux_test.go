package cli_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/client"
)

// confirmCommandAfter runs a command on a pseudoterminal, and calls action while it waits for the confirmation.
func (s shell) confirmCommandAfter(action func(), arguments ...string) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		s.Skipf("open a pseudoterminal: %v", err)
	}
	defer controller.Close()
	require.NoError(s, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(controller.Fd()), unix.TIOCGPTN)
	require.NoError(s, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(s, err)
	defer terminal.Close()
	command := s.newCommand(arguments...)
	command.Stdin = terminal
	stderr, err := command.StderrPipe()
	require.NoError(s, err)
	require.NoError(s, command.Start())
	prompt, err := bufio.NewReader(stderr).ReadString(']')
	require.NoError(s, err, prompt)
	action()
	_, err = controller.WriteString("y\n")
	require.NoError(s, err)
	diagnostics, _ := io.ReadAll(stderr)
	require.NoError(s, command.Wait(), string(diagnostics))
}

// beginDeletion creates the file "undo" of an interrupted deletion that has removed the keys under queue/.
func (s shell) beginDeletion() *client.OperationRun {
	run := s.beginRun("undo", client.OperationOptions{})
	s.sendDeletionStep(run, "queue/")
	return run
}

func (s shell) sendDeletionStep(run *client.OperationRun, prefix string) {
	_, err := run.DeletePrefixStep(s.Context(), client.StepOptions{Prefixes: [][]byte{[]byte(prefix)}})
	require.NoError(s, err)
}

func TestUndoRevertsOnlyLateWritesAmongTheChangesDuringItsPrompt(t *testing.T) {
	s := newBulkShell(t)
	for _, key := range []string{"queue/a", "queue/b", "queue/c", "late"} {
		s.runCommand("put", key, "earlier")
	}
	run := s.beginDeletion()
	s.runCommand("put", "queue/a", "later")
	s.confirmCommandAfter(func() {
		s.runCommand("put", "queue/b", "later")
		s.listShards()
		s.runCommand("del", "queue/a")
		s.runCommand("del", "queue/b")
		s.sendDeletionStep(run, "late")
	}, "undo", "undo", "--undo-file=redo")
	require.Equal(t, "late\tearlier\nqueue/c\tearlier\n", s.runCommand("scan"))
	require.Equal(t, 2, s.runUndo("redo"))
}

func TestRepeatedUndoKeepsAKeyThatChangedBackDuringTheFirstPrompt(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.markInterrupted()
	s.confirmCommandAfter(func() {
		s.runCommand("put", "queue/b", "later")
		s.listShards()
		s.runCommand("del", "queue/b")
	}, "undo", "undo", "--undo-file=redo")
	require.Equal(t, 1, s.countKeys("queue/"))
	require.Zero(t, s.runUndo("undo"))
}

func TestCommandDoesNotContinueItsFileDuringAnUndo(t *testing.T) {
	s := newBulkShell(t)
	arguments := []string{"import", "bulk.csv", "--undo-file=undo"}
	s.startBulkWrite(arguments...).stopProcess(os.Kill)
	s.confirmCommandAfter(func() { s.expectError(exitUsage, "cannot be locked", arguments...) }, "undo", "undo")
	require.Zero(t, s.countKeys(""))
}

func TestDeletePrefixKeepsChangesDuringItsPrompt(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "queue/a", "earlier")
	s.runCommand("put", "queue/b", "earlier")
	s.confirmCommandAfter(func() {
		s.runCommand("put", "queue/b", "later")
		s.runCommand("put", "queue/c", "later")
	}, "del", "--prefix=queue/")
	require.Equal(t, "queue/b\tlater\nqueue/c\tlater\n", s.runCommand("scan"))
}
