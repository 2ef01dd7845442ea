package placement

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	gossipInterval = time.Second
	gossipTimeout  = 2 * time.Second
	// gossipFanOut is the minimum number of shard peers, and of other members, that one round asks.
	gossipFanOut = 2
	// isolationTimeout is how long an answer from another member counts as contact with the cluster.
	isolationTimeout = 10 * time.Second
)

// hasRecentLeader is hasLeader with a bound on the age of its evidence, which no failed call corrects during a pause.
func (a *Agent) hasRecentLeader() bool {
	return a.hasLeader() && time.Since(*a.lastSyncedAt.Load()) < livenessTimeout
}

// HasMemberContact reports whether the metadata leader or, within isolationTimeout, any other member
// has told this node its state. It is meaningful only while the cluster has tokens.
func (a *Agent) HasMemberContact() bool {
	if a.hasRecentLeader() {
		return true
	}
	lastContactAt := a.lastContactAt.Load()
	return lastContactAt != nil && time.Since(*lastContactAt) < isolationTimeout
}

// runGossipLoop fetches the state from other members while this node has tokens and no metadata leader,
// so that a revocation reaches it over any path. Every state but the founding one is committed, so the
// highest version is the right one whoever supplies it.
func (a *Agent) runGossipLoop() {
	var pendingPeerIDs, pendingOtherIDs []uint32
	var sourceID uint32 // A member that has a leader, and is the only one asked while it does.
	for delay := time.Duration(0); wait.Sleep(a.ctx, delay); {
		startedAt, state := time.Now(), a.getState()
		switch {
		case a.hasRecentLeader():
			a.lastContactAt.Store(&startedAt)
		case len(state.Tokens.GetRecords()) == 0:
		case sourceID != 0:
			sourceID = a.fetchStates(sourceID)
		default:
			peerIDs, otherIDs := splitMembers(state, a.identity.Load().NodeID)
			sourceID = a.fetchStates(slices.Concat(takeNextIDs(&pendingPeerIDs, peerIDs), takeNextIDs(&pendingOtherIDs, otherIDs))...)
		}
		delay = gossipInterval - time.Since(startedAt)
	}
}

// splitMembers returns the members that share a shard with self, and the others but self.
func splitMembers(state *peerpb.ClusterState, self uint32) (peerIDs, otherIDs []uint32) {
	isPeer := map[uint32]bool{}
	for _, record := range state.Shards {
		if isHostedOn(record, self) {
			for _, id := range listHosts(record) {
				isPeer[id] = true
			}
		}
	}
	for _, record := range listMembers(state) {
		switch id := record.Node.Id; {
		case id == self:
		case isPeer[id]:
			peerIDs = append(peerIDs, id)
		default:
			otherIDs = append(otherIDs, id)
		}
	}
	return peerIDs, otherIDs
}

// takeNextIDs removes one round's IDs from pendingIDs, which it refills with allIDs in random order when empty.
// It returns each of allIDs within maxCycleRoundCount calls of a refill.
func takeNextIDs(pendingIDs *[]uint32, allIDs []uint32) []uint32 {
	if len(*pendingIDs) == 0 {
		rand.Shuffle(len(allIDs), func(i, j int) { allIDs[i], allIDs[j] = allIDs[j], allIDs[i] })
		*pendingIDs = allIDs
	}
	fanOut := max(gossipFanOut, len(allIDs)/maxCycleRoundCount+1)
	nextIDs := (*pendingIDs)[:min(fanOut, len(*pendingIDs))]
	*pendingIDs = (*pendingIDs)[len(nextIDs):]
	return nextIDs
}

// fetchStates adopts the newest state of the members nodeIDs, and returns one of them that has a leader, or 0.
func (a *Agent) fetchStates(nodeIDs ...uint32) uint32 {
	base := a.getState()
	sentAt := time.Now()
	request := &peerpb.FetchStateRequest{ClusterId: base.ClusterId, NodeId: a.identity.Load().NodeID, KnownVersion: base.Version}
	var sourceID atomic.Uint32
	var calls sync.WaitGroup
	for _, id := range nodeIDs {
		address, found := a.ResolveAddress(id)
		if !found {
			continue
		}
		calls.Go(func() {
			response, err := callOnce[peerpb.FetchStateResponse](rpc.WithNodeID(a.ctx, id), a, address, gossipTimeout, peerpb.Placement_FetchState_FullMethodName, request)
			if errors.Is(err, apierror.ConditionFailed) {
				a.reportFatal(err)
			}
			if err != nil {
				return
			}
			if response.Delta != nil {
				a.publishState(mergeDelta(base, response.Delta))
			}
			a.lastContactAt.Store(&sentAt)
			a.tokenLease.recordAnswer(a.getState(), request.NodeId, id, response.HasLeader, sentAt)
			if response.HasLeader {
				sourceID.Store(id)
			}
		})
	}
	calls.Wait()
	return sourceID.Load()
}

func (a *Agent) answerFetchState(request *peerpb.FetchStateRequest) (*peerpb.FetchStateResponse, error) {
	response := &peerpb.FetchStateResponse{HasLeader: a.hasRecentLeader()}
	isVerified := a.tokenLease.isVerified() // It is read first, so that it holds for state.
	state := a.getState()
	if getNode(state, request.NodeId).GetState() == nodeRemoved {
		return nil, newRemovedError(request.NodeId)
	}
	if !isVerified {
		return nil, errUnverifiedTokens
	}
	if state.Version > request.KnownVersion {
		response.Delta = computeDelta(state, request.KnownVersion)
	}
	return response, nil
}
