package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/tools/demo"
)

func init() { addCommand(newDemoCommand) }

func newDemoCommand(global *globalFlags) *cobra.Command {
	var keepRunning bool
	command := &cobra.Command{
		Use:     "demo",
		Short:   "Run parcel traffic, consumers and faults on a temporary cluster, and verify every copy",
		Example: "  rootdiff demo\n  rootdiff demo --keep-running",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			ctx, output := command.Context(), command.OutOrStdout()
			running, err := demo.Start(ctx, command.ErrOrStderr())
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, running.Close()) }()
			summary, err := running.RunScenario(ctx)
			if err != nil {
				return err
			}
			if global.isJSON() {
				err = writeJSON(output, summary)
			} else {
				_, err = fmt.Fprintf(output, "Passed: %d writes acknowledged, none failed; %d copies of %d records match all %d roots and the writer's own record.\n",
					summary.WriteCount, summary.VerifiedCopyCount, summary.RecordCount, summary.ShardCount)
			}
			if err != nil || !keepRunning {
				return err
			}
			return running.RunTraffic(ctx)
		},
	}
	command.Flags().BoolVar(&keepRunning, "keep-running", false, "keep the cluster and its traffic running, and serve a live dock display, until interrupted")
	return command
}
