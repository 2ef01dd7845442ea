// Package scenarios tests failure scenarios on clusters of real processes, and holds the fixtures
// that test/netns shares. Run it with "go test -tags cluster ./test/scenarios".
//
// The tests assert the product's promises and no performance target. A Model records the
// acknowledged writes, and every root, diff and consumer copy is compared with it.
package scenarios

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const (
	// ConvergenceBound is the promised time from healing to the delivery of the latest root.
	ConvergenceBound = 2 * time.Second
	// Timeout bounds every wait for which the product promises no time.
	Timeout      = time.Minute
	pollInterval = 20 * time.Millisecond
)

// Cluster is a local cluster with a client and the model of its contents. Its methods fail the test.
type Cluster struct {
	*localcluster.Cluster
	Client *client.Client
	Model  *Model

	t           *testing.T
	clusterID   string
	connections map[int]*grpc.ClientConn
}

// Start starts a cluster that stops when the test ends.
func Start(t *testing.T, config localcluster.Config) *Cluster {
	t.Helper()
	config.Environment = append(config.Environment, "GOMAXPROCS=4")
	return Attach(t, clustertest.Start(t, config))
}

// Attach returns the fixture for a running, empty cluster, once all its replicas are current.
func Attach(t *testing.T, local *localcluster.Cluster) *Cluster {
	t.Helper()
	c := &Cluster{Cluster: local, Model: newModel(local.ShardCount()), t: t, connections: map[int]*grpc.ClientConn{}}
	c.Client = c.NewClient()
	c.WaitUntilHealthy()
	c.clusterID = c.GetStatus(0).ClusterId
	return c
}

// NewClient returns a client with its own connections.
func (c *Cluster) NewClient(options ...grpc.DialOption) *client.Client {
	created, err := client.New(client.Config{Endpoints: c.Endpoints(), Timeout: Timeout, DialOptions: options})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = created.Close() })
	return created
}

// Dial opens a connection to address that is closed when the test ends.
func (c *Cluster) Dial(address string, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+address, append(rpc.NewDialOptions(), options...)...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// GetConnection returns a connection to the node that bypasses its proxy. Only the test's own
// goroutine may call it.
func (c *Cluster) GetConnection(index int) *grpc.ClientConn {
	if c.connections[index] == nil {
		c.connections[index] = c.Dial(c.Nodes()[index].ListenAddress, grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
	}
	return c.connections[index]
}

// WaitUntil polls check until it returns nil, and fails with its last error after timeout.
func WaitUntil(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", timeout, err)
		}
	}
}

func (c *Cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// WaitUntilHealthy waits until every shard has a leader and all its replicas.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntilReady(c.newContext()))
	require.NoError(c.t, c.WaitUntilReplicated(c.newContext()))
}

// GetStatus returns the cluster's status as the node reports it.
func (c *Cluster) GetStatus(index int) *rootdiffv1.StatusResponse {
	c.t.Helper()
	status, err := rootdiffv1.NewAdminClient(c.GetConnection(index)).Status(c.newContext(), &rootdiffv1.StatusRequest{AllShards: true})
	require.NoError(c.t, err)
	return status
}

// ListRoots returns the current root of every shard.
func (c *Cluster) ListRoots() []client.ShardRoot {
	c.t.Helper()
	roots, err := c.Client.ListShards(c.t.Context())
	require.NoError(c.t, err)
	return roots
}

// FindRoles returns the indexes of the shard's leader and of the other nodes.
func (c *Cluster) FindRoles(shard uint32) (leader int, others []int) {
	c.t.Helper()
	WaitUntil(c.t, Timeout, func() error {
		leader = c.FindNodeIndex(c.ListRoots()[shard].Leader)
		if leader < 0 {
			return fmt.Errorf("shard %d has no leader", shard)
		}
		return nil
	})
	return leader, c.ListOtherNodes(leader)
}

// ListOtherNodes returns every node index except excluded.
func (c *Cluster) ListOtherNodes(excluded int) (others []int) {
	for index := range c.Nodes() {
		if index != excluded {
			others = append(others, index)
		}
	}
	return others
}

// StartNodes starts or restarts nodes without waiting for them.
func (c *Cluster) StartNodes(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		require.NoError(c.t, c.Restart(index))
	}
}

// ReadMetric returns a metric without labels, or -1 if the node does not serve it yet.
func (c *Cluster) ReadMetric(index int, name string) float64 {
	c.t.Helper()
	body, _ := c.Nodes()[index].Fetch(c.newContext(), "/metrics")
	for line := range strings.Lines(string(body)) {
		if text, found := strings.CutPrefix(line, name+" "); found {
			value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
			require.NoError(c.t, err)
			return value
		}
	}
	return -1
}

// WaitForMetric waits until the node's metric is at least minimum.
func (c *Cluster) WaitForMetric(index int, name string, minimum float64) {
	c.t.Helper()
	WaitUntil(c.t, Timeout, func() error {
		if actual := c.ReadMetric(index, name); actual < minimum {
			return fmt.Errorf("node index %d: expected %s >= %g, actual %g", index, name, minimum, actual)
		}
		return nil
	})
}

// RunCommand runs the command line against one node and returns its output.
func (c *Cluster) RunCommand(index int, arguments ...string) (string, error) {
	arguments = append(arguments, "--endpoints", c.Nodes()[index].ListenAddress)
	output, err := exec.CommandContext(c.newContext(), clustertest.GetBinary(c.t), arguments...).CombinedOutput()
	return string(output), err
}
