// Command etcd runs rootdiff's benchmark workloads against independent etcd clusters, one per shard.
// Its "member" subcommand is the etcd server, which each member runs as a process of its own.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"github.com/fourwinds-freight/rootdiff/internal/base/bytesize"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const memberSubcommand = "member"

// config holds the flags. newCommand documents them.
type config struct {
	bench.CommandOptions
	clusterCount         int
	batchSize, laneCount int
	linger               time.Duration
	maxTotalMemory       bytesize.Size
	memberArguments      []string
	catchesUpByRange     bool
}

func newCommand() *cobra.Command {
	settings := &config{maxTotalMemory: 96 << 30}
	var format string
	command := &cobra.Command{
		Use:           "etcd WORKLOAD",
		Short:         "Run a rootdiff benchmark against etcd and check its answers",
		Long:          "Run a rootdiff benchmark against temporary local etcd clusters.\n\nWorkloads:\n" + bench.DescribeWorkloads(),
		Args:          cobra.ExactArgs(1),
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			if format != "text" && format != "json" {
				return fmt.Errorf("--output is %q, expected text or json", format)
			}
			if min(settings.clusterCount, settings.batchSize, settings.laneCount) < 1 {
				return fmt.Errorf("--clusters, --batch-size and --lanes are %d, %d and %d, expected at least 1", settings.clusterCount, settings.batchSize, settings.laneCount)
			}
			settings.Workload = arguments[0]
			if settings.Workload == "failover" && settings.HasNetworkFault() && !localcluster.IsInOwnNetwork() {
				exitCode, err := localcluster.RunInOwnNetwork(command.Context())
				if err != nil {
					return fmt.Errorf("run in a network namespace (--faults kill,pause needs none): %w", err)
				}
				os.Exit(exitCode) // The child has printed its result or its error.
			}
			settings.ConfigureRuntime(true)
			// The load's garbage must not use up the members' share of the limit.
			debug.SetMemoryLimit(int64(settings.maxTotalMemory) / 4)
			return settings.Execute(command, settings.startStore, format == "json")
		},
	}
	flags := command.Flags()
	settings.AddFlags(flags)
	flags.StringVarP(&format, "output", "o", "text", "text or json")
	flags.IntVar(&settings.clusterCount, "clusters", 20, "number of independent 3-member clusters, at most the workload's shards")
	flags.IntVar(&settings.batchSize, "batch-size", 128, "most operations in a transaction")
	flags.IntVar(&settings.laneCount, "lanes", 1, "most concurrent transactions of a writer on one cluster; traffic with atomic batches needs 1")
	flags.DurationVar(&settings.linger, "linger", 50*time.Millisecond, "longest wait for a transaction to fill; use 0 to measure write latency")
	flags.Var(&settings.maxTotalMemory, "max-total-memory", "kill the members, and fail, if their anonymous memory and the load's together exceed this")
	flags.StringArrayVar(&settings.memberArguments, "member-flag", nil, "extra flag for the members, such as --member-flag=--backend-batch-interval=100ms")
	// It avoids replaying history, and is off because it misses deletes. Turn it on for catch-up,
	// which has none (journal/etcd-comparison.md).
	flags.BoolVar(&settings.catchesUpByRange, "catch-up-by-range", false, "let a returning consumer read all keys instead of the missed events; this misses deletes")
	return command
}

func runCommandLine() error {
	if len(os.Args) > 1 && os.Args[1] == watchdogSubcommand {
		return runWatchdog(os.Args[2:])
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return newCommand().ExecuteContext(ctx)
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == memberSubcommand {
		etcdmain.Main(os.Args[1:])
		return
	}
	if err := runCommandLine(); err != nil {
		fmt.Fprintln(os.Stderr, "etcd benchmark:", err)
		os.Exit(1)
	}
}
