//go:build cluster

package rootdiffdriver

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// requireExactRun runs a small workload and checks its answers, but not its timings.
func requireExactRun(t *testing.T, config Config, options bench.Options, arguments ...string) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	options.AddFlags(flags)
	require.NoError(t, flags.Parse(strings.Fields("--scale 0.005 --shards 16 --duration 3s --warm-up 200ms --history-multiple 2 --settle-timeout 1s --convergence-timeout 3m")))
	require.NoError(t, flags.Parse(arguments))
	result, err := bench.Run(t.Context(), options, New(config))
	require.NoError(t, err)
	require.NoError(t, result.WriteText(t.Output()))
	require.Empty(t, result.Violations)
	require.True(t, result.Completed, "%v", result.Failures)
	require.NotZero(t, result.VerifiedCopyCount)
	require.NotZero(t, result.CacheBytes)
}

func TestEveryWorkloadEndsWithExactCopies(t *testing.T) {
	for _, workload := range bench.ListWorkloads() {
		t.Run(workload, func(t *testing.T) {
			local := localcluster.Config{Binary: clustertest.GetBinary(t), MaxRSSBytes: 2 << 30}
			requireExactRun(t, Config{Local: local}, bench.Options{Workload: workload})
		})
	}
}

func TestSpreadDisplaysEndWithExactCopiesOverTLS(t *testing.T) {
	local := localcluster.Config{Binary: clustertest.GetBinary(t), MaxRSSBytes: 2 << 30, TLS: true}
	requireExactRun(t, Config{Local: local}, bench.Options{Workload: "peak"}, "--spread-displays", "--http-displays=0.2")
}

func TestRunsShareAnExistingCluster(t *testing.T) {
	config := Config{Client: client.Config{Endpoints: clustertest.Start(t, localcluster.Config{}).Endpoints()}}
	for runID := range uint32(2) {
		requireExactRun(t, config, bench.Options{Workload: "peak", RunID: runID})
	}
}

func TestRestartOfAnExistingNodeIsCounted(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{})
	store, err := New(Config{})(t.Context(), bench.ClusterSpec{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer store.Close()
	requireRestartCount := func(expected int) {
		counters, err := store.ReadCounters(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, expected, counters[bench.RestartCounter])
		usage, err := store.ReadUsage(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, expected, usage.RestartCount)
	}
	requireRestartCount(0)
	cluster.Kill(1)
	require.NoError(t, cluster.Restart(1))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	requireRestartCount(1)
}

func TestCacheBudgetIsReadFromTheNode(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{ExtraArguments: []string{"--cache-size", "96MiB"}})
	store, err := New(Config{})(t.Context(), bench.ClusterSpec{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer store.Close()
	require.EqualValues(t, 96<<20, store.GetInfo().CacheBytes)
}
