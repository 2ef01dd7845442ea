package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// An unhealthy node hands its leaderships over by itself, in multiraft, and refuses requests for the shards that it
// does not lead. Once it leads none it is withdrawn: it ends the Exchange streams of Go clients, which frees the
// requests that are stuck here, and refuses their probes and new streams, so that they treat it as down. While it leads
// a shard that no peer could take, they must be able to reach it. Open watch streams continue: a client leaves a
// node that has lost its relay role once another relay delivers, so no subscriber is disconnected.

// withdrawalPollInterval applies while the node is unhealthy.
const withdrawalPollInterval = 50 * time.Millisecond

// withdrawal is the state of the node's service to Go clients.
type withdrawal struct {
	mutex sync.Mutex // Guards the fields below.
	// serving ends, with the refusal as its cause, when the node withdraws. It is nil before the first use.
	serving context.Context
	cancel  context.CancelCauseFunc
}

// getContext returns a context that ends when the node withdraws, or that has ended.
func (w *withdrawal) getContext() context.Context {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.serving == nil {
		w.serving, w.cancel = context.WithCancelCause(context.Background())
	}
	return w.serving
}

// setRefusal withdraws the node, or returns it to service if refusal is nil.
func (w *withdrawal) setRefusal(refusal error) {
	serving := w.getContext()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if refusal != nil {
		w.cancel(refusal)
	} else if serving.Err() != nil {
		w.serving = nil
	}
}

// checkHealth returns unavailable while the node is unhealthy.
func (n *node) checkHealth() error {
	if problem := n.health.GetProblem(); problem != "" {
		return apierror.New(apierror.Unavailable, "node %d is unhealthy: %s", n.identity.NodeID, problem)
	}
	return nil
}

// getRefusal returns nil unless the node is withdrawn.
func (w *withdrawal) getRefusal() error { return context.Cause(w.getContext()) }

// runUntilWithdrawal runs a stream's handler, and returns early if the node withdraws. The caller must then end the
// stream, which is the only way to resume a handler that waits for a request.
func (w *withdrawal) runUntilWithdrawal(handle func() error) error {
	serving, result := w.getContext(), make(chan error, 1)
	go func() { result <- handle() }()
	select {
	case err := <-result:
		return err
	case <-serving.Done():
		return context.Cause(serving)
	}
}

// isWorkingLeader excludes a leader whose Raft worker or state machine has stopped.
func isWorkingLeader(group *multiraft.Group) bool {
	status := group.GetStatus()
	return status.IsLeader && time.Since(status.ConfirmedAt) < 2*health.Period
}

// runHealth acts on the verdict until ctx ends. It makes no call that can wait for a disk.
func (n *node) runHealth(ctx context.Context) {
	wasHealthy := true
	for {
		n.health.Update(time.Now())
		refusal, interval := n.checkHealth(), health.Period/2
		switch isHealthy := refusal == nil; {
		case wasHealthy && !isHealthy:
			n.logger.Warn("this node is unhealthy, and moves its work to its peers", "problem", n.health.GetProblem())
		case !wasHealthy && isHealthy:
			n.logger.Info("this node is healthy again")
		}
		wasHealthy = refusal == nil
		if refusal != nil {
			interval = withdrawalPollInterval
			if slices.ContainsFunc(n.listShardGroups(), isWorkingLeader) {
				refusal = nil
			}
		}
		n.withdrawal.setRefusal(refusal)
		n.updateHealthService()
		if !wait.Sleep(ctx, interval) {
			return
		}
	}
}
