package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

func TestRangeBodiesLeaveRoomForTheirReads(t *testing.T) {
	budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: 16 << 20})
	body := strings.Repeat(`{"end_key":"`+strings.Repeat("k", 4000)+"\"}\n", 100)
	var err error
	for err == nil {
		_, err = newPostCall(t, budget, body).readRangeLines(budget)
	}
	require.ErrorIs(t, err, apierror.Overloaded)
	require.True(t, budget.OpenAccount(t.Context(), nil).TryReserve(admission.Bulk, longDiffBytes))
}

func newPostCall(t *testing.T, budget *admission.Budget, body string) *httpCall {
	ctx := auth.WithPrincipal(t.Context(), auth.Unrestricted)
	return &httpCall{
		request:  httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(body)),
		response: deadlineRecorder{httptest.NewRecorder()}, account: budget.OpenAccount(ctx, nil),
	}
}

func TestRangeBodiesAndStreamsHaveSeparateLimits(t *testing.T) {
	const limitBytes = 16 << 20
	budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: limitBytes})
	body := strings.Repeat(`{"end_key":"k"}`+"\n", 4000)
	_, err := newPostCall(t, budget, body).readRangeLines(budget)
	require.NoError(t, err)
	require.NoError(t, budget.OpenAccount(t.Context(), nil).ReserveResident(limitBytes/2))
	_, err = newPostCall(t, budget, body).readRangeLines(budget)
	require.NoError(t, err)
}

func TestRangeReadWithItsReservationBlocksNoRangeRequest(t *testing.T) {
	const limitBytes = 16 << 20
	g := New(Config{Budget: admission.NewBudget(admission.BudgetConfig{LimitBytes: limitBytes})})
	var err error
	g.client, err = client.New(client.Config{Endpoints: []string{"127.0.0.1:1"}, Timeout: time.Millisecond,
		Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
	require.NoError(t, err)
	defer g.client.Close()
	call := newPostCall(t, g.budget, "")
	require.NoError(t, call.account.AdmitRangeRequest(limitBytes/2))
	require.Error(t, g.readRanges(call.request.Context(), call.account, client.RangeOptions{Ranges: []client.KeyRange{{}}}, nil))
	// call.account is still open, as for a client that does not read.
	require.NoError(t, g.budget.OpenAccount(t.Context(), nil).AdmitRangeRequest(limitBytes/2))
}

func TestParsedBatchIsNotRefusedByAFullBudget(t *testing.T) {
	const limitBytes = 1 << 20
	g := New(Config{Budget: admission.NewBudget(admission.BudgetConfig{LimitBytes: limitBytes})})
	g.budget.OpenAccount(t.Context(), nil).Charge(limitBytes)
	g.pendingWriteBytes.Store(maxPendingWriteBytes) // g has no client, so writeOperations must return before it writes.
	const operation = `{"kind":"put","key":"k","value":"v"}`
	body := `{"operations":[` + strings.Repeat(operation+",", 999) + operation + "]}"
	require.ErrorContains(t, g.serveBatch(newPostCall(t, g.budget, body)), "unanswered writes")
}

func TestPendingWritesCountTheirDecodedOperations(t *testing.T) {
	g := New(Config{Budget: admission.NewBudget(admission.BudgetConfig{LimitBytes: 64 << 10})})
	_, err := g.writeOperations(auth.WithPrincipal(t.Context(), auth.Unrestricted), make([]client.Operation, 1000), nil)
	require.ErrorIs(t, err, apierror.Overloaded)
}
