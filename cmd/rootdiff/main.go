// Command rootdiff runs rootdiff nodes and is their command-line client.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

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

// isJSONRequested parses --output by itself, since a command's parser stops at the first bad flag.
func isJSONRequested(arguments []string) bool {
	var global globalFlags
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags, flags.Usage = true, func() {}
	global.addOutputFlag(flags)
	_, _ = flags.Parse(arguments), applyEnvironment(flags) // The command has reported any error.
	return global.isJSON()
}

func printError(output io.Writer, err error, isJSON bool) {
	hint := getConnectionHint(err)
	if isJSON {
		// The whole chain is the message, since a wrapper may say how to resume.
		code, message := apierror.Code("failed"), err.Error()
		if found, ok := errors.AsType[apierror.Code](err); ok {
			code, message = found, strings.Replace(message, string(found)+": ", "", 1)
		}
		_ = writeJSON(output, struct {
			Code    apierror.Code `json:"code"`
			Message string        `json:"message"`
			Hint    string        `json:"hint,omitempty"`
		}{code, message, hint})
		return
	}
	if hint != "" {
		fmt.Fprintln(output, hint)
	}
	// The error comes last, since it may end with how to resume.
	fmt.Fprintln(output, "rootdiff:", err)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		printError(os.Stderr, err, isJSONRequested(os.Args[1:]))
		os.Exit(getExitCode(err))
	}
}
