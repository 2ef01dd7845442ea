// Command rootdiff runs rootdiff nodes and is their command-line client.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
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

// getConnectionHint returns the remedy for a wrong --endpoints value, or "". gRPC reports the cause
// of a failed connection only as text.
func getConnectionHint(err error) string {
	switch {
	case !errors.Is(err, apierror.Unavailable):
		return ""
	case strings.Contains(err.Error(), "connection refused"):
		return `A node refused the connection. Check that the nodes run and that --endpoints names them; "rootdiff dev" starts a local cluster.`
	case strings.Contains(err.Error(), "HTTP/1.1 header"):
		return "An endpoint is an HTTP port. --endpoints takes a node's gRPC address, which is its --listen flag."
	}
	return ""
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		if hint := getConnectionHint(err); hint != "" {
			fmt.Fprintln(os.Stderr, hint)
		}
		// The error comes last, since it may end with how to resume.
		fmt.Fprintln(os.Stderr, "rootdiff:", err)
		os.Exit(getExitCode(err))
	}
}
