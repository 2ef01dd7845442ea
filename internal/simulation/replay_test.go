//go:build simulation

package simulation

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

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
