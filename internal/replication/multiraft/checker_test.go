package multiraft

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// groupHistory is what any replica of a group has ever applied.
type groupHistory struct {
	// digests[i] and times[i] belong to the first application of index i+1.
	digests [][32]byte
	times   []time.Duration
	leaders map[uint64]ReplicaID
}

// checker holds the simulation's clients and safety checks. An acknowledged write is
// an applied entry, so it is safe if no replica ever applies another at its index.
type checker struct {
	simulator *simulator
	histories map[GroupID]*groupHistory
	// divergedNode's digests are wrong on purpose.
	divergedNode NodeID

	writeCount, acknowledgedCount, readCount int
}

func (c *checker) reportViolation(format string, arguments ...any) {
	s := c.simulator
	s.t.Fatalf("at %v: %s\n%s", s.now, fmt.Sprintf(format, arguments...), s.describeReplicas())
}

func (c *checker) getHistory(id GroupID) *groupHistory {
	if c.histories[id] == nil {
		c.histories[id] = &groupHistory{leaders: map[uint64]ReplicaID{}}
	}
	return c.histories[id]
}

func (c *checker) observeEntry(machine *testMachine, entry Entry) {
	history, node := c.getHistory(machine.group.id), machine.group.replica.id.GetNodeID()
	switch count := uint64(len(history.digests)); {
	case node == c.divergedNode:
	case entry.Index == count+1:
		history.digests, history.times = append(history.digests, machine.state.Digest), append(history.times, c.simulator.now)
	case entry.Index > count || history.digests[entry.Index-1] != machine.state.Digest:
		c.reportViolation("group %d: node %d applied a different entry %d (term %d)", machine.group.id, node, entry.Index, entry.Term)
	}
}

func (s *simulator) listGroups() []GroupID { return slices.Sorted(maps.Keys(s.desired)) }

// findReplica returns nil if the node is down or has no replica of the group.
func (s *simulator) findReplica(node NodeID, group GroupID) *replica {
	if p := s.getNode(node).process; p != nil && p.host.GetGroup(group) != nil {
		return p.host.GetGroup(group).replica
	}
	return nil
}

func (s *simulator) listReplicas(group GroupID) (replicas []*replica) {
	for _, node := range s.nodes {
		if r := s.findReplica(node.id, group); r != nil {
			replicas = append(replicas, r)
		}
	}
	return replicas
}

// findLeader returns the serving leader with the highest term, or 0.
func (s *simulator) findLeader(group GroupID) (leader NodeID) {
	var term uint64
	for _, r := range s.listReplicas(group) {
		if status := r.group.GetStatus(); status.IsLeader && status.Term > term {
			leader, term = status.Leader, status.Term
		}
	}
	return leader
}

// checkStatuses checks that a term has one leader, and that ConfirmedAt is never too late.
func (s *simulator) checkStatuses() {
	for _, group := range s.listGroups() {
		history := s.getHistory(group)
		for _, r := range s.listReplicas(group) {
			if r.leadership != nil {
				if other, found := history.leaders[r.term]; found && other != r.id {
					s.reportViolation("group %d: replicas %d and %d both led term %d", group, other, r.id, r.term)
				}
				history.leaders[r.term] = r.id
			}
			status := r.group.GetStatus()
			if status.ConfirmedAt.IsZero() {
				continue
			}
			confirmedAt := s.now - r.worker.host.scheduler.getTime().Sub(status.ConfirmedAt)
			count := sort.Search(len(history.times), func(i int) bool { return history.times[i] >= confirmedAt })
			if status.AppliedIndex < uint64(count) {
				s.reportViolation("group %d: replica %d is confirmed at %v with index %d, expected %d", group, r.id, confirmedAt, status.AppliedIndex, count)
			}
		}
	}
}

// submitWrite offers a write to every machine that believes it leads the group.
func (s *simulator) submitWrite(group GroupID, onAcknowledged func()) {
	for _, node := range s.nodes {
		if machine := node.machines.getMachine(group); machine != nil {
			s.writeCount++
			machine.submit(testWrite{fmt.Appendf(nil, "%-64d", s.writeCount), func(isAcknowledged bool) {
				if isAcknowledged {
					s.acknowledgedCount++
					onAcknowledged()
				}
			}})
		}
	}
}

// submitRead checks that a successful read sees everything applied anywhere before it.
func (s *simulator) submitRead(r *replica, done func(error)) {
	expected := uint64(len(s.getHistory(r.slot.id).digests))
	r.group.ReadIndex(func(err error) {
		if err == nil {
			s.readCount++
			if actual := s.getNode(r.id.GetNodeID()).machines.getMachine(r.slot.id).getState().Index; actual < expected {
				s.reportViolation("group %d: replica %d read index %d, expected %d", r.slot.id, r.id, actual, expected)
			}
		}
		done(err)
	})
}

// startLoad writes, reads and checks at a mean interval, until stop is called.
func (s *simulator) startLoad(interval time.Duration) (stop func()) {
	isStopped := false
	var issueRequests func()
	issueRequests = func() {
		if isStopped {
			return
		}
		groups := s.listGroups()
		group := groups[s.random.IntN(len(groups))]
		s.submitWrite(group, func() {})
		if replicas := s.listReplicas(group); len(replicas) > 0 && s.random.IntN(3) == 0 {
			s.submitRead(replicas[s.random.IntN(len(replicas))], func(error) {})
		}
		s.checkStatuses()
		s.schedule(s.drawDuration(2*interval), issueRequests)
	}
	issueRequests()
	return func() { isStopped = true }
}

// tryWrite retries a write, and reports whether it was acknowledged within timeout.
func (s *simulator) tryWrite(group GroupID, timeout time.Duration) bool {
	isAcknowledged := false
	for end := s.now + timeout; !isAcknowledged && s.now < end; s.runFor(10 * time.Millisecond) {
		s.submitWrite(group, func() { isAcknowledged = true })
		s.checkStatuses()
	}
	return isAcknowledged
}

// write returns the simulated time that count consecutive writes took.
func (s *simulator) write(group GroupID, count int) time.Duration {
	s.t.Helper()
	start := s.now
	for range count {
		if !s.tryWrite(group, 20*time.Second) {
			s.t.Fatalf("at %v: group %d acknowledges no write:\n%s", s.now, group, s.describeReplicas())
		}
	}
	return s.now - start
}

// isHealthy reports whether exactly the desired nodes host each group, as serving, caught-up voters, besides a caught-up standby replica.
func (s *simulator) isHealthy() bool {
	for group, nodes := range s.desired {
		leader, replicas := s.findLeader(group), s.listReplicas(group)
		if leader == 0 || len(replicas) != len(nodes)+len(s.listStandbyNodes()) {
			return false
		}
		members := s.findReplica(leader, group).group.GetMembers()
		if len(members.Voters)+len(members.Learners) != len(replicas) || !slices.Equal(members.CaughtUpLearners, s.listStandbyNodes()) ||
			!slices.Equal(members.CaughtUp, slices.Sorted(slices.Values(nodes))) {
			return false
		}
		configuration := s.findReplica(leader, group).configuration
		for _, r := range replicas {
			if status := r.group.GetStatus(); status.Leader != leader || r.id.GetNodeID() != s.standbyID && (!status.Serving || !configuration.IsVoter(r.id)) {
				return false
			}
		}
	}
	return true
}

func (s *simulator) waitUntilHealthy() time.Duration {
	s.t.Helper()
	return s.runUntil(30*time.Second, "healthy groups", s.isHealthy)
}

// verifyConvergence checks, without load, that all replicas reach the whole history.
func (s *simulator) verifyConvergence() {
	s.t.Helper()
	s.waitUntilHealthy()
	for _, group := range s.listGroups() {
		s.write(group, 1)
	}
	s.runUntil(30*time.Second, "equal states on the desired nodes, and no others", func() bool {
		for _, node := range s.nodes {
			for group, nodes := range s.desired {
				digests, machine := s.getHistory(group).digests, node.machines.getMachine(group)
				_, hasImage := node.machines.images[group]
				if !slices.Contains(nodes, node.id) && node.id != s.standbyID {
					if node.process != nil && (machine != nil || hasImage) {
						return false
					}
				} else if machine == nil || machine.getState() != (machineImage{uint64(len(digests)), digests[len(digests)-1]}) {
					return false
				}
			}
		}
		return true
	})
}

func (s *simulator) describeReplicas() string {
	var text strings.Builder
	for _, group := range s.listGroups() {
		fmt.Fprintf(&text, "group %d, desired nodes %v\n", group, s.desired[group])
		for _, r := range s.listReplicas(group) {
			fmt.Fprintf(&text, "  node %d: replica %d, term %d, leader %d, log (%d, %v], commit %d, applied %d, %v, %d pending, %q\n",
				r.id.GetNodeID(), r.id, r.term, r.leader.GetNodeID(), r.getBaseIndex(), r.lastEntry, r.commitIndex,
				r.machineIndex, *r.configuration, len(r.pendingConfigurations), r.getStalledReason())
		}
	}
	return text.String()
}
