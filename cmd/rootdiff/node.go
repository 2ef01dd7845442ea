package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func init() { addCommand(newNodeCommand) }

func newNodeCommand(global *globalFlags) *cobra.Command {
	return addSubcommands(&cobra.Command{Use: "node", Short: "List, drain and remove nodes",
		Long: "List, drain and remove nodes. NODE is an ID, an advertised HOST:PORT, or a HOST that has one node."},
		newNodeListCommand(global), newNodeDrainCommand(global), newNodeRemoveCommand(global), newNodeSafeToStopCommand(global), newNodeConfirmDiskCommand(global))
}

// resolveNodeID returns the ID that argument is, or that of the one member with it as its address or host.
func resolveNodeID(ctx context.Context, global *globalFlags, argument string) (uint32, error) {
	if strings.Trim(argument, "0123456789") == "" {
		id, err := strconv.ParseUint(argument, 10, 32)
		if err != nil || id == 0 {
			return 0, newUsageError(`node is %q, expected an ID or an address from "rootdiff node list"`, argument)
		}
		return uint32(id), nil
	}
	response, err := callAdmin(ctx, global, rootdiffv1.AdminClient.ListNodes, &rootdiffv1.ListNodesRequest{})
	if err != nil {
		return 0, err
	}
	var ids []uint32
	for _, node := range response.Nodes {
		if host, _, _ := net.SplitHostPort(node.GrpcAddress); argument == host || argument == node.GrpcAddress {
			ids = append(ids, node.Id)
		}
	}
	if len(ids) == 0 {
		return 0, apierror.New(apierror.NotFound, `no node has the address or host %q; see "rootdiff node list"`, argument)
	} else if len(ids) > 1 {
		return 0, newUsageError("host %q has the nodes %s, expected one; give an ID or HOST:PORT", argument, formatNodeIDs(ids...))
	}
	return ids[0], nil
}

func formatNodeState(state rootdiffv1.NodeState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "NODE_STATE_"))
}

func printNodes(output io.Writer, nodes []*rootdiffv1.NodeStatus) {
	fmt.Fprintln(output, "ID\tADDRESS\tZONE\tHEALTH\tSTATE\tREPLICAS\tLEADERS\tWRITES/S\tDISK FREE\tROLES\tFORMAT\tRELEASE")
	for _, node := range nodes {
		health, freeDisk, format := "down", "-", "-"
		if node.IsLive {
			health, freeDisk = "live", fmt.Sprintf("%.1f GiB", float64(node.FreeDiskBytes)/(1<<30))
			if node.HealthProblem != "" {
				health = "unhealthy"
			}
			format = strconv.Itoa(int(node.SupportedFormatVersion))
		}
		var roles []string
		if node.IsMetadataVoter {
			roles = append(roles, "metadata")
		}
		if node.IsStandby {
			roles = append(roles, "standby")
		}
		if node.IsRelay {
			roles = append(roles, "relay")
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%.0f\t%s\t%s\t%s\t%s\n", node.Id, node.GrpcAddress, formatLocation(node), health,
			formatNodeState(node.State), node.ReplicaCount, node.LeaderCount, node.WriteRate, freeDisk, formatList(roles, ","),
			format, formatList([]string{node.Release}, ""))
	}
}

// formatLocation returns ZONE, or SITE/ZONE for a node with a site.
func formatLocation(node *rootdiffv1.NodeStatus) string {
	zone := formatList([]string{node.Zone}, "")
	if node.Site != "" {
		return node.Site + "/" + zone
	}
	return zone
}

func newNodeListCommand(global *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the nodes",
		Example: "  rootdiff node list\n  rootdiff node list -o json | jq '.nodes[] | select(.is_live | not)'",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ListNodes, &rootdiffv1.ListNodesRequest{})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) { printNodes(output, response.Nodes) })
		},
	}
}

func newNodeDrainCommand(global *globalFlags) *cobra.Command {
	request := &rootdiffv1.DrainRequest{}
	var wait time.Duration
	command := &cobra.Command{
		Use:     "drain NODE",
		Short:   "Move every replica off a node, which stays a member",
		Example: "  rootdiff node drain 4 --wait 1h\n  rootdiff node drain 4 --cancel",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.NodeId, err = resolveNodeID(command.Context(), global, arguments[0])
			if err != nil {
				return err
			}
			response := &rootdiffv1.DrainResponse{}
			err = runDrain(command.Context(), global, request.NodeId, wait, false, func() (isDone bool, err error) {
				started, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Drain, request)
				if wait <= 0 {
					response = started
				}
				return started.GetRemainingGroupCount() == 0, err
			})
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) {
				switch {
				case request.Cancel:
					fmt.Fprintf(output, "Node %d is active.\n", request.NodeId)
				case response.RemainingGroupCount == 0:
					fmt.Fprintf(output, "Node %d is drained.\n", request.NodeId)
				default:
					fmt.Fprintf(output, "Node %d is draining; it still hosts %d groups.\n", request.NodeId, response.RemainingGroupCount)
				}
			})
		},
	}
	command.Flags().BoolVar(&request.Cancel, "cancel", false, "return a draining or removing node to service")
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this long until the node hosts nothing")
	command.MarkFlagsMutuallyExclusive("cancel", "wait")
	return command
}

func newNodeRemoveCommand(global *globalFlags) *cobra.Command {
	var wait time.Duration
	var isStopped bool
	command := &cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node, live or dead, and then remove it permanently",
		Long: "Drain a node, live or dead, and then remove it permanently.\n\n" +
			"Once its replicas are elsewhere, the node's process exits and its data directory is refused.\n" +
			"A node that is down or cut off may accept tokens until its lease expires, and \"token revoke\" waits for that.",
		Example: "  rootdiff node remove 4 --wait 1h\n  rootdiff node remove 10.0.3.1:7400 --force",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := resolveNodeID(command.Context(), global, arguments[0])
			if err != nil {
				return err
			}
			if err := confirmAction(command, "Node %d will be drained and removed; its data directory cannot be used again.", id); err != nil {
				return err
			}
			request, response := &rootdiffv1.RemoveRequest{NodeId: id, IsStopped: isStopped}, &rootdiffv1.RemoveResponse{IsRemoved: true}
			err = runDrain(command.Context(), global, id, wait, true, func() (isDone bool, err error) {
				started, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Remove, request)
				if wait <= 0 {
					response = started
				}
				return started.GetIsRemoved(), err
			})
			if err == nil && isStopped && wait > 0 { // The declaration has an effect only on a removed node.
				response, err = callAdmin(command.Context(), global, rootdiffv1.AdminClient.Remove, request)
			}
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) {
				if response.IsRemoved {
					fmt.Fprintf(output, "Node %d is removed.\n", id)
				} else {
					fmt.Fprintf(output, "Node %d will be removed once its %d groups have moved.\n", id, response.RemainingGroupCount)
				}
			})
		},
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this long until the node is removed")
	command.Flags().BoolVar(&isStopped, "stopped", false,
		"declare that the node's process has ended, so that no revocation waits for it; needs --wait, unless the node is removed already")
	addForceFlag(command)
	return command
}

func newNodeSafeToStopCommand(global *globalFlags) *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:     "safe-to-stop NODE...",
		Short:   "Check that every shard keeps a quorum without these nodes; exit with code 4 if not",
		Example: "  rootdiff node safe-to-stop 10.0.2.1 --wait 5m && ssh 10.0.2.1 systemctl restart rootdiff\n  rootdiff node safe-to-stop 1 4 7",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := &rootdiffv1.SafeToStopRequest{}
			for _, argument := range arguments {
				id, err := resolveNodeID(command.Context(), global, argument)
				if err != nil {
					return err
				}
				request.NodeIds = append(request.NodeIds, id)
			}
			var response *rootdiffv1.SafeToStopResponse
			err := pollUntil(command.Context(), wait, false, func() (isDone bool, err error) {
				response, err = callAdmin(command.Context(), global, rootdiffv1.AdminClient.SafeToStop, request)
				return response.GetIsSafe(), err
			})
			if err != nil {
				return err
			}
			err = printResponse(command, global, response, func(output io.Writer) {
				if response.IsSafe {
					fmt.Fprintln(output, "Safe to stop.")
				}
				for _, reason := range response.Reasons {
					fmt.Fprintln(output, reason)
				}
			})
			if err == nil && !response.IsSafe {
				return apierror.New(apierror.ConditionFailed, "it is not safe to stop node %s", formatNodeIDs(request.NodeIds...))
			}
			return err
		},
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait up to this long until it is safe")
	return command
}

func newNodeConfirmDiskCommand(global *globalFlags) *cobra.Command {
	request := &rootdiffv1.ConfirmDiskRequest{}
	command := &cobra.Command{
		Use:   "confirm-disk NODE",
		Short: "Declare that a rebooted node's disk was not rolled back",
		Long: "Declare that a rebooted node's disk was not rolled back.\n\n" +
			"After a reboot, a node votes only once all other replicas have answered it. If one of them is\n" +
			"dead, or a shard has no other replica, the shard stalls, and this command releases it. It needs no\n" +
			"metadata leader. Never use it on a disk that was restored from a copy or a snapshot.\n\n" +
			"The command exits with code 4 while the sync marker of an earlier run may still exist, as in another\n" +
			"container or on another machine, and names that file. Delete it, or make sure that it has ended with\n" +
			"its container, and then pass --marker-deleted.",
		Example: "  rootdiff node confirm-disk 2\n  rootdiff node confirm-disk 2 --marker-deleted",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := resolveNodeID(command.Context(), global, arguments[0])
			if err != nil {
				return err
			}
			if err := confirmAction(command, "If the disk of node %d was restored from a copy or a snapshot, acknowledged writes can be lost.", id); err != nil {
				return err
			}
			request.NodeId = id
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.ConfirmDisk, request)
			if err != nil {
				return err
			}
			return printResponse(command, global, response, func(output io.Writer) { fmt.Fprintf(output, "The disk of node %d is confirmed.\n", id) })
		},
	}
	command.Flags().BoolVar(&request.IsMarkerDeleted, "marker-deleted", false, "declare that the sync markers which a refusal has named no longer exist")
	addForceFlag(command)
	return command
}
