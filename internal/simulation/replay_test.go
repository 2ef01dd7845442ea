//go:build simulation

package simulation

import (
	"hash/maphash"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

var packageSeeds = [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// The hash seed of the block cache, for example, decides which reads reach the disk.
func TestSeedOfAPackageDoesNotDependOnEarlierDraws(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) { require.Equal(t, packageSeeds[0], packageSeeds[1]) })
}

// A value of the real process would make every run that fetches /metrics a new draw.
func TestMetricsHaveNoValueOfTheRealProcess(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		metrics, err := StartCluster(t, Config{}).FetchPath(t.Context(), 0, "/metrics")
		require.NoError(t, err)
		require.Empty(t, regexp.MustCompile(`(?m)^(go|process)_.*`).FindString(string(metrics)))
	})
}

func TestSeedRepeatsItsRun(t *testing.T) {
	t.Parallel()
	getProgress := func(seed uint64) string {
		output, err := runSeed(t, "TestFollowerCopyEqualsTheWrites", seed, nil)
		require.NoError(t, err)
		return regexp.MustCompile(`\S+ of virtual time, .*`).FindString(output)
	}
	first := getProgress(*firstSeedFlag)
	require.Equal(t, first, getProgress(*firstSeedFlag))
	require.NotEqual(t, first, getProgress(*firstSeedFlag+1))
}
