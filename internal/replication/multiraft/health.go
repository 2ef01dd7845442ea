package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

// healthReport concerns two nodes. It is addressed like the heartbeat that it accompanies.
type healthReport struct{ health.Report }

func (*healthReport) getKind() messageKind { return kindHealth }

func (m *healthReport) appendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, encodeBool(m.IsReply), encodeBool(m.IsUnhealthy), encodeBool(m.HasStall), uint64(m.SentAt), uint64(m.LinkDelay))
	for _, delay := range m.Delays {
		buffer = wire.AppendUvarints(buffer, uint64(delay))
	}
	return buffer
}

func readHealthReport(decoder *wire.Decoder) *healthReport {
	readDuration := func() time.Duration { return time.Duration(min(decoder.ReadUvarint(), math.MaxInt64/8)) }
	m := new(healthReport)
	m.IsReply, m.IsUnhealthy, m.HasStall, m.SentAt, m.LinkDelay = readBool(decoder), readBool(decoder), readBool(decoder), readDuration(), readDuration()
	for index := range m.Delays {
		m.Delays[index] = readDuration()
	}
	return m
}

// sendHealthProbe follows a heartbeat to a peer. Each node gets one per heartbeat interval, for all its groups.
func (r *replica) sendHealthProbe(to ReplicaID) {
	host := r.worker.host
	if host.config.Health == nil {
		return
	}
	if probe, isDue := host.config.Health.CreateProbe(to.GetNodeID(), host.convertTimestamp(r.worker.now), tickInterval); isDue {
		r.send(to, &healthReport{probe})
		if host.config.Transport.HasSentLargeBatch(to.GetNodeID()) {
			host.config.Health.ObserveLargeMessage(to.GetNodeID(), host.convertTimestamp(r.worker.now))
		}
		// The probes are small, so they cross a link that loses only large packets.
		if stallTime := host.config.Transport.GetBulkStatus(to.GetNodeID()).StallTime; stallTime > 0 {
			host.config.Health.ObserveStall(to.GetNodeID(), host.convertTimestamp(r.worker.now), stallTime)
		}
	}
}

// takeHealthReports handles the reports among the messages from a node, and returns the other messages. It runs on
// the transport's goroutine, so that a node whose workers are blocked still has its peers' figures.
func (h *Host) takeHealthReports(from NodeID, messages []message) []message {
	return slices.DeleteFunc(messages, func(m message) bool {
		report, isHealth := m.body.(*healthReport)
		if !isHealth || h.config.Health == nil {
			return isHealth
		}
		if reply, hasReply := h.config.Health.HandleReport(from, h.scheduler.getTime(), report.Report); hasReply {
			h.config.Transport.Send(from, transport.Control, appendMessage(nil, message{group: m.group, from: m.to, to: m.from, body: &healthReport{reply}}))
		}
		return true
	})
}

// beginOperation starts a use of resource in this round.
func (w *worker) beginOperation(resource health.Resource) health.Operation {
	return w.host.config.Health.Begin(resource, w.host.convertTimestamp(w.now))
}

// beginRound records how late the round starts, and returns the round as an operation: a read of the log can block it.
func (w *worker) beginRound() health.Operation {
	now, monitor := w.host.getTimestamp(), w.host.config.Health
	if len(w.replicas) > 0 && w.nextTickAt != 0 {
		lateness := time.Duration(now - max(w.nextTickAt, w.deferredUntil))
		monitor.Observe(health.Process, lateness)
		w.recordLateness(now, lateness)
	}
	return monitor.Begin(health.Process, w.host.convertTimestamp(now))
}

func (w *worker) endOperation(operation health.Operation) { operation.End(w.host.scheduler.getTime()) }

// isWithdrawing reports whether the node gives its leaderships away: it is draining or unhealthy.
func (w *worker) isWithdrawing() bool {
	return w.isDraining() || w.host.config.Health.GetProblem() != ""
}

func (w *worker) isDraining() bool { return int64(w.now) < w.host.drainUntil.Load() }

// yieldIfUnhealthy reports whether it has started a transfer. A peer that has lately failed to commit may have recovered,
// but is no better leader if this replica was elected in spite of its own fault.
func (r *replica) yieldIfUnhealthy() bool {
	if r.worker.host.config.Health.GetProblem() == "" {
		r.leadership.hasBegunUnhealthy = false
		return false
	}
	isEligible := func(p *peer) bool {
		return !p.hasYielded() || !r.leadership.hasBegunUnhealthy && (!r.worker.host.config.Health.IsOnlyLogSlow() || r.canReplaceSlowLeader(p))
	}
	return r.transferToFirst(func(p *peer) bool { return !p.hasYielded() && p.hasCompleteHistory() }) || r.transferToFirst(isEligible)
}
