package gateway_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/gateway"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// checkVersionOfStaleNode follows through a node that learns of a higher version base only after it has staleCheckCount times reported
// a stale state. The other nodes have that base if isDistributed.
func checkVersionOfStaleNode(t *testing.T, endpoints []string, query string, staleCheckCount int64, isDistributed bool) error {
	embedded, err := client.New(client.Config{Endpoints: endpoints})
	require.NoError(t, err)
	defer embedded.Close()
	stale, err := embedded.GetTopology(t.Context())
	require.NoError(t, err)
	current := proto.CloneOf(stale)
	current.VersionBase += 1 << 40
	if isDistributed {
		require.NoError(t, embedded.RaiseVersions(t.Context(), current.VersionBase))
	}
	var checkCount atomic.Int64
	server := httptest.NewUnstartedServer(gateway.New(gateway.Config{
		Client: embedded, Scheduler: admission.NewScheduler(t.Context(), nil, 2, nil),
		Budget:          admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 30, FindConnection: func(_, _ net.Addr) net.Conn { return nil }}),
		HasCurrentState: func() bool { return checkCount.Add(1) > staleCheckCount },
		GetTopology: func() *rootdiffv1.Topology {
			if checkCount.Load() > staleCheckCount {
				return current
			}
			return stale
		},
	}).Handler())
	server.Config.BaseContext = func(net.Listener) context.Context { return auth.WithPrincipal(context.Background(), auth.Unrestricted) }
	server.Start()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/follow?"+query, nil)
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var batch struct{ Version uint64 }
	for reader := bufio.NewReader(response.Body); batch.Version == 0; {
		line, err := reader.ReadString('\n')
		require.NoError(t, err)
		if data, isData := strings.CutPrefix(line, "data:"); isData {
			require.NoError(t, json.Unmarshal([]byte(data), &batch))
		}
	}
	if batch.Version < current.VersionBase {
		return fmt.Errorf("version is %d, expected at least %d", batch.Version, current.VersionBase)
	}
	return nil
}

func TestFollowWaitsForTheCurrentVersionBase(t *testing.T) {
	endpoints := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: 1}).Endpoints()
	require.NoError(t, checkVersionOfStaleNode(t, endpoints, "group=sink&member=a&fenced_sink=true", 2, false))
	require.NoError(t, checkVersionOfStaleNode(t, endpoints, "", math.MaxInt64, true))
}
