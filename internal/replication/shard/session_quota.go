package shard

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// sessionQuota keeps one token from taking all of a shard's sessions: it may use half of those that the others leave.
// The state does not record who opened a session, so each leader counts the ones that it has proposed, and treats the
// rest as those of others. The zero value is ready for use.
type sessionQuota struct {
	usedAt map[tokenSession]time.Time
	// counts has the number of keys of usedAt, by token name.
	counts  map[string]int
	sweptAt time.Time
}

type tokenSession struct {
	tokenName string
	id        SessionID
}

// admitSession records a write of the session id, or refuses it. shardSessionCount may lag behind the proposals.
func (q *sessionQuota) admitSession(tokenName string, id SessionID, shardSessionCount int, now time.Time) *apierror.Error {
	if now.Sub(q.sweptAt) >= sweepIntervalMs*time.Millisecond {
		q.expireSessions(now)
	}
	key := tokenSession{tokenName, id}
	_, isKnown := q.usedAt[key]
	if !isKnown {
		ownCount := q.counts[tokenName]
		otherCount := max(shardSessionCount-ownCount, 0)
		// A token's first session is left to the shard's own limit, which admits one that is open already.
		limit := max((maxRecordCount-otherCount)/2, 1)
		if ownCount >= limit {
			return apierror.New(apierror.Overloaded, "token %q has used %d sessions of the shard within %s, limit is %d; reuse clients", tokenName, ownCount, wire.SessionLifetime, limit)
		}
		q.counts[tokenName]++
	}
	q.usedAt[key] = now
	return nil
}

// expireSessions builds new maps, because a map never shrinks.
func (q *sessionQuota) expireSessions(now time.Time) {
	previous := q.usedAt
	*q = sessionQuota{usedAt: map[tokenSession]time.Time{}, counts: map[string]int{}, sweptAt: now}
	for key, usedAt := range previous {
		if now.Sub(usedAt) <= wire.SessionLifetime {
			q.usedAt[key] = usedAt
			q.counts[key.tokenName]++
		}
	}
}
