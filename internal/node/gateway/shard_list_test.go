package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/gateway"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestShardListNeedsRoomInTheBudget(t *testing.T) {
	t.Parallel()
	const limitBytes = 1 << 20
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: shardCount})
	embedded, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	require.NoError(t, err)
	defer embedded.Close()
	budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: limitBytes})
	handler := gateway.New(gateway.Config{Client: embedded, Budget: budget}).Handler()
	listShards := func() int {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequestWithContext(auth.WithPrincipal(t.Context(), auth.Unrestricted), http.MethodGet, "/v1/shards", nil))
		return response.Code
	}
	other := budget.OpenAccount(t.Context(), nil)
	other.Charge(limitBytes - shardCount<<10)
	require.Equal(t, http.StatusTooManyRequests, listShards())
	other.Close()
	require.Equal(t, http.StatusOK, listShards())
}
