package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func newConsumerHoldCommand(global *globalFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "hold NAME",
		Short: "Keep a consumer's cursors valid past the retention period",
		Long: "Keep the cursors of a named consumer or a group valid while it is at most --limit behind, until \"consumer release\".\n\n" +
			"The hold covers the slots that this command prints, one for each store of cursors, and every later slot of the name.\n" +
			"Place it in advance: the cluster then keeps only the history around the cursors. For a consumer that is already\n" +
			"offline it also keeps the history since it stopped. A held consumer that starts waits for the metadata leader.\n" +
			"A hold cannot bring back a cursor that has expired. Repeat the command to change the limit.",
		Example: "  rootdiff consumer hold billing --limit 72h",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			limitMs, err := readMilliseconds(command, "limit")
			if err != nil {
				return err
			}
			if limitMs == 0 {
				return newUsageError("expected --limit, such as 72h")
			}
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.HoldConsumer, &rootdiffv1.HoldConsumerRequest{Name: arguments[0],
				LimitMs: limitMs})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) {
				printConsumers(output, response.Consumers)
				printSlots(output, response.Consumers)
			})
		},
	}
	command.Flags().Duration("limit", 0, "how far the consumer may fall behind; more than the retention (required)")
	return command
}

func newConsumerReleaseCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "release NAME",
		Short:   "End a consumer's hold",
		Long:    "End a consumer's hold. Its cursors that are older than the retention period expire.",
		Example: "  rootdiff consumer release billing",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ReleaseConsumer, &rootdiffv1.ReleaseConsumerRequest{Name: arguments[0]})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) { fmt.Fprintf(output, "Released the hold of consumer %q.\n", arguments[0]) })
		},
	}
}

func printSlots(output io.Writer, consumers []*rootdiffv1.ConsumerStatus) {
	fmt.Fprintln(output, "\nSLOT\tINSTANCE\tSTATE\tSHARDS\tLAST REPORT")
	for _, consumer := range consumers {
		for _, slot := range consumer.Slots {
			state := "offline"
			if slot.IsOnline {
				state = "online"
			}
			fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s ago\n", cmp.Or(slot.Id, "-"), appendPrintable(nil, cmp.Or(consumer.Instance, "-")), state, slot.ShardCount,
				formatMilliseconds(slot.ReportAgeMs))
		}
	}
}

// hasLagOfOfflineSlot reports whether a running instance shows the lag of cursors that no process uses.
func hasLagOfOfflineSlot(consumer *rootdiffv1.ConsumerStatus) bool {
	return consumer.IsOnline && slices.ContainsFunc(consumer.Slots, func(slot *rootdiffv1.SlotStatus) bool {
		return !slot.IsOnline && slot.LagMs > 0 && slot.LagMs == consumer.LagMs
	})
}
