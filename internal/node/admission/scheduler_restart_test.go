package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// K26
func TestBulkFloorOfARestartedNodeRisesWhileTheClusterIsBusy(t *testing.T) {
	const coreCount, usualFloor = 16, 2.0
	controller, restartedAt := new(Controller), time.Unix(1e9, 0)
	scheduler := NewScheduler(t.Context(), controller, coreCount, nil)
	controller.busyShardRate.Store(minBusyShardRate)
	require.Equal(t, usualFloor, scheduler.getBulkFloor(restartedAt), "a new node")

	scheduler.RecordRestart(restartedAt)
	require.Equal(t, usualFloor/4, scheduler.getBulkFloor(restartedAt.Add(time.Second)))
	require.Equal(t, usualFloor/2, scheduler.getBulkFloor(restartedAt.Add(restartRampDuration/2)))
	require.Equal(t, usualFloor, scheduler.getBulkFloor(restartedAt.Add(time.Hour)))

	controller.busyShardRate.Store(0)
	require.Equal(t, usualFloor, scheduler.getBulkFloor(restartedAt.Add(time.Second)), "a quiet cluster")
}
