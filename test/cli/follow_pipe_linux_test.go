package cli_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var pipeMemberArguments = []string{"follow", "--group=archive", "--member=a", "--defer-confirmation"}

// readAsPipeMember returns the lines that a member prints until it has caught up.
func (s shell) readAsPipeMember() string {
	member := s.startStream(pipeMemberArguments...)
	member.readUntil(func(object map[string]any) bool { return object["caught_up"] == true })
	require.Zero(s, member.stopProcess(syscall.SIGTERM))
	return member.text.String()
}

func TestFollowGroupRepeatsLinesThatWereNotRead(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	require.Zero(t, s.startWithStalledReader(pipeMemberArguments...).stopProcess(syscall.SIGTERM))
	require.Equal(t, bulkKeyCount, strings.Count(s.readAsPipeMember(), `"key"`))
}

func TestFollowGroupRepeatsLinesInItsReadersBuffer(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	s.expectError(exitUsage, "consumer confirm archive", "follow", "--group=archive")
	s.readAsPipeMember()
	lines := s.readAsPipeMember()
	require.Equal(t, bulkKeyCount, strings.Count(lines, `"key"`))

	s.withStdin(lines).runCommand("consumer", "confirm", "archive")
	require.NotContains(t, s.readAsPipeMember(), `"key"`)
}

func TestConfirmRefusesOtherInput(t *testing.T) {
	s := newBulkShell(t)
	plainCursor := string(s.listShards()[0].Cursor)
	for _, input := range []string{"sent 3 mails", plainCursor, `{"shard":0,"cursor":"` + plainCursor + `"}`, `{"shard":0,"cur`} {
		s.withStdin("\n"+input).expectError(exitUsage, "line 2", "consumer", "confirm", "archive")
	}
	s.expectError(exitUsage, "need --group", "follow", "--defer-confirmation")
}
