package main

import (
	"context"
	"errors"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// maxAddedEndpoints bounds the members that a command asks besides --endpoints.
const maxAddedEndpoints = 3

// runDrain calls start once, and then waits up to timeout until node id hosts nothing or, with isRemoval, is removed.
// It only reads while it waits, because a repeated request would revert a cancellation.
func runDrain(ctx context.Context, global *globalFlags, id uint32, timeout time.Duration, isRemoval bool, start func() (isDone bool, err error)) error {
	if timeout <= 0 {
		_, err := start()
		return err
	}
	initial, err := callAdmin(ctx, global, rootdiffv1.AdminClient.Status, &rootdiffv1.StatusRequest{})
	if err != nil {
		return err
	}
	global, err = addMemberEndpoints(global, initial.Nodes, id)
	if err != nil {
		return err
	}
	isDone, startError := start()
	if startError == nil && isDone || startError != nil && !errors.Is(startError, apierror.OutcomeUnknown) {
		return startError
	}
	return pollUntil(ctx, timeout, true, func() (isDone bool, err error) {
		status, err := callAdmin(ctx, global, rootdiffv1.AdminClient.Status, &rootdiffv1.StatusRequest{})
		if err == nil && (status.ClusterId != initial.ClusterId || status.TopologyVersion < initial.TopologyVersion || status.Metadata.GetLeader() == 0) {
			err = apierror.New(apierror.Unavailable, "the progress of node %d is unknown, because the metadata group has no reachable leader", id)
		}
		if err != nil {
			return false, err
		}
		index := slices.IndexFunc(status.Nodes, func(node *rootdiffv1.NodeStatus) bool { return node.Id == id })
		if index < 0 {
			return true, nil
		}
		node := status.Nodes[index]
		groupCount := node.ReplicaCount
		if node.IsMetadataVoter {
			groupCount++
		}
		isActive := node.State == rootdiffv1.NodeState_NODE_STATE_ACTIVE
		isStarted := node.State == rootdiffv1.NodeState_NODE_STATE_REMOVING || !isRemoval && !isActive
		switch {
		case !isStarted && startError != nil:
			return true, startError
		case !isStarted && status.TopologyVersion > initial.TopologyVersion:
			return true, apierror.New(apierror.ConditionFailed, "the request was cancelled: node %d is %s", id, formatNodeState(node.State))
		case isStarted && !isRemoval && groupCount == 0:
			return true, nil
		}
		return false, apierror.New(apierror.Unavailable, "node %d still hosts %d groups after %s; the moves continue", id, groupCount, timeout)
	})
}

// addMemberEndpoints returns a copy of global whose endpoints end with live members other than leavingID, which may
// be the only endpoint and exits once it is removed.
func addMemberEndpoints(global *globalFlags, nodes []*rootdiffv1.NodeStatus, leavingID uint32) (*globalFlags, error) {
	config, err := global.loadClientConfig()
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, node := range nodes {
		acceptsToken := config.Token == "" || rpc.ValidateTokenAddress(node.GrpcAddress, config.TLS != nil) == nil
		if node.Id != leavingID && node.IsLive && node.State == rootdiffv1.NodeState_NODE_STATE_ACTIVE && acceptsToken && len(addresses) < maxAddedEndpoints {
			addresses = append(addresses, node.GrpcAddress)
		}
	}
	extended := *global
	extended.endpoints = slices.Concat(global.endpoints, addresses)
	return &extended, nil
}
