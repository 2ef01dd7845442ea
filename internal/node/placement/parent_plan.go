package placement

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// A node sends its heartbeats to a ranked list of parents, by the rule of rpc.Source: first the forwarders of its block
// of node IDs, which pass them on in batches, and then the leader and the other metadata voters. The leader so holds
// a connection per block instead of one per node.
const (
	blockNodeCount = 32
	forwarderCount = 3
	// parentHedgeDelay covers the holding of a call, and a forwarder's batch window.
	parentHedgeDelay = 1750 * time.Millisecond
)

// listForwarders returns the first nodes of nodeID's block that precede it, share its site and have no other role. A node with
// a role has none, since the controller acts on its silence within seconds.
func listForwarders(state *peerpb.ClusterState, nodeID uint32) (ids []uint32) {
	hasRole := func(id uint32) bool { return isHostedOn(state.Metadata, id) || slices.Contains(state.RelayNodeIds, id) }
	for id := (nodeID-1)/blockNodeCount*blockNodeCount + 1; id < nodeID && len(ids) < forwarderCount && !hasRole(nodeID); id++ {
		if record := getNode(state, id); record.GetState() == nodeActive && !hasRole(id) && getSite(record.Node) == getSite(getNode(state, nodeID).GetNode()) {
			ids = append(ids, id)
		}
	}
	return ids
}

// parentRanking lists addresses, the best first.
type parentRanking struct {
	addresses []string
	// forwarderCount is the number of forwarders at the start of addresses.
	forwarderCount int
}

// parent is an address that is asked, or still has a call or a connection.
type parent struct {
	rpc.Source
	address              string
	isAsked, isForwarder bool
	isCalling            bool
	// hasAnswered is true if the last call got an answer, whether or not the leader recorded it.
	hasAnswered bool
	calledAt    time.Time
	// activeAt is when the connection was dialled or last answered, or zero if there is none.
	activeAt time.Time
}

// parentPlanner decides which parents are called. It has no I/O and no clock.
//
// A parent that confirms is called again at once. All other calls are attempts, which share one backoff, so a node
// that finds no leader costs the cluster the same however long its list is.
type parentPlanner struct {
	parents map[string]*parent
	// firstAddress and isConfirmed are those of the last plan. The backoff restarts when the best parent changes, or
	// the node loses the one that confirmed.
	firstAddress               string
	isConfirmed                bool
	attemptCount               int
	attemptedAt, nextAttemptAt time.Time
}

// planCalls returns the parents to call now, and the time of the next plan unless a call ends first.
func (p *parentPlanner) planCalls(now time.Time, ranking parentRanking, maxRetryInterval time.Duration) (calls []*parent, nextPlanAt time.Time) {
	asked := p.selectParents(now, ranking)
	last, minRetryInterval := asked[len(asked)-1], maxRetryInterval/16
	isConfirmed := !last.ConfirmedAt.IsZero() && !last.IsLate(now, parentHedgeDelay)
	if p.isConfirmed && !isConfirmed || p.firstAddress != asked[0].address {
		p.attemptCount, p.nextAttemptAt = 0, p.attemptedAt.Add(minRetryInterval)
	}
	p.firstAddress, p.isConfirmed = asked[0].address, isConfirmed

	var candidate *parent
	for _, parent := range asked {
		switch {
		case parent.isCalling:
		case !parent.IsRefused && !parent.ConfirmedAt.IsZero():
			calls = append(calls, parent)
		case candidate == nil || parent.calledAt.Before(candidate.calledAt):
			candidate = parent
		}
	}
	if candidate != nil && !now.Before(p.nextAttemptAt) {
		p.attemptCount++
		p.attemptedAt, p.nextAttemptAt = now, now.Add(wait.GetBackoff(p.attemptCount, minRetryInterval, maxRetryInterval))
		calls = append(calls, candidate)
		// A parent that answers may have found the leader meanwhile, and asking it needs no dial. If it
		// only took turns with the hung ones, this node would learn that several backoffs later.
		index := slices.IndexFunc(asked, func(p *parent) bool { return p.hasAnswered })
		if index >= 0 && !asked[index].isCalling && !slices.Contains(calls, asked[index]) {
			calls = append(calls, asked[index])
		}
	}
	for _, parent := range calls {
		parent.beginCall(now)
	}
	nextPlanAt = now.Add(parentHedgeDelay)
	if !last.IsLate(now, parentHedgeDelay) && !last.RequestedAt.IsZero() {
		nextPlanAt = last.GetHedgeTime(parentHedgeDelay).Add(time.Millisecond)
	}
	if candidate != nil && p.nextAttemptAt.Before(nextPlanAt) {
		nextPlanAt = p.nextAttemptAt
	}
	return calls, nextPlanAt
}

// preferParent makes address the next attempt. It leaves the backoff alone, since parents can disagree for long.
func (p *parentPlanner) preferParent(address string) {
	if preferred := p.parents[address]; preferred != nil {
		preferred.calledAt = time.Time{}
	}
}

// selectParents returns the ranks up to the first that is not late.
func (p *parentPlanner) selectParents(now time.Time, ranking parentRanking) (asked []*parent) {
	for _, parent := range p.parents {
		parent.isAsked = false
	}
	for index, address := range ranking.addresses {
		// A forwarder that answers is searching for the leader itself. If its children did so too, a slow
		// leader would get a connection from every node. Forwarders have shorter lists, so each does search.
		if index == forwarderCount && ranking.forwarderCount == forwarderCount && slices.ContainsFunc(asked, func(p *parent) bool { return p.hasAnswered }) {
			break
		}
		if p.parents[address] == nil {
			p.parents[address] = &parent{address: address}
		}
		parent := p.parents[address]
		parent.isAsked, parent.isForwarder, asked = true, index < ranking.forwarderCount, append(asked, parent)
		if parent.RequestedAt.IsZero() || !parent.IsLate(now, parentHedgeDelay) {
			break
		}
	}
	return asked
}

func (p *parent) beginCall(now time.Time) {
	p.isCalling, p.calledAt = true, now
	if p.RequestedAt.IsZero() {
		p.RequestedAt = now
	}
	if p.activeAt.IsZero() {
		p.activeAt = now
	}
}

// endCall takes a nil response for a call that failed.
func (p *parent) endCall(now time.Time, response *peerpb.SyncResponse) {
	p.isCalling, p.hasAnswered, p.IsRefused = false, response != nil, !response.GetIsRecorded()
	if p.hasAnswered {
		p.activeAt = now
	}
	if !p.IsRefused {
		p.ConfirmedAt = now
	}
}

// hasConfirmation reports whether the leader has lately recorded a heartbeat, through a parent that has not failed since.
func (p *parentPlanner) hasConfirmation(now time.Time) bool {
	for _, parent := range p.parents {
		if !parent.IsRefused && now.Sub(parent.ConfirmedAt) < syncTimeout {
			return true
		}
	}
	return false
}
