package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/bench"
	"github.com/fourwinds-freight/rootdiff/internal/bench/rootdiffdriver"
	"github.com/fourwinds-freight/rootdiff/internal/hugepage"
)

// benchGarbageCollectionPercent keeps the load generator's collector off the cores that the nodes need.
const benchGarbageCollectionPercent = 400

const benchHeapBytes = 16 << 30

func init() { addCommand(newBenchCommand) }

func newBenchCommand(global *globalFlags) *cobra.Command {
	var options bench.Options
	var config rootdiffdriver.Config
	var isQuiet bool
	maxNodeMemory := byteSize(8 << 30)
	command := &cobra.Command{
		Use:   "bench WORKLOAD",
		Short: "Run a benchmark and check its answers",
		Long: "Run a benchmark on a temporary local cluster, or on the cluster at --endpoints, and check every\n" +
			"consumer's copy. The exit code is 0 if the run passed. At scale 1 a workload needs about 32 cores.\n" +
			"On an existing cluster a run adds keys of its own, changes no others, and does not delete them.\n\n" +
			"Workloads:\n" + bench.DescribeWorkloads(),
		Example:   "  rootdiff bench peak --scale 0.05\n  rootdiff bench peak --find-capacity -o json\n  rootdiff bench catch-up --incompressible",
		Args:      cobra.ExactArgs(1),
		ValidArgs: bench.ListWorkloads(),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Workload, config.Local.MaxRSSBytes = arguments[0], int64(maxNodeMemory)
			if !isQuiet {
				options.Progress = command.ErrOrStderr()
			}
			if command.Flags().Changed("endpoints") {
				if config.Client, err = global.loadClientConfig(); err != nil {
					return err
				}
				options.RunID = uint32(time.Now().UnixMilli())
				if !options.StartTime.IsZero() {
					options.RunID = uint32(options.StartTime.UnixMilli())
				}
			} else if options.WorkerCount > 1 {
				return newUsageError("--worker-count %d needs --endpoints", options.WorkerCount)
			}
			if os.Getenv("GOMAXPROCS") == "" && !command.Flags().Changed("endpoints") {
				// The load shares the machine with the nodes.
				runtime.GOMAXPROCS(max(2, runtime.NumCPU()*3/8))
			}
			hugepage.AdviseHeap(benchHeapBytes)
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(benchGarbageCollectionPercent)
			}
			result, err := bench.Run(command.Context(), options, rootdiffdriver.New(config))
			if err != nil {
				return err
			}
			return printBenchResult(command, global, result)
		},
	}
	flags := command.Flags()
	options.AddFlags(flags)
	flags.BoolVarP(&isQuiet, "quiet", "q", false, "print no progress")
	flags.StringVar(&config.Local.Directory, "work-dir", "", "parent of the temporary cluster's directory; use a real disk (default: the system's temporary directory)")
	flags.DurationVar(&config.Local.Retention, "retention", 24*time.Hour, "retention period of the temporary cluster")
	flags.Var(&maxNodeMemory, "max-node-memory", "kill a node, and fail, if its resident memory exceeds this")
	flags.StringArrayVar(&config.Local.ExtraArguments, "serve-flag", nil, "extra flag for the nodes, such as --serve-flag=--cache-size=2GiB")
	flags.StringArrayVar(&config.Local.Environment, "node-env", nil, "extra NAME=value in the nodes' environment")
	flags.StringVar(&config.Local.Binary, "node-binary", "", "executable of the nodes, to compare builds (default: this one)")
	command.AddCommand(newBenchMergeCommand(global))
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
			return printBenchResult(command, global, merged)
		},
	}
}

// printBenchResult returns an error if the run has not passed.
func printBenchResult(command *cobra.Command, global *globalFlags, result *bench.Result) (err error) {
	if global.isJSON() {
		err = writeJSON(command.OutOrStdout(), result)
	} else {
		err = result.WriteText(command.OutOrStdout())
	}
	if !result.Passed {
		err = errors.Join(err, fmt.Errorf("the %s benchmark did not pass", result.Workload))
	}
	return err
}
