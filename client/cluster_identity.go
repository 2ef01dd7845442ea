package client

import (
	"context"
	"errors"
	"math"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// censusSampleCount bounds the members that a census asks, and the endpoints that must agree at the first contact.
const censusSampleCount = 5

// clusterCensus collects the topology answers that are not from the client's current cluster. Another cluster can
// take over any one address, so a single answer never replaces the current cluster, nor prevails over another answer.
type clusterCensus struct {
	endpoints []string // Sorted and distinct.
	// members is a sample of the addresses of the current cluster's nodes.
	members    []string
	candidates []*clusterCandidate
}

// clusterCandidate is a cluster, and the addresses at which it answered.
type clusterCandidate struct {
	topology  *rootdiffv1.Topology
	addresses []string
}

func (c *clusterCensus) addAnswer(address string, topology *rootdiffv1.Topology) *clusterCandidate {
	for _, candidate := range c.candidates {
		if ClusterID(candidate.topology.ClusterId) == ClusterID(topology.ClusterId) {
			candidate.addresses = append(candidate.addresses, address)
			return candidate
		}
	}
	candidate := &clusterCandidate{topology: topology, addresses: []string{address}}
	c.candidates = append(c.candidates, candidate)
	return candidate
}

// appendMembers samples memberAddresses once, and appends those that addresses lacks.
func (c *clusterCensus) appendMembers(addresses, memberAddresses []string) []string {
	if c.members != nil {
		return addresses
	}
	c.members = shuffle(memberAddresses)[:min(len(memberAddresses), censusSampleCount)]
	for _, address := range c.members {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func countCommonAddresses(addresses, others []string) (count int) {
	for _, address := range addresses {
		if slices.Contains(others, address) {
			count++
		}
	}
	return count
}

// countEndpoints counts the endpoints at which candidate answered, or which its topology lists as nodes.
func (c *clusterCensus) countEndpoints(candidate *clusterCandidate) int {
	addresses := slices.Clone(candidate.addresses)
	for _, node := range candidate.topology.Nodes {
		addresses = append(addresses, node.GrpcAddress)
	}
	return countCommonAddresses(c.endpoints, addresses)
}

// hasEndpointQuorum reports whether a first contact can adopt candidate without asking the remaining endpoints.
func (c *clusterCensus) hasEndpointQuorum(candidate *clusterCandidate) bool {
	return len(c.candidates) == 1 && (2*c.countEndpoints(candidate) > len(c.endpoints) || len(candidate.addresses) >= censusSampleCount)
}

// selectFirstCluster returns the cluster with the most endpoints, after all were asked.
func (c *clusterCensus) selectFirstCluster() (*rootdiffv1.Topology, *Error) {
	slices.SortFunc(c.candidates, func(first, second *clusterCandidate) int { return c.countEndpoints(second) - c.countEndpoints(first) })
	best := c.candidates[0]
	if len(c.candidates) > 1 && c.countEndpoints(c.candidates[1]) == c.countEndpoints(best) {
		return nil, apierror.New(apierror.Unavailable, "the endpoints belong to different clusters: %v to %x, and %v to %x",
			best.addresses, best.topology.ClusterId, c.candidates[1].addresses, c.candidates[1].topology.ClusterId)
	}
	return best.topology, nil
}

// hasReplacementQuorum reports whether addresses has every endpoint, or most endpoints and most members, and in either
// case two or more of them.
func (c *clusterCensus) hasReplacementQuorum(addresses []string) bool {
	endpointCount, memberCount := countCommonAddresses(c.endpoints, addresses), countCommonAddresses(c.members, addresses)
	return endpointCount >= max(2, len(c.endpoints)) || 2*endpointCount > len(c.endpoints) && memberCount >= max(2, len(c.members)/2+1)
}

// selectReplacement returns the cluster that has replaced currentID, none of whose nodes answered.
func (c *clusterCensus) selectReplacement(currentID ClusterID) (*rootdiffv1.Topology, *Error) {
	for _, candidate := range c.candidates {
		if c.hasReplacementQuorum(candidate.addresses) {
			return candidate.topology, nil
		}
	}
	return nil, apierror.New(apierror.Unavailable, "no node of cluster %s answered, and cluster %x answered only at %v; if it is the replacement, create a new client",
		currentID, c.candidates[0].topology.ClusterId, c.candidates[0].addresses)
}

// convertForeignRefusal is apierror.Convert, except that another cluster's refusal of the credential becomes
// unavailable, so that the caller tries another node. It stays final once that cluster can be the replacement of c.
func (c *cluster) convertForeignRefusal(err error) *Error {
	converted := apierror.Convert(err)
	if !rpc.IsForeignRefusal(converted) {
		return converted
	}
	c.client.refreshTopology()
	if c.isRefusedByQuorum.Load() {
		return converted
	}
	return c.newForeignRefusalError(converted)
}

func (c *cluster) newForeignRefusalError(refusal *Error) *Error {
	return apierror.New(apierror.Unavailable, "%s; if it has replaced cluster %s, create a new client with a new token", refusal.Message, c.id)
}

// convertCallError is convertForeignRefusal for a group call or a report to address. A node of an earlier release does not
// check their cluster ID, so a refusal is final only if the node does not belong to another cluster.
func (c *cluster) convertCallError(ctx context.Context, address string, err error) *Error {
	refusal := c.convertForeignRefusal(err)
	// A node that refuses the credential does not name its cluster.
	if !isFinalRefusal(refusal) || refusal.Code == apierror.Unauthenticated {
		return refusal
	}
	if c.isForeignNode(ctx, address) {
		return c.newForeignNodeError()
	}
	if ctx.Err() != nil {
		return apierror.New(apierror.Unavailable, "the cluster of the refusing node is unknown: %s", refusal.Message)
	}
	return refusal
}

// isForeignNode reports whether the node at address names another cluster than c.
func (c *cluster) isForeignNode(ctx context.Context, address string) bool {
	topology, err := c.client.requestTopology(ctx, address, math.MaxInt64, topologyTimeout) // That version omits the placements.
	return err == nil && ClusterID(topology.ClusterId) != c.id
}

// retryOnReplacement repeats a call that failed without an effect on a cluster that has been replaced. An idle
// client learns of a replacement only through such a call.
func (c *Client) retryOnReplacement(ctx context.Context, call func() (hasEffect bool, err error)) error {
	for {
		cached := c.cluster.Load()
		hasEffect, err := call()
		if err == nil || hasEffect || cached == nil {
			return err
		}
		if errors.Is(err, ErrResnapshotRequired) && c.cluster.Load() == cached {
			// The refused cursor may be newer than the cached topology.
			c.revalidateCluster(ctx, cached)
		}
		if c.cluster.Load() == cached {
			return err
		}
	}
}

func (c *Client) revalidateCluster(ctx context.Context, cached *cluster) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	topology, err := c.fetchTopology(ctx, cached.routing.Load().version)
	if err == nil {
		c.installTopology(topology)
	}
}
