package planted

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPatchesApply(t *testing.T) {
	for name, bug := range Bugs {
		_, _, err := applyPatches(append(bug.Patches, hookPatches...))
		assert.NoError(t, err, name)
	}
}
