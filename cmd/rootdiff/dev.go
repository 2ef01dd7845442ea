package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const devStartTimeout = 5 * time.Minute

func init() { addCommand(newDevCommand) }

func newDevCommand(global *globalFlags) *cobra.Command {
	config := localcluster.Config{DefaultBasePort: 7400, JoinInOrder: true}
	command := &cobra.Command{
		Use:   "dev [-- SERVE_FLAG...]",
		Short: "Run a cluster on this machine, one process per node",
		Long: "Run a cluster on loopback, one process per node, until SIGINT or SIGTERM.\n\n" +
			"With --data-dir the data is kept, and a later run reuses it; without, it is deleted on exit.\n" +
			"Once every shard has a leader, cluster.json in that directory lists each node's process ID,\n" +
			"addresses and command line. A node that dies is not restarted: run its argv to start it again.",
		Example: "  rootdiff dev\n  rootdiff dev --nodes 5 --shards 64 --data-dir ./data --base-port 7400\n  rootdiff dev --sites a,b\n  rootdiff dev -- --log-level debug",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return newUsageError("unexpected argument %q: flags for the nodes go after --", arguments[0])
			}
			for name, value := range map[string]int{"nodes": config.NodeCount, "shards": config.ShardCount, "replicas": config.ReplicaCount, "base-port": config.BasePort} {
				if command.Flags().Changed(name) && value < 1 {
					return newUsageError("--%s is %d, expected at least 1", name, value)
				}
			}
			config.ExtraArguments = arguments
			config.Temporary = config.Directory == ""
			return runDev(command, global, config)
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.NodeCount, "nodes", 0, "number of nodes, in each site (default 3, or as in --data-dir)")
	flags.StringSliceVar(&config.Sites, "sites", nil, `names of sites; the first is the primary one, and "cluster set --standby-site" selects a standby`)
	flags.IntVar(&config.ShardCount, "shards", 0, "number of shards (default 512, or as in --data-dir)")
	flags.IntVar(&config.ReplicaCount, "replicas", 0, "replicas per shard (default 3, or 1 with fewer than 3 nodes)")
	flags.StringVar(&config.Directory, "data-dir", "", "directory for data and logs (default: a temporary one)")
	flags.IntVar(&config.BasePort, "base-port", 0, "first port; each node takes two, for gRPC and HTTP (default 7400, or as in --data-dir)")
	flags.DurationVar(&config.Retention, "retention", 24*time.Hour, "how long a root of a new cluster stays diffable")
	return command
}

func runDev(command *cobra.Command, global *globalFlags, config localcluster.Config) error {
	config.OnExit = func(index int, err error) {
		command.PrintErrf("A node exited (%v); see node%d.log. To start it again, run nodes[%d].argv from cluster.json.\n", err, index+1, index)
	}
	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, config)
	if command.Context().Err() != nil && err != nil {
		return nil // A signal ended the start, and Start has stopped the nodes.
	} else if errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w\nStop the process that listens there, or give a new cluster another --base-port", err)
	} else if err != nil {
		return err
	}
	if global.isJSON() {
		_ = writeJSON(command.OutOrStdout(), map[string]any{"nodes": cluster.Nodes()})
	} else {
		printDevCluster(command.OutOrStdout(), cluster, config.Temporary)
	}
	<-command.Context().Done()
	return cluster.Stop()
}

func printDevCluster(output io.Writer, cluster *localcluster.Cluster, temporary bool) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	header := "NODE\tPID\tGRPC\tHTTP\tLOG"
	if cluster.Nodes()[0].Site != "" {
		header += "\tSITE"
	}
	fmt.Fprintln(table, header)
	for _, node := range cluster.Nodes() {
		fmt.Fprintln(table, strings.TrimSuffix(fmt.Sprintf("%d\t%d\t%s\thttp://%s\t%s\t%s", node.ID, node.PID, node.GRPCAddress, node.HTTPAddress, node.LogPath, node.Site), "\t"))
	}
	_ = table.Flush()
	persistence := "is kept in " + cluster.Directory()
	if temporary {
		persistence = "is deleted on exit; pass --data-dir to keep it"
	}
	var endpoints []string
	nodeCounts := map[string]int{}
	for _, node := range cluster.Nodes() {
		if nodeCounts[node.Site]++; nodeCounts[node.Site] <= 5 && slices.Contains(cluster.Endpoints(), node.GRPCAddress) {
			endpoints = append(endpoints, node.GRPCAddress)
		}
	}
	fmt.Fprintf(output, "\nAll %d shards are ready. Data %s.\n", cluster.ShardCount(), persistence)
	fmt.Fprintf(output, "Connect with: export ROOTDIFF_ENDPOINTS=%s\nPress Ctrl-C to stop.\n", strings.Join(endpoints, ","))
}
