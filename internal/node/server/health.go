package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// An unhealthy node hands its leaderships over by itself, in multiraft, and refuses requests for the shards that it
// does not lead. Once it leads none it is withdrawn: it closes the connections of Go clients, which frees the
// requests that are stuck here, and fails their probes, so that they treat it as down. While it leads a shard that no
// peer could take, they must be able to reach it.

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

// bindStream refuses the stream with context ctx on a withdrawn node, and closes its connection at the next
// withdrawal. A handler that waits for a request cannot be ended otherwise.
func (n *node) bindStream(ctx context.Context) error {
	serving := n.withdrawal.getContext()
	if client, found := peer.FromContext(ctx); found && serving.Err() == nil {
		stop := context.AfterFunc(serving, func() {
			if connection := n.findConnection(client.LocalAddr, client.Addr); connection != nil {
				_ = connection.Close()
			}
		})
		context.AfterFunc(ctx, func() { stop() })
	}
	return context.Cause(serving)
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
