package cli_test

import (
	"cmp"
	"os"
	"strings"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

const singleRecordCSV = "key,value\ndock,reserved\n"

// beginRun creates or continues the undo file name, and begins its operation. The file is then unlocked, as after a kill,
// and each step of the result is one that the command had in flight.
func (s shell) beginRun(name string, options client.OperationOptions) *client.OperationRun {
	output, err := os.OpenFile(s.getPath(name), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s, err)
	defer output.Close()
	// Close alone keeps the lock while another test's child process, between fork and exec, shares the descriptor.
	defer func() { require.NoError(s, syscall.Flock(int(output.Fd()), syscall.LOCK_UN)) }()
	content := transfer.NewUndoFile("test", transfer.NewShardCursors(s.listShards()))
	continued, err := transfer.StartUndoFile(output, content)
	require.NoError(s, err)
	options.ID, options.Start = cmp.Or(continued, content).OperationID, content.ListCursors()
	run, err := s.client.BeginOperation(s.Context(), options)
	require.NoError(s, err)
	return run
}

func (s shell) readUndoFile(name string) *transfer.UndoFile {
	file, err := transfer.ReadUndoFile(strings.NewReader(s.readFile(name)))
	require.NoError(s, err)
	return file
}

// beginUndoRun is beginRun for an undo of revertedName.
func (s shell) beginUndoRun(revertedName, name string) *client.OperationRun {
	file := s.readUndoFile(revertedName)
	return s.beginRun(name, client.OperationOptions{Reverts: &client.RevertTarget{Operation: file.OperationID, From: file.ListCursors()}})
}

func (s shell) sendWriteStep(run *client.OperationRun, key, value string, ifAbsent bool) error {
	_, err := run.WriteRecords(s.Context(), s.locateKey(key), []client.Record{{Key: []byte(key), Value: []byte(value)}}, ifAbsent)
	return err
}

// sendRevertStep reverts the first keyCount keys of shard 0.
func (s shell) sendRevertStep(run *client.OperationRun, keyCount int) {
	result, err := run.RevertStep(s.Context(), client.StepOptions{MaxKeys: keyCount})
	require.NoError(s, err)
	require.EqualValues(s, keyCount, result.ChangedCount)
}

// importRun adds an interrupted run to the file "undo". It calls afterStart, unless that is nil, after the run has begun.
// Then it imports each of values for the key k in a step of its own.
func (s shell) importRun(ifAbsent bool, afterStart func(), values ...string) {
	run := s.beginRun("undo", client.OperationOptions{})
	if afterStart != nil {
		afterStart()
	}
	for _, value := range values {
		require.NoError(s, s.sendWriteStep(run, "k", value, ifAbsent))
	}
}

// markInterrupted makes the file "undo" that of a command that was killed before the answer to its last step.
func (s shell) markInterrupted() {
	firstLine, _, _ := strings.Cut(s.readFile("undo"), "\n")
	s.writeFile("undo", firstLine+"\n")
}

// importAndRevert stores value under key with a bulk write, and reverts that.
func (s shell) importAndRevert(key, value string) {
	undoPath := s.withStdin("key,value\n" + key + "," + value + "\n").runJSON("import")["undo_file"].(string)
	require.Equal(s, 1, s.runUndo(undoPath))
}

// runUndo returns the number of changed keys.
func (s shell) runUndo(arguments ...string) int {
	s.Helper()
	return int(s.runJSON(append([]string{"undo", "--force"}, arguments...)...)["changed_count"].(float64))
}
