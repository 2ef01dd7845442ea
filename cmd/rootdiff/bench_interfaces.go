package main

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/interfaces"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func newBenchInterfacesCommand(global *globalFlags) *cobra.Command {
	options := interfaces.Options{Cluster: localcluster.Config{Temporary: true}}
	command := &cobra.Command{
		Use:     "interfaces",
		Short:   "Time put, get, scan, diff and snapshot through the Go client, gRPC, HTTP and the CLI",
		Example: "  rootdiff bench interfaces\n  rootdiff bench interfaces --operations get,put --duration 2s -o json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := validateInterfaceBench(command, &options); err != nil {
				return err
			}
			rows, err := interfaces.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if global.isJSON() {
				return json.NewEncoder(command.OutOrStdout()).Encode(rows)
			}
			return interfaces.WriteText(command.OutOrStdout(), rows)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.RecordCount, "records", 1_000_000, "records in the large scan, diff and snapshot")
	flags.IntVar(&options.CallerCount, "callers", 64, "callers in the concurrent cases")
	flags.DurationVar(&options.CaseDuration, "duration", 300*time.Millisecond, "duration of each case; every caller makes at least one call")
	flags.StringSliceVar(&options.Operations, "operations", nil, "any of put, get, scan, diff and snapshot (default: all)")
	flags.IntVar(&options.Cluster.ShardCount, "shards", 512, "shards of the temporary cluster")
	addTemporaryClusterFlags(command, &options.Cluster)
	return command
}

func validateInterfaceBench(command *cobra.Command, options interface{ Validate() error }) error {
	if command.Flags().Changed("endpoints") {
		return newUsageError("--endpoints is set, but this benchmark runs only on a temporary cluster")
	}
	if err := options.Validate(); err != nil {
		return newUsageError("%v", err)
	}
	return nil
}

func addTemporaryClusterFlags(command *cobra.Command, cluster *localcluster.Config) {
	flags := command.Flags()
	flags.StringVar(&cluster.Directory, "work-dir", "", "parent of the temporary cluster's directory; use a real disk (default: the system's temporary directory)")
	flags.StringVar(&cluster.Binary, "node-binary", "", "executable of the nodes and of the CLI cases, to compare builds (default: this one)")
}
