// Command valkey runs rootdiff's benchmark workloads against independent Valkey shards of a primary and two replicas.
// Every server syncs its append-only file before it answers, and consumers read streams.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

// defaultRetention replaces rootdiff's 24 hours, because the streams are in memory.
const defaultRetention = 30 * time.Second

// config holds the flags. newCommand documents them.
type config struct {
	bench.CommandOptions
	serverPath      string
	primaryCount    int
	linger          time.Duration
	serverArguments []string
}

func newCommand() *cobra.Command {
	settings := &config{}
	var format string
	command := &cobra.Command{
		Use: "valkey WORKLOAD", Short: "Run a rootdiff benchmark against Valkey and check its answers",
		Long: "Run a rootdiff benchmark without faults against temporary local Valkey servers.\n\nWorkloads:\n" + bench.DescribeWorkloads(),
		Args: cobra.ExactArgs(1), SilenceUsage: true, SilenceErrors: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			if format != "text" && format != "json" || settings.primaryCount < 1 {
				return fmt.Errorf("--output is %q and --primaries is %d, expected text or json, and at least 1", format, settings.primaryCount)
			}
			if !command.Flags().Changed("retention") {
				settings.Retention = defaultRetention
			}
			settings.Workload = arguments[0]
			settings.ConfigureRuntime(true)
			return settings.Execute(command, settings.startStore, format == "json")
		},
	}
	flags := command.Flags()
	settings.AddFlags(flags)
	flags.Lookup("retention").DefValue = defaultRetention.String()
	flags.StringVarP(&format, "output", "o", "text", "text or json")
	flags.StringVar(&settings.serverPath, "server", "valkey-server", "the server's executable")
	flags.IntVar(&settings.primaryCount, "primaries", 16, "number of independent primaries, at most the workload's shards")
	flags.DurationVar(&settings.linger, "linger", 50*time.Millisecond, "shortest time between two of a writer's scripts on one primary; use 0 to measure write latency")
	flags.StringArrayVar(&settings.serverArguments, "server-argument", nil, "extra argument for the servers, such as --server-argument=--io-threads --server-argument=2")
	return command
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "valkey benchmark:", err)
		os.Exit(1)
	}
}
