package cli_test

import (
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
