package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// startNodes starts every node, and initializes a new cluster. From firstOrderedIndex on, each node
// starts only after its predecessor has an ID.
func (c *Cluster) startNodes(ctx context.Context, firstOrderedIndex int) error {
	nodes := c.Nodes()
	for index := range firstOrderedIndex {
		// With one replica, a node serves once a --join node confirms its cluster, which a new node cannot.
		if err := errors.Join(ctx.Err(), c.startProcess(index, firstOrderedIndex)); err != nil {
			return err
		}
	}
	steps, ctx := errgroup.WithContext(ctx)
	if !c.layout.Initialized {
		// A founder waits for each node in its --join list, so one that starts alone gets none.
		if firstOrderedIndex == 0 {
			if err := c.startProcess(0, 0); err != nil {
				return err
			}
		}
		steps.Go(func() error { return c.initializeCluster(ctx, nodes[:cmp.Or(firstOrderedIndex, 1)]) })
	}
	steps.Go(func() error {
		for index := max(firstOrderedIndex, 1); index < len(nodes); index++ {
			if err := c.waitForIdentity(ctx, nodes[index-1]); err != nil {
				return err
			}
			// A node joins only if most of its --join list leads to the cluster, and its successors have not started.
			if err := c.startProcess(index, index); err != nil {
				return err
			}
		}
		return nil
	})
	return steps.Wait()
}

func (c *Cluster) waitForIdentity(ctx context.Context, node Node) error {
	return c.pollUntilSuccess(ctx, "the node at "+node.GRPCAddress+" to join", func(ctx context.Context) error {
		if c.isRemoved(node) {
			return nil
		}
		connection, err := node.DialListener()
		if err != nil {
			return err
		}
		defer connection.Close()
		response, err := peerpb.NewPlacementClient(connection).Identify(ctx, &peerpb.IdentifyRequest{})
		if err == nil && response.NodeId == 0 {
			return fmt.Errorf("it has no ID; see %s", node.LogPath)
		}
		return err
	})
}

// initializeCluster runs "rootdiff cluster init" once every started node listens.
func (c *Cluster) initializeCluster(ctx context.Context, startedNodes []Node) error {
	nodes := c.Nodes()
	for _, node := range startedNodes {
		if err := c.waitForPath(ctx, node, "/livez"); err != nil {
			return err
		}
	}
	arguments := []string{"cluster", "init", "--endpoints", nodes[0].ListenAddress, "--timeout", "5m", "--nodes", strconv.Itoa(len(nodes)),
		"--shards", strconv.Itoa(c.layout.ShardCount), "--replicas", strconv.Itoa(c.layout.ReplicaCount)}
	if c.config.Retention != 0 {
		arguments = append(arguments, "--retention", c.config.Retention.String())
	}
	if c.config.RepairGrace != 0 {
		arguments = append(arguments, "--repair-grace", c.config.RepairGrace.String())
	}
	command := exec.CommandContext(ctx, c.config.Binary, append(arguments, c.formatTLSFlags(administratorName)...)...)
	command.Env = GetEnvironment()
	output, err := command.CombinedOutput()
	// An interrupted start can initialize the cluster without saving that in the layout.
	isInitialized := strings.Contains(string(output), fmt.Sprintf("is already initialized, with %d shards and %d replicas", c.layout.ShardCount, c.layout.ReplicaCount))
	if err != nil && !isInitialized {
		return errors.Join(fmt.Errorf("cluster init: %w: %s", err, strings.TrimSpace(string(output))), ctx.Err())
	}
	c.layout.Initialized = true
	return c.saveLayout()
}
