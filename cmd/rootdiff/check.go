package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

func init() { addCommand(newCheckCommand) }

func newCheckCommand(global *globalFlags) *cobra.Command {
	var options check.Options
	var historyPath string
	var isQuiet bool
	command := &cobra.Command{
		Use:   "check",
		Short: "Check every promise under load and faults",
		Long: "Run clients against a temporary local cluster while injecting faults, record what they send and\n" +
			"receive, and give one verdict per promise. The exit code is 0 if all hold. With --endpoints it\n" +
			"injects no faults, and adds keys under check/ that it does not delete.\n\n" +
			"Faults: " + strings.Join(check.ListFaults(), ", "),
		Example: "  rootdiff check --duration 2m --seed 7\n  rootdiff check --faults kill,old_disk\n" +
			"  rootdiff check --endpoints a1:7400,b1:7400 --faults-from 30s --faults-until 100s",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{ownClusterAnnotation: "true"},
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if historyPath != "" {
				history, err := check.LoadHistory(historyPath)
				if err != nil {
					return newUsageError("%v", err)
				}
				return printCheckReport(command, global, check.Validate(history))
			}
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if !command.Flags().Changed("sites") {
				options.HasSites = slices.ContainsFunc(check.ListSiteFaults(), func(name string) bool { return slices.Contains(options.Faults, name) })
			}
			if !isQuiet {
				options.Progress = command.ErrOrStderr()
			}
			if command.Flags().Changed("endpoints") {
				options.Client, err = global.loadClientConfig()
				if err != nil {
					return err
				}
			}
			if options.Binary == "" {
				options.Binary, _ = os.Executable() // The start of the cluster reports the same error.
			}
			report, err := check.Run(command.Context(), options)
			if report == nil {
				return err
			}
			return errors.Join(printCheckReport(command, global, report), err)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 2*time.Minute, "time after which no new fault starts")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the workload and the faults (default: random)")
	flags.StringVar(&options.Directory, "work-dir", os.TempDir(), "parent of the temporary cluster, and of the history and logs of a failed run")
	flags.IntVar(&options.ShardCount, "shards", 8, "number of shards to test")
	flags.IntVar(&options.WriteRate, "rate", 2000, "pipelined writes per second")
	flags.IntVar(&options.NodeCount, "nodes", 4, "nodes of the temporary cluster")
	flags.BoolVar(&options.HasSites, "sites", false, "give the temporary cluster a standby site with as many nodes, 80 ms away (default: if --faults needs one)")
	flags.IntVar(&options.ReplicaCount, "replicas", 3, "replicas of the temporary cluster")
	flags.DurationVar(&options.Retention, "retention", 8*time.Second, "retention period of the temporary cluster")
	flags.StringSliceVar(&options.Faults, "faults", nil, "faults to inject (default: all that the node binary supports)")
	flags.StringVar(&options.Binary, "binary", "", "executable of the nodes; power loss and clock jumps need one with fault hooks (default: this one)")
	flags.DurationVar(&options.FaultsFrom, "faults-from", 30*time.Second, "with --endpoints: time after the start from which outside faults may occur")
	flags.DurationVar(&options.FaultsUntil, "faults-until", 0, "with --endpoints: time by which every outside fault has ended (default: there are none)")
	flags.BoolVar(&options.IsShared, "shared", false, "with --endpoints: other clients write too, so roots are not recomputed")
	flags.StringVar(&historyPath, "history", "", "validate this saved history instead of running")
	flags.BoolVarP(&isQuiet, "quiet", "q", false, "print no progress")
	return command
}

// printCheckReport returns an error if the run has not passed.
func printCheckReport(command *cobra.Command, global *globalFlags, report *check.Report) (err error) {
	if global.isJSON() {
		err = writeJSON(command.OutOrStdout(), report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if !report.Passed {
		err = errors.Join(err, fmt.Errorf("the check with seed %d did not pass", report.Seed))
	}
	return err
}
