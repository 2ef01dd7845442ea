package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// Stop witnesses. Without its sync marker a node must hear from all other voters, so a planned reboot beside a dead
// node would stall their shards. A node that stops cleanly therefore leaves a second proof:
//
//  1. It gives a random token to its peers, which keep it in memory. A few of those that answer become its witnesses.
//  2. After its last message, it logs the token and the witnesses' process IDs.
//  3. A start from a log with a token takes no part in Raft until one witness has answered or the token has expired,
//     with or without a marker. A witness confirms a token to the first process that asks before it expires, and to no other.
//  4. If all witnesses confirm it, no earlier start from this disk has got past step 3, so the disk is current.
//     An earlier start that waited for the expiry also shows on the node's own wall clock, however the witnesses' clocks ran.
//
// Step 3 is the price: the node waits for a witness even if other peers are up. No protocol avoids that. If the node
// could continue with either of two peers, the second could not tell a first start from a copy of the disk that
// is restored after a run with the first. So a node takes witnesses only if a peer is down, when a reboot would stall.
// For the same reason ConfirmDisk does not end step 3: the operator vouches for this start, but an unreachable witness
// would vouch for the next one too. Only the expiry ends that without a message.
const (
	maxWitnessCount = 3
	// announceTimeout is how long a stopping node waits for the answer of a peer.
	announceTimeout = 500 * time.Millisecond
	// jointStopInterval is how long before the start of a stop a peer may have announced its own without counting as down.
	// When a cluster stops as a whole, any majority must be able to start again.
	jointStopInterval = 10 * time.Second
)

// tokenLifetime is how long a witness confirms a token, from its announcement. It bounds both a planned reboot
// and the wait of step 3, which is an eighth longer to allow for different clock rates.
var (
	tokenLifetime  = failpoint.SelectLimit(10*time.Minute, 8*time.Second)
	maxWitnessWait = tokenLifetime + tokenLifetime/8
)

// witnessedToken is what a witness knows of one token.
type witnessedToken struct {
	announcedAt time.Time
	// claimantID is the first process that has claimed the token, or 0.
	claimantID uint64
}

// hasExpired also asks the wall clock, since the monotonic one stops while a machine is suspended.
func (t *witnessedToken) hasExpired(now time.Time) bool {
	return max(now.Sub(t.announcedAt), now.Round(0).Sub(t.announcedAt)) >= tokenLifetime
}

// witness is one process of a peer.
type witness struct {
	node      NodeID
	processID uint64
}

// stopProof is the part of the node record that step 2 writes. A token of 0 means none.
type stopProof struct {
	token     uint64
	witnesses []witness
	// stoppedAtUnixMs is 0 in the record of an earlier release.
	stoppedAtUnixMs uint64
}

func (p stopProof) hasExpired(wallTime time.Time) bool {
	return p.stoppedAtUnixMs != 0 && wallTime.Sub(time.UnixMilli(int64(p.stoppedAtUnixMs))) >= tokenLifetime
}

func (p stopProof) appendTo(buffer []byte) []byte {
	if p.token == 0 {
		return buffer
	}
	buffer = wire.AppendUvarints(buffer, p.token, uint64(len(p.witnesses)))
	for _, w := range p.witnesses {
		buffer = wire.AppendUvarints(buffer, uint64(w.node), w.processID)
	}
	return wire.AppendUvarints(buffer, p.stoppedAtUnixMs)
}

func readStopProof(decoder *wire.Decoder) (proof stopProof) {
	if decoder.Len() > 0 {
		proof.token = decoder.ReadUvarint()
		for range readCount(decoder) {
			proof.witnesses = append(proof.witnesses, witness{NodeID(decoder.ReadUvarint()), decoder.ReadUvarint()})
		}
	}
	if decoder.Len() > 0 {
		proof.stoppedAtUnixMs = decoder.ReadUvarint()
	}
	return proof
}

// tokenRequest announces a token, or with isClaim asks for its confirmation. It passes between nodes, not replicas.
type tokenRequest struct {
	token, senderID uint64
	isClaim         bool
}

// tokenReply answers a claim with the process to which the token is confirmed, which is the sender itself if there is
// none. It answers an announcement with a claimantID of 0.
type tokenReply struct{ token, senderID, claimantID uint64 }

func (*tokenRequest) getKind() messageKind { return kindTokenRequest }
func (*tokenReply) getKind() messageKind   { return kindTokenReply }

func (m *tokenRequest) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, m.token, m.senderID, encodeBool(m.isClaim))
}

func (m *tokenReply) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, m.token, m.senderID, m.claimantID)
}

// witnessState is a host's part in all three roles: a stopping node, a starting node and a witness.
type witnessState struct {
	// processID is random, and is also the token of this process's stop.
	processID uint64
	// isHeld is true during step 3. isAsking is true while requests are repeated.
	isHeld, isAsking atomic.Bool

	mutex sync.Mutex // Guards the fields below.
	// tokens keeps expired tokens too, so that a delayed announcement cannot renew one.
	tokens      map[uint64]*witnessedToken
	announcedAt map[NodeID]time.Time

	// claimed is the proof of the previous stop. Its witnesses leave it as they answer.
	claimed   stopProof
	isRefuted bool
	// restartedGroups are the groups that claimed covers.
	restartedGroups map[GroupID]replicaRecord

	// silentPeers have not answered the announcement, and candidates have.
	silentPeers   []NodeID
	candidates    []witness
	onAnswered    func()
	stopStartedAt time.Time
}

func (s *witnessState) initialize(processID uint64, claimed stopProof, records map[GroupID]replicaRecord) {
	s.processID, s.claimed, s.restartedGroups = processID, stopProof{claimed.token, slices.Clone(claimed.witnesses), claimed.stoppedAtUnixMs}, records
	s.tokens, s.announcedAt = map[uint64]*witnessedToken{}, map[NodeID]time.Time{}
	s.isHeld.Store(claimed.token != 0)
	s.isAsking.Store(claimed.token != 0)
}

func (w *worker) sendToNode(node NodeID, body messageBody) {
	w.send(transport.Control, message{group: MetadataGroup, from: ReplicaID(w.host.config.NodeID), to: ReplicaID(node), body: body})
}

// sendTokenRequests runs on each tick.
func (w *worker) sendTokenRequests() {
	s := &w.host.witness
	if !s.isAsking.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.claimed.witnesses) > 0 && w.host.getUptime() >= maxWitnessWait {
		s.claimed.witnesses = nil
		w.host.releaseReplicas()
	}
	for _, pending := range s.claimed.witnesses {
		w.sendToNode(pending.node, &tokenRequest{s.claimed.token, s.processID, true})
	}
	for _, node := range s.silentPeers {
		w.sendToNode(node, &tokenRequest{s.processID, s.processID, false})
	}
	s.isAsking.Store(len(s.claimed.witnesses)+len(s.silentPeers) > 0)
}

func (w *worker) handleTokenRequest(from NodeID, m *tokenRequest) {
	s := &w.host.witness
	s.mutex.Lock()
	defer s.mutex.Unlock()
	token, now, reply := s.tokens[m.token], w.host.scheduler.getTime(), &tokenReply{token: m.token, senderID: s.processID}
	switch {
	case !m.isClaim:
		s.announcedAt[from], s.tokens[m.token] = now, cmp.Or(token, &witnessedToken{announcedAt: now})
		// This node could answer no poll after the sender's reboot. Its silence makes the sender count it as down.
		if w.host.isLogBlocked() {
			return
		}
	case token == nil || token.hasExpired(now):
		reply.claimantID = s.processID
	case failpoint.IsActive("witness_confirms_twice"):
		reply.claimantID = m.senderID
	default:
		token.claimantID = cmp.Or(token.claimantID, m.senderID)
		reply.claimantID = token.claimantID
	}
	w.sendToNode(from, reply)
}

// isLogBlocked reports whether any worker's write to the log is stalled. A full disk alone does not block it, since its files are preallocated.
func (h *Host) isLogBlocked() bool {
	return h.getLongestLogWait() >= time.Duration(stalledDiskTicks)*tickInterval
}

func (w *worker) handleTokenReply(from NodeID, m *tokenReply) {
	h, s := w.host, &w.host.witness
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.silentPeers, from); index >= 0 && m.token == s.processID {
		s.silentPeers, s.candidates = slices.Delete(s.silentPeers, index, index+1), append(s.candidates, witness{from, m.senderID})
		if len(s.silentPeers) == 0 {
			s.onAnswered()
		}
	}
	index := slices.IndexFunc(s.claimed.witnesses, func(pending witness) bool { return pending.node == from })
	// A late reply to the announcement has no claimant.
	if index < 0 || m.token != s.claimed.token || m.claimantID == 0 {
		return
	}
	// A restarted witness has forgotten any earlier claim, and may have received a delayed announcement.
	s.isRefuted = s.isRefuted || m.claimantID != s.processID || m.senderID != s.claimed.witnesses[index].processID
	s.claimed.witnesses = slices.Delete(s.claimed.witnesses, index, index+1)
	if len(s.claimed.witnesses) == 0 && !s.isRefuted && !s.claimed.hasExpired(h.scheduler.getWallTime()) {
		h.config.Logger.Info("the witnesses of the last stop confirm that the disk is current")
		h.visitAllReplicas(func(r *replica) {
			if r.proof == proofPolling && s.restartedGroups[r.slot.id].id == r.id {
				r.finishRecovery()
			}
		})
	}
	h.releaseReplicas()
}

// releaseReplicas ends step 3, and removes the proof from the log so that no later start waits.
func (h *Host) releaseReplicas() {
	if !h.witness.isHeld.Swap(false) {
		return
	}
	h.mutex.Lock()
	h.record.stopProof = stopProof{}
	var batch raftlog.Batch
	batch.SetNodeMetadata(h.record.encode())
	h.appendToLog(&batch, func() {})
	h.mutex.Unlock()
	h.visitAllReplicas(func(r *replica) {
		r.publishStatus()
		r.startNodeIfPossible()
	})
}

func (h *Host) visitAllReplicas(visit func(*replica)) {
	for _, w := range h.workers {
		w.post(func() { w.visitReplicas(visit) })
	}
}

func (h *Host) getUptime() time.Duration { return h.scheduler.getTime().Sub(h.startTime) }

func (h *Host) describeWitnessWait() string {
	var nodes []NodeID
	for _, w := range h.getRecord().stopProof.witnesses {
		nodes = append(nodes, w.node)
	}
	return fmt.Sprintf("stopped while a peer was down: waiting for one of nodes %v, which witnessed that, for at most %s from the start", nodes, maxWitnessWait)
}

// AnnounceStop prepares the proof that Close leaves for the next start. Every node must support format version 2.
// startedAt is when the node began to stop.
func (h *Host) AnnounceStop(ctx context.Context, startedAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, announceTimeout)
	defer cancel()
	h.announceStop(startedAt, cancel)
	<-ctx.Done()
}

// announceStop is step 1. It calls onAnswered if all peers answer.
func (h *Host) announceStop(startedAt time.Time, onAnswered func()) {
	peers, learners := map[NodeID]bool{}, map[NodeID]bool{}
	for _, group := range h.ListGroups() {
		for _, node := range group.GetMembers().Voters {
			peers[node] = true
		}
		for _, node := range group.GetMembers().Learners {
			learners[node] = true
		}
	}
	delete(peers, h.config.NodeID)
	delete(learners, h.config.NodeID)
	if len(peers) == 0 {
		onAnswered()
	}
	s := &h.witness
	s.mutex.Lock()
	s.silentPeers, s.onAnswered, s.stopStartedAt = slices.Sorted(maps.Keys(peers)), onAnswered, startedAt
	s.isAsking.Store(true)
	s.mutex.Unlock()
	w := h.workers[0]
	w.post(func() {
		w.sendTokenRequests()
		// No restart needs a learner's answer, but the learner must not count this node as down.
		for _, node := range slices.Sorted(maps.Keys(learners)) {
			w.sendToNode(node, &tokenRequest{s.processID, s.processID, false})
		}
	})
}

// recordStop is step 2. The workers must have shut down.
func (h *Host) recordStop() error {
	s := &h.witness
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDown := func(node NodeID) bool { return s.stopStartedAt.Sub(s.announcedAt[node]) > jointStopInterval }
	if len(s.candidates) == 0 || !slices.ContainsFunc(s.silentPeers, isDown) || s.isHeld.Load() {
		return nil
	}
	// The next start could not tell a replica that is unproven now from one that it marks itself.
	for _, w := range h.workers {
		if slices.ContainsFunc(w.replicas, func(r *replica) bool { return r.proof != proofComplete }) {
			return nil
		}
	}
	record := h.getRecord()
	record.stopProof = stopProof{s.processID, s.candidates[:min(len(s.candidates), maxWitnessCount)], uint64(h.scheduler.getWallTime().UnixMilli())}
	var batch raftlog.Batch
	batch.SetNodeMetadata(record.encode())
	return h.config.Log.Write(&batch)
}
