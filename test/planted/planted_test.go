package planted

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPatchesApply(t *testing.T) {
	for name, bug := range Bugs {
		_, _, err := applyPatches(slices.Concat(bug.Patches, hookPatches, SmallLimits, LargeCluster))
		assert.NoError(t, err, name)
	}
}
