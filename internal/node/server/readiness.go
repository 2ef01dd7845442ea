package server

import (
	"fmt"
	"net/http"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// checkReadiness returns nil if the node has a shard map and is in touch with the cluster. Any node
// forwards requests, so one that has some working replica, or none at all, is useful to clients
// unless it is unhealthy.
func (n *node) checkReadiness() error {
	switch {
	case !hasEnded(n.gates.recovered):
		return n.gates.getRefusal()
	case n.isStopping.Load():
		return apierror.New(apierror.Unavailable, "this node is stopping")
	}
	replicaCount, workingCount := n.countReplicas()
	if workingCount == 0 {
		if problem := n.host.DescribeDiskProofProblem(); problem != "" {
			return apierror.New(apierror.Unavailable, "%s", problem)
		}
	}
	switch {
	case n.agent.GetTopology() == nil:
		return errNotInitialized
	case replicaCount > 0 && workingCount == 0:
		return apierror.New(apierror.Unavailable, "none of this node's %d replicas is serving and has a leader", replicaCount)
	}
	return n.checkHealth()
}

// checkTokenState returns unavailable if the node must accept no token, since it may have missed a revocation.
func (n *node) checkTokenState() error {
	if n.isIsolated() {
		return apierror.New(apierror.Unavailable, "this node reaches no other node, so it cannot tell whether the token was revoked")
	}
	return n.agent.CheckTokenLease()
}

// isIsolated reports whether the node is in contact with no member and has no working replica.
func (n *node) isIsolated() bool {
	if n.agent.HasMemberContact() {
		return false
	}
	if !hasEnded(n.gates.started) {
		return true
	}
	_, workingCount := n.countReplicas()
	return workingCount == 0
}

// countReplicas leaves out learners, which do not serve for as long as a move copies history.
func (n *node) countReplicas() (replicaCount, workingCount int) {
	for _, group := range n.listShardGroups() {
		status := group.GetStatus()
		if !status.IsLearner {
			replicaCount++
		}
		if status.Serving && status.Leader != 0 {
			workingCount++
		}
	}
	return replicaCount, workingCount
}

func (n *node) serveReadiness(response http.ResponseWriter, request *http.Request) {
	if err := n.checkReadiness(); err != nil {
		apierror.WriteHTTP(response, err)
		return
	}
	if request.URL.Query().Has("verbose") {
		replicaCount, workingCount := n.countReplicas()
		fmt.Fprintf(response, "node %d: %d of %d replicas are serving and have a leader\n", n.identity.NodeID, workingCount, replicaCount)
		if problem := n.host.DescribeDiskProofProblem(); problem != "" {
			fmt.Fprintln(response, problem)
		}
	}
	fmt.Fprintln(response, "ok")
}

// updateHealthService makes the gRPC health service agree with /readyz.
func (n *node) updateHealthService() {
	status := grpc_health_v1.HealthCheckResponse_SERVING
	if n.checkReadiness() != nil {
		status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	n.listeners.health.SetServingStatus("", status)
}
