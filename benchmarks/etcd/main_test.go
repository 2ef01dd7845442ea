package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

// mainVariable makes the test binary, and so its child processes too, run main.
const mainVariable = "ETCD_BENCH_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(mainVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func runCommand(t *testing.T, commandLine string) (output []byte, errorOutput string) {
	arguments := strings.Fields("-q -o json --clusters 2 --records 500 --rate 500 --duration 500ms --warm-up 100ms " + commandLine)
	command := exec.CommandContext(t.Context(), os.Args[0], append(arguments, "--work-dir", t.TempDir())...)
	var stderr bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), mainVariable+"=1"), &stderr
	output, _ = command.Output() // The exit code also depends on latencies.
	return output, stderr.String()
}

func TestWorkloadsEndWithExactCopies(t *testing.T) {
	for _, commandLine := range []string{
		"peak --consumers 20",
		"hot-shard --consumers 20",
		"storm --consumers 20",
		"catch-up --consumers 2 --history-multiple 0",
		"catch-up --consumers 2 --history-multiple 0 --catch-up-by-range",
	} {
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			output, errorOutput := runCommand(t, commandLine)
			var result bench.Result
			require.NoError(t, json.Unmarshal(output, &result), errorOutput)
			require.True(t, result.Completed, result.Failures)
			require.Empty(t, result.Violations)
			require.NotZero(t, result.VerifiedCopyCount)
			require.NotZero(t, result.WritesPerSecond)
		})
	}
}

func TestExceededLimitIsAResult(t *testing.T) {
	for flag, expected := range map[string]string{
		"--run-timeout 10s":         "--run-timeout 10s expired",
		"--max-total-memory 500MiB": "--max-total-memory 500 MiB exceeded",
		"--max-node-memory 100MiB":  "--max-node-memory 100 MiB exceeded",
	} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			commandLine := "quiet --duration 1h --consumers 1 --clusters 1 " + flag
			if strings.Contains(flag, "memory") {
				commandLine += " --value-size 1000000 --records 1000 --writers 1 --node-env GOMEMLIMIT=off"
			}
			output, errorOutput := runCommand(t, commandLine)
			var result bench.Result
			require.NoError(t, json.Unmarshal(output, &result), errorOutput)
			require.False(t, result.Completed)
			require.Contains(t, result.Failures[0], expected)
		})
	}
}
