package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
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
			options := client.SeekOptions{Group: arguments[0], To: target}
			if command.Flags().Changed("instance") {
				options.Instance = &instance
			}
			switch target {
			case "":
				return newUsageError("--to is missing or empty, expected now, start or a time")
			case "now", "start":
			default:
				at, err := command.parseTime(ctx, target)
				if err != nil {
					return fmt.Errorf("--to: %w", err)
				}
				options.To = describeTime(at)
			}
			consumers, err := command.client.SeekGroup(ctx, options)
			if errors.Is(err, client.ErrResnapshotRequired) {
				return fmt.Errorf("--to: %w", err)
			} else if err != nil {
				return err
			}
			return printResponse(command.Command, global, &rootdiffv1.SeekConsumerResponse{Consumers: consumers}, func(output io.Writer) {
				fmt.Fprintf(output, "Moved %d instances of group %q to %s.\n", len(consumers), options.Group, options.To)
			})
		}),
	}
	command.Flags().StringVar(&target, "to", "", "now, start, or "+timeUsage)
	command.Flags().StringVar(&instance, "instance", "", `only this instance, as "consumer list" prints it`)
	return command
}
