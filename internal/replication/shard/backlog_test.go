package shard

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestLeaderSlowsWritesWhileItsStoreIsBehind(t *testing.T) {
	f := newFixture(t)
	// Publishing past the replica leaves a large memtable without a flush.
	store, value := f.replica.store, []byte(strings.Repeat("x", 1<<20))
	for index := range 80 {
		_, err := store.Put([]byte{'k', byte(index)}, value, 0)
		require.NoError(t, err)
	}
	f.index++
	f.replica.position = wire.Position{Epoch: 1, Generation: f.index}
	_, _, err := store.Publish(f.replica.position, 0)
	require.NoError(t, err)

	f.now = f.now.Add(time.Minute) // No write has been pending for long by the wall clock.
	newWrite := func(sequence uint64) Command {
		return newCommand(1, sequence, newPut("k", strings.Repeat("v", 50<<10)))
	}
	f.propose(newWrite(1))
	first, _ := f.replica.TakeProposal(f.now)
	require.NotNil(t, first.Data)
	second := f.propose(newWrite(2))
	early, wakeAfter := f.replica.TakeProposal(f.now.Add(100 * time.Millisecond))
	require.Nil(t, early.Data)
	require.Positive(t, wakeAfter)
	f.propose(newWrite(3))
	require.ErrorIs(t, f.propose(newWrite(4)).refusal, apierror.Overloaded)

	f.applyProposal(first)
	f.commitAfter(250 * time.Millisecond)
	require.Nil(t, second.refusal)
	require.Len(t, second.Outcomes, 1)
}
