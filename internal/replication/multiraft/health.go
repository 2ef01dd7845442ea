package multiraft

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

// healthProbe has a payload of Config.Health, and concerns two nodes. It is addressed like the heartbeat that it accompanies.
type healthProbe []byte

func (healthProbe) getKind() messageKind { return kindHealth }

func (m healthProbe) appendTo(buffer []byte) []byte { return wire.AppendBytes(buffer, m) }

// sendHealthProbe follows a heartbeat to a peer. Each node gets one per heartbeat interval, for all its groups.
func (r *replica) sendHealthProbe(to ReplicaID) {
	host := r.worker.host
	if probe := host.config.Health.CreateProbe(to.GetNodeID(), host.convertTimestamp(r.worker.now), tickInterval); probe != nil {
		r.send(to, healthProbe(probe))
	}
}

// maxHealthReplyDelay is the age of a round from which a reply does not wait for its worker.
const maxHealthReplyDelay = 2 * time.Millisecond

// handleHealthProbe runs on the transport's goroutine, so that a node whose workers are blocked still has its peers' figures. A reply
// measures the network, so it shares the packet of the heartbeats' replies only if their worker is about to send that. The
// worker must then call sendReply, which is otherwise nil.
func (h *Host) handleHealthProbe(from NodeID, data []byte) (sendReply func()) {
	m, isValid := h.decodePeerMessage(from, data, new(messageStorage))
	if !isValid {
		return nil
	}
	payload := h.config.Health.HandleProbe(from, h.scheduler.getTime(), m.body.(healthProbe))
	if payload == nil {
		return nil
	}
	w, reply := h.getWorker(m.group), message{group: m.group, from: m.to, to: m.from, body: healthProbe(payload)}
	if w.isResponsive() {
		return func() { w.send(transport.Control, reply) }
	}
	h.config.Transport.Send(from, transport.Control, appendMessage(nil, reply))
	return nil
}

// isResponsive is safe for concurrent use.
func (w *worker) isResponsive() bool {
	startedAt := timestamp(w.roundStartedAt.Load())
	return !w.isBatching() && (startedAt == 0 || w.host.getTimestamp()-startedAt < timestamp(maxHealthReplyDelay))
}

// operation is a pass through a stage that has not ended.
type operation struct {
	stage     observer.Stage
	token     int
	startedAt timestamp
}

func (w *worker) beginOperation(stage observer.Stage, now timestamp) operation {
	return operation{stage, w.host.config.Health.BeginStage(stage, w.host.convertTimestamp(now)), now}
}

// beginRound records how late the round starts, and returns the round as an operation.
func (w *worker) beginRound() operation {
	now := w.host.getTimestamp()
	w.roundStartedAt.Store(int64(now))
	if len(w.replicas) > 0 && w.nextTickAt != 0 {
		lateness := time.Duration(now - max(w.nextTickAt, w.deferredUntil))
		w.host.config.Health.ObserveLateness(lateness)
		w.recordLateness(now, lateness)
	}
	return w.beginOperation(observer.RoundStage, now)
}

func (w *worker) endRound(round operation) {
	w.roundStartedAt.Store(0)
	w.endOperation(round)
}

// endOperation may run on any goroutine.
func (w *worker) endOperation(o operation) (endedAt timestamp) {
	endedAt = w.host.getTimestamp()
	w.host.config.Health.EndStage(o.stage, o.token, time.Duration(endedAt-o.startedAt))
	return endedAt
}

// isWithdrawing reports whether the node gives its leaderships away: it is draining or unhealthy.
func (w *worker) isWithdrawing() bool {
	return w.isDraining() || w.host.config.Health.GetProblem() != ""
}

func (w *worker) isDraining() bool { return int64(w.now) < w.host.drainUntil.Load() }
