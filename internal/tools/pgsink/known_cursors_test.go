package pgsink

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestReconciliationOfAnotherSinkIsNoLostCursor(t *testing.T) {
	earlier, known, later := client.Position{Epoch: 1, Generation: 4}, client.Position{Epoch: 1, Generation: 5}, client.Position{Epoch: 1, Generation: 6}
	assert.False(t, isBeforePosition(client.CursorInfo{TargetPosition: later}, known), "a reconciliation that has started since")
	assert.True(t, isBeforePosition(client.CursorInfo{TargetPosition: known}, known), "a reconciliation whose last batch is lost")
	assert.True(t, isBeforePosition(client.CursorInfo{Position: earlier}, known))
	assert.False(t, isBeforePosition(client.CursorInfo{Position: known}, known))
}
