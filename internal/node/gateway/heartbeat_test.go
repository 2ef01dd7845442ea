package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestHeartbeatHasItsTimeAndExpiresBehindABlockedSend(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 20, FindConnection: func(_, _ net.Addr) net.Conn { return nil }})
		var elapsedMs []uint64
		sink := streamSink{
			account: budget.OpenAccount(t.Context(), nil),
			appendHeartbeat: func(buffer []byte, heartbeat *rootdiffv1.Heartbeat) []byte {
				elapsedMs = append(elapsedMs, heartbeat.ElapsedMs)
				return append(buffer, '\n')
			},
			send: func([]byte) error {
				time.Sleep(3 * time.Second)
				return nil
			},
		}
		require.NoError(t, New(Config{Budget: budget}).runStream(t.Context(), sink, 1, func(_ context.Context, outbox *outbox) error {
			for _, delay := range []time.Duration{time.Second, time.Second, 3 * time.Second} {
				time.Sleep(delay)
				outbox.setHeartbeat(nil)
			}
			return nil
		}))
		require.Equal(t, []uint64{1000, 5000}, elapsedMs)
	})
}
