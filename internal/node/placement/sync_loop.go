package placement

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// A node that has a delegate searches for the leader itself only once per search interval, at a random
// time, so that no failure sends every node to the metadata voters at once. See journal/placement.md.
const (
	// maxSearchesPerSecond is the rate of such searches in the whole cluster if every delegate fails.
	maxSearchesPerSecond = 100
	// maxSearchCallCount covers two dead voters, a live one, and the leader that it names.
	maxSearchCallCount = 4
)

// getSearchInterval grows with the cluster. A short repair grace shortens it.
func getSearchInterval(state *peerpb.ClusterState) time.Duration {
	limit := max(time.Duration(state.Config.GetRepairGraceMs())*time.Millisecond, livenessTimeout) / 3
	return min(time.Duration(countMembers(state))*time.Second/maxSearchesPerSecond, limit)
}

// syncLoop chooses where a node's heartbeats go. It belongs to one goroutine.
type syncLoop struct {
	*Agent
	// target is the leader or the next address to try. If it is empty, candidates supplies one.
	target     string
	candidates []string
	// delegateID is the delegate that the leader named last, or 0.
	delegateID uint32
	// nextSearchAt is when the node leaves its delegate to search for the leader. It is zero while heartbeats are recorded.
	nextSearchAt time.Time
	// failedDelegateID had not answered when the node left it at delegateFailedAt.
	failedDelegateID uint32
	delegateFailedAt time.Time
	// activeAt holds, by address, when each open connection was dialled or last answered.
	activeAt map[string]time.Time
}

// runSyncLoop keeps one Sync call open to the metadata leader or a delegate.
func (a *Agent) runSyncLoop() {
	s := &syncLoop{Agent: a, activeAt: map[string]time.Time{}}
	for a.ctx.Err() == nil {
		if err := s.syncWithLeader(); err != nil {
			a.reportFatal(err)
			return
		}
		s.syncThroughDelegate()
	}
}

// syncWithLeader searches for the leader and sends it heartbeats, until the node should use its delegate.
// An error is fatal.
func (s *syncLoop) syncWithLeader() error {
	var failedAddress string
	for failureCount := 0; s.ctx.Err() == nil; {
		if s.target == "" {
			s.target = s.takeCandidate(failedAddress)
		}
		response, err := s.sendHeartbeat(s.target, false)
		if errors.Is(err, apierror.ConditionFailed) {
			return err
		}
		if response.GetIsRecorded() {
			failureCount = 0
			if s.delegateID != 0 && !s.hasDelegateFailed() && s.releaseLeaderConnection(s.closeSearchConnections) {
				return nil
			}
			continue
		}
		failedAddress = s.target
		s.target, _ = s.ResolveAddress(response.GetLeader())
		if s.target == failedAddress {
			s.target = ""
		}
		failureCount++
		// A voter that knows no leader ends the search. So does a timeout, if the delegate answers and thus continues it.
		isSearchOver := failureCount >= maxSearchCallCount || err == nil && s.target == "" ||
			errors.Is(err, errSyncTimeout) && s.delegateID != s.failedDelegateID
		if s.delegateID != 0 && isSearchOver && s.releaseLeaderConnection(s.closeSearchConnections) {
			interval := getSearchInterval(s.getState())
			s.nextSearchAt = time.Now().Add(interval/2 + rand.N(interval+1))
			return nil
		}
		// The delay grows with the cluster, in which every node searches like this after a restart.
		limit := min(200*time.Millisecond+time.Duration(countMembers(s.getState()))*2*time.Millisecond, 2*heartbeatInterval)
		if delay := min(time.Duration(failureCount)*limit/16, limit); s.target == "" || failureCount%2 == 0 {
			wait.Sleep(s.ctx, wait.AddJitter(delay))
		}
	}
	return nil
}

// syncThroughDelegate returns when the node should send its next heartbeat to the leader.
func (s *syncLoop) syncThroughDelegate() {
	for s.ctx.Err() == nil {
		address, found := s.ResolveAddress(s.delegateID)
		if !found {
			s.delegateID = 0
			return
		}
		response, err := s.sendHeartbeat(address, true)
		switch {
		case s.needsLeaderConnection():
			return
		case response.GetIsRecorded():
			s.target, _ = s.ResolveAddress(response.Leader)
		case !s.waitForDelegateRetry(err):
			s.failedDelegateID = 0
			if err != nil {
				s.failedDelegateID, s.delegateFailedAt = s.delegateID, time.Now()
			}
			return
		}
	}
}

// waitForDelegateRetry follows a heartbeat that the delegate did not record. It returns true when the
// node should send it another, and false when the node should search for the leader.
func (s *syncLoop) waitForDelegateRetry(err error) bool {
	state, isTimeout := s.getState(), errors.Is(err, errSyncTimeout)
	if s.nextSearchAt.IsZero() {
		delay := rand.N(getSearchInterval(state) + 1)
		if err == nil {
			delay += max(delegateSearchTimeout-time.Since(*s.lastSyncedAt.Load()), 0)
		} else if !isTimeout {
			delay /= 4 // Load breaks no connection, so the delegate has stopped. Its nodes stay within livenessTimeout.
		}
		s.nextSearchAt = time.Now().Add(delay)
	}
	redialAt := time.Now().Add(getSearchInterval(state) / 2)
	for wait.Sleep(s.ctx, min(max(delegateRetryDelay, getBusyInterval(state)), time.Until(s.nextSearchAt))) {
		remaining := time.Until(s.nextSearchAt)
		if remaining <= 0 || s.needsLeaderConnection() {
			break
		}
		if err == nil || isTimeout && remaining >= syncTimeout || !isTimeout && !time.Now().Before(redialAt) {
			return true
		}
	}
	return false
}

// hasDelegateFailed keeps the node with the leader while that still names a delegate that just failed.
func (s *syncLoop) hasDelegateFailed() bool {
	return s.delegateID == s.failedDelegateID && time.Since(s.delegateFailedAt) < directSyncDuration
}

// sendHeartbeat makes one Sync call, and then closes the connections that have failed or have not answered
// for a search interval. A late answer thus costs no new connection, and a silent connection is still replaced.
func (s *syncLoop) sendHeartbeat(address string, isDelegated bool) (*peerpb.SyncResponse, error) {
	if s.activeAt[address].IsZero() {
		s.activeAt[address] = time.Now()
	}
	response, err := s.syncWith(address, isDelegated, !s.needsLeaderConnection() && !s.hasDelegateFailed())
	if err == nil {
		s.activeAt[address] = time.Now()
	} else if !errors.Is(err, errSyncTimeout) {
		s.closeConnection(address)
	}
	if response.GetIsRecorded() {
		s.delegateID, s.candidates, s.nextSearchAt = response.DelegateId, nil, time.Time{}
	} else if s.leaderID.Swap(0) != 0 && s.ctx.Err() == nil {
		s.config.Logger.Debug("lost the metadata leader", "address", address, "is_delegated", isDelegated, "error", err)
	}
	if response.GetIsRecorded() {
		s.closeIdleConnections(address)
	} else {
		s.closeIdleConnections("")
	}
	return response, err
}

// closeIdleConnections keeps the connection to usedAddress. A forwarded request may be using any other, because a voter
// learns of a new leader before its heartbeat is recorded. Those then stay open until they count as silent.
func (s *syncLoop) closeIdleConnections(usedAddress string) {
	s.leaderCalls.mutex.Lock()
	defer s.leaderCalls.mutex.Unlock()
	idleLimit := getSearchInterval(s.getState())
	if s.leaderCalls.count > 0 {
		idleLimit = max(idleLimit, syncTimeout)
	}
	for address, activeAt := range s.activeAt {
		if address != usedAddress && time.Since(activeAt) >= idleLimit {
			s.closeConnection(address)
		}
	}
}

// closeSearchConnections leaves only the connection to the delegate, since idle ones cost the voters memory.
func (s *syncLoop) closeSearchConnections() {
	delegateAddress, _ := s.ResolveAddress(s.delegateID)
	for address := range s.activeAt {
		if address != delegateAddress {
			s.closeConnection(address)
		}
	}
}

func (s *syncLoop) closeConnection(address string) {
	delete(s.activeAt, address)
	if connection, err := s.pool.Get(address); err == nil {
		s.pool.Reset(address, connection)
	}
}

// takeCandidate returns the next address of the search. A new list has failedAddress
// last, because calls are limited and its connection may be open but silent.
func (s *syncLoop) takeCandidate(failedAddress string) (address string) {
	if len(s.candidates) == 0 {
		s.candidates = s.listSyncCandidates()
		if index := slices.Index(s.candidates, failedAddress); index >= 0 {
			s.candidates = append(slices.Delete(s.candidates, index, index+1), failedAddress)
		}
	}
	address, s.candidates = s.candidates[0], s.candidates[1:]
	return address
}

// listSyncCandidates returns the metadata voters and then, for a node whose state is so old that they
// were all replaced, the --join nodes and one other member.
func (a *Agent) listSyncCandidates() []string {
	state := a.getState()
	ids, members := listHosts(state.Metadata), listMembers(state)
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	if a.getCurrentLeader() != nil {
		ids = []uint32{a.identity.Load().NodeID}
	}
	var addresses []string
	for _, id := range append(ids, members[rand.N(len(members))].Node.Id) {
		if address, found := a.ResolveAddress(id); found && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	for _, address := range a.config.JoinAddresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) == 0 {
		return []string{a.config.GRPCAddress}
	}
	return addresses
}
