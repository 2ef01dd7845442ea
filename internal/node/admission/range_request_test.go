package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const rangeBudgetBytes = 64 << 20

func TestRangeRequestsLeaveRoomForAReadBesideIdleStreams(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const requestBytes = 1 << 20
		budget := NewBudget(BudgetConfig{LimitBytes: rangeBudgetBytes})
		require.NoError(t, budget.OpenAccount(t.Context(), nil).ReserveResident(rangeBudgetBytes/2))
		requests := budget.OpenAccount(t.Context(), nil)
		for requests.AdmitRangeRequest(requestBytes) == nil {
			requests.Charge(requestBytes)
		}
		require.True(t, budget.OpenAccount(t.Context(), nil).TryReserve(Bulk, 5*requestBytes))
	})
}

func TestCloseReleasesARangeRequest(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := NewBudget(BudgetConfig{LimitBytes: rangeBudgetBytes})
		first, second := budget.OpenAccount(t.Context(), nil), budget.OpenAccount(t.Context(), nil)
		require.NoError(t, first.AdmitRangeRequest(rangeBudgetBytes/2))
		require.ErrorIs(t, second.AdmitRangeRequest(rangeBudgetBytes/2), apierror.Overloaded)
		first.Close()
		require.NoError(t, second.AdmitRangeRequest(rangeBudgetBytes/2))
	})
}

func TestRangeRequestWaitsForAnEarlierOne(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := NewBudget(BudgetConfig{LimitBytes: rangeBudgetBytes})
		first := budget.OpenAccount(t.Context(), nil)
		require.NoError(t, first.AdmitRangeRequest(rangeBudgetBytes/2))
		time.AfterFunc(time.Second, first.Close)
		require.NoError(t, budget.OpenAccount(t.Context(), nil).AdmitRangeRequest(rangeBudgetBytes/2))
	})
}

func TestWaitingRangeRequestsHoldAQuarterOfTheBudget(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget, start := NewBudget(BudgetConfig{LimitBytes: rangeBudgetBytes}), time.Now()
		require.NoError(t, budget.OpenAccount(t.Context(), nil).AdmitRangeRequest(rangeBudgetBytes/2))
		delays := make(chan time.Duration)
		for range 3 {
			go func() {
				account := budget.OpenAccount(t.Context(), nil)
				account.Charge(rangeBudgetBytes / 8)
				assert.ErrorIs(t, account.AdmitRangeRequest(rangeBudgetBytes/2), apierror.Overloaded)
				delays <- time.Since(start)
			}()
		}
		require.Equal(t, []time.Duration{0, rangeRequestTimeout, rangeRequestTimeout}, []time.Duration{<-delays, <-delays, <-delays})
	})
}
