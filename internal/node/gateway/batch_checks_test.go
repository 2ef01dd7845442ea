package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

func TestBatchOperationsAreCountedBeforeTheyAreBuilt(t *testing.T) {
	const operationCount = 200_000
	body := []byte(`{"operations": [{}` + strings.Repeat(",{}", operationCount-1) + "]}")
	var err error
	allocationCount := testing.AllocsPerRun(1, func() { _, err = jsonform.ParseBatch(body) })
	require.ErrorIs(t, err, apierror.TooLarge)
	require.Less(t, int(allocationCount), operationCount/2)
}

func TestBatchWithoutTheWriteRightIsNotRead(t *testing.T) {
	body := strings.NewReader(`{"operations": [{"kind": "delete", "key": "parcel"}]}`)
	ctx := auth.WithPrincipal(t.Context(), auth.Principal{Name: "reader", Rights: auth.Read})
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/batch", body), httptest.NewRecorder()
	request.Header.Set("Expect", "100-continue") // Otherwise the body is drained.
	New(Config{Budget: admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 30})}).Handler().ServeHTTP(deadlineRecorder{response}, request)
	require.Equal(t, http.StatusForbidden, response.Code)
	require.EqualValues(t, body.Size(), body.Len(), "unread bytes")
}

// deadlineRecorder accepts the deadline that precedes the read of a body.
type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetReadDeadline(time.Time) error { return nil }
