package cli_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportThenImportReproducesEveryRoot(t *testing.T) {
	s := newShell(t)
	s.putRecords("round-trip/", 3000)
	for _, name := range []string{"all.jsonl", "all.csv"} {
		exported := s.runJSON("export", name)
		target := s.withEmptyCluster(shardCount)
		require.Equal(t, exported["record_count"], target.runJSON("import", name)["record_count"])
		require.Equal(t, s.listRoots(), target.listRoots(), name)
	}
	require.True(t, strings.HasPrefix(s.readFile("all.csv"), "key,value,"))
	require.True(t, s.readFile("all.jsonl") == s.runCommand("export"))
	require.Equal(t, "key,value,key_base64,value_base64,escaped\nZoë,Zoë,,,\n", s.runCommand("export", "--format", "csv", "--prefix", "Zo"))
}

func TestImportOrderAndConditions(t *testing.T) {
	s := newShell(t)
	var text strings.Builder
	for index := range 30_000 {
		fmt.Fprintf(&text, `{"key":"order/%d","value":"%d"}`+"\n", index%3, index)
	}
	s.withStdin(text.String()).runCommand("import")
	require.Equal(t, "order/0\t29997\norder/1\t29998\norder/2\t29999\n", s.runCommand("scan", "order/"))

	s.writeFile("saved.csv", "\ufeffKey;Value\r\norder/0;ignored\r\n\r\norder/3;1,5\r\n")
	require.EqualValues(t, 2, s.runJSON("import", "saved.csv", "--dry-run")["record_count"])
	s.expectExitCode(exitNotFound, "get", "order/3")
	require.EqualValues(t, 1, s.runJSON("import", "saved.csv", "--if-absent")["skipped_count"])
	require.Equal(t, "order/0\t29997\norder/1\t29998\norder/2\t29999\norder/3\t1,5\n", s.runCommand("scan", "order/"))
}

func TestImportFromPipeStopsAtBadLine(t *testing.T) {
	s := newShell(t)
	s.withStdin("key,value\npipe/a,1\npipe/b\npipe/c,3\n").expectError(exitUsage, "--start-line 3", "import")
	require.Equal(t, "pipe/a\t1\n", s.runCommand("scan", "pipe/"))
	s.withStdin("key,value\npipe/a,skipped\npipe/b,2\npipe/c,3\n").runCommand("import", "--start-line", "3")
	require.Equal(t, "pipe/a\t1\npipe/b\t2\npipe/c\t3\n", s.runCommand("scan", "pipe/"))
}

func TestImportResumesAfterKill(t *testing.T) {
	const recordCount = 10_000
	s := newShell(t)
	var text, expected strings.Builder
	for index := range recordCount {
		fmt.Fprintf(&text, `{"key":"resume/%05d","value":"v"}`+"\n", index)
		fmt.Fprintf(&expected, "resume/%05d\tv\n", index)
	}
	s.writeFile("input.jsonl", text.String())
	process := s.startStream("import", "input.jsonl", "--resume", "--rate", "100")
	s.waitUntil(func() bool {
		nextLine, _ := s.readProgress("input.jsonl.resume").(float64)
		return nextLine > 1
	})
	process.stopProcess(os.Kill)
	nextLine := s.readProgress("input.jsonl.resume").(float64)

	s.withEmptyCluster(1).expectError(exitUsage, "belongs to another transfer", "import", "input.jsonl", "--resume")
	require.Equal(t, recordCount-nextLine+1, s.runJSON("import", "input.jsonl", "--resume")["record_count"])
	require.True(t, expected.String() == s.runCommand("scan", "resume/"))
	require.NoFileExists(t, s.getPath("input.jsonl.resume"))
}

func TestExportResumesTowardTheSameRoots(t *testing.T) {
	s := newShell(t)
	// Large values in one shard give it many pages, so the export stops in the middle of it.
	for index := range 100 {
		require.NoError(t, s.client.PutAsync(t.Context(), fmt.Appendf(nil, "{pages}/%03d", index), []byte(strings.Repeat("v", 100_000)), nil))
	}
	require.NoError(t, s.client.Flush(t.Context()))
	arguments := []string{"export", "out.csv", "--prefix", "{pages}/", "--resume"}
	expected := s.runCommand("export", "--format", "csv", "--prefix", "{pages}/")
	process := s.startStream(append(arguments, "--rate", "10")...)
	s.waitUntil(func() bool {
		progress, _ := s.readProgress("out.csv.partial.resume").(map[string]any)
		return progress != nil && progress["cursor"] != ""
	})
	process.stopProcess(os.Kill)
	require.NoFileExists(t, s.getPath("out.csv"))
	s.writeFile("out.csv.partial", s.readFile("out.csv.partial")+"torn,li")
	for index := range 100 {
		require.NoError(t, s.client.DeleteAsync(t.Context(), fmt.Appendf(nil, "{pages}/%03d", index), nil))
	}
	require.NoError(t, s.client.Flush(t.Context()))

	s.expectError(exitUsage, "belongs to another transfer", "export", "out.csv", "--resume")
	require.EqualValues(t, 100, s.runJSON(arguments...)["record_count"])
	require.True(t, expected == s.readFile("out.csv"))
	entries, err := os.ReadDir(s.directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestConcurrentExportToOneFileIsRefused(t *testing.T) {
	s := newShell(t)
	s.putRecords("concurrent/", 50)
	arguments := []string{"export", "out.jsonl", "--prefix", "concurrent/"}
	first := s.startStream(append(arguments, "--rate", "10")...)
	s.waitUntil(func() bool { return s.readProgress("out.jsonl.partial.resume") != nil })
	require.NoError(t, first.command.Process.Signal(syscall.SIGSTOP))
	for _, flag := range []string{"--force", "--resume"} {
		s.expectError(exitConditionFailed, "another export is writing out.jsonl.partial", append(arguments, flag)...)
	}
	require.NoError(t, first.command.Process.Signal(syscall.SIGCONT))
	require.NoError(t, first.command.Wait())
	require.Equal(t, s.runCommand("export", "--prefix", "concurrent/"), s.readFile("out.jsonl"))
}

func TestImportNamesTheAcknowledgedLineWhenTheClusterStops(t *testing.T) {
	s := newShell(t).withEmptyCluster(shardCount)
	var text strings.Builder
	for index := range 20_000 {
		fmt.Fprintf(&text, `{"key":"stop/%d","value":"%d"}`+"\n", index%15_000, index)
	}
	s.writeFile("input.jsonl", text.String())
	var stderr strings.Builder
	command := s.newCommand("import", "input.jsonl", "--rate", "200", "--timeout", "2s")
	command.Stderr = &stderr
	require.NoError(t, command.Start())
	s.waitUntil(func() bool { _, err := s.client.Get(t.Context(), []byte("stop/50")); return err == nil })
	s.cluster.Kill(0)
	require.Error(t, command.Wait())
	_, startLine, found := strings.Cut(strings.TrimSpace(stderr.String()), "--start-line ")
	require.True(t, found, stderr.String())

	require.NoError(t, s.cluster.Restart(0))
	require.NoError(t, s.cluster.WaitUntilReady(t.Context()))
	s.runCommand("import", "input.jsonl", "--start-line", startLine)
	s.runCommand("verify", "input.jsonl")
}
