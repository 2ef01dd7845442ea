package main

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/interfaces"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func newBenchBulkCommand(global *globalFlags) *cobra.Command {
	options := interfaces.BulkOptions{Cluster: localcluster.Config{Temporary: true}}
	command := &cobra.Command{
		Use:     "bulk",
		Short:   "Time the long reads of one real-size shard through the Go client, gRPC, HTTP and the CLI",
		Example: "  rootdiff bench bulk\n  rootdiff bench bulk --records 500000 --operations snapshot,reconcile",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := validateInterfaceBench(command, &options); err != nil {
				return err
			}
			rows, err := interfaces.RunBulk(command.Context(), options)
			if err != nil {
				return err
			}
			if global.isJSON() {
				return json.NewEncoder(command.OutOrStdout()).Encode(rows)
			}
			return interfaces.WriteBulkText(command.OutOrStdout(), rows)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.RecordCount, "records", 3_900_000, "records in the shard")
	flags.IntVar(&options.RepeatCount, "repeats", 3, "calls of each case")
	flags.BoolVar(&options.Incompressible, "incompressible", false, "write random bytes instead of JSON")
	flags.DurationVar(&options.SettleTime, "settle-time", 10*time.Second, "pause after the writes, in which the nodes finish their merges")
	flags.StringSliceVar(&options.Operations, "operations", nil, "any of "+strings.Join(interfaces.BulkOperations, ", ")+" (default: all)")
	addTemporaryClusterFlags(command, &options.Cluster)
	return command
}
