package client

import (
	"context"
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

var processStart = time.Now()

// getMonotonicTime returns the time since the process started. It costs half of time.Now.
func getMonotonicTime() time.Duration { return time.Since(processStart) }

// getRetryDelay returns the delay before a request's next attempt. It stays short for the duration of
// an election, because it adds to the write gap, and is longer in an outage that outlasts one.
func getRetryDelay(failureCount int) time.Duration {
	if failureCount > 40 {
		return wait.AddJitter(250 * time.Millisecond)
	}
	return wait.GetBackoff(failureCount, 2*time.Millisecond, 50*time.Millisecond)
}

// hasContextEnded reports the end of ctx from its deadline on. gRPC can fail a call for that before ctx.Err is set, and such a
// failure says nothing about the cause of the earlier ones.
func hasContextEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}

func isCredentialError(code Code) bool {
	return code == apierror.Unauthenticated || code == apierror.PermissionDenied
}

// isPermanent reports whether every node would refuse the request in the same way.
func isPermanent(code Code) bool {
	switch code {
	case apierror.InvalidArgument, apierror.TooLarge, apierror.WriteLoop, apierror.Resnapshot:
		return true
	}
	return isCredentialError(code)
}

// convertStreamError classifies the failure of a stream or connection. It says nothing about the caller's cursors.
func convertStreamError(address string, err error) *Error {
	converted := apierror.Convert(err)
	if isCredentialError(converted.Code) || converted.Code == apierror.InvalidArgument {
		return converted
	}
	return apierror.New(apierror.Unavailable, "node %s: %s", address, converted.Message)
}

// newTimeoutError describes a request that had no effect and that cause ended. lastError, which may be
// nil, is the failure of its last attempt.
func newTimeoutError(subject string, lastError *Error, cause error) error {
	if lastError == nil {
		return fmt.Errorf("%w: %w", apierror.New(apierror.Unavailable, "%s did not complete", subject), cause)
	}
	code := apierror.Unavailable
	if lastError.Code == apierror.Overloaded || lastError.Code == apierror.DiskFull {
		code = lastError.Code
	}
	return fmt.Errorf("%w: %w", apierror.New(code, "%s did not complete (last error: %s)", subject, lastError.Message), cause)
}
