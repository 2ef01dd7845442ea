package main

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/bytesize"
)

func newTokenSetCommand(global *globalFlags) *cobra.Command {
	var (
		writeRate uint64
		byteRate  bytesize.Size
	)
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Limit the rate at which a token writes",
		Long: "Limit what a token writes to the whole cluster per second. The excess gets overloaded.\n" +
			"A limit applies at once, also to running programs. 0 removes it, and an omitted flag keeps it.",
		Example: "  rootdiff token set backfill --write-rate 5000 --byte-rate 2MiB\n  rootdiff token set backfill --write-rate 0",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := &rootdiffv1.SetTokenRequest{Name: arguments[0]}
			if command.Flags().Changed("write-rate") {
				request.WriteRate = &writeRate
			}
			if command.Flags().Changed("byte-rate") {
				request.ByteRate = new(uint64(byteRate))
			}
			if request.WriteRate == nil && request.ByteRate == nil {
				return newUsageError("expected --write-rate, --byte-rate or both")
			}
			token, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.SetToken, request)
			if err != nil {
				return err
			}
			return printResponse(command, global, token, func(output io.Writer) {
				fmt.Fprintf(output, "NAME\tWRITES/S\tBYTES/S\n%s\t%s\t%s\n", token.Name, formatRateLimit(token.WriteRate), formatRateLimit(token.ByteRate))
			})
		},
	}
	command.Flags().Uint64Var(&writeRate, "write-rate", 0, "puts and deletes per second")
	command.Flags().Var(&byteRate, "byte-rate", "bytes of keys and values per second, such as 500000 or 2MiB")
	return command
}

func formatRateLimit(rate uint64) string {
	if rate == 0 {
		return "-"
	}
	return strconv.FormatUint(rate, 10)
}
