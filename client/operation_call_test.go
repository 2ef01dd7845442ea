package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// lateContext has a deadline, whose timer the test fires by itself.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c *lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

func TestOperationKeepsItsRefusalWhenTheDeadlineEndsAnAttempt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		current, err := startFakeCluster(t, 1).newClient(t, Config{}).getCluster(t.Context())
		require.NoError(t, err)
		parent, cancel := context.WithCancel(t.Context())
		defer cancel()
		ctx, attemptCount := &lateContext{parent, time.Now().Add(time.Hour)}, 0
		method := func(rootdiffv1.OperationsClient, context.Context, *rootdiffv1.OperationRequest, ...grpc.CallOption) (*rootdiffv1.OperationResponse, error) {
			switch attemptCount++; attemptCount {
			case 1:
				return nil, apierror.New(apierror.Overloaded, "the token exceeds its limit")
			case 2:
				ctx.deadline = time.Now()
			default:
				cancel()
			}
			return nil, context.DeadlineExceeded
		}
		_, err = current.callOperations(ctx, method, &rootdiffv1.OperationRequest{}, true)
		require.ErrorIs(t, err, ErrOverloaded)
	})
}
