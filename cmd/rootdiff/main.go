// Command rootdiff runs rootdiff nodes and is their command-line client.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/fourwinds-freight/rootdiff/internal/apierror"
)

var exitCodesByError = map[apierror.Code]int{
	apierror.InvalidArgument:  2,
	apierror.TooLarge:         2,
	apierror.NotFound:         3,
	apierror.ConditionFailed:  4,
	apierror.Unavailable:      5,
	apierror.Overloaded:       5,
	apierror.DiskFull:         5,
	apierror.Resnapshot:       6,
	apierror.OutcomeUnknown:   7,
	apierror.Unauthenticated:  8,
	apierror.PermissionDenied: 8,
}

func getExitCode(err error) int {
	code, _ := errors.AsType[apierror.Code](err)
	return max(exitCodesByError[code], 1)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "rootdiff:", err)
		os.Exit(getExitCode(err))
	}
}
