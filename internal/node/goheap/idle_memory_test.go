package goheap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlySmallIdleProcessReleasesMemory(t *testing.T) {
	released := memoryUsage{retainedBytes: 30 << 20, allocatedBytes: 1 << 30, goroutineCount: 900}
	for name, test := range map[string]struct {
		usage memoryUsage
		isDue bool
	}{
		"unchanged":          {released, false},
		"grown":              {memoryUsage{40 << 20, 1<<30 + 1<<20, 900}, true},
		"connections closed": {memoryUsage{30 << 20, 1 << 30, 100}, true},
		"busy":               {memoryUsage{40 << 20, 2 << 30, 900}, false},
		"large":              {memoryUsage{1 << 30, 1 << 30, 900}, false},
		"small":              {memoryUsage{10 << 20, 1 << 30, 100}, false},
	} {
		require.Equal(t, test.isDue, (&IdleReleaser{checked: released, released: released}).isReleaseDue(test.usage), name)
	}
}
