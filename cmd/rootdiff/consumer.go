package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func init() { addCommand(newConsumerCommand) }

func newConsumerCommand(global *globalFlags) *cobra.Command {
	return addSubcommands(&cobra.Command{Use: "consumer", Short: "Inspect and manage named consumers"},
		newConsumerListCommand(global), newConsumerHoldCommand(global), newConsumerReleaseCommand(global), newConsumerRemoveCommand(global),
		newConsumerConfirmCommand(global), newConsumerSeekCommand(global))
}

func newConsumerListCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "Show each named consumer's lag and the time until its oldest cursor expires",
		Long: "Show each named consumer's lag and the time until its oldest cursor expires.\n\n" +
			"The lag of an offline consumer keeps growing, as if its shards had changed right after it left.\n" +
			"The lag is unknown while a consumer has not confirmed what it applied, as over gRPC and HTTP.",
		Example: "  rootdiff consumer list\n  rootdiff consumer list -o json | jq '.consumers[] | select(.expires_in_ms < 3600000)'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ListConsumers, &rootdiffv1.ListConsumersRequest{})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) { printConsumers(output, response.Consumers) })
		},
	}
}

func newConsumerRemoveCommand(global *globalFlags) *cobra.Command {
	request := &rootdiffv1.RemoveConsumerRequest{}
	var instance string
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Forget a retired consumer",
		Long: "Forget a retired consumer, so that it leaves the list and the metrics.\n\n" +
			"An instance that still runs is listed again after its next report. A group loses the cursors that the cluster stores.\n\n" +
			"With --member, a group keeps its cursors, and the shards that wait for that member pass on. The member must have stopped\n" +
			"for good: a process that is only paused or disconnected could later overwrite newer values with its last batch.",
		Example: "  rootdiff consumer remove search\n  rootdiff consumer remove search --offline\n  rootdiff consumer remove search --instance 3/4\n" +
			"  rootdiff consumer remove archive --member archive-2",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Name = arguments[0]
			if command.Flags().Changed("instance") {
				request.Instance = &instance
			}
			// An empty shell variable must not remove the whole group.
			if command.Flags().Changed("member") && (request.Member == "" || request.OfflineOnly) {
				return newUsageError("--member is %q, expected a member ID and no --offline", request.Member)
			}
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.RemoveConsumer, request)
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) {
				if request.Member != "" {
					fmt.Fprintf(output, "Removed member %q of group %q. Its shards pass on.\n", request.Member, request.Name)
				} else {
					fmt.Fprintf(output, "Removed %d instances of consumer %q.\n", len(response.Consumers), request.Name)
				}
			})
		},
	}
	command.Flags().StringVar(&instance, "instance", "", `only this instance, as "consumer list" prints it`)
	command.Flags().StringVar(&request.Member, "member", "", "only this stopped member of a group, whose shards then pass on")
	command.Flags().BoolVar(&request.OfflineOnly, "offline", false, "only the instances that are offline, and the stopped processes of the others")
	return command
}

func printConsumers(output io.Writer, consumers []*rootdiffv1.ConsumerStatus) {
	fmt.Fprintln(output, "NAME\tINSTANCE\tSTATE\tSHARDS\tBEHIND\tLAG\tEXPIRES IN\tLAST REPORT\tHOLD\tHOLD COST")
	for _, consumer := range consumers {
		state, expiry := "offline", "expired"
		behind, lag := strconv.Itoa(int(consumer.BehindShardCount)), formatMilliseconds(consumer.LagMs)
		if consumer.IsOnline {
			state = "online"
		}
		if consumer.IsOnline && consumer.IsGroup {
			state = fmt.Sprintf("%d members", consumer.MemberCount)
		}
		if len(consumer.BlockingMembers) > 0 {
			state += ", BLOCKED"
		}
		if consumer.ExpiresInMs > 0 {
			expiry = formatMilliseconds(consumer.ExpiresInMs)
		}
		hold := "-\t-"
		if consumer.HoldLimitMs > 0 {
			hold = formatMilliseconds(consumer.HoldLimitMs) + "\t" + humanize.IBytes(consumer.HeldBytes)
		}
		if consumer.IsLagUnknown {
			behind, lag = "unknown", "unknown"
			if consumer.ExpiresInMs > 0 {
				expiry = "unknown"
			}
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s ago\t%s\n", appendPrintable(nil, consumer.Name),
			appendPrintable(nil, cmp.Or(consumer.Instance, "-")), state, consumer.ShardCount, behind, lag, expiry, formatMilliseconds(consumer.ReportAgeMs), hold)
	}
	for _, consumer := range consumers {
		for _, blocker := range consumer.BlockingMembers {
			fmt.Fprintf(output, "\n%s\n", wire.DescribeBlockingMember(consumer.Name, blocker.Member, len(blocker.Shards)))
		}
		if hasLagOfOfflineSlot(consumer) {
			fmt.Fprintf(output, "\nconsumer %q has the lag of a stopped process with cursors of its own: start it, or run \"rootdiff consumer remove %s --offline\"\n",
				consumer.Name, appendPrintable(nil, consumer.Name))
		}
	}
}
