package main

import (
	"context"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func init() { addCommand(newTopCommand) }

func newTopCommand(global *globalFlags) *cobra.Command {
	keys := &cobra.Command{
		Use:   "keys",
		Short: "List the keys with the most gets and writes in the last minute",
		Long: "List the keys with the most gets and writes in the last minute. It needs the admin and read rights.\n\n" +
			"A busy node samples its requests, so a count with few samples says little. Imports, undos and scans are left out.",
		Example: "  rootdiff top keys\n  rootdiff top keys --limit 100 -o json",
	}
	tokens := &cobra.Command{
		Use:   "tokens",
		Short: "List the tokens with the most requests or writes in the last minute",
		Long: "List the tokens with the most requests or writes in the last minute.\n\n" +
			"Each attempt of a Go client counts. not_found and condition_failed are no failures.",
		Example: "  rootdiff top tokens\n  rootdiff top tokens --limit 5 -o json",
	}
	return addSubcommands(&cobra.Command{Use: "top", Short: "List the busiest keys or tokens"},
		completeTopCommand(keys, global, rootdiffv1.TrafficClient.ListTopKeys, printTopKeys),
		completeTopCommand(tokens, global, rootdiffv1.TrafficClient.ListTopTokens, printTopTokens))
}

type topResponse interface {
	proto.Message
	GetMissingNodeIds() []uint32
}

func completeTopCommand[Response topResponse](command *cobra.Command, global *globalFlags,
	method func(rootdiffv1.TrafficClient, context.Context, *rootdiffv1.ListTopRequest, ...grpc.CallOption) (Response, error), printText func(io.Writer, Response)) *cobra.Command {
	request := &rootdiffv1.ListTopRequest{}
	command.Flags().Uint32Var(&request.Limit, "limit", 20, "number of rows, at most 1000")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if request.Limit == 0 {
			return newUsageError("--limit is 0, expected at least 1")
		}
		response, err := callService(command.Context(), global, rootdiffv1.NewTrafficClient, method, request)
		if err != nil {
			return err
		}
		if missingIDs := response.GetMissingNodeIds(); len(missingIDs) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "rootdiff: nodes %s did not answer, so their requests are missing\n", formatNodeIDs(missingIDs...))
		}
		return printResponse(command, global, response, func(output io.Writer) { printText(output, response) })
	}
	return command
}

func printTopKeys(output io.Writer, response *rootdiffv1.ListTopKeysResponse) {
	fmt.Fprintln(output, "GETS\tWRITES\tWRITTEN\tSAMPLES\tSHARD\tKEY")
	for _, key := range response.Keys {
		fmt.Fprintf(output, "%d\t%d\t%s\t%d\t%d\t%s\n", key.ReadCount, key.WriteCount, humanize.IBytes(key.WriteBytes), key.SampleCount, key.Shard,
			appendPrintable(nil, string(key.Key)))
	}
}

func printTopTokens(output io.Writer, response *rootdiffv1.ListTopTokensResponse) {
	fmt.Fprintln(output, "REQUESTS\tFAILED\tWRITES\tWRITTEN\tTOKEN")
	for _, token := range response.Tokens {
		fmt.Fprintf(output, "%d\t%d\t%d\t%s\t%s\n", token.RequestCount, token.FailureCount, token.WriteCount, humanize.IBytes(token.WriteBytes), token.Name)
	}
}
