package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestDeadlineDuringAnAttemptKeepsTheEarlierCause(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		attemptCount := 0
		err := retryCall(ctx, t.Context(), func(*string) *Error {
			if attemptCount++; attemptCount == 1 {
				return apierror.New(apierror.Unavailable, "the node runs an earlier release")
			}
			<-ctx.Done()
			return apierror.Convert(ctx.Err())
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "the node runs an earlier release")
	})
}
