package cli_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdministration(t *testing.T) {
	s := newShell(t)
	require.Contains(t, s.runJSON("version"), "version")
	require.Contains(t, s.runJSON("status"), "is_healthy")
	require.Len(t, s.runJSON("node", "list")["nodes"], 3)
	require.Contains(t, s.runJSON("consumer", "list"), "consumers")
	s.expectExitCode(exitConditionFailed, "node", "safe-to-stop", "1", "2")
	s.expectExitCode(exitConditionFailed, "cluster", "init")
	require.Contains(t, s.runCommand("cluster", "set", "--retention", "48h"), "48h")

	require.NotEmpty(t, s.runJSON("token", "create", "billing", "--prefix", "parcels/")["secret"])
	require.Contains(t, s.runCommand("token", "list"), "billing")
	s.runCommand("token", "revoke", "billing", "--force")
	require.NotContains(t, s.runCommand("token", "list"), "billing")

	s.runCommand("cert", "create-ca")
	authority := s.readFile("certs/ca.key")
	require.FileExists(t, s.getPath(s.runJSON("cert", "create-node", "localhost")["key"].(string)))
	s.expectError(exitFailure, "exists", "cert", "create-ca")
	require.Equal(t, authority, s.readFile("certs/ca.key"))
}

// listCompletions returns what a shell offers after arguments.
func (s shell) listCompletions(arguments ...string) (names []string) {
	for line := range strings.Lines(s.runCommand(append([]string{"__completeNoDesc"}, arguments...)...)) {
		if !strings.HasPrefix(line, ":") {
			names = append(names, strings.TrimSpace(line))
		}
	}
	return names
}

func TestCompletion(t *testing.T) {
	s := newShell(t)
	for _, name := range []string{"bash", "zsh", "fish", "powershell"} {
		require.Contains(t, s.runCommand("completion", name), "__complete")
	}
	require.Equal(t, []string{"create", "restore", "verify"}, s.listCompletions("backup", ""))
	require.Equal(t, []string{"--if-absent"}, s.listCompletions("import", "--if"))
	require.Equal(t, []string{"jsonl", "csv"}, s.listCompletions("export", "--format", ""))
	require.Equal(t, []string{"text", "json"}, s.listCompletions("get", "-o", ""))
}

func TestNodeIsNamedByAddress(t *testing.T) {
	s := newShell(t)
	node := s.cluster.Nodes()[1]
	s.expectError(exitConditionFailed, fmt.Sprintf("without node %d,", node.ID), "node", "drain", node.GRPCAddress)
	s.expectError(exitUsage, "has the nodes 1,2,3", "node", "remove", "127.0.0.1", "--force")
	s.expectError(exitNotFound, "no node has the address", "node", "safe-to-stop", "127.0.0.1:1")
	s.withEmptyCluster(1).expectError(exitConditionFailed, "without node 1,", "node", "drain", "127.0.0.1")
}

func TestOwnClusterIgnoresVariablesOfAnother(t *testing.T) {
	s := newShell(t)
	expected := s.listRoots()
	command := s.newCommand("bench", "peak", "--scale", "0.001", "--duration", "1s", "--work-dir", s.directory, "-o", "json")
	command.Env = append(command.Env, "ROOTDIFF_JOIN="+s.cluster.Endpoints()[0], "ROOTDIFF_CACERT=absent.crt", "ROOTDIFF_TOKEN=rdt_foreign")
	output, _ := command.Output() // A busy machine may miss the run's targets.
	require.Positive(t, s.parseObject(string(output))["writes_per_second"])
	require.Equal(t, expected, s.listRoots())
}

func TestBenchmarkMergesTheWorkersThatItStarts(t *testing.T) {
	s := newShell(t)
	output, _ := s.newCommand("bench", "peak", "--scale", "0.002", "--nodes", "1", "--shards", "8", "--worker-count", "2", "--spread-displays",
		"--warm-up", "0s", "--duration", "1s", "--work-dir", s.directory, "-o", "json").Output() // A busy machine may miss the run's bounds.
	result := s.parseObject(string(output))
	require.Equal(t, true, result["completed"], result["failures"])
	require.EqualValues(t, 2, result["worker_count"])
	require.EqualValues(t, 0, result["violation_count"])
	require.Positive(t, result["verified_copy_count"])
	require.NotContains(t, result, "worker_measurement")
}

func TestRedirectedTokenIsNotWorldReadable(t *testing.T) {
	s := newShell(t).withEmptyCluster(1)
	for initialMode, expectedMode := range map[os.FileMode]os.FileMode{0o644: 0o600, 0o640: 0o640} {
		name := fmt.Sprintf("token%o", initialMode)
		file, err := os.Create(s.getPath(name))
		require.NoError(t, err)
		require.NoError(t, file.Chmod(initialMode))
		command := s.newCommand("token", "create", name)
		command.Stdout = file
		require.NoError(t, command.Run())
		info, err := file.Stat()
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, expectedMode, info.Mode())
		s.runCommand("scan", "--token-file", name)
	}
}
