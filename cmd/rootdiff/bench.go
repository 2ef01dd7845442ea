package main

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/rootdiffdriver"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func init() { addCommand(newBenchCommand) }

func newBenchCommand(global *globalFlags) *cobra.Command {
	var options bench.CommandOptions
	var config rootdiffdriver.Config
	var isolation string
	command := &cobra.Command{
		Use:   "bench WORKLOAD",
		Short: "Run a benchmark and check its answers",
		Long: "Run a benchmark on a temporary local cluster, or on the cluster at --endpoints, and check every\n" +
			"consumer's copy. The exit code is 0 if the run passed. At scale 1 a workload needs about 32 cores.\n" +
			"On an existing cluster a run adds keys of its own, changes no others, and does not delete them.\n\n" +
			"Workloads:\n" + bench.DescribeWorkloads(),
		Example:     "  rootdiff bench peak --scale 0.05\n  rootdiff bench peak --find-capacity -o json\n  rootdiff bench real-size --shards 1 --hours 28",
		Args:        cobra.ExactArgs(1),
		ValidArgs:   bench.ListWorkloads(),
		Annotations: map[string]string{ownClusterAnnotation: "true"},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Workload = arguments[0]
			config.Local.Directory, config.Local.Retention = options.WorkDirectory, options.Retention
			config.Local.MaxRSSBytes, config.Local.Environment = int64(options.MaxNodeMemory), options.NodeEnvironment
			if command.Flags().Changed("endpoints") {
				config.Client, err = global.loadClientConfig()
				if err != nil {
					return err
				}
				switch {
				case command.Flags().Changed("run-id"):
				case !options.StartTime.IsZero():
					options.RunID = uint32(options.StartTime.UnixMilli())
				case options.WorkerCount > 1 || options.HasOperator:
					return newUsageError("--worker-count and --operator need --run-id or --start-time")
				default:
					options.RunID = uint32(time.Now().UnixMilli())
				}
			} else if options.WorkerIndex > 0 {
				return newUsageError("--worker-index %d needs --endpoints", options.WorkerIndex)
			}
			if isolation != "packets" && isolation != "proxies" {
				return newUsageError("--isolation is %q, expected packets or proxies", isolation)
			}
			if options.Workload == "failover" && options.HasNetworkFault() && !command.Flags().Changed("endpoints") {
				config.Local.PacketFilter = isolation == "packets"
				if config.Local.PacketFilter && !localcluster.IsInOwnNetwork() {
					exitCode, err := localcluster.RunInOwnNetwork(command.Context())
					if err != nil {
						return fmt.Errorf("run in a network namespace (--isolation proxies needs none): %w", err)
					}
					os.Exit(exitCode) // The child has printed its result or its error.
				}
				fmt.Fprintf(command.ErrOrStderr(), "isolation: %s\n", isolation)
			}
			options.ConfigureRuntime(!command.Flags().Changed("endpoints"))
			return options.Execute(command, rootdiffdriver.New(config), global.isJSON())
		},
	}
	flags := command.Flags()
	options.AddFlags(flags)
	flags.StringArrayVar(&config.Local.ExtraArguments, "serve-flag", nil, "extra flag for the nodes, such as --serve-flag=--cache-size=2GiB")
	flags.StringVar(&isolation, "isolation", "packets", "failover: packets (dropped by nft in a network namespace; Linux) or proxies (in this process; up to about --scale 0.1)")
	flags.BoolVar(&config.Local.TLS, "tls", false, "give the temporary cluster and its clients certificates")
	flags.StringVar(&config.Local.Binary, "node-binary", "", "executable of the nodes, to compare builds (default: this one)")
	command.AddCommand(newBenchMergeCommand(global), newBenchInterfacesCommand(global), newBenchBulkCommand(global))
	return command
}

func newBenchMergeCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the JSON results of a run's workers",
		Example: "  rootdiff bench merge worker0.json worker1.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			results := make([]*bench.Result, len(paths))
			for index, path := range paths {
				data, err := os.ReadFile(path)
				if err != nil {
					return newUsageError("%v", err)
				}
				results[index] = &bench.Result{}
				if err := json.Unmarshal(data, results[index]); err != nil {
					return newUsageError("%s: %v", path, err)
				}
			}
			merged, err := bench.Merge(results)
			if err != nil {
				return err
			}
			return merged.Print(command.OutOrStdout(), global.isJSON())
		},
	}
}
