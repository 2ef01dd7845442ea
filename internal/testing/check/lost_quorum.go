package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

// replicationDuration lets the followers of a healthy cluster store what its leaders have acknowledged.
const replicationDuration = time.Second

// loseQuorum destroys all but one replica of a shard, and recovers the cluster while the load continues. The survivors have every
// acknowledged write, so all promises must hold across the recovery. The simulation has the tests in which writes are lost.
func (f *injection) loseQuorum() error {
	lost, request := f.drawLostNodes(), &rootdiffv1.RecoverRequest{}
	for _, index := range lost {
		f.addDetail("node%d", index+1)
		request.LostNodeIds = append(request.LostNodeIds, f.getNodeID(index))
	}
	return f.loseNodes(lost, request)
}

// loseNodes returns once empty nodes have replaced the lost ones, which request declares.
func (f *injection) loseNodes(lost []int, request *rootdiffv1.RecoverRequest) error {
	var lostIDs []uint32
	for _, index := range lost {
		lostIDs = append(lostIDs, f.getNodeID(index))
	}
	wasPaused := f.run.isPaused.Swap(true)
	f.GetNetwork().Block([]int{linkfault.Clients}, f.listMembers())
	wait.Sleep(f.ctx, replicationDuration)
	for _, index := range lost {
		f.Kill(index)
	}
	f.GetNetwork().Heal()
	f.run.isPaused.Store(wasPaused)
	f.sleepBetween(0, 2*time.Second)
	if err := f.recoverCluster(request, f.listOtherMembers(lost)); err != nil {
		return err
	}
	if err := f.callAdmin(f.ctx, confirmMetadata); err != nil {
		return err
	}
	if f.random.IntN(2) == 0 {
		f.addDetail("they return")
		if err := f.awaitExits(lost); err != nil {
			return err
		}
	}
	for _, index := range lost {
		if err := errors.Join(f.GetDisk(index).Erase(), f.startNodes(index)); err != nil {
			return err
		}
	}
	f.damagedNode = -1
	f.holdFault()
	if err := f.callAdmin(f.ctx, removeUnknownMember); err != nil {
		return err
	}
	return f.callAdmin(f.ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		response, err := admin.ListNodes(ctx, &rootdiffv1.ListNodesRequest{})
		if slices.ContainsFunc(response.GetNodes(), func(node *rootdiffv1.NodeStatus) bool { return slices.Contains(lostIDs, node.Id) }) {
			return fmt.Errorf("some of the lost nodes %v are still members", lostIDs)
		}
		return err
	})
}

// confirmMetadata is the runbook's step after a recovery that has lost no administrative change.
func confirmMetadata(ctx context.Context, admin rootdiffv1.AdminClient) error {
	_, err := admin.ConfirmMetadata(ctx, &rootdiffv1.ConfirmMetadataRequest{})
	return err
}

// removeUnknownMember is the runbook's step for the shards of the exclusive group that no running member had at the recovery.
func removeUnknownMember(ctx context.Context, admin rootdiffv1.AdminClient) error {
	_, err := admin.RemoveConsumer(ctx, &rootdiffv1.RemoveConsumerRequest{Name: "check-" + (&SharedCopy{}).getKind(), Member: wire.UnknownMemberID})
	if err != nil && apierror.Convert(err).Code == apierror.NotFound {
		return nil
	}
	return err
}

// drawLostNodes includes the node that may be damaged, and leaves every group a replica.
func (f *injection) drawLostNodes() (lost []int) {
	if f.damagedNode >= 0 {
		lost = append(lost, f.damagedNode)
	}
	nodeIDs := f.status.Shards[f.random.IntN(len(f.status.Shards))].NodeIds
	lostCount := min(len(nodeIDs), len(f.status.Metadata.NodeIds)) - 1
	for _, position := range f.random.Perm(len(nodeIDs)) {
		if index := f.findIndex(f.status, nodeIDs[position]); len(lost) < lostCount && index != f.damagedNode {
			lost = append(lost, index)
		}
	}
	return lost
}

// recoverCluster kills a survivor during the first attempt half of the time, and then repeats the call.
func (f *injection) recoverCluster(request *rootdiffv1.RecoverRequest, survivors []int) error {
	connection, err := f.DialNode(survivors[f.random.IntN(len(survivors))])
	if err != nil {
		return err
	}
	defer connection.Close()
	callRecover := func(ctx context.Context) error {
		response, err := rootdiffv1.NewAdminClient(connection).Recover(ctx, request)
		if slices.ContainsFunc(response.GetGroups(), func(group *rootdiffv1.GroupRecovery) bool { return group.Problem != "" }) {
			return fmt.Errorf("groups are still unavailable: %v", response)
		}
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, recoveryTimeout)
	defer cancel()
	if f.random.IntN(2) == 0 {
		return callRecover(ctx)
	}
	victim, result := survivors[f.random.IntN(len(survivors))], make(chan error, 1)
	go func() { result <- callRecover(ctx) }()
	f.sleepBetween(0, 500*time.Millisecond)
	f.addDetail("interrupted on node%d", victim+1)
	err = f.startNodes(victim)
	f.addDetail("first attempt: %v", <-result)
	return errors.Join(err, retryUntilSuccess(f.ctx, recoveryTimeout, callRecover))
}

// awaitExits starts the lost nodes with their disks, after which each must exit.
func (f *injection) awaitExits(lost []int) error {
	f.setExitingNodes(lost)
	defer f.setExitingNodes(nil)
	if err := f.startNodes(lost...); err != nil {
		return err
	}
	err := retryUntilSuccess(f.ctx, recoveryTimeout, func(context.Context) error {
		if slices.ContainsFunc(lost, f.IsRunning) {
			return errors.New("a lost node runs with its disk")
		}
		return nil
	})
	for _, index := range lost {
		f.Kill(index) // It waits for the exit handler.
	}
	return err
}
