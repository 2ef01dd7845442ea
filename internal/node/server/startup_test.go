package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestWatchesAreAdmittedBeforeExchanges(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const watch, exchange = rootdiffv1.Replica_WatchFrames_FullMethodName, rootdiffv1.Replica_Exchange_FullMethodName
		gates := newStartupGates()
		requireResult := func(method string, expected error, expectedDelay time.Duration) {
			t.Helper()
			start := time.Now()
			require.Equal(t, expected, gates.awaitAdmission(t.Context(), method))
			require.Equal(t, expectedDelay, time.Since(start))
		}
		requireResult(rootdiffv1.Admin_Status_FullMethodName, nil, 0)
		requireResult(watch, errStarting, 0)

		gates.isMember.Store(true)
		requireResult(watch, errRecovering, maxStartupHold)
		time.AfterFunc(maxStartupHold/2, func() { close(gates.started) })
		requireResult(watch, nil, maxStartupHold/2)
		requireResult(exchange, errRecovering, maxStartupHold)
		close(gates.recovered)
		requireResult(exchange, nil, 0)
	})
}
