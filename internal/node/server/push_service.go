package server

import (
	"runtime"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/push"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// pushService implements rootdiff.routed.v1.Push.
type pushService struct {
	rootdiffv1.UnimplementedPushServer
	node *node
}

func (s pushService) PushChanges(stream grpc.BidiStreamingServer[rootdiffv1.PushRequests, rootdiffv1.Pushes]) error {
	if err := auth.GetPrincipal(stream.Context()).CheckRight(auth.Read); err != nil {
		return err
	}
	shardCount, err := (&replicaService{node: s.node}).admitStream(stream.Context())
	if err != nil {
		return err
	}
	return s.node.pushes.ServeStream(stream, shardCount)
}

func (n *node) startPushes(slots *doorbell.Slots) {
	n.pushes = push.NewService(push.Config{Slots: slots, GetReplica: n.getPushReplica, GetRetention: n.agent.GetRetention, Admission: &n.admission, Budget: n.budget,
		CoreCount: runtime.GOMAXPROCS(0)})
	n.addCleanup(n.pushes.Close)
}

func (n *node) getPushReplica(shardIndex uint32) (push.Replica, error) {
	replica, err := n.getServingReplica(shardIndex)
	if err != nil {
		return push.Replica{}, err
	}
	status, placements := replica.GetPublishedStatus(), n.agent.GetTopology().GetShards()
	hasFollowers := status.IsLeader && int(shardIndex) < len(placements) && len(placements[shardIndex].NodeIds) > 1
	return push.Replica{Store: replica.GetStore(), Slots: replica, ClockMs: replica.GetClockMs(), ConfirmedAt: status.ConfirmedAt,
		IsLeader: status.IsLeader, HasFollowers: hasFollowers}, nil
}
