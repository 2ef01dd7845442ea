package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// tgateway-1
func TestAbandonedSessionsCauseNoRefusal(t *testing.T) {
	const activeCount, abandonedCount, shardCount, budgetBytes = 70, 500, 512, 64 << 20
	for name, isContinuedOnce := range map[string]bool{"after one poll": false, "after two polls": true} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				var parked parkedSessions
				budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: budgetBytes})
				startSession := func(key pollKey) {
					parked.endEvictionDelays(budget.GetResidentBytes(), budgetBytes)
					account := budget.OpenAccount(t.Context(), nil)
					s := &pollSession{request: new(rootdiffv1.FollowRequest), shards: make([]uint32, shardCount), cancel: account.Close}
					require.NoError(t, account.ReserveFollowerState(int(s.getStateBytes())))
					parked.parkSession(s, key, "", budgetBytes)
				}
				continueSession := func(key pollKey) {
					s := parked.takeSession(key, nil, "")
					require.NotNil(t, s, "an active session is not evicted")
					parked.parkSession(s, key, "", budgetBytes)
				}
				for index := range byte(activeCount) {
					startSession(pollKey{index})
				}
				for index := range abandonedCount {
					for activeIndex := range byte(activeCount) {
						continueSession(pollKey{activeIndex})
					}
					key := pollKey{activeCount, byte(index), byte(index >> 8)}
					if startSession(key); isContinuedOnce {
						continueSession(key)
					}
				}
			})
		})
	}
}
