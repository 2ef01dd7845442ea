package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

func init() { addCommand(newTokenCommand) }

func newTokenCommand(global *globalFlags) *cobra.Command {
	return addSubcommands(&cobra.Command{Use: "token", Short: "Create, limit, list and revoke access tokens"},
		newTokenCreateCommand(global), newTokenSetCommand(global), newTokenListCommand(global), newTokenRevokeCommand(global))
}

func newTokenCreateCommand(global *globalFlags) *cobra.Command {
	request := &rootdiffv1.CreateTokenRequest{}
	var prefixes []string
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a token and print its secret, which cannot be shown again",
		Example: "  rootdiff token create billing --rights read --prefix parcel/ > billing.token\n" +
			"  rootdiff token create billing-2027 --rights read --prefix parcel/ --consumer billing\n" +
			"  rootdiff token create scanners --rights read,write --prefix parcel/ --prefix container/",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Name = arguments[0]
			for _, prefix := range prefixes {
				request.Prefixes = append(request.Prefixes, []byte(prefix))
			}
			if err := restrictToOwner(command.OutOrStdout()); err != nil {
				return fmt.Errorf("no token was created, because other users can read the output file: %w", err)
			}
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.CreateToken, request)
			if err != nil {
				return err
			}
			// The secret cannot be shown again, so a signal only ends the wait.
			if wait.Sleep(command.Context(), time.Duration(response.RemainingWaitMs)*time.Millisecond) {
				response.RemainingWaitMs = 0
			}
			return printResponse(command, global, response, func(output io.Writer) { fmt.Fprintln(output, response.Secret) })
		},
	}
	command.Flags().StringSliceVar(&request.Rights, "rights", []string{"read"}, "any of read, write and admin; none implies another")
	command.Flags().StringArrayVar(&prefixes, "prefix", nil, "limit the token to keys with this prefix; repeatable (default: all keys)")
	command.Flags().StringArrayVar(&request.Consumers, "consumer", nil, "a consumer or group name that the token may use besides NAME; a final * matches any text; repeatable")
	return command
}

// restrictToOwner removes the permissions of the group and of others, if output is a regular file that any user can read.
func restrictToOwner(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Mode()&0o004 == 0 {
		return err
	}
	return file.Chmod(info.Mode() &^ 0o077)
}

func newTokenListCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the tokens",
		Example: "  rootdiff token list",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ListTokens, &rootdiffv1.ListTokensRequest{})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) {
				fmt.Fprintln(output, "NAME\tRIGHTS\tPREFIXES\tCREATED\tCONSUMERS\tWRITES/S\tBYTES/S")
				for _, token := range response.Tokens {
					fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", token.Name, formatList(token.Rights, ","), formatList(quoteAll(token.Prefixes), ","),
						time.UnixMilli(token.CreatedUnixMs).UTC().Format(time.RFC3339), formatList(quoteAll(token.Consumers), ","),
						formatRateLimit(token.WriteRate), formatRateLimit(token.ByteRate))
				}
			})
		},
	}
}

func quoteAll[Text string | []byte](texts []Text) (quoted []string) {
	for _, text := range texts {
		quoted = append(quoted, strconv.Quote(string(text)))
	}
	return quoted
}
