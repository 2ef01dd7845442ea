package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// unbufferedStream passes on whether each message came from a sendPool, and blocks until that is received.
type unbufferedStream struct {
	grpc.ServerStream
	ctx      context.Context
	isPooled chan bool
}

func (s unbufferedStream) Context() context.Context { return s.ctx }

func (s unbufferedStream) SendMsg(message any) error {
	_, isPooled := message.(rpc.Raw)
	select {
	case s.isPooled <- isPooled:
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}

func TestSendPoolLeavesLargeResponsesAndStalledClientsToTheirStreams(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		defer time.Sleep(pooledGoroutineLifetime)
		pool, budget := &sendPool{goroutines: make(goroutinePool)}, admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 30})
		openOutbox := func(ctx context.Context) (*outbox, chan bool) {
			stream := unbufferedStream{ctx: ctx, isPooled: make(chan bool)}
			o := newOutbox(stream, budget.OpenAccount(ctx, nil), func(*rootdiffv1.Responses) func() { return func() {} })
			o.pool, o.sender = pool, rpc.NewSender(stream, nil)
			go o.runSender()
			return o, stream.isPooled
		}
		beginRound := func(o *outbox) {
			o.beginRequests(1, sendSlot{clientTimeUs: 1, window: 20 * time.Millisecond})
			require.False(t, o.endRequests())
		}
		answerWrite := func(o *outbox) {
			beginRound(o)
			o.AddResult(1, shard.Result{}, nil)
			synctest.Wait()
		}
		stalled, stalledMessages := openOutbox(t.Context())
		healthy, healthyMessages := openOutbox(t.Context())
		for range 3 {
			answerWrite(stalled)
			answerWrite(healthy)
			require.True(t, <-healthyMessages)
			synctest.Wait()
		}
		require.ElementsMatch(t, []bool{true, false, false}, []bool{<-stalledMessages, <-stalledMessages, <-stalledMessages})

		beginRound(healthy)
		healthy.addResponse(maxPooledBytes, nil, func(*rootdiffv1.Responses) {})
		require.False(t, <-healthyMessages)

		ctx, revoke := context.WithCancel(t.Context())
		revoked, _ := openOutbox(ctx)
		revoke()
		synctest.Wait()
		answerWrite(revoked)
		require.Positive(t, revoked.getQueuedBytes())
	})
}
