package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestTokenGetsHalfOfTheSessionsThatOthersLeave(t *testing.T) {
	var (
		firstLeader, secondLeader sessionQuota
		sessionCount              int
	)
	now := time.Unix(1, 0)
	makeID := func(index int) (id SessionID) {
		binary.BigEndian.PutUint64(id[:], uint64(index))
		return id
	}
	openSessions := func(quota *sessionQuota, tokenName string) (openedCount int) {
		for ; sessionCount < maxRecordCount && quota.admitSession(tokenName, makeID(sessionCount), sessionCount, now) == nil; openedCount++ {
			sessionCount++
		}
		return openedCount
	}
	require.Equal(t, maxRecordCount/2, openSessions(&firstLeader, "first"))
	require.Equal(t, maxRecordCount/4, openSessions(&firstLeader, "second"))
	require.Equal(t, maxRecordCount/8, openSessions(&secondLeader, "first"))
	require.Nil(t, firstLeader.admitSession("first", makeID(0), sessionCount, now), "an open session continues")

	now, sessionCount = now.Add(wire.SessionLifetime+time.Second), 0
	require.Equal(t, maxRecordCount/2, openSessions(&firstLeader, "first"))
}

func TestSessionsOfAnEarlierLeaderContinueOnAFullShard(t *testing.T) {
	f := newFixture(t)
	for _, id := range []byte{1, 2} {
		require.Nil(t, f.execute(newCommand(id, 1, newPut("key", "first"))).refusal)
	}
	proposeWithToken := func(command Command) *apierror.Error {
		f.replica.sessionCount.Store(maxRecordCount)
		outcome := f.submit(Write{Command: command, TokenName: "service"})
		f.commitAfter(minPublishInterval)
		return outcome.refusal
	}
	for _, id := range []byte{1, 2} {
		require.Nil(t, proposeWithToken(newCommand(id, 2, newPut("key", "second"))))
	}
	require.ErrorContains(t, proposeWithToken(newCommand(3, 1, newPut("key", "third"))), "reuse clients")
}
