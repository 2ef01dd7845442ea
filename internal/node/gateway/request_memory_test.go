package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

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
		call := &httpCall{
			request:  httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)),
			response: deadlineRecorder{httptest.NewRecorder()}, account: budget.OpenAccount(t.Context(), nil),
		}
		_, err = call.readRangeLines(budget)
	}
	require.ErrorIs(t, err, apierror.Overloaded)
	require.True(t, budget.OpenAccount(t.Context(), nil).TryReserve(admission.Bulk, longDiffBytes))
}

func TestPendingWritesCountTheirDecodedOperations(t *testing.T) {
	g := New(Config{Budget: admission.NewBudget(admission.BudgetConfig{LimitBytes: 64 << 10})})
	_, err := g.writeOperations(auth.WithPrincipal(t.Context(), auth.Unrestricted), make([]client.Operation, 1000), nil)
	require.ErrorIs(t, err, apierror.Overloaded)
}
