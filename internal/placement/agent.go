// Package placement keeps cluster membership and the shard map.
package placement

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/auth"
	"github.com/fourwinds-freight/rootdiff/internal/multiraft"
)

// Agent is one node's part of placement.
type Agent struct{}

// NewAgent loads the identity and the local copy of the metadata, if there are any.
func NewAgent(Config) (*Agent, error) { return nil, errors.ErrUnsupported }

// Register adds the Admin and Placement services.
func (a *Agent) Register(grpc.ServiceRegistrar) {}

// AwaitIdentity returns the stored identity, or blocks until the node has joined or founded a cluster.
func (a *Agent) AwaitIdentity(context.Context) (Identity, error) {
	return Identity{}, errors.ErrUnsupported
}

// WrapMachineFactory returns a factory that handles MetadataGroup and passes other groups to shards.
func (a *Agent) WrapMachineFactory(shards multiraft.MachineFactory) multiraft.MachineFactory {
	return shards
}

// Start starts the heartbeat and hands placements to host.
func (a *Agent) Start(*multiraft.Host) error { return errors.ErrUnsupported }

// GetTopology returns nil until the shard map exists.
func (a *Agent) GetTopology() *rootdiffv1.Topology { return nil }

// ResolveAddress returns a node's gRPC address.
func (a *Agent) ResolveAddress(nodeID uint32) (address string, found bool) { return "", false }

// LookupToken returns the principal of a token's secret.
func (a *Agent) LookupToken(secret string) (auth.Principal, bool) { return auth.Principal{}, false }

// ReportConsumer queues a report for the metadata leader.
func (a *Agent) ReportConsumer(*rootdiffv1.ConsumerReport) error { return errors.ErrUnsupported }

// Stats returns gauges.
func (a *Agent) Stats() Stats { return Stats{} }

// Close stops the agent. Call it before closing the host.
func (a *Agent) Close() {}
