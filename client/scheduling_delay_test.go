package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestOnlyDelayBeyondThatOfTheProcessShrinksTheBulkWindow(t *testing.T) {
	const sentAt, prior, delay = time.Hour, time.Minute, 100 * time.Millisecond
	for name, test := range map[string]struct {
		schedulingDelay schedulingDelay
		isCongested     bool
	}{
		"the process ran throughout":        {schedulingDelay{prior, sentAt + 2*delay}, true},
		"it was paused for half":            {schedulingDelay{prior + delay/2, sentAt + 2*delay}, true},
		"it was paused throughout":          {schedulingDelay{prior + delay, sentAt + 2*delay}, false},
		"the page precedes the later probe": {schedulingDelay{prior, sentAt + schedulingProbeInterval}, false},
	} {
		queue := &bulkQueue{window: bulkWindow{inFlightBytes: wire.FullPageBytes}, schedulingDelay: test.schedulingDelay}
		queue.finishCall(&readCall{bulkState: bulkState{windowBytes: wire.FullPageBytes, sentAt: sentAt, priorSchedulingDelay: prior}}, delay, delay)
		require.Equal(t, test.isCongested, queue.window.growthBytes < 0, name)
	}
}

func TestSchedulingProbeRunsOnlyWhilePagesAreInFlight(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const lag = 40 * time.Millisecond
		queue, call := &bulkQueue{}, &readCall{bulkState: bulkState{windowBytes: 1}}
		queue.mutex.Lock()
		queue.admitCall(call)
		queue.schedulingDelay.probeDueAt -= lag
		queue.mutex.Unlock()
		time.Sleep(10 * schedulingProbeInterval)
		require.Equal(t, lag, queue.readSchedulingDelay(getMonotonicTime()))

		queue.finishCall(call, 0, 0)
		time.Sleep(2 * schedulingProbeInterval)
		require.Equal(t, lag, queue.readSchedulingDelay(getMonotonicTime()+time.Hour), "no probe is scheduled, so none becomes overdue")
	})
}
