package placement

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	// tokenLeaseDuration is how long a node accepts tokens after the last confirmation of its state.
	tokenLeaseDuration = 10 * time.Minute
	// maxCycleRoundCount bounds the gossip rounds that ask every member once. The order is random, so two
	// cycles must fit in the lease.
	maxCycleRoundCount = int(tokenLeaseDuration/gossipTimeout)/2 - 1
)

// tokenLease records when other members last confirmed this node's state: one that has a metadata leader,
// or a majority of the members in the primary site. Any two majorities intersect, so a revocation that a majority holds takes
// effect everywhere within tokenLeaseDuration.
type tokenLease struct {
	mutex sync.Mutex // Guards answeredAt, and serializes the writers of confirmedAt.
	// answeredAt holds, by member ID, when the last answered request was sent.
	answeredAt  map[uint32]time.Time
	confirmedAt atomic.Pointer[time.Time]
	// syncedAt is when this node sent the last heartbeat that the metadata leader recorded, or nil.
	syncedAt atomic.Pointer[time.Time]
}

var errUnverifiedTokens = apierror.New(apierror.Unavailable, "this node has had no token lease since its start")

// isVerified reports whether the node has had a lease from other nodes since its start. Until then it is no part of a
// majority, because its disk may be a copy from before a revocation that it has confirmed.
func (l *tokenLease) isVerified() bool {
	return l.syncedAt.Load() != nil || l.confirmedAt.Load() != nil
}

// recordAnswer notes that state covers what the member nodeID knew at sentAt, which never decreases.
func (l *tokenLease) recordAnswer(state *peerpb.ClusterState, ownID, nodeID uint32, hasLeader bool, sentAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasLeader {
		clear(l.answeredAt) // Earlier answers would move confirmedAt backward.
		// The member's own evidence is up to livenessTimeout old.
		l.confirmedAt.Store(new(sentAt.Add(-livenessTimeout)))
		return
	}
	if l.answeredAt == nil {
		l.answeredAt = map[uint32]time.Time{}
	}
	l.answeredAt[nodeID] = sentAt
	members := listPrimaryMembers(state)
	var answerTimes []time.Time
	for _, record := range members {
		if answeredAt, found := l.answeredAt[record.Node.Id]; found {
			answerTimes = append(answerTimes, answeredAt)
		}
	}
	requiredCount := len(members)/2 + 1
	if l.isVerified() && isInPrimarySite(state, ownID) {
		requiredCount = max(requiredCount-1, 1) // This node completes the majority.
	}
	if len(answerTimes) >= requiredCount {
		slices.SortFunc(answerTimes, time.Time.Compare)
		l.confirmedAt.Store(new(answerTimes[len(answerTimes)-requiredCount]))
	}
}

func listPrimaryMembers(state *peerpb.ClusterState) []*peerpb.NodeRecord {
	return slices.DeleteFunc(listMembers(state), func(record *peerpb.NodeRecord) bool { return !isInPrimarySite(state, record.Node.Id) })
}

// CheckTokenLease returns unavailable once this node's tokens have been unconfirmed for tokenLeaseDuration, or it knows
// of its removal or of a recovery that may have lost a revocation. It takes no lock.
func (a *Agent) CheckTokenLease() error {
	state := a.getState()
	if err := a.checkRemoval(state); err != nil {
		return err
	} else if state.GetIsUnconfirmed() {
		return auth.ErrUnconfirmedTokens
	}
	for _, confirmedAt := range []*time.Time{a.tokenLease.syncedAt.Load(), a.tokenLease.confirmedAt.Load()} {
		if confirmedAt != nil && time.Since(*confirmedAt) < tokenLeaseDuration {
			return nil
		}
	}
	return apierror.New(apierror.Unavailable,
		"this node has reached neither the metadata leader nor a majority of the nodes for %s or since its start, so it cannot tell whether the token was revoked", tokenLeaseDuration)
}

// checkRemoval fails if state, which may be nil, has the removal of this node.
func (a *Agent) checkRemoval(state *peerpb.ClusterState) error {
	if identity := a.identity.Load(); state != nil && identity != nil && getNode(state, identity.NodeID).GetState() == nodeRemoved {
		return apierror.New(apierror.Unavailable, "this node was removed from the cluster, and accepts no token")
	}
	return nil
}
