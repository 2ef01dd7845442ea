package cli_test

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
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

func TestFollowGroupRepeatsLinesThatWereNotRead(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	require.Zero(t, s.startWithStalledReader("follow", "--group=archive").stopProcess(syscall.SIGTERM))
	successor := s.startStream("follow", "--group=archive")
	successor.readUntil(func(object map[string]any) bool { return object["caught_up"] == true })
	require.Zero(t, successor.stopProcess(syscall.SIGTERM))
	require.Equal(t, bulkKeyCount, strings.Count(successor.text.String(), `"key"`))
}

func TestFollowAppendsAfterTheLastCompleteLine(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "a", "1")
	const (
		change      = `{"shard":0,"kind":"add","key":"b","value":"2"}` + "\n"
		otherChange = `{"shard":1,"kind":"add","key":"c","value":"3"}` + "\n"
		batch       = change + `{"shard":0,"cursor":"c"}` + "\n"
		notice      = "rootdiff: 0 shards are stale\n"
		hint        = "A node closed the connection at once. If it uses TLS, pass --cacert.\n"
		warning     = "2027/01/09 12:00:00 WARN rootdiff follow is retrying\n"
		diffChange  = `{"kind":"delete","key":"d"}` + "\n"
		page        = diffChange + `{"cursor":"c"}` + "\n"
	)
	for existing, expected := range map[string]string{
		batch:                                          batch,
		batch + change + change[:30]:                   batch,
		batch + change[:len(change)-1]:                 batch,
		batch + batch[:len(batch)-3]:                   batch,
		batch[:len(batch)-1]:                           batch,
		page + diffChange + diffChange[:12]:            page,
		batch + notice + notice + change + change[:30]: batch + notice + notice,
		batch + warning + change + change[:30]:         batch + warning,
		// Standard error has continued the partial line of these.
		batch + change + change[:30] + notice + notice:                               batch,
		batch + change + change[:30] + `{"code":"unavailable","message":""}` + "\n":  batch,
		batch[:len(batch)-1] + notice:                                                batch,
		batch + strings.Replace(change, "2", "rootdiff: value", 1) + notice:          batch + strings.Replace(change, "2", "rootdiff: value", 1) + notice,
		"foreign text " + notice:                                                     "foreign text " + notice,
		batch + hint + notice + change + change[:30] + hint + notice + hint + notice: batch + hint + notice,
		// The user has removed the cursor lines of these.
		change + notice + change + change[:30]: change + notice + change,
		page + diffChange:                      page + diffChange,
		change + change[:30]:                   change,
		change + change:                        change + change,
		otherChange + change:                   otherChange + change,
		otherChange + change + change[:30]:     otherChange + change,

		"{}\n" + `{"shard":0,"ki`: "{}\n",
		`{"shard":0}`:             `{"shard":0}` + "\n",
		"foreign text":            "foreign text\n",
		"{}\n":                    "{}\n",
	} {
		output, err := os.OpenFile(s.getPath(s.writeFile("out", existing)), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		process := s.startWithOutput(output, "follow")
		s.waitUntil(func() bool { return strings.Contains(s.readFile("out"), `"caught_up":true`) })
		require.Zero(t, process.stopProcess(syscall.SIGTERM))
		actual, _, _ := strings.Cut(s.readFile("out"), `{"shard":0,"kind":"add","key":"a"`)
		require.Equal(t, expected, actual)
	}
}

func TestFollowRemovesItsOwnFailedWrite(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	command := s.newCommand("follow")
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", `ulimit -f 4; exec "$@" >>out`, "sh"}, command.Args...)
	require.EqualError(t, command.Run(), "exit status 1")
	require.Empty(t, s.readFile("out"))
}

// The file has no extended attribute, as if it had been copied.
func TestFollowRemovesAFirstBatchThatAKillCutShort(t *testing.T) {
	s := newBulkShell(t)
	output, err := os.OpenFile(s.getPath(s.writeFile("out", `{"shard":0,"kind":"add","key":"deleted","value":""}`+"\n"+`{"sha`)), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	process := s.startWithOutput(output, "follow")
	s.waitUntil(func() bool { return strings.Contains(s.readFile("out"), `"caught_up":true`) })
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	var violation error
	if strings.Contains(s.readFile("out"), "deleted") {
		violation = errors.New("the snapshot's batch has a key that the shard lacks")
	}
	knownbug.ExpectFailure(t, "usr-1", violation)
}

func TestRunningFollowRemovesTheUnfinishedBatchOfAnotherProcess(t *testing.T) {
	s := newBulkShell(t)
	output, err := os.OpenFile(s.getPath(s.writeFile("out", "")), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	process := s.startWithOutput(output, "follow")
	s.waitUntil(func() bool { return strings.HasSuffix(s.readFile("out"), "\n") })
	complete := s.readFile("out")
	other, err := os.OpenFile(s.getPath("out"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = other.WriteString(`{"shard":1,"kind":"delete","key":"b"}` + "\n" + `{"shard":1,"kind":"add","key":"c","val`)
	require.NoError(t, err)
	require.NoError(t, other.Close())
	s.runCommand("put", "a", "1")
	s.waitUntil(func() bool { return strings.Contains(s.readFile("out"), `"key":"a"`) })
	require.Zero(t, process.stopProcess(syscall.SIGTERM))
	require.True(t, strings.HasPrefix(s.readFile("out"), complete))
	require.NotContains(t, s.readFile("out"), `"shard":1`)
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

// A named consumer's reported cursor moves its hold, so a batch that nobody reads must fail instead of being confirmed.
func TestNamedFollowDoesNotConfirmUnreadLines(t *testing.T) {
	s := newBulkShell(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	process := s.startWithOutput(writer, "follow", "--name=indexer")
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.EqualError(t, process.command.Wait(), "exit status 1")
}
