//go:build cluster

package rootdiffdriver

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// These bugs need saturated nodes. Nodes of one core saturate at a load that a test can generate.
var singleCoreEnvironment = []string{"GOMAXPROCS=1"}

// runPeakOnSingleCoreNodes requires right answers, but no timing and no completion of all writes.
func runPeakOnSingleCoreNodes(t *testing.T, arguments string) *bench.Result {
	options, flags := bench.Options{Workload: "peak"}, pflag.NewFlagSet("", pflag.ContinueOnError)
	options.AddFlags(flags)
	require.NoError(t, flags.Parse(strings.Fields("--nodes 3 --records 50000 --duration 6s --warm-up 1s "+arguments)))
	local := localcluster.Config{Binary: clustertest.GetBinary(t), Environment: singleCoreEnvironment, ExtraArguments: []string{"--memory-limit", "1GiB"}}
	result, err := bench.Run(t.Context(), options, New(Config{Local: local}))
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.NotZero(t, result.WritesPerSecond, "%v", result.Failures)
	return result
}

func TestChangesArriveWithinASecondOnSaturatedNodes(t *testing.T) {
	result := runPeakOnSingleCoreNodes(t, "--scale 0.25 --shards 512")
	var violation error
	if result.ApplyP99Ms >= 1000 {
		violation = fmt.Errorf("apply p99 is %.0f ms at %.0f writes/s, expected under 1000", result.ApplyP99Ms, result.WritesPerSecond)
	}
	knownbug.ExpectRace(t, "K25", violation)
}

func TestOverloadLeavesNoOutcomeUnknown(t *testing.T) {
	result := runPeakOnSingleCoreNodes(t, "--scale 0.01 --shards 64 --overload-rate 300000")
	index := slices.IndexFunc(result.Phases, func(phase bench.PhaseResult) bool { return phase.OverloadRate > 0 })
	require.GreaterOrEqual(t, index, 0, "%v", result.Failures)
	var violation error
	if overload := result.Phases[index]; overload.UnknownCount > 0 {
		violation = fmt.Errorf("%d of %d failed writes have an unknown outcome", overload.UnknownCount, overload.Refusal.Count)
	}
	knownbug.ExpectRace(t, "K31", violation)
}

func TestLatestRootArrivesWithinTwoSecondsOfARestartAfterABurst(t *testing.T) {
	const keyCount, timeout = 2_000_000, 5 * time.Minute
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 2, Environment: singleCoreEnvironment})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: timeout})
	require.NoError(t, err)
	defer store.Close()
	for index := range keyCount {
		require.NoError(t, store.PutAsync(ctx, formatKey(index*7919%keyCount), formatValue(1), func(_ client.WriteResult, err error) { assert.NoError(t, err) }))
	}
	require.NoError(t, store.Flush(ctx))
	expected, err := store.ListShards(ctx)
	require.NoError(t, err)

	for index := range cluster.Nodes() {
		cluster.Kill(index)
	}
	for index := range cluster.Nodes() {
		require.NoError(t, cluster.Restart(index))
	}
	restartedAt := time.Now()
	actual, err := store.ListShards(ctx)
	delay := time.Since(restartedAt)
	require.NoError(t, err)
	for shard := range expected {
		require.Equal(t, expected[shard].Root, actual[shard].Root)
	}
	t.Logf("the latest root was readable after %s", delay)
	var violation error
	if delay > 2*time.Second {
		violation = fmt.Errorf("expected the latest root within 2s, actual %s", delay)
	}
	knownbug.ExpectRace(t, "K23", violation)
}
