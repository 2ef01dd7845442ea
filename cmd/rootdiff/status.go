package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func init() { addCommand(newStatusCommand) }

// maxStatusRows bounds each table in the text of "status".
const maxStatusRows = 20

func newStatusCommand(global *globalFlags) *cobra.Command {
	request := &rootdiffv1.StatusRequest{}
	var mustBeHealthy bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of nodes and shards",
		Long: "Show the health of nodes and shards, and why a shard is stalled.\n\n" +
			"Without a metadata leader, the node at --endpoints asks the other nodes directly.",
		Example: "  rootdiff status\n  rootdiff status --all-shards -o json\n  rootdiff status --check >/dev/null && echo healthy",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Status, request)
			if err != nil {
				return err
			}
			err = printResponse(command, global, status, func(output io.Writer) { printStatus(output, status, request.AllShards) })
			if err == nil && mustBeHealthy && !status.IsHealthy {
				return apierror.New(apierror.ConditionFailed, "the cluster is not healthy")
			}
			return err
		},
	}
	command.Flags().BoolVar(&request.AllShards, "all-shards", false, "list every shard, not only those that are moving or have problems")
	command.Flags().BoolVar(&mustBeHealthy, "check", false, "exit with code 4 unless the cluster is healthy")
	return command
}

func printStatus(output io.Writer, status *rootdiffv1.StatusResponse, allShards bool) {
	health := "healthy"
	if !status.IsHealthy {
		health = "DEGRADED"
	}
	notableNodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node *rootdiffv1.NodeStatus) bool {
		return node.IsLive && node.State == rootdiffv1.NodeState_NODE_STATE_ACTIVE
	})
	downCount := 0
	for _, node := range notableNodes {
		if !node.IsLive {
			downCount++
		}
	}
	fmt.Fprintf(output, "Cluster:\t%s, %s\n", status.ClusterId, health)
	fmt.Fprintf(output, "Settings:\t%s, format version %d\n", formatClusterConfig(status.Config), status.FormatVersion)
	fmt.Fprintf(output, "Data:\t%s\n", formatDataSize(status))
	if sites := formatSites(status); sites != "" {
		fmt.Fprintf(output, "Sites:\t%s\n", sites)
	}
	fmt.Fprintf(output, "Nodes:\t%d live, %d down\n", len(status.Nodes)-downCount, downCount)
	fmt.Fprintf(output, "Shards:\t%d without a leader, %d under-replicated, %d moving\n",
		status.LeaderlessShardCount, status.UnderReplicatedShardCount, status.MovingShardCount)
	metadata := fmt.Sprintf("leader %s, voters %s", formatNodeIDs(status.Metadata.Leader), formatNodeIDs(status.Metadata.NodeIds...))
	fmt.Fprintf(output, "Metadata:\t%s\n", strings.Join(append([]string{metadata}, status.Metadata.Problems...), "; "))
	for _, problem := range status.Problems {
		fmt.Fprintf(output, "Problem:\t%s\n", problem)
	}

	nodes := status.Nodes
	if len(nodes) > maxStatusRows {
		nodes = notableNodes[:min(len(notableNodes), maxStatusRows)]
	}
	if len(nodes) > 0 {
		fmt.Fprintln(output)
		printNodes(output, nodes)
	}
	if hiddenCount := len(status.Nodes) - len(nodes); hiddenCount > 0 {
		fmt.Fprintf(output, "(%d more nodes: rootdiff node list)\n", hiddenCount)
	}

	shards := slices.Clone(status.Shards)
	if !allShards {
		slices.SortStableFunc(shards, func(a, b *rootdiffv1.GroupStatus) int { return int(min(a.Leader, 1)) - int(min(b.Leader, 1)) })
		shards = shards[:min(len(shards), maxStatusRows)]
	}
	if len(shards) > 0 {
		fmt.Fprintln(output, "\nSHARD\tLEADER\tNODES\tLEAVING\tKEYS\tDISK\tWRITES/S\tPROBLEMS")
	}
	for _, shard := range shards {
		keyCount, diskSize := strconv.FormatUint(shard.KeyCount, 10), humanize.IBytes(shard.DiskBytes)
		if isSizeUnknown(shard) {
			keyCount, diskSize = "-", "-"
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%s\t%.0f\t%s\n", shard.Shard, formatNodeIDs(shard.Leader), formatNodeIDs(shard.NodeIds...),
			formatNodeIDs(shard.LeavingNodeIds...), keyCount, diskSize, shard.WriteRate, formatList(shard.Problems, "; "))
	}
	if hiddenCount := len(status.Shards) - len(shards); hiddenCount > 0 {
		fmt.Fprintf(output, "(%d more shards: rootdiff status --all-shards)\n", hiddenCount)
	}
}

// isSizeUnknown is true for a leaderless shard of which no node has reported any contents.
func isSizeUnknown(shard *rootdiffv1.GroupStatus) bool {
	return shard.Leader == 0 && shard.KeyCount == 0 && shard.DiskBytes == 0
}

func formatDataSize(status *rootdiffv1.StatusResponse) string {
	unknownCount := 0
	for _, shard := range status.Shards {
		if isSizeUnknown(shard) {
			unknownCount++
		}
	}
	size := fmt.Sprintf("%d keys, %s on disk per copy", status.KeyCount, humanize.IBytes(status.DiskBytes))
	switch {
	case unknownCount == 0:
		return size
	case status.KeyCount == 0 && status.DiskBytes == 0:
		return "unknown"
	}
	return fmt.Sprintf("%s, and %d shards of unknown size", size, unknownCount)
}

// formatNodeIDs leaves out 0, which means no node.
func formatNodeIDs(ids ...uint32) string {
	var texts []string
	for _, id := range ids {
		if id != 0 {
			texts = append(texts, strconv.Itoa(int(id)))
		}
	}
	return formatList(texts, ",")
}

// formatList returns "-" for an empty table cell.
func formatList(texts []string, separator string) string {
	if text := strings.Join(texts, separator); text != "" {
		return text
	}
	return "-"
}
