package gateway_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/gateway"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// tgateway-2. Above the ceiling of Bulk, followers' large pages would wait for the scan, and its reader could be evicted.
func testScanFitsBesideFollowers(t *testing.T, f *fixture) {
	f.putValue("fitted-scan/1", strings.Repeat("v", 1<<20))
	budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: 96 << 20})
	require.NoError(t, budget.OpenAccount(f.ctx, nil).ReserveFollowerState(70<<20))
	var store storeRegistrar
	gateway.New(gateway.Config{Client: f.client, Budget: budget, Scheduler: admission.NewScheduler(f.ctx, nil, 2, nil)}).Register(&store)
	ctx, cancel := context.WithCancel(auth.WithPrincipal(f.ctx, auth.Unrestricted))
	defer cancel()
	hasRoom := false
	require.Error(t, store.Scan(&rootdiffv1.ScanRequest{Prefix: []byte("fitted-scan/")}, blockedScan{ctx: ctx, onBlock: func() {
		hasRoom = hasRoom || ctx.Err() == nil && budget.OpenAccount(ctx, nil).TryReserve(admission.Bulk, wire.FullPageBytes)
		cancel()
	}}))
	require.True(t, hasRoom)
}
