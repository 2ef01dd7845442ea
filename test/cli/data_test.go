package cli_test

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPutGetDeleteScan(t *testing.T) {
	s := newShell(t)
	require.Equal(t, true, s.runJSON("put", "basic/a", "1")["changed"])
	require.Contains(t, s.runCommand("put", "basic/a", "1"), "unchanged")
	s.withStdin("\x00\xff\n").runCommand("put", "basic/b")
	s.runCommand("put", "--hex", "62617369632f63", "")
	require.Equal(t, "1\n", s.runCommand("get", "basic/a"))
	require.Equal(t, "\x00\xff\n", s.runCommand("get", "basic/b", "--raw"))
	require.Equal(t, "AP8K", s.runJSON("get", "basic/b")["value_base64"])
	require.Equal(t, "basic/a\t1\nbasic/b\t\"\\x00\\xff\\n\"\nbasic/c\t\n", s.runCommand("scan", "basic/"))
	require.Equal(t, map[string]any{"key": "basic/b"}, s.runJSON("scan", "basic/", "--after", "basic/a", "--limit", "1", "--keys-only"))
	require.Equal(t, "basic/b\nbasic/a\n", s.runCommand("scan", "basic/", "--reverse", "--after", "basic/c", "--keys-only"))
	require.Equal(t, "3\n", s.runCommand("scan", "basic/", "--count"))
	require.Equal(t, map[string]any{"count": 3.0}, s.runJSON("scan", "basic/", "--count"))
	found, _ := s.expectExitCode(exitNotFound, "get", "basic/c", "basic/absent", "basic/a")
	require.Equal(t, "basic/c\t\nbasic/a\t1\n", found)

	valueHash := s.runJSON("get", "basic/a")["value_hash"].(string)
	s.expectError(exitConditionFailed, "condition_failed", "put", "basic/a", "2", "--if-absent")
	s.runCommand("put", "basic/a", "2", "--if-value-hash", valueHash)
	s.expectError(exitConditionFailed, "condition_failed", "del", "basic/a", "--if-value-hash", valueHash)
	s.runCommand("del", "basic/a", "--if-present")
	s.expectError(exitNotFound, "not_found", "get", "basic/a")

	s.runCommand("put", "basic/once", "1", "--idempotency-key", "first")
	s.runCommand("put", "basic/once", "2")
	s.runCommand("put", "basic/once", "1", "--idempotency-key", "first")
	require.Equal(t, "2\n", s.runCommand("get", "basic/once"))
}

func TestWatchDiffFollow(t *testing.T) {
	s := newShell(t)
	s.runCommand("put", "{dock}/updated", "old")
	s.runCommand("put", "{dock}/deleted", "old")
	shard := s.locateKey("{dock}/")
	before := s.listShards()[shard]
	watch := s.startStream("watch", "--shards", fmt.Sprint(shard), "-o", "json")
	watch.readUntil(func(doorbell map[string]any) bool { return doorbell["root"] == before.Root.String() })

	s.runCommand("put", "{dock}/updated", "new")
	s.runCommand("put", "{dock}/added", "new")
	s.runCommand("del", "{dock}/deleted")
	after := s.listShards()[shard]
	watch.readUntil(func(doorbell map[string]any) bool { return doorbell["root"] == after.Root.String() })
	require.Zero(t, watch.stopProcess(os.Interrupt))

	const expected = "add\t{dock}/added\tnew\t\ndelete\t{dock}/deleted\t\told\nupdate\t{dock}/updated\tnew\told\n"
	require.Equal(t, expected, s.runCommand("diff", "--from", string(before.Cursor), "--old-values"))
	require.Equal(t, expected, s.runCommand("diff", fmt.Sprint(shard), "--from", before.Root.String(), "--to", after.Root.String(), "--old-values"))
	s.expectError(exitResnapshot, "resnapshot", "diff", "0", "--from", strings.Repeat("ab", 32))

	follow := s.startStream("follow", "--prefix", "{dock}/", "--cursor", string(before.Cursor))
	follow.readUntil(func(line map[string]any) bool { return line["root"] == after.Root.String() })
	require.Zero(t, follow.stopProcess(os.Interrupt))
	require.Equal(t, 3, strings.Count(follow.text.String(), `"kind"`))
}

func TestBadInputChangesNothing(t *testing.T) {
	s := newShell(t)
	expected, cursor := s.listRoots(), string(s.listShards()[0].Cursor)
	s.writeFile("bad.csv", "key,value\n"+strings.Repeat("good,line\n", 100_000)+"bad\n")
	s.writeFile("existing.jsonl", "kept")
	for _, test := range []struct {
		message   string
		arguments []string
	}{
		{"unknown command", []string{"puts"}},
		{"unknown command", []string{"backup", "make"}},
		{"unknown command", []string{"completion", "tcsh"}},
		{"unknown flag", []string{"get", "a", "--rwa"}},
		{"expected text or json", []string{"get", "a", "-o", "yaml"}},
		{"expected HOST:PORT", []string{"status", "--endpoints", "127.0.0.1"}},
		{"expected above 0", []string{"status", "--timeout", "0s"}},
		{`write "--" before`, []string{"put", "a", "-5"}},
		{"[cancel wait]", []string{"node", "drain", "1", "--cancel", "--wait", "1s"}},
		{"expected only one of them", []string{"scan", "a", "--prefix", "b"}},
		{"expected only one of them", []string{"diff", "0", "--shard", "1"}},
		{"COUNT above 0", []string{"follow", "--partition", "0/0"}},
		{"not .gz", []string{"export", "all.jsonl.gz"}},
		{"expected at least 1", []string{"import", "bad.csv", "--start-line", "0"}},
		{"the last record starts on line 2", []string{"import", s.writeFile("short.csv", "key,value\na,b\n"), "--start-line", "4"}},
		{"arg(s)", []string{"put"}},
		{"arg(s)", []string{"node", "drain"}},
		{"key is empty", []string{"put", "", "a"}},
		{"4097, limit is 4096", []string{"put", strings.Repeat("k", 4097), "a"}},
		{"not hexadecimal", []string{"put", "--hex", "zz", "00"}},
		{"at most one", []string{"put", "a", "b", "--if-absent", "--if-present"}},
		{"64 hexadecimal digits", []string{"put", "a", "b", "--if-value-hash", ""}},
		{"at most one", []string{"del", "a", "--if-value-hash", strings.Repeat("a", 64), "--if-value-hash", strings.Repeat("b", 64)}},
		{"omit the flag", []string{"put", "a", "b", "--if-absent=false"}},
		{"omit the flag", []string{"del", "a", "--if-present=false"}},
		{"--idempotency-key is empty", []string{"del", "a", "--idempotency-key", ""}},
		{"is empty", []string{"put", "a", "b", "--token-file", s.writeFile("empty.token", "\n")}},
		{"more than one --cursor", []string{"follow", "--cursor", cursor, "--cursor", cursor}},
		{"does not exist", []string{"diff", "4"}},
		{"checksum", []string{"diff", "0", "--from", "r1-AAAAAAAA"}},
		{"INDEX/COUNT", []string{"follow", "--partition", "half"}},
		{"no such file", []string{"import", "absent.csv"}},
		{"is a directory", []string{"import", "."}},
		{"line 100002: the row has 1 fields", []string{"import", "bad.csv"}},
		{"expected one of", []string{"import", "bad.csv", "--format", "xml"}},
		{"--rate", []string{"import", "bad.csv", "--rate", "-1"}},
		{"--resume needs", []string{"import", "--resume"}},
		{"--resume needs", []string{"export", "--resume"}},
		{"pass --force", []string{"export", "existing.jsonl"}},
		{"expected an empty or new directory", []string{"backup", "create", "."}},
		{"not a directory", []string{"backup", "restore", "absent"}},
		{"64 hexadecimal digits", []string{"verify", "bad.csv", "--root", ""}},
		{"does not exist", []string{"verify", "bad.csv", "--shard", "4"}},
		{"get --proof", []string{"verify", "bad.csv", "--proof"}},
		{"pass --force", []string{"token", "revoke", "absent"}},
	} {
		s.expectError(exitUsage, test.message, test.arguments...)
	}
	s.withStdin(strings.Repeat("v", 3_000_000)).expectError(exitUsage, "3000000, limit is 1048576", "put", "a")
	require.NoError(t, os.Truncate(s.getPath(s.writeFile("sparse", "")), 1<<40))
	for path, message := range map[string]string{s.getPath("sparse"): "1099511627776, limit is 1048576", "/dev/zero": "did not end within 1s"} {
		input, err := os.Open(path)
		require.NoError(t, err)
		command := s.newCommand("put", "a")
		command.Stdin = input
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), message)
		require.NoError(t, input.Close())
	}
	require.Equal(t, expected, s.listRoots())
	require.Equal(t, "kept", s.readFile("existing.jsonl"))
}

func TestErrorsAreJSONWhenRequested(t *testing.T) {
	s := newShell(t)
	for _, test := range []struct {
		exitCode      int
		code, message string
		arguments     []string
	}{
		{exitNotFound, "not_found", `^key "absent"`, []string{"get", "absent", "-o", "json"}},
		{exitUsage, "invalid_argument", "^unknown flag", []string{"get", "a", "--rwa", "--output=json"}},
		{exitUsage, "invalid_argument", "^unknown command", []string{"puts", "-ojson"}},
		{exitUsage, "invalid_argument", "^line 2: .*nothing was written$", []string{"-o", "json", "import", s.writeFile("bad.csv", "key,value\nbad\n")}},
		{exitFailure, "failed", "load the CA", []string{"cert", "create-admin", "operator", "-o", "json"}},
	} {
		stdout, stderr := s.expectExitCode(test.exitCode, test.arguments...)
		require.Empty(t, stdout)
		object := s.parseObject(stderr)
		require.Equal(t, test.code, object["code"])
		require.Regexp(t, test.message, object["message"])
	}
}

func TestUnreachableCluster(t *testing.T) {
	s := newShell(t)
	// The listener accepts no connection, and keeps other processes from taking the port.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for _, arguments := range [][]string{{"get", "a"}, {"put", "a", "b"}, {"follow"}, {"status"}, {"import"}, {"export", "out.csv"}, {"backup", "create", "out"}} {
		s.expectError(exitUnavailable, "unavailable", append(arguments, "--endpoints", listener.Addr().String(), "--timeout", "50ms")...)
	}
	entries, err := os.ReadDir(s.directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
