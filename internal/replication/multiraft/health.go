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

// healthReply is a healthProbe that a worker must send back. It is never encoded.
type healthReply struct{ healthProbe }

// maxHealthReplyDelay is the age of a round from which a reply does not wait for its worker.
const maxHealthReplyDelay = 2 * time.Millisecond

// takeHealthProbes handles the probes among the messages from a node, and returns the messages for the workers. It runs on
// the transport's goroutine, so that a node whose workers are blocked still has its peers' figures. A reply measures the network,
// so it shares the packet of the heartbeats' replies only if their worker is about to send that.
func (h *Host) takeHealthProbes(from NodeID, messages []message) []message {
	remaining := messages[:0]
	for _, m := range messages {
		if probe, isProbe := m.body.(healthProbe); isProbe {
			reply := h.config.Health.HandleProbe(from, h.scheduler.getTime(), probe)
			if reply == nil {
				continue
			}
			if !h.getWorker(m.group).isResponsive() {
				h.config.Transport.Send(from, transport.Control, appendMessage(nil, newHealthReply(m, reply)))
				continue
			}
			m.body = healthReply{reply}
		}
		remaining = append(remaining, m)
	}
	return remaining
}

func newHealthReply(probe message, payload healthProbe) message {
	return message{group: probe.group, from: probe.to, to: probe.from, body: payload}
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
