package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func init() { addCommand(newClusterCommand) }

func newClusterCommand(global *globalFlags) *cobra.Command {
	return addSubcommands(&cobra.Command{Use: "cluster", Short: "Create a cluster, change its settings or its primary site, and recover from a loss"},
		newClusterInitCommand(global), newClusterSetCommand(global), newClusterSwitchoverCommand(global), newClusterRecoverCommand(global),
		newClusterConfirmMetadataCommand(global))
}

// readMilliseconds returns a duration flag, or 0 if it is unset and has no default.
func readMilliseconds(command *cobra.Command, name string) (uint64, error) {
	duration, err := command.Flags().GetDuration(name)
	if err == nil && duration < time.Second && command.Flags().Changed(name) {
		return 0, newUsageError("--%s is %s, expected at least 1s", name, duration)
	}
	return uint64(duration.Milliseconds()), err
}

func addSettingFlags(command *cobra.Command, retention, repairGrace time.Duration) {
	command.Flags().Duration("retention", retention, "how long a superseded root stays diffable")
	command.Flags().Duration("repair-grace", repairGrace, "how long a node may be down before its replicas are rebuilt elsewhere")
}

func readSettingFlags(command *cobra.Command) (retentionMs, repairGraceMs uint64, err error) {
	retentionMs, err = readMilliseconds(command, "retention")
	if err == nil {
		repairGraceMs, err = readMilliseconds(command, "repair-grace")
	}
	return retentionMs, repairGraceMs, err
}

func newClusterInitCommand(global *globalFlags) *cobra.Command {
	config := &rootdiffv1.ClusterConfig{}
	request := &rootdiffv1.InitRequest{Config: config, RequestId: rand.Text()}
	var wait time.Duration
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster from running nodes, once",
		Long: "Create a cluster from running nodes, once, and wait until every shard has a leader.\n\n" +
			"Every node in the --join list of the node at --endpoints must be running. After a timeout,\n" +
			"initialization continues and the command is safe to repeat. On a cluster that is already\n" +
			"initialized it changes nothing and exits with code 4.",
		Example: "  rootdiff cluster init --endpoints 10.0.0.1:7400 --nodes 6\n  rootdiff cluster init --replicas 1 --shards 8",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.RetentionMs, config.RepairGraceMs, err = readSettingFlags(command)
			if err != nil {
				return err
			}
			if config.ShardCount == 0 || config.ReplicaCount == 0 {
				return newUsageError("--shards is %d and --replicas is %d, expected at least 1", config.ShardCount, config.ReplicaCount)
			}
			response, err := initializeCluster(command, global, request, max(wait, global.timeout))
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) {
				fmt.Fprintf(output, "Initialized cluster %s on %d nodes: %s.\n", response.ClusterId, response.NodeCount, formatClusterConfig(response.Config))
			})
		},
	}
	flags := command.Flags()
	flags.Uint32Var(&config.ShardCount, "shards", placement.DefaultShardCount, "number of shards; it cannot be changed later")
	flags.Uint32Var(&config.ReplicaCount, "replicas", placement.DefaultReplicaCount, "replicas per shard: 3 or 5, or 1 for development")
	flags.Uint32Var(&request.NodeCount, "nodes", 0, "wait for this many nodes, in all sites, before placing shards (default: --replicas)")
	flags.StringVar(&config.PrimarySite, "primary-site", "", "the site whose nodes vote (default: that of the node at --endpoints)")
	flags.DurationVar(&wait, "wait", time.Minute, "how long to wait for the cluster, if longer than --timeout")
	addSettingFlags(command, placement.DefaultRetention, placement.DefaultRepairGrace)
	return command
}

// initializeCluster repeats request until timeout, and prints what it is waiting for every few seconds.
func initializeCluster(command *cobra.Command, global *globalFlags, request *rootdiffv1.InitRequest, timeout time.Duration) (*rootdiffv1.InitResponse, error) {
	const attemptTimeout = 5 * time.Second
	deadline := time.Now().Add(timeout)
	for reported := ""; ; {
		global.timeout = min(attemptTimeout, time.Until(deadline))
		response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Init, request)
		if err == nil {
			return response, nil
		}
		if !isTransient(err) || command.Context().Err() != nil || time.Until(deadline) < time.Second {
			return nil, err
		}
		if message := apierror.Convert(err).Message; message != reported {
			reported = message
			fmt.Fprintln(command.ErrOrStderr(), reported)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func newClusterSetCommand(global *globalFlags) *cobra.Command {
	var standbySite string
	command := &cobra.Command{
		Use:     "set",
		Short:   "Change settings of a running cluster",
		Example: "  rootdiff cluster set --retention 48h\n  rootdiff cluster set --repair-grace 30m\n  rootdiff cluster set --standby-site b",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			request := &rootdiffv1.SetConfigRequest{}
			request.RetentionMs, request.RepairGraceMs, err = readSettingFlags(command)
			if err != nil {
				return err
			}
			if command.Flags().Changed("standby-site") {
				request.StandbySite = &standbySite
			}
			if request.RetentionMs == 0 && request.RepairGraceMs == 0 && request.StandbySite == nil {
				return newUsageError("expected --retention, --repair-grace or --standby-site")
			}
			if err := confirmSettings(command, global, request); err != nil {
				return err
			}
			config, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.SetConfig, request)
			if err != nil {
				return err
			}
			return printResponse(command, global, config, func(output io.Writer) {
				fmt.Fprintln(output, formatClusterConfig(config))
				if request.GetStandbySite() != "" {
					fmt.Fprintf(output, "The standby site is %s. Its copy is complete once \"rootdiff status\" is healthy.\n", config.StandbySite)
				} else if request.StandbySite != nil {
					fmt.Fprintln(output, "The cluster has no standby site.")
				}
			})
		},
	}
	addSettingFlags(command, 0, 0)
	command.Flags().StringVar(&standbySite, "standby-site", "", "the site that keeps a non-voting copy of every shard and of the metadata; an empty name deletes that copy")
	addForceFlag(command)
	return command
}

// confirmSettings asks before request discards history or the standby replicas.
func confirmSettings(command *cobra.Command, global *globalFlags, request *rootdiffv1.SetConfigRequest) error {
	retentionMs, removesStandby := request.RetentionMs, request.StandbySite != nil && *request.StandbySite == ""
	if retentionMs == 0 && !removesStandby {
		return nil
	}
	status, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Status, &rootdiffv1.StatusRequest{})
	if err == nil && removesStandby && status.Config.StandbySite != "" {
		err = confirmAction(command, "This deletes the copy in site %s, and standby-only consumers stop waiting for it.", status.Config.StandbySite)
	}
	if err != nil || retentionMs == 0 || retentionMs >= status.Config.RetentionMs {
		return err
	}
	return confirmAction(command, "Shortening retention from %s to %s deletes history; consumers that are further behind must take a new snapshot.",
		formatMilliseconds(status.Config.RetentionMs), formatMilliseconds(retentionMs))
}
