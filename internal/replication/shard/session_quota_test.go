package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
