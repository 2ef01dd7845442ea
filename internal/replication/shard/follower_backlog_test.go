package shard

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestLeaderRefusesWritesWhileItsFollowersHaveAnApplyBacklog(t *testing.T) {
	f := newFixture(t)
	f.hasApplyBacklog = true
	refusal := f.propose(newCommand(1, 1, newPut("k", "v"))).refusal
	require.ErrorIs(t, refusal, apierror.Overloaded)
	require.False(t, refusal.MayApply)

	f.hasApplyBacklog = false
	retry := f.propose(newCommand(1, 1, newPut("k", "v")))
	f.commitAfter(0)
	require.Len(t, retry.Outcomes, 1)
}

func TestReplicaReportsItsFlushBacklogToTheLeader(t *testing.T) {
	f := newFixture(t)
	f.manager.config.LacksBacklogSpace = func() bool { return true }
	// Publishing past the replica leaves a large memtable without a flush.
	store, value := f.replica.store, []byte(strings.Repeat("x", 1<<20))
	for index := range 80 {
		_, err := store.Put([]byte{'k', byte(index)}, value, 0)
		require.NoError(t, err)
	}
	_, _, err := store.Publish(wire.Position{Epoch: 1, Generation: f.index + 1}, 0)
	require.NoError(t, err)

	limit, isMandatory := f.replica.GetBackgroundRateLimit()
	require.Less(t, limit, math.Inf(1))
	require.False(t, isMandatory)
}
