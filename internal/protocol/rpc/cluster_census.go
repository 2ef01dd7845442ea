package rpc

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// ClusterCensus decides which cluster a list of addresses names. Another cluster can take over any one address, so a
// process adopts a cluster only if that answers at, or lists as its nodes, more than half of them. Not safe for concurrent use.
type ClusterCensus struct {
	// Addresses are distinct.
	Addresses []string
	// HasClusterID is true if the requests name a cluster, so that any answer or refusal comes from it.
	HasClusterID bool
	// HasToken is true if the requests carry a token, which every other cluster refuses.
	HasToken bool

	// resolvedAddresses is parallel to Addresses, or nil before ResolveHostNames.
	resolvedAddresses [][]string
	answers           []censusAnswer
	refusals          []*apierror.Error
	// failures has the errors that are no refusals.
	failures []*apierror.Error
}

type censusAnswer struct {
	address         string
	clusterID       []byte
	listedAddresses []string
}

// AddAnswer records that the node at address belongs to clusterID, which is empty if it has none, and that its cluster has
// nodes at listedAddresses.
func (c *ClusterCensus) AddAnswer(address string, clusterID []byte, listedAddresses []string) {
	c.answers = append(c.answers, censusAnswer{address, clusterID, listedAddresses})
}

// AddFailure records the error of one address.
func (c *ClusterCensus) AddFailure(err *apierror.Error) {
	switch err.Code {
	case apierror.Unauthenticated, apierror.PermissionDenied, apierror.InvalidArgument:
		c.refusals = append(c.refusals, err)
	default:
		c.failures = append(c.failures, err)
	}
}

// ResolveHostNames makes a host name count for a cluster that lists one of its IP addresses, although its node is down.
// It does nothing if an earlier call has resolved the names, or unless a cluster has answered and none is selected.
func (c *ClusterCensus) ResolveHostNames(ctx context.Context, timeout time.Duration) {
	if c.resolvedAddresses != nil || !slices.ContainsFunc(c.answers, func(answer censusAnswer) bool { return len(answer.clusterID) > 0 }) ||
		c.SelectCluster() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.resolvedAddresses = make([][]string, len(c.Addresses))
	var lookups sync.WaitGroup
	for index, address := range c.Addresses {
		host, port, err := net.SplitHostPort(address)
		if _, parseError := netip.ParseAddr(host); err != nil || parseError == nil {
			continue
		}
		lookups.Go(func() {
			hosts, _ := net.DefaultResolver.LookupHost(ctx, host) // An unresolved name counts only if it answers or is listed itself.
			for _, resolved := range hosts {
				c.resolvedAddresses[index] = append(c.resolvedAddresses[index], net.JoinHostPort(resolved, port))
			}
		})
	}
	lookups.Wait()
}

// countAddresses counts the addresses that lead to clusterID. The answer of another cluster outweighs a listing.
func (c *ClusterCensus) countAddresses(clusterID []byte) (count int) {
	isOwnByAddress := map[string]bool{}
	for _, answer := range c.answers {
		if bytes.Equal(answer.clusterID, clusterID) {
			for _, address := range answer.listedAddresses {
				isOwnByAddress[address] = true
			}
		}
	}
	for index, resolved := range c.resolvedAddresses {
		if slices.ContainsFunc(resolved, func(address string) bool { return isOwnByAddress[address] }) {
			isOwnByAddress[c.Addresses[index]] = true
		}
	}
	for _, answer := range c.answers {
		if len(answer.clusterID) > 0 {
			isOwnByAddress[answer.address] = bytes.Equal(answer.clusterID, clusterID)
		}
	}
	for _, address := range c.Addresses {
		if isOwnByAddress[address] {
			count++
		}
	}
	return count
}

// SelectCluster returns the cluster to adopt, or nil if the answers so far name none.
func (c *ClusterCensus) SelectCluster() (clusterID []byte) {
	for index, answer := range c.answers {
		isCounted := slices.ContainsFunc(c.answers[:index], func(earlier censusAnswer) bool { return bytes.Equal(earlier.clusterID, answer.clusterID) })
		if len(answer.clusterID) > 0 && !isCounted && (c.HasClusterID || c.HasToken || 2*c.countAddresses(answer.clusterID) > len(c.Addresses)) {
			return answer.clusterID
		}
	}
	return nil
}

// GetRefusal returns an error that the intended cluster must have given, or nil. That of a minority counts as no answer.
func (c *ClusterCensus) GetRefusal() *apierror.Error {
	if len(c.refusals) > 0 && (c.HasClusterID || 2*len(c.refusals) > len(c.Addresses)) {
		return c.refusals[0]
	}
	return c.getHandshakeRefusal()
}

// getHandshakeRefusal returns unauthenticated if most of the asked nodes have refused this client's certificate, or if a known
// cluster has replaced its CA. Any one node may have a wrong clock, or belong to another cluster.
func (c *ClusterCensus) getHandshakeRefusal() *apierror.Error {
	askedCount := max(len(c.Addresses), len(c.answers)+len(c.refusals)+len(c.failures))
	var refused, untrusted []*apierror.Error
	for _, failure := range c.failures {
		if IsCertificateRefusal(failure) {
			refused = append(refused, failure)
		} else if IsUnknownAuthority(failure) {
			untrusted = append(untrusted, failure)
		}
	}
	switch {
	case 2*len(refused) > askedCount:
		return apierror.New(apierror.Unauthenticated, "%s", refused[0].Message)
	case c.HasClusterID && len(untrusted) == askedCount && askedCount > 0:
		return apierror.New(apierror.Unauthenticated, "%s", untrusted[0].Message)
	}
	return nil
}

// ExplainFailure returns why no cluster is selected.
func (c *ClusterCensus) ExplainFailure() *apierror.Error {
	if refusal := c.GetRefusal(); refusal != nil {
		return refusal
	}
	for _, answer := range c.answers {
		if len(answer.clusterID) > 0 {
			return apierror.New(apierror.Unavailable, "cluster %x answered at %s, but only %d of the %d addresses lead to it, expected more than half; "+
				"remove the addresses of former nodes and of different clusters, or set the cluster ID",
				answer.clusterID, answer.address, c.countAddresses(answer.clusterID), len(c.Addresses))
		}
	}
	if len(c.refusals) > 0 {
		return apierror.New(apierror.Unavailable, "no cluster answered; %d of the %d addresses, which may belong to another cluster, refused the request: %s",
			len(c.refusals), len(c.Addresses), c.refusals[0].Message)
	}
	if len(c.failures) > 0 {
		return c.failures[len(c.failures)-1]
	}
	return apierror.New(apierror.Unavailable, "no node of a cluster answered")
}
