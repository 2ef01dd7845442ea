package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// overload-4
func TestAdmittedFollowersLeaveRoomForSubscriptionsAndReads(t *testing.T) {
	budget := newTestBudget(64*mebibyte, nil)
	followers, subscriber, scan := budget.OpenAccount(t.Context(), nil), budget.OpenAccount(t.Context(), nil), budget.OpenAccount(t.Context(), nil)
	require.NoError(t, followers.ReserveFollowerState(48*mebibyte))
	require.Equal(t, apierror.Overloaded, apierror.Convert(followers.ReserveFollowerState(1)).Code)
	require.NoError(t, subscriber.ReserveResident(4*mebibyte))
	require.Equal(t, apierror.Overloaded, apierror.Convert(subscriber.ReserveResident(1)).Code)
	require.True(t, scan.TryReserve(Bulk, 32*mebibyte), "a sole request fits, whatever its size")

	followers.Close()
	require.NoError(t, subscriber.ReserveResident(28*mebibyte))
	require.Equal(t, apierror.Overloaded, apierror.Convert(subscriber.ReserveResident(1)).Code)
}

// overload-4
func TestRequestedLivePagesLeaveRoomForPushesAndWrites(t *testing.T) {
	budget := newTestBudget(64*mebibyte, nil)
	for budget.OpenAccount(t.Context(), nil).RequestPage(true, wire.FirstPageBytes, nil) {
	}
	require.True(t, budget.OpenAccount(t.Context(), nil).GrowPage(wire.FirstPageBytes))
	require.True(t, budget.OpenAccount(t.Context(), nil).TryReserve(Interactive, wire.FirstPageBytes))
}
