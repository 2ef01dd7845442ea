package multiraft

import (
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/transfer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

// probePaddingBytes fills two jumbo frames, so that at least one TCP segment has the full size.
const probePaddingBytes = 2 * 9000

type probeStep uint8

// The steps of the probes and link checks of package transfer.
const (
	probeRequest probeStep = iota // From the leader to a candidate.
	probeResult                   // From the candidate to the leader, for each probeReply.
	probeQuery                    // From the candidate, after a sync, to every other voter. From here on, the packets are padded.
	probeReply                    // From the voter, after a sync.
	linkCheck                     // From the leader to a voter.
	linkReply
	probeStepCount
)

type probe struct {
	step probeStep
	term uint64
	// requestTick is the leader's tick at probeRequest.
	requestTick int64
	// voter is set in probeResult.
	voter ReplicaID
}

// padding starts each packet of the class transport.Probe, which all groups of a round share. Its value is its length.
type padding int

func (probe) getKind() messageKind   { return kindProbe }
func (padding) getKind() messageKind { return kindPadding }

func (m probe) appendTo(buffer []byte) []byte {
	return wire.AppendUvarints(buffer, uint64(m.step), m.term, uint64(m.requestTick), uint64(m.voter))
}

func (m padding) appendTo(buffer []byte) []byte {
	return append(wire.AppendUvarints(buffer, uint64(m)), make([]byte, m)...)
}

func readProbe(d *wire.Decoder) probe {
	m := probe{probeStep(d.ReadUint8()), d.ReadUvarint(), int64(d.ReadUvarint()), ReplicaID(d.ReadUvarint())}
	if m.step >= probeStepCount {
		d.Fail()
	}
	return m
}

func (m probe) getClass() transport.Class {
	if m.step >= probeQuery {
		return transport.Probe
	}
	return transport.Control
}

func (m probe) withStep(step probeStep) probe {
	m.step = step
	return m
}

func (r *replica) sendProbe(to ReplicaID, m probe) {
	r.worker.send(m.getClass(), message{group: r.slot.id, from: r.id, to: to, recoveryNumber: r.recoveryRecord.Number, body: m})
}

// handleProbe keeps no state on a follower. A voter answers in any term, since it may not have heard of the leader.
func (r *replica) handleProbe(from ReplicaID, m probe) {
	switch {
	case m.step == linkCheck:
		r.sendProbe(from, m.withStep(linkReply))
	case m.step == probeQuery:
		r.runAfterSync(func() { r.sendProbe(from, m.withStep(probeReply)) })
	case m.term != r.term || r.leader == 0:
	case m.step == probeRequest:
		r.runAfterSync(func() {
			for _, voter := range r.configuration.ListAllVoters() {
				if voter != r.id {
					r.sendProbe(voter, m.withStep(probeQuery))
				}
			}
		})
	case m.step == probeReply && r.leader != r.id:
		r.sendProbe(r.leader, probe{probeResult, m.term, m.requestTick, from})
	case m.step == probeResult:
		r.stepTransfer(transfer.ProbeResult{Candidate: from, Voter: m.voter, RequestTick: m.requestTick})
	case m.step == linkReply:
		r.stepTransfer(transfer.LinkReply{Voter: from})
	}
}

// runAfterSync calls callback once the replica has shown that it could store a vote, and otherwise never. A disk that hangs collects no callbacks.
func (r *replica) runAfterSync(callback func()) {
	if r.node == nil || r.worker.isDiskExhausted() || r.worker.getOldestWriteTicks() >= timing.SlowCommitTicks {
		return
	}
	if r.lastWrite == nil {
		r.saveHardState()
	}
	r.runWhenDurable(callback)
}
