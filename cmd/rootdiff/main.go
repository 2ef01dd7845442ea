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

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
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

// getErrorCode returns "" if err has no code.
func getErrorCode(err error) apierror.Code {
	code, _ := errors.AsType[apierror.Code](err)
	if code == apierror.Unavailable && rpc.IsCertificateRefusal(err) {
		return apierror.Unauthenticated
	}
	return code
}

func getExitCode(err error) int { return max(exitCodesByError[getErrorCode(err)], 1) }

// connectionHints holds remedies for a failed connection, whose cause gRPC reports only as text. The first match applies.
var connectionHints = []struct{ cause, hint string }{
	{"remote error: tls:", "A node refused --cert. It may have expired, be revoked, or come from another CA."},
	{"x509:", "A node's certificate is not trusted. Check --cacert, and that the certificate names the host in --endpoints."},
	{"does not look like a TLS handshake", "A node does not use TLS. Leave out --cacert, --cert and --key, and their ROOTDIFF_ variables."},
	{"HTTP/1.1 header", httpPortHint},
	{"the API is under /v1/", httpPortHint},
	{"error reading server preface", "A node closed the connection at once. If it uses TLS, pass --cacert."},
	{"connection refused", `A node refused the connection. Check that the nodes run and that --endpoints names them; "rootdiff dev" starts a local cluster.`},
}

const httpPortHint = "An endpoint is an HTTP port. --endpoints takes a node's gRPC address, which is its --listen flag."

// getConnectionHint returns the remedy for err, or "".
func getConnectionHint(err error) string {
	for _, candidate := range connectionHints {
		if (errors.Is(err, apierror.Unavailable) || errors.Is(err, apierror.Unauthenticated)) && strings.Contains(err.Error(), candidate.cause) {
			return candidate.hint
		}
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
			code, message = getErrorCode(err), strings.Replace(message, string(found)+": ", "", 1)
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
