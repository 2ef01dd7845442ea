package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func init() { addCommand(newConsumerCommand) }

func newConsumerCommand(global *globalFlags) *cobra.Command {
	return addSubcommands(&cobra.Command{Use: "consumer", Short: "Inspect named consumers"}, &cobra.Command{
		Use:   "list",
		Short: "Show each named consumer's lag and the time until its oldest cursor expires",
		Long: "Show each named consumer's lag and the time until its oldest cursor expires.\n\n" +
			"The lag of an offline consumer keeps growing, as if its shards had changed right after it left.",
		Example: "  rootdiff consumer list\n  rootdiff consumer list -o json | jq '.consumers[] | select(.expires_in_ms < 3600000)'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ListConsumers, &rootdiffv1.ListConsumersRequest{})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) { printConsumers(output, response.Consumers) })
		},
	})
}

func printConsumers(output io.Writer, consumers []*rootdiffv1.ConsumerStatus) {
	fmt.Fprintln(output, "NAME\tINSTANCE\tSTATE\tSHARDS\tBEHIND\tLAG\tEXPIRES IN\tLAST REPORT")
	for _, consumer := range consumers {
		state, expiry := "offline", "expired"
		if consumer.IsOnline {
			state = "online"
		}
		if consumer.ExpiresInMs > 0 {
			expiry = formatMilliseconds(consumer.ExpiresInMs)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s ago\n", appendPrintable(nil, consumer.Name),
			appendPrintable(nil, cmp.Or(consumer.Instance, "-")), state,
			consumer.ShardCount, consumer.BehindShardCount, formatMilliseconds(consumer.LagMs), expiry, formatMilliseconds(consumer.ReportAgeMs))
	}
}
