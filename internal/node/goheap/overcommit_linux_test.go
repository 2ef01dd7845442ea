package goheap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdviceIsSkippedUnderStrictOvercommit(t *testing.T) {
	defer func(original string) { overcommitPath = original }(overcommitPath)
	overcommitPath = filepath.Join(t.TempDir(), "overcommit_memory")
	require.NoError(t, os.WriteFile(overcommitPath, []byte("2\n"), 0o600))
	allocatedBytes := readMetric("/gc/heap/allocs:bytes")
	adviseHeapGrowth(256 << 20)
	require.Less(t, readMetric("/gc/heap/allocs:bytes"), allocatedBytes+64<<20)
}
