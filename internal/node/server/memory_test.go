package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChooseMemorySizes(t *testing.T) {
	const mebibyte = 1 << 20
	for name, testCase := range map[string]struct {
		availableMiB, percent, cacheMiB, limitMiB                int
		expectedCacheMiB, expectedLimitMiB, expectedExtraTreeMiB int
	}{
		"large machine":   {100_000, 50, 0, 0, 1024, 50_000, 37_132},
		"small percent":   {100_000, 0, 0, 0, 1024, 3584, 0},
		"small container": {2000, 50, 0, 0, 500, 1500, 0},
		"large cache":     {10_000, 50, 4096, 0, 4096, 6656, 0},
		"explicit limit":  {100_000, 50, 0, 600, 200, 600, 0},
	} {
		config := Config{CacheBytes: int64(testCase.cacheMiB) * mebibyte, MemoryLimitBytes: int64(testCase.limitMiB) * mebibyte}
		require.NoError(t, config.ChooseMemorySizes(int64(testCase.availableMiB)*mebibyte, testCase.percent), name)
		require.EqualValues(t, testCase.expectedCacheMiB, config.CacheBytes/mebibyte, name)
		require.EqualValues(t, testCase.expectedLimitMiB, config.MemoryLimitBytes/mebibyte, name)
		require.EqualValues(t, testCase.expectedExtraTreeMiB, config.getHistoryConfig().ExtraTreeBytes/mebibyte, name)
	}
	require.ErrorContains(t, (&Config{CacheBytes: 4 << 30}).ChooseMemorySizes(4<<30, 50), "--cache-size is 4.0 GiB")
	require.ErrorContains(t, new(Config).ChooseMemorySizes(4<<30, 101), "--memory-percent is 101")
}

func TestRecoveryHeapExcludesFreeLogFiles(t *testing.T) {
	config := Config{DataDirectory: t.TempDir()}
	require.Zero(t, config.EstimateRecoveryHeap())
	directory := filepath.Join(config.DataDirectory, logDirectory)
	require.NoError(t, os.Mkdir(directory, 0o700))
	for name, byteCount := range map[string]int{"0000000000000001.free": 4000, "0000000000000002.log": 100, "0000000000000003.log": 20} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), make([]byte, byteCount), 0o600))
	}
	require.EqualValues(t, 120, config.EstimateRecoveryHeap())
}
