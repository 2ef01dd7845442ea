package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

func newConsumerSeekCommand(global *globalFlags) *cobra.Command {
	var target, instance string
	command := &cobra.Command{
		Use:   "seek NAME --to now|start|TIME",
		Short: "Move the stored cursors of a stopped group",
		Long: "Move the cursors that the cluster stores for a stopped group.\n\n" +
			"From TIME, the group gets each key that has changed since that second, with its present value. From start, it gets a snapshot.\n" +
			"A move forward, as to now, skips changes for good, so a copy then differs from the store.",
		Example: "  rootdiff consumer seek mail --to now\n  rootdiff consumer seek search --to 2h\n  rootdiff consumer seek search --to start",
		Args:    cobra.ExactArgs(1),
		RunE: newDataRunner(global, func(ctx context.Context, command *dataCommand, arguments []string) error {
			request := &rootdiffv1.SeekConsumerRequest{Name: arguments[0], ToStart: target == "start"}
			if command.Flags().Changed("instance") {
				request.Instance = &instance
			}
			description := "the start"
			if target == "" {
				return newUsageError("--to is missing or empty, expected now, start or a time")
			} else if !request.ToStart {
				roots, at, err := transfer.ListRoots(ctx, command.client, target)
				if err != nil {
					return fmt.Errorf("--to: %w", err)
				}
				for _, root := range roots {
					request.Cursors = append(request.Cursors, string(root.Cursor))
				}
				description = describeTime(at)
			}
			response, err := callAdmin(ctx, global, rootdiffv1.AdminClient.SeekConsumer, request)
			if err != nil {
				return err
			}
			return printResponse(command.Command, global, response, func(output io.Writer) {
				fmt.Fprintf(output, "Moved %d instances of group %q to %s.\n", len(response.Consumers), request.Name, description)
			})
		}),
	}
	command.Flags().StringVar(&target, "to", "", "now, start, or "+timeUsage)
	command.Flags().StringVar(&instance, "instance", "", `only this instance, as "consumer list" prints it`)
	return command
}
