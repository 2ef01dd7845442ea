package cli_test

import (
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestImportResumesOnlyTheSameJob(t *testing.T) {
	s := newBulkShell(t)
	require.NotZero(t, s.startBulkWrite("import", "bulk.csv", "--resume", "--undo-file=undo").stopProcess(syscall.SIGTERM))
	for _, flag := range []string{"--key-template=${key}", "--if-absent", "--encoding=windows-1252", "--spaces=trim", "--start-line=2"} {
		s.expectError(exitUsage, "belongs to another transfer", "import", "bulk.csv", "--resume", flag)
	}
	s.runCommand("undo", "undo", "--force")
	s.runCommand("import", "bulk.csv", "--resume")
	require.Equal(t, bulkKeyCount, s.countKeys(""))
}

// The result is the same wherever the outage ends. Its length aims between the timeouts of two lines.
func TestFirstLineWinsAcrossAnOutage(t *testing.T) {
	const timeout = 6 * time.Second
	s := newBulkShell(t)
	s.writeFile("events.csv", "key,value\nstart,\nevent,first\n"+strings.Repeat("event,later\n", 8))
	arguments := []string{"import", "events.csv", "--if-absent", "--resume"}
	process := s.startStream(append(arguments, "--rate=1", "--timeout", timeout.String())...)
	s.waitUntil(func() bool { return s.countKeys("") > 0 })
	s.cluster.Kill(0)
	time.Sleep(timeout + 1200*time.Millisecond)
	require.NoError(t, s.cluster.Restart(0))
	_ = process.command.Wait()
	require.NoError(t, s.cluster.WaitUntilReady(t.Context()))
	s.runCommand(arguments...)
	require.Equal(t, "first\n", s.runCommand("get", "event"))
}

func TestImportFromPipeRefusesUnterminatedRow(t *testing.T) {
	s := newBulkShell(t)
	_, stderr := s.withStdin("key,value\na,whole\nb,trunc").expectExitCode(exitUsage, "import")
	require.Regexp(t, "line 3: .* may be truncated.*--start-line 3", stderr)
	require.Equal(t, "a\twhole\n", s.runCommand("scan"))
}

func TestImportWritesWhileItsPipeIsIdle(t *testing.T) {
	s := newBulkShell(t)
	command := s.newCommand("import")
	command.Stdin = nil
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.WriteString(input, s.readFile("bulk.csv"))
	require.NoError(t, err)
	s.waitUntil(func() bool { return s.countKeys("") == bulkKeyCount })
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
}

func TestImportFailsWhenItsFileIsTruncated(t *testing.T) {
	s := newBulkShell(t)
	value := strings.Repeat("v", 100_000) // The file exceeds the reader's read-ahead.
	s.writeFile("bulk.csv", strings.ReplaceAll(s.readFile("bulk.csv"), "imported", value))
	require.Equal(t, exitFailure, s.startBulkWrite("import", "bulk.csv").finishAfter(func() { s.writeFile("bulk.csv", "key,value\n") }))
	require.Equal(t, s.countKeys(""), strings.Count(s.runCommand("scan"), "\t"+value+"\n"))
}

func TestWriteOnlyTokenImportsWithoutUndoFile(t *testing.T) {
	s := newBulkShell(t)
	s.writeFile("token", s.runCommand("token", "create", "loader", "--rights=write"))
	s.runCommand("import", "bulk.csv", "--token-file=token", "--undo-file", os.DevNull)
	require.Equal(t, bulkKeyCount, s.countKeys(""))
}

func TestExportKeepsFileThatAppearsMeanwhile(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	process := s.startStream("export", "out.jsonl", slowRate)
	s.waitUntil(func() bool { return s.readProgress("out.jsonl.partial.resume") != nil })
	require.Equal(t, exitUsage, process.finishAfter(func() { s.writeFile("out.jsonl", "foreign") }))
	require.Equal(t, "foreign", s.readFile("out.jsonl"))
	s.runCommand("export", "out.jsonl", "--resume", "--force")
	require.Equal(t, s.runCommand("export"), s.readFile("out.jsonl"))
}

func TestExportKeepsAFinishedFileThatIsLinkedToItsPartialFile(t *testing.T) {
	for _, flag := range []string{"--resume=false", "--resume=true"} {
		t.Run(flag, func(t *testing.T) {
			s := newBulkShell(t)
			s.runCommand("import", "bulk.csv")
			process := s.startStream("export", "out.jsonl", slowRate)
			s.waitUntil(func() bool { return s.readProgress("out.jsonl.partial.resume") != nil })
			require.NotZero(t, process.stopProcess(syscall.SIGTERM))
			// A kill between the link and the removal leaves these names, once the user has renamed the finished file.
			require.NoError(t, os.Link(s.getPath("out.jsonl.partial"), s.getPath("monday.jsonl")))
			expected := s.readFile("monday.jsonl")

			s.runCommand("put", "later", "value")
			s.runCommand("export", "out.jsonl", flag)
			require.True(t, expected == s.readFile("monday.jsonl"), "the export changed monday.jsonl")
			require.True(t, s.runCommand("export") == s.readFile("out.jsonl"), "out.jsonl is not a new export")
			require.NoFileExists(t, s.getPath("out.jsonl.partial"))
		})
	}
}

func TestExportWritesThroughNoSymbolicLinkAtATemporaryPath(t *testing.T) {
	for _, name := range []string{"out.jsonl.partial", "out.jsonl.partial.resume.tmp"} {
		t.Run(name, func(t *testing.T) {
			s := newBulkShell(t)
			s.writeFile("monday.jsonl", "archived")
			require.NoError(t, os.Symlink("monday.jsonl", s.getPath(name)))
			output, err := s.newCommand("export", "out.jsonl").CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), name)
			require.Contains(t, string(output), "symbolic link")
			require.Equal(t, "archived", s.readFile("monday.jsonl"))
		})
	}
}

func TestExportDoesNotResumeAnotherCSVLayout(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	process := s.startStream("export", "out.csv", "--rate=5")
	s.waitUntil(func() bool {
		info, err := os.Stat(s.getPath("out.csv.partial"))
		return err == nil && info.Size() > 0
	})
	require.NotZero(t, process.stopProcess(syscall.SIGTERM))
	partial := s.readFile("out.csv.partial")
	// Release 0.1.0 has no column "escaped".
	s.writeFile("out.csv.partial", strings.Replace(partial, ",escaped\n", "\nfirst,1,,\n", 1))
	s.expectError(exitUsage, "to start over", "export", "out.csv", "--resume")
	s.writeFile("out.csv.partial", partial)
	s.runCommand("export", "out.csv", "--resume")
	require.Equal(t, s.runCommand("export", "--format=csv"), s.readFile("out.csv"))
}

func TestFilteredExportCursorRefusesWiderFilter(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("import", "bulk.csv")
	cursor := s.runJSON("export", "out.jsonl", "--prefix=bulk/1")["shards"].([]any)[0].(map[string]any)["cursor"].(string)
	s.expectError(exitUsage, "do not cover", "diff", "--from", cursor, "--prefix=bulk/")
	require.Empty(t, s.runCommand("diff", "--from", cursor, "--prefix=bulk/1"))
}

func TestVerifyRootAppliesNewSnapshotOfAnyShard(t *testing.T) {
	s := newBulkShell(t)
	s.runCommand("put", "kept", "1")
	s.writeFile("old.jsonl", `{"key":"deleted","value":"1"}`)
	s.writeFile("new.jsonl", `{"shard":5,"kind":"add","key":"kept","value":"1"}`+"\n"+`{"shard":5,"cursor":"c","snapshot_begin":true}`)
	s.runCommand("verify", "old.jsonl", "new.jsonl", "--root", s.listRoots()[0].String())
}
