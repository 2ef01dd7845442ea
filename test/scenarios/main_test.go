//go:build cluster

package scenarios

import (
	"bufio"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// clusterSlots bounds the clusters that run at once.
var clusterSlots = make(chan struct{}, 6)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startParallel makes the test parallel and starts its cluster.
func startParallel(t *testing.T, config localcluster.Config) *Cluster {
	t.Helper()
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	return Start(t, config)
}

func convertRoot(root client.ShardRoot) *wire.Root {
	return &wire.Root{Position: root.Position, Hash: root.Root}
}

// connectionCutter closes a client's TCP connections on demand.
type connectionCutter struct {
	mutex       sync.Mutex
	connections []net.Conn
}

func (c *connectionCutter) getDialOption() grpc.DialOption {
	dial := rpc.NewDialer(nil)
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err == nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.connections = append(c.connections, connection)
		}
		return connection, err
	})
}

func (c *connectionCutter) cutConnections() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		_ = connection.Close()
	}
	c.connections = nil
}

// doorbellEvent is a server-sent event of /v1/watch. A heartbeat has no Cursor.
type doorbellEvent struct {
	Epoch, Generation uint64
	Root, Cursor      string
	PriorRoot         string `json:"prior_root"`
}

// readEvents watches shard 0 over HTTP, as EventSource does, until handle returns false.
func readEvents(c *Cluster, index int, lastEventID string, handle func(doorbellEvent) bool) {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.newContext(), http.MethodGet, "http://"+c.Nodes()[index].HTTPAddress+"/v1/watch?shards=0", nil)
	require.NoError(c.t, err)
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	require.Equal(c.t, http.StatusOK, response.StatusCode)
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if data, found := strings.CutPrefix(lines.Text(), "data: "); found {
			var event doorbellEvent
			require.NoError(c.t, json.Unmarshal([]byte(data), &event))
			require.NotContains(c.t, data, `"code"`)
			if !handle(event) {
				return
			}
		}
	}
	c.t.Fatalf("the event stream ended: %v", lines.Err())
}
