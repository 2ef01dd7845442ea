package localcluster

import (
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// runDiskConfirmations confirms the disks of the nodes that wait for it, until ctx ends. A sole voter needs that after a
// reboot. All runs of a local cluster are on this machine, so no other has a marker of its nodes.
func (c *Cluster) runDiskConfirmations(ctx context.Context) {
	nodes := c.Nodes()
	for attempt := 0; wait.Sleep(ctx, pollInterval); attempt++ {
		_ = confirmWaitingDisks(ctx, nodes[attempt%len(nodes)]) // WaitUntilReady reports a node that goes on waiting.
	}
}

func confirmWaitingDisks(ctx context.Context, node Node) error {
	connection, err := node.DialListener()
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	admin := rootdiffv1.NewAdminClient(connection)
	response, err := admin.ListNodes(ctx, &rootdiffv1.ListNodesRequest{})
	for _, status := range response.GetNodes() {
		if err == nil && status.DiskProofProblem != "" {
			_, err = admin.ConfirmDisk(ctx, &rootdiffv1.ConfirmDiskRequest{NodeId: status.Id, IsMarkerDeleted: true})
		}
	}
	return err
}
