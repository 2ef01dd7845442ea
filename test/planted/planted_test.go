package planted

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/overlay"
)

func TestPatchesApply(t *testing.T) {
	_, _, err := overlay.ApplyPatches(slices.Concat(hookPatches, LargeCluster))
	assert.NoError(t, err)
}

func TestBugsMatchFailpoints(t *testing.T) {
	callPattern := regexp.MustCompile(`failpoint\.IsActive\("(\w+)"\)`)
	names := map[string]bool{}
	for _, directory := range []string{"client", "cmd", "internal", "mirror"} {
		require.NoError(t, filepath.WalkDir(filepath.Join("../..", directory), func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") {
				return err
			}
			source, err := os.ReadFile(path)
			for _, match := range callPattern.FindAllSubmatch(source, -1) {
				names[string(match[1])] = true
			}
			return err
		}))
	}
	assert.Equal(t, slices.Sorted(maps.Keys(Bugs)), slices.Sorted(maps.Keys(names)))
}
