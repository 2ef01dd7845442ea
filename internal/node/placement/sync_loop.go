package placement

import (
	"errors"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// attemptsPerMember is the number of attempts after which the ranking ends with another member.
const attemptsPerMember = 16

// syncLoop makes the calls that its planner asks for. It belongs to one goroutine.
type syncLoop struct {
	*Agent
	planner parentPlanner
	// namedLeaderID is the leader that a parent named last.
	namedLeaderID uint32
}

type syncResult struct {
	parent   *parent
	response *peerpb.SyncResponse
	err      error
}

// runSyncLoop keeps a Sync call open to the best parent that reaches the metadata leader.
func (a *Agent) runSyncLoop() {
	s, results := &syncLoop{Agent: a, planner: parentPlanner{parents: map[string]*parent{}}}, make(chan syncResult)
	for {
		calls, nextPlanAt := s.planner.planCalls(time.Now(), s.rankParents(), getMaxRetryInterval(a.getState()))
		for _, parent := range calls {
			address, isForwarder := parent.address, parent.isForwarder
			a.startWorker(func() {
				response, err := a.syncWith(address, isForwarder)
				select {
				case results <- syncResult{parent, response, err}:
				case <-a.ctx.Done():
				}
			})
		}
		s.dropUnneededParents()
		select {
		case <-a.ctx.Done():
			return
		case <-time.After(time.Until(nextPlanAt)):
		case <-a.leaderCalls.started:
		case result := <-results:
			if errors.Is(result.err, apierror.ConditionFailed) {
				a.reportFatal(result.err)
				return
			}
			s.recordResult(result)
		}
	}
}

// rankParents ends with one other member, the --join nodes and an unknown caller, for a node whose state is so old that all its
// voters were replaced. Only the leader can register a new address or disk.
func (s *syncLoop) rankParents() (ranking parentRanking) {
	state, identity := s.getState(), s.identity.Load()
	addAddress := func(address string, found bool) {
		if found && !slices.Contains(ranking.addresses, address) {
			ranking.addresses = append(ranking.addresses, address)
		}
	}
	if !s.leaderCalls.areRecent() && isRegistered(getNode(state, identity.NodeID), s.describeSelf(identity.NodeID), identity.DiskID) {
		for _, id := range listForwarders(state, identity.NodeID) {
			addAddress(s.ResolveAddress(id))
		}
	}
	ranking.forwarderCount = len(ranking.addresses)
	voterIDs, members := slices.SortedFunc(slices.Values(listHosts(state.Metadata)), wire.OrderRelays(s.processID)), listMembers(state)
	member := members[(s.processID/2+uint64(s.planner.attemptCount/attemptsPerMember))%uint64(len(members))]
	for _, id := range slices.Concat([]uint32{s.getLeaderID(), s.namedLeaderID}, voterIDs, []uint32{member.Node.Id}) {
		addAddress(s.ResolveAddress(id))
	}
	for _, address := range s.listSeedAddresses() {
		addAddress(address, true)
	}
	addAddress(s.config.GRPCAddress, len(ranking.addresses) == 0)
	return ranking
}

// recordResult keeps a connection whose answer is merely late, so that a slow parent gets no new ones.
func (s *syncLoop) recordResult(result syncResult) {
	now, parent, hadAnswered := time.Now(), result.parent, result.parent.hasAnswered
	parent.endCall(now, result.response)
	if result.err != nil && (!errors.Is(result.err, errSyncTimeout) || now.Sub(parent.activeAt) > livenessTimeout) || s.isMisdirected(result) {
		s.closeConnection(parent)
	}
	if id := result.response.GetLeader(); id != 0 && (id != s.namedLeaderID || !hadAnswered) {
		s.namedLeaderID = id
		// The leader has probably failed a call before its election or during a partition, and would be the last to get another.
		if address, found := s.ResolveAddress(id); found && !result.response.IsRecorded {
			s.planner.preferParent(address)
		}
	}
	if result.response.GetIsRecorded() {
		s.leaderID.Store(result.response.Leader)
	} else if !s.planner.hasConfirmation(now) && s.leaderID.Swap(0) != 0 && s.ctx.Err() == nil {
		s.config.Logger.Debug("lost the metadata leader", "address", parent.address, "error", result.err)
	}
}

// isMisdirected reports whether another member than the one with the parent's address has answered without the leader. A
// heartbeat names no node, since after all addresses have changed only such answers reveal the new ones.
func (s *syncLoop) isMisdirected(result syncResult) bool {
	if result.response.GetNodeId() == 0 || result.response.IsRecorded {
		return false
	}
	address, _ := s.ResolveAddress(result.response.NodeId)
	return address != result.parent.address && findNodeByAddress(s.getState(), result.parent.address) != 0
}

// dropUnneededParents closes their connections, since idle ones cost the voters memory. A forwarded request may be
// using any of them, which then stay open until they count as silent.
func (s *syncLoop) dropUnneededParents() {
	s.leaderCalls.mutex.Lock()
	defer s.leaderCalls.mutex.Unlock()
	for address, parent := range s.planner.parents {
		if !parent.isAsked && !parent.isCalling && (s.leaderCalls.count == 0 || time.Since(parent.activeAt) >= syncTimeout) {
			s.closeConnection(parent)
			delete(s.planner.parents, address)
		}
	}
}

func (s *syncLoop) closeConnection(parent *parent) {
	parent.activeAt = time.Time{}
	if connection, err := s.pool.Get(parent.address); err == nil {
		s.pool.Reset(parent.address, connection)
	}
}
