package main

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

// The test needs valkey-server in PATH.
func TestWorkloadsEndWithExactCopies(t *testing.T) {
	for _, commandLine := range []string{"peak", "peak --spread-displays", "quiet", "hot-shard", "catch-up --scale 0.001 --consumers 2 --history-multiple 0"} {
		t.Run(commandLine, func(t *testing.T) {
			t.Parallel()
			words, flags := strings.Fields(commandLine), pflag.NewFlagSet("", pflag.ContinueOnError)
			settings := &config{serverPath: "valkey-server", primaryCount: 2}
			settings.AddFlags(flags)
			require.NoError(t, flags.Parse(append(strings.Fields("--records 500 --rate 500 --consumers 20 --writers 4 --duration 500ms --warm-up 100ms"), words[1:]...)))
			settings.Workload, settings.WorkDirectory = words[0], t.TempDir()
			result, err := bench.Run(t.Context(), settings.Options, settings.startStore)
			require.NoError(t, err)
			require.True(t, result.Completed, result.Failures)
			require.Empty(t, result.Violations)
			require.NotZero(t, result.VerifiedCopyCount)
		})
	}
}
