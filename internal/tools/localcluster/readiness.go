package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	pollInterval = 25 * time.Millisecond
	probeTimeout = 10 * time.Second
)

// Fetch returns the body of a successful GET request for path on the node's HTTP listener.
func (n Node) Fetch(ctx context.Context, path string) ([]byte, error) {
	scheme := "http://"
	if n.administratorTLS != nil {
		scheme = "https://"
	}
	return FetchURL(ctx, &http.Transport{DisableKeepAlives: true, TLSClientConfig: n.administratorTLS}, scheme+n.HTTPAddress+path)
}

// FetchURL returns the body of a successful GET request.
func FetchURL(ctx context.Context, transport http.RoundTripper, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	probeClient := http.Client{Transport: transport}
	response, err := probeClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s: %s", request.URL, response.Status, strings.TrimSpace(string(body)))
	}
	return body, err
}

// findCrashedNode returns the exit error of a node that ended unexpectedly and was not restarted.
func (c *Cluster) findCrashedNode() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.members {
		if node.exitError != nil {
			return node.exitError
		}
	}
	return nil
}

// pollUntilSuccess repeats probe until it succeeds, a node crashes or ctx ends.
func (c *Cluster) pollUntilSuccess(ctx context.Context, goal string, probe func(context.Context) error) error {
	var lastFailure error
	// A probe of the status or the leaders costs in proportion to the cluster.
	interval := max(pollInterval, time.Duration(len(c.listProcesses()))*time.Millisecond/2)
	for {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		err := probe(probeContext)
		cancel()
		if err == nil {
			return nil
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = err
		}
		if err := c.findCrashedNode(); err != nil {
			return err
		}
		if !wait.Sleep(ctx, interval) {
			return fmt.Errorf("waiting for %s: %w; last failure: %w", goal, ctx.Err(), lastFailure)
		}
	}
}

func (c *Cluster) waitForPath(ctx context.Context, node Node, path string) error {
	return c.pollUntilSuccess(ctx, "the node at "+node.GRPCAddress, func(ctx context.Context) error {
		if c.isRemoved(node) {
			return nil
		}
		_, err := node.Fetch(ctx, path)
		return err
	})
}

// listActiveNodes returns the nodes that run and are not paused. It fails if there is none, or one has crashed.
func (c *Cluster) listActiveNodes() (active []Node, err error) {
	for index, node := range c.Nodes() {
		if p := c.getProcess(index); p.IsRunning() && !p.isPaused.Load() {
			active = append(active, node)
		}
	}
	if err := c.findCrashedNode(); err != nil {
		return nil, err
	}
	if len(active) == 0 {
		return nil, errors.New("no node is running")
	}
	return active, nil
}

// DialListener connects as an administrator, past any proxy.
func (n Node) DialListener() (*grpc.ClientConn, error) {
	options := rpc.NewUnversionedDialOptions()
	if n.administratorTLS != nil {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(n.administratorTLS)))
	}
	return grpc.NewClient("passthrough:///"+n.ListenAddress, options...)
}

// WaitUntilReplicated waits until every replica that the shard map names is current, and on a node
// that runs and is not paused. It reads the cluster's status, which lags by about a heartbeat.
func (c *Cluster) WaitUntilReplicated(ctx context.Context) error {
	active, err := c.listActiveNodes()
	if err != nil {
		return err
	}
	activeIDs := map[uint32]bool{}
	for _, node := range active {
		activeIDs[node.ID] = true
	}
	connection, err := active[0].DialListener()
	if err != nil {
		return err
	}
	defer connection.Close()
	return c.pollUntilSuccess(ctx, "every shard to have all of its replicas", func(ctx context.Context) error {
		status, err := rootdiffv1.NewAdminClient(connection).Status(ctx, &rootdiffv1.StatusRequest{AllShards: true})
		if err != nil {
			return err
		}
		if len(status.Shards) != c.ShardCount() {
			return fmt.Errorf("the status lists %d of %d shards: %v", len(status.Shards), c.ShardCount(), status.Problems)
		}
		for _, shard := range status.Shards {
			for _, id := range shard.NodeIds {
				if !activeIDs[id] || !slices.Contains(shard.CaughtUpNodeIds, id) || len(shard.Problems) > 0 {
					return fmt.Errorf("shard %d has no current replica on node %d: %v", shard.Shard, id, shard.Problems)
				}
			}
		}
		return nil
	})
}

// WaitUntilReady waits until every node that runs and is not paused is ready and every shard has
// a leader, and then rewrites cluster.json. It fails at once if a node has crashed.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	active, err := c.listActiveNodes()
	if err != nil {
		return err
	}
	for _, node := range active {
		if err := c.waitForPath(ctx, node, "/readyz"); err != nil {
			return err
		}
	}
	if err := c.pollUntilSuccess(ctx, "every shard to have a leader", func(ctx context.Context) error {
		active, err := c.listActiveNodes() // A removed node may have exited meanwhile.
		if err != nil {
			return err
		}
		// The node that is asked dials every leader, and the first one has served the joins already.
		_, err = fetchLeaders(ctx, active[len(active)-1])
		return err
	}); err != nil {
		return err
	}
	if err := c.pollUntilSuccess(ctx, "every node to join", func(ctx context.Context) error {
		active, err := c.listActiveNodes()
		if err != nil {
			return err
		}
		return c.loadNodeIDs(ctx, active[0])
	}); err != nil {
		return err
	}
	return c.saveClusterFile()
}
