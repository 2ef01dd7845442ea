package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func newClusterConfirmMetadataCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-metadata",
		Short: "Resume tokens, expiry and stopped groups after a recovery of the metadata group",
		Long: "Declare that the metadata is right again after \"rootdiff cluster recover\" has restarted its group.\n\n" +
			"That can lose the latest changes. Until this command, no token is accepted, no record or history expires, and a\n" +
			"stored cursor continues only with the member that had it. First repeat every recent \"token revoke\", \"expiry remove\",\n" +
			"\"consumer hold\", \"consumer seek\", \"consumer remove\" and \"cluster set\". Use the admin certificate.",
		Example: "  rootdiff cluster confirm-metadata",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := confirmAction(command, "The tokens, expiry rules, holds and stored cursors that the cluster now lists will take effect."); err != nil {
				return err
			}
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ConfirmMetadata, &rootdiffv1.ConfirmMetadataRequest{})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) { fmt.Fprintln(output, "The metadata is confirmed.") })
		},
	}
	addForceFlag(command)
	return command
}
