package process

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fourwinds-freight/rootdiff/internal/testing/overlay"
)

func TestRuntimePatchesApply(t *testing.T) {
	_, _, err := overlay.ApplyPatches(RuntimePatches)
	assert.NoError(t, err)
}
