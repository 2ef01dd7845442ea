package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestStreamThatKeepsToTheCadenceIsNotDelayedByItsHeartbeats(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 20, FindConnection: func(_, _ net.Addr) net.Conn { return nil }})
		g, sendCount := New(Config{Budget: budget}), 0
		g.streamCount.Store(3000)
		sink := streamSink{
			account:         budget.OpenAccount(t.Context(), nil),
			appendHeartbeat: func(buffer []byte, _ *rootdiffv1.Heartbeat) []byte { return append(buffer, '\n') },
			send: func(data []byte) error {
				if data[0] != '\n' {
					sendCount++
					assert.Contains(t, string(data), time.Now().Format(time.RFC3339Nano))
				}
				return nil
			},
		}
		require.NoError(t, g.runStream(t.Context(), sink, streamChunkBytes, func(ctx context.Context, outbox *outbox) (err error) {
			for index := 0; index < 50 && err == nil; index++ {
				err = outbox.appendData(ctx, func(buffer []byte) []byte { return time.Now().AppendFormat(buffer, time.RFC3339Nano) })
				time.Sleep(admission.FrameCadence.Busy / 2)
				outbox.setHeartbeat(nil)
				time.Sleep(admission.FrameCadence.Busy / 2)
			}
			return err
		}))
		require.Equal(t, 50, sendCount)
	})
}
