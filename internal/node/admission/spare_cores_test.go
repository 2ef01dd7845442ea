package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// machineModel has 32 cores, of which the node's other work takes writeCores and other processes foreignCores.
type machineModel struct {
	writeCores, foreignCores float64
	nodeCoreCount            int
	// getDelay returns the queueing delay at a number of bulk cores.
	getDelay func(bulkCores float64) time.Duration
}

// measureBulkCores returns the mean limit under a backlog of bulk work, from its second second on.
func (m machineModel) measureBulkCores(t *testing.T) (meanCores float64) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var controller Controller
		var times CPUTimes
		scheduler := NewScheduler(t.Context(), &controller, m.nodeCoreCount, func() (CPUTimes, error) { return times, nil })
		getTime := func(cores float64) time.Duration { return time.Duration(cores * float64(samplePeriod)) }
		bulkCores := 0.0
		for step := range 60 {
			time.Sleep(samplePeriod)
			now, delay := time.Now(), m.getDelay(bulkCores)
			controller.delay.Store(int64(delay))
			controller.updatedAtUnixMs.Store(now.UnixMilli())
			times.Process += getTime(m.writeCores + bulkCores)
			times.Idle += getTime(max(32-m.writeCores-m.foreignCores-bulkCores, 0))
			scheduler.spareCores.recordTask(now, getTime(bulkCores), delay, scheduler.getBulkFloor(now))
			if bulkCores = scheduler.GetCoreLimit(Bulk); step >= 10 {
				meanCores += bulkCores / 50
			}
		}
		time.Sleep(signalLifetime)
		controller.updatedAtUnixMs.Store(time.Now().UnixMilli())
		require.Equal(t, scheduler.getBulkFloor(time.Now()), scheduler.GetCoreLimit(Bulk), "the measurement expires")
	})
	return meanCores
}

func TestBulkWorkTakesIdleCoresDespiteADelayThatItDoesNotCause(t *testing.T) {
	getDelay := func(float64) time.Duration { return 40 * time.Millisecond }
	for name, test := range map[string]struct {
		machine       machineModel
		expectedCores float64
	}{
		"idle machine":      {machineModel{1, 0, 32, getDelay}, 24},
		"busy node":         {machineModel{16, 0, 32, getDelay}, 12},
		"other processes":   {machineModel{8, 12, 32, getDelay}, 8},
		"saturated machine": {machineModel{16, 16, 32, getDelay}, 4},
		"quota of 8 cores":  {machineModel{4, 0, 8, getDelay}, 3},
	} {
		require.InDelta(t, test.expectedCores, test.machine.measureBulkCores(t), 0.1, name)
	}
}

func TestBulkWorkThatSaturatesTheDiskLeavesCoresIdle(t *testing.T) {
	getDelay := func(bulkCores float64) time.Duration {
		return 15*time.Millisecond + time.Duration(max(bulkCores-8, 0)*float64(20*time.Millisecond))
	}
	require.InDelta(t, 10, machineModel{4, 0, 32, getDelay}.measureBulkCores(t), 3)
}
