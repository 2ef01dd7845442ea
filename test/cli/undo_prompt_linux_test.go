package cli_test

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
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

// addDeletionInFlight replaces the final record of the file "undo" with the intent to delete the key "late".
func (s shell) addDeletionInFlight() {
	content, digest := s.readFile("undo"), sha256.Sum256([]byte("\x09late"))
	intent := "i" + string(digest[:16])
	s.writeFile("undo", content[:len(content)-len(intent)]+intent+`{"round_id":"LATE","write_counts":{"0":1}}`+"\n")
}

func TestUndoRevertsOnlyLateWritesAmongTheChangesDuringItsPrompt(t *testing.T) {
	s := newBulkShell(t)
	for _, key := range []string{"queue/a", "queue/b", "queue/c", "late"} {
		s.runCommand("put", key, "earlier")
	}
	s.runCommand("del", "--prefix=queue/", "--force", "--undo-file=undo")
	s.addDeletionInFlight()
	s.runCommand("put", "queue/a", "later")
	s.confirmCommandAfter(func() {
		s.runCommand("put", "queue/b", "later")
		s.listShards()
		s.runCommand("del", "queue/a")
		s.runCommand("del", "queue/b")
		s.runCommand("del", "late", "--idempotency-key=LATE0")
	}, "undo", "undo", "--undo-file=redo")
	require.Equal(t, "late\tearlier\nqueue/c\tearlier\n", s.runCommand("scan"))
	require.Equal(t, 2, s.runUndo("redo"))
}

func TestRepeatedUndoKeepsAKeyThatChangedBackDuringTheFirstPrompt(t *testing.T) {
	s := newDeletedQueueShell(t)
	s.addDeletionInFlight()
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
