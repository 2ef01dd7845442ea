package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// handoverTimeout is the time within which a half-dead node loses its work.
	handoverTimeout = 10 * time.Second
	// healthWindow is the period whose delays decide whether a node is unhealthy.
	healthWindow = 5 * time.Second
)

// degradeNode makes one node half-dead by alternating setFault(true) for faultTime with setFault(false) for
// normalTime, or without interruption if normalTime is 0. It records a failure unless the node's work moves.
func (f *injection) degradeNode(faultTime, normalTime time.Duration, setFault func(index int, isActive bool) error) error {
	index := f.drawAmong(f.listPrimaryNodes(), 1)[0] // A standby node has no work to give away.
	ctx, cancel := context.WithCancel(f.ctx)
	result := make(chan error, 1)
	go func() {
		var err error
		for err == nil && ctx.Err() == nil {
			err = setFault(index, true)
			if normalTime == 0 {
				<-ctx.Done()
			}
			wait.Sleep(ctx, faultTime)
			err = errors.Join(err, setFault(index, false))
			wait.Sleep(ctx, normalTime)
		}
		result <- err
	}()
	startedAt := time.Now()
	if err := retryUntilSuccess(f.ctx, handoverTimeout, func(ctx context.Context) error { return f.checkHandover(ctx, index) }); err != nil && f.ctx.Err() == nil {
		f.run.recordFailure("node%d was half-dead for %s: %v", index+1, handoverTimeout, err)
	}
	f.addDetail("avoided after %.1f s", time.Since(startedAt).Seconds())
	f.holdFault()
	cancel()
	return <-result
}

// checkHandover returns nil if the status and /readyz report the node, and it neither leads nor relays.
func (f *injection) checkHandover(ctx context.Context, index int) error {
	connection, err := f.DialNode(f.listOtherMembers([]int{index})[0])
	if err != nil {
		return err
	}
	defer connection.Close()
	status, err := rootdiffv1.NewAdminClient(connection).Status(ctx, &rootdiffv1.StatusRequest{})
	if err != nil {
		return err
	}
	id := f.getNodeID(index)
	node := status.Nodes[slices.IndexFunc(status.Nodes, func(node *rootdiffv1.NodeStatus) bool { return node.Id == id })]
	if status.IsHealthy || node.LeaderCount > 0 || node.IsRelay || status.LeaderlessShardCount > 0 {
		return fmt.Errorf("expected an unhealthy status, and all leaders and relays on other nodes; actual healthy %t, %d leaderless shards, node %v", status.IsHealthy, status.LeaderlessShardCount, node)
	}
	if _, err := f.FetchPath(ctx, index, "/readyz"); err == nil {
		return errors.New("/readyz succeeds")
	}
	return nil
}

func (f *injection) stutterNode() error {
	return f.degradeNode(500*time.Millisecond, 20*time.Millisecond, func(index int, isActive bool) error {
		if isActive {
			return f.Pause(index)
		}
		return f.Resume(index)
	})
}

// newDiskFault returns a fault that makes one node half-dead through its disk.
func newDiskFault(fault DiskFault, faultTime, normalTime time.Duration) func(*injection) error {
	return func(f *injection) error {
		return f.degradeNode(faultTime, normalTime, func(index int, isActive bool) error { return f.GetDisk(index).SetFault(fault, isActive) })
	}
}

// stallSpaceQuery blocks a call that no request needs, on all nodes. They must stay ready.
func (f *injection) stallSpaceQuery() (err error) {
	members, startedAt := f.listMembers(), time.Now()
	for _, index := range members {
		err = errors.Join(err, f.GetDisk(index).SetFault(FaultStalledSpaceQuery, true))
	}
	f.holdFault()
	// The delays of the previous fault can still make a node unhealthy. Unlike a status that statfs causes, that ends while statfs blocks.
	for _, index := range members {
		if _, fetchErr := f.FetchPath(f.ctx, index, "/readyz"); fetchErr != nil && f.ctx.Err() == nil && !strings.Contains(fetchErr.Error(), " is unhealthy: ") {
			f.run.recordFailure("node%d is not ready while statfs blocks: %v", index+1, fetchErr)
		}
	}
	wait.Sleep(f.ctx, healthWindow-time.Since(startedAt))
	err = errors.Join(err, f.awaitPath(f.ctx, "/readyz"))
	for _, index := range members {
		err = errors.Join(err, f.GetDisk(index).SetFault(FaultStalledSpaceQuery, false))
	}
	return err
}
