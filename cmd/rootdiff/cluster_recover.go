package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func newClusterRecoverCommand(global *globalFlags) *cobra.Command {
	request := &rootdiffv1.RecoverRequest{}
	var lostNodes []string
	var wait time.Duration
	command := &cobra.Command{
		Use:   "recover {--lost-nodes NODE,... | --lost-site SITE | --empty-lost-shards}",
		Short: "Restart the groups whose majority is gone for good; this can lose acknowledged writes",
		Long: "Remove nodes that are gone for good, and restart each shard, and the metadata group, that has lost its\n" +
			"majority from its best surviving replica. Writes that only the lost nodes had are lost. So are those that a\n" +
			"surviving former leader had not committed, from its first conditional write, bulk write or metadata change on.\n" +
			"A consumer that has read lost writes gets resnapshot. The lost disks can never join again. If the primary site is\n" +
			"lost, the standby site takes its role.\n\n" +
			"First stop the lost nodes or cut them off from all clients. The command needs no metadata leader. It is safe to\n" +
			"repeat after any failure, and exits with code 4 if a group stays unavailable. If it restarts the metadata group,\n" +
			"tokens and expiry are suspended until \"rootdiff cluster confirm-metadata\".",
		Example: "  rootdiff cluster recover --lost-nodes 2,5 --dry-run\n  rootdiff cluster recover --lost-nodes 2,5\n  rootdiff cluster recover --lost-site a --endpoints b1:7400",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if len(lostNodes) == 0 && request.LostSite == "" && !request.EmptiesLostShards {
				return newUsageError("expected --lost-nodes, --lost-site or --empty-lost-shards")
			}
			request.Endpoints = global.endpoints
			if err := global.sortEndpointsByKnownNodes(command.Context()); err != nil {
				return err
			}
			for _, node := range lostNodes {
				id, err := resolveNodeID(command.Context(), global, node)
				if err != nil {
					return err
				}
				request.LostNodeIds = append(request.LostNodeIds, id)
			}
			global.timeout = max(global.timeout, wait)
			if !request.IsDryRun {
				if err := confirmRecovery(command, global, request); err != nil {
					return err
				}
			}
			response, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Recover, request)
			if err != nil {
				return err
			}
			if err := printResponse(command, global, response, func(output io.Writer) { printRecovery(output, response, request.IsDryRun) }); err != nil {
				return err
			}
			unavailable := slices.DeleteFunc(response.Groups, func(group *rootdiffv1.GroupRecovery) bool { return group.Problem == "" })
			if len(unavailable) > 0 && !request.IsDryRun {
				return apierror.New(apierror.ConditionFailed, "%d groups are still unavailable", len(unavailable))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&lostNodes, "lost-nodes", nil, "the IDs or addresses of the nodes whose disks are gone for good")
	flags.StringVar(&request.LostSite, "lost-site", "", "the site whose nodes are all gone for good")
	flags.BoolVar(&request.WasStandbyRemoved, "removed-standby", false, "the lost site had removed this standby site; refuse the stored cursors of standby-only groups too")
	flags.BoolVar(&request.IsDryRun, "dry-run", false, "print what would be lost, and change nothing")
	flags.BoolVar(&request.EmptiesLostShards, "empty-lost-shards", false, "restart a group that has no undamaged replica without any of its data")
	flags.DurationVar(&wait, "wait", 10*time.Minute, "how long to wait for the recovery, if longer than --timeout")
	addForceFlag(command)
	return command
}

// sortEndpointsByKnownNodes keeps the endpoints that answer, and puts those first that know the most lost nodes, and then the
// highest node ID. A coordinator that is cut off from the nodes that have joined without its knowledge would take their replicas for lost.
func (g *globalFlags) sortEndpointsByKnownNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	config, err := g.loadClientConfig()
	if err != nil {
		return err
	}
	pool, err := newAdminPool(config)
	if err != nil {
		return err
	}
	defer pool.Close()
	endpoints, err := g.selectEndpoints(ctx, pool, config)
	if err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(g.nameCluster(ctx), 2*silentEndpointDelay)
	defer cancel()
	ranks := make([]struct{ lostCount, lastNodeID int }, len(endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		calls.Go(func() {
			if connection, err := pool.Get(endpoint); err == nil {
				topology, _ := rootdiffv1.NewReplicaClient(connection).GetTopology(ctx, &rootdiffv1.GetTopologyRequest{}) // A failure sorts last.
				rank := &ranks[index]
				rank.lostCount = len(topology.GetLostAddresses())
				for _, node := range slices.Concat(topology.GetNodes(), topology.GetStandbyNodes()) {
					rank.lastNodeID = max(rank.lastNodeID, int(node.Id))
				}
			}
		})
	}
	calls.Wait()
	g.endpoints = slices.SortedStableFunc(slices.Values(endpoints), func(a, b string) int {
		first, second := ranks[slices.Index(endpoints, a)], ranks[slices.Index(endpoints, b)]
		return cmp.Or(second.lostCount-first.lostCount, second.lastNodeID-first.lastNodeID)
	})
	return nil
}

// confirmRecovery shows the plan before it asks.
func confirmRecovery(command *cobra.Command, global *globalFlags, request *rootdiffv1.RecoverRequest) error {
	if isForced, _ := command.Flags().GetBool("force"); isForced {
		return nil
	}
	dryRun := proto.CloneOf(request)
	dryRun.IsDryRun = true
	plan, err := callAdmin(command.Context(), global, rootdiffv1.AdminClient.Recover, dryRun)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.ErrOrStderr(), 0, 0, 2, ' ', 0)
	printRecovery(table, plan, true)
	if err := table.Flush(); err != nil {
		return err
	}
	if len(request.LostNodeIds)+len(plan.LostNodeIds) == 0 {
		return confirmAction(command, "This cannot be undone: a group that restarts empty loses all its data.")
	}
	return confirmAction(command, "This cannot be undone: the disks of nodes %s can never join again, and the writes that only they have are lost. "+
		"So are those that a surviving former leader had not committed, from its first conditional write, bulk write or metadata change on.",
		formatNodeIDs(slices.Compact(slices.Sorted(slices.Values(slices.Concat(request.LostNodeIds, plan.LostNodeIds))))...))
}

func printRecovery(output io.Writer, response *rootdiffv1.RecoverResponse, isPlan bool) {
	if len(response.Groups) > 0 {
		fmt.Fprintln(output, "GROUP\tACTION\tNODE\tLAST POSITION\tLOSS")
	}
	restartedCount := 0
	for _, group := range response.Groups {
		name := fmt.Sprint("shard ", group.Shard)
		if group.IsMetadata {
			name = "metadata"
		}
		switch group.Action {
		case rootdiffv1.RecoveryAction_RECOVERY_ACTION_RESTART:
			loss := "any later writes; the replica has not been current since its node started"
			if group.CurrentUnixMs != 0 {
				loss = "at most the writes since " + time.UnixMilli(group.CurrentUnixMs).UTC().Format("2006-01-02T15:04:05.000Z")
			}
			fmt.Fprintf(output, "%s\trestart\t%d\t(%d, %d)\t%s\n", name, group.NodeId, group.LastEpoch, group.LastGeneration, loss)
		case rootdiffv1.RecoveryAction_RECOVERY_ACTION_EMPTY:
			loss := "all records"
			if group.IsMetadata {
				loss = "all stored cursors and consumer reports"
			}
			fmt.Fprintf(output, "%s\tempty\t%d\t-\t%s\n", name, group.NodeId, loss)
		default:
			fmt.Fprintf(output, "%s\tnone\t-\t-\tstays unavailable: %s\n", name, group.Problem)
			continue
		}
		restartedCount++
		if group.Problem != "" {
			fmt.Fprintf(output, "\t\t\t\t%s\n", group.Problem)
		}
	}
	if len(response.SilentNodeIds) > 0 {
		fmt.Fprintf(output, "Nodes %s did not answer, and stay members.\n", formatNodeIDs(response.SilentNodeIds...))
	}
	if isPlan && len(response.LostNodeIds) > 0 {
		fmt.Fprintf(output, "Nodes %s would be removed.\n", formatNodeIDs(response.LostNodeIds...))
	}
	switch {
	case isPlan:
		fmt.Fprintf(output, "The recovery would restart %d groups. Nothing was changed.\n", restartedCount)
	case restartedCount == 0:
		fmt.Fprintln(output, "No group was restarted. The lost disks are fenced.")
	default:
		fmt.Fprintf(output, "Restarted %d groups. Each has one copy until \"rootdiff status\" is healthy again.\n", restartedCount)
	}
	if response.IsMetadataUnconfirmed {
		fmt.Fprintf(output, "Next step: %s.\n", wire.UnconfirmedMetadataNotice)
		fmt.Fprintln(output, `A consumer group with stored cursors may be BLOCKED even then; see "rootdiff consumer list".`)
	}
}
