package cli_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// awaitNextSecond returns a time that is after every earlier write, and before every later one.
func awaitNextSecond() string {
	const margin = 50 * time.Millisecond
	next := time.Now().Add(margin).Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(next) + margin)
	return next.Format(time.RFC3339)
}

func TestReadsAndUndoByTime(t *testing.T) {
	s := newShell(t).withEmptyCluster(4)
	s.runCommand("put", "p/a", "first")
	s.runCommand("put", "p/empty", "")
	good, goodRoots := awaitNextSecond(), s.listRoots()
	s.runCommand("put", "p/a", "second")
	s.runCommand("put", "p/b", "added")
	s.runCommand("del", "p/empty")
	bad := awaitNextSecond()
	s.runCommand("put", "p/b", "later")

	require.Equal(t, "first\n", s.runCommand("get", "p/a", "--at", good))
	require.Equal(t, "\n", s.runCommand("get", "p/empty", "--at", good))
	s.expectError(exitNotFound, "did not exist at", "get", "p/b", "--at", good)
	s.expectError(exitNotFound, "did not exist at", "get", "p/a", "--at", "1h")
	require.Equal(t, "p/a\tsecond\np/b\tadded\n", s.runCommand("scan", "p/", "--at", bad))
	require.Equal(t, "{\"key\":\"p/a\",\"value\":\"first\"}\n", s.runCommand("export", "--prefix", "p/a", "--at", good))
	lines := strings.Fields(s.runCommand("history", "p/empty"))
	require.Len(t, lines, 2)
	require.Subset(t, s.parseObject(lines[0]), map[string]any{"kind": "add", "value": ""})
	deletion := s.parseObject(lines[1])
	require.Equal(t, "delete", deletion["kind"])
	require.Equal(t, lines[1]+"\n", s.runCommand("history", "p/empty", "--since", good))
	deletedAt, err := time.Parse(time.RFC3339, deletion["time"].(string))
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), deletedAt, commandTimeout)
	require.Empty(t, s.runCommand("history", "absent"))

	roots := s.listRoots()
	for _, text := range []string{"", "yesterday", "14:02", "2027-01-10T14:02:00", "-5m", "0", "1800000000"} {
		s.expectError(exitUsage, `"--at" flag`, "get", "p/a", "--at="+text)
	}
	s.expectError(exitUsage, "is in the future", "scan", "--at", time.Now().Add(time.Hour).Format(time.RFC3339))
	s.expectError(exitResnapshot, "before the retention period", "get", "p/a", "--at", "48h")
	s.expectError(exitResnapshot, "--since", "undo", "--since", "0001-01-01T00:00:00Z", "--force")
	s.expectError(exitUsage, "expected an earlier and a later second", "undo", "--since", bad, "--until", good, "--force")
	s.expectError(exitUsage, "--until", "undo", "--since", good, "--until", "after.json", "--force")
	s.expectError(exitUsage, "either FILE or --since", "undo")
	s.expectError(exitUsage, "This reverts 2 keys", "undo", "--since", good, "--until", bad)
	require.Equal(t, roots, s.listRoots())

	require.Equal(t, "reverted 1 keys\n", s.runCommand("undo", "--since", good, "--until", bad, "--prefix", "p/a", "--force"))
	require.Equal(t, "p/a\tfirst\np/b\tlater\n", s.runCommand("scan"))
	s.runCommand("undo", "--since", good, "--force")
	require.Equal(t, goodRoots, s.listRoots())
}

func TestSeekMovesTheCursorsOfAStoppedGroup(t *testing.T) {
	s := newShell(t).withEmptyCluster(4)
	startMember := func() *stream {
		return s.startStream("follow", "--group", "mail", "--defer-confirmation", "--fenced-sink")
	}
	readKeys := func() (keys []string) {
		member, caughtUpShards := startMember(), map[any]bool{}
		member.readUntil(func(object map[string]any) bool {
			if key, isChange := object["key"].(string); isChange {
				keys = append(keys, key)
			} else if object["caught_up"] == true {
				caughtUpShards[object["shard"]] = true
			}
			return len(caughtUpShards) == 4
		})
		require.Zero(t, member.stopProcess(os.Interrupt))
		return keys
	}
	s.expectError(exitNotFound, `"mail"`, "consumer", "seek", "mail", "--to", "now")
	s.runCommand("put", "old", "1")
	middle := awaitNextSecond()
	s.runCommand("put", "new", "1")
	require.ElementsMatch(t, []string{"old", "new"}, readKeys())

	s.runCommand("consumer", "seek", "mail", "--to", middle)
	require.Equal(t, []string{"new"}, readKeys())
	s.runCommand("put", "skipped", "1")
	s.runCommand("consumer", "seek", "mail", "--to", "now")
	s.expectError(exitUsage, "--to", "consumer", "seek", "mail", "--to", "end")
	s.expectError(exitResnapshot, "--to", "consumer", "seek", "mail", "--to", "48h")
	require.Empty(t, readKeys())
	require.Len(t, s.runJSON("consumer", "seek", "mail", "--to", "start")["consumers"], 1)
	require.ElementsMatch(t, []string{"old", "new", "skipped"}, readKeys())

	running := startMember()
	s.runCommand("put", "live", "1")
	running.readUntil(func(object map[string]any) bool { return object["key"] == "live" })
	s.expectError(exitConditionFailed, "is running", "consumer", "seek", "mail", "--to", "start")
	running.stopProcess(os.Interrupt)
}
