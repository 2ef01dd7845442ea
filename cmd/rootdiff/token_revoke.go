package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func newTokenRevokeCommand(global *globalFlags) *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke a token; exit with code 7 while a node may still accept it",
		Long: "Revoke a token.\n\n" +
			"The command succeeds once no node accepts the token. A node that is down or cut off cannot confirm that,\n" +
			"and may accept the token until its lease of 10 minutes expires. The revocation then stays in force, and\n" +
			"the command exits with code 7, unless --wait covers the lease. It can be repeated: exit code 3 means\n" +
			"that the token does not exist and that no node accepts it.",
		Example: "  rootdiff token revoke billing --force\n  rootdiff token revoke billing --force --wait 11m",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, name := command.Context(), arguments[0]
			if err := confirmAction(command, "Every client that uses token %q will lose access.", name); err != nil {
				return err
			}
			status, revokeError := callAdmin(ctx, global, rootdiffv1.AdminClient.RevokeToken, &rootdiffv1.RevokeTokenRequest{Name: name})
			err, subject := revokeError, fmt.Sprintf("the revocation of token %q is committed", name)
			if errors.Is(revokeError, apierror.NotFound) {
				// An earlier call may have revoked the token.
				subject = fmt.Sprintf("token %q does not exist", name)
				status, err = callAdmin(ctx, global, rootdiffv1.AdminClient.CheckRevocation, &rootdiffv1.CheckRevocationRequest{})
			}
			if err != nil {
				return err
			}
			status, err = awaitRevocation(ctx, global, status, wait)
			if errors.Is(err, apierror.ConditionFailed) {
				return apierror.New(apierror.OutcomeUnknown, "a recovery of the metadata group may have lost the revocation of token %q; repeat this command", name)
			}
			if status.IsCertain && revokeError != nil {
				return revokeError
			}
			printError := printResponse(command, global, status, func(output io.Writer) {
				if status.IsCertain {
					fmt.Fprintf(output, "Token %q is revoked.\n", name)
				}
			})
			if status.IsCertain {
				return printError
			}
			return newUncertainRevocationError(subject, status, err)
		},
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this long until no node accepts the token")
	addForceFlag(command)
	return command
}

// awaitRevocation returns the latest status within timeout, and the error that ended the wait, if any.
func awaitRevocation(ctx context.Context, global *globalFlags, status *rootdiffv1.RevokeTokenResponse,
	timeout time.Duration) (*rootdiffv1.RevokeTokenResponse, error) {
	if status.IsCertain || timeout <= 0 {
		return status, nil
	}
	request := &rootdiffv1.CheckRevocationRequest{TokensVersion: status.TokensVersion}
	err := pollUntil(ctx, timeout, true, func() (isDone bool, err error) {
		latest, err := callAdmin(ctx, global, rootdiffv1.AdminClient.CheckRevocation, request)
		if err == nil {
			status = latest
		}
		return status.IsCertain, err
	})
	return status, err
}

func newUncertainRevocationError(subject string, status *rootdiffv1.RevokeTokenResponse, waitError error) error {
	remedy := "for as long as they reach each other. Reconnect them, or stop them and run `rootdiff node remove NODE --stopped --wait 1h`. " +
		"Then repeat this command"
	if status.RemainingWaitMs > 0 {
		remaining := (time.Duration(status.RemainingWaitMs) * time.Millisecond).Truncate(time.Minute) + time.Minute
		remedy = fmt.Sprintf("for up to %s. To wait for that, repeat this command with --wait %s", remaining, remaining)
	}
	if waitError != nil {
		remedy += fmt.Sprintf(". The wait ended with: %v", waitError)
	}
	return apierror.New(apierror.OutcomeUnknown, "%s, but nodes %v have not confirmed it. If they run, they may accept the token %s. "+
		"The former process of a replaced node counts too",
		subject, status.UnconfirmedNodeIds, remedy)
}
