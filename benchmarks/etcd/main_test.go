package main

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/bench"
)

func TestMain(m *testing.M) {
	runMemberIfRequested()
	os.Exit(m.Run())
}

func runCommand(t *testing.T, commandLine string) ([]byte, error) {
	var output bytes.Buffer
	command := newCommand()
	command.SetOut(&output)
	command.SetArgs(append(strings.Fields("-q -o json --clusters 2 --records 500 --rate 500 --duration 500ms --warm-up 100ms "+commandLine), "--work-dir", t.TempDir()))
	err := command.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func TestWorkloadsEndWithExactCopies(t *testing.T) {
	for _, commandLine := range []string{
		"peak --consumers 20",
		"catch-up --consumers 2 --history-multiple 0",
		"catch-up --consumers 2 --history-multiple 0 --catch-up-by-range",
	} {
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			output, err := runCommand(t, commandLine)
			var result bench.Result
			require.NoError(t, json.Unmarshal(output, &result), "the command returned %v", err)
			require.True(t, result.Completed, result.Failures)
			require.Empty(t, result.Violations)
			require.NotZero(t, result.VerifiedCopyCount)
			require.NotZero(t, result.WritesPerSecond)
		})
	}
}

func TestIsolationIsRefused(t *testing.T) {
	_, err := runCommand(t, "failover")
	require.ErrorContains(t, err, "--faults kill,pause")
}
