// Package multiraft runs many Raft groups on one node.
package multiraft

import (
	"context"
	"errors"
	"log/slog"
)

// Config holds the dependencies of a Host.
type Config struct {
	NodeID   NodeID
	Machines MachineFactory
	Logger   *slog.Logger
	// OnFatal is called once, when the node can no longer acknowledge writes.
	OnFatal func(error)
}

// Host runs the Raft groups of one node.
type Host struct{}

// Group is the handle of one local replica.
type Group struct{ id GroupID }

// NewHost restarts the groups in the log.
func NewHost(Config) (*Host, error) { return nil, errors.ErrUnsupported }

// BootstrapGroups creates this node's initial replicas.
func (h *Host) BootstrapGroups(map[GroupID][]NodeID) error { return errors.ErrUnsupported }

// SetDesiredNodes sets the nodes that should host group; nodes[0] is the preferred leader.
func (h *Host) SetDesiredNodes(group GroupID, nodes []NodeID) {}

// GetGroup returns the local replica of a group, or nil.
func (h *Host) GetGroup(GroupID) *Group { return nil }

// ListGroups returns the local replicas in order of ID.
func (h *Host) ListGroups() []*Group { return nil }

// ConfirmDisk declares that the disk is current.
func (h *Host) ConfirmDisk() {}

// TransferLeaderships hands every leadership to another node.
func (h *Host) TransferLeaderships(context.Context) error { return errors.ErrUnsupported }

// Close stops the host.
func (h *Host) Close() error { return nil }

// Stats returns gauges and counters.
func (h *Host) Stats() Stats { return Stats{} }

// GetID returns the group's ID.
func (g *Group) GetID() GroupID { return g.id }

// Wake reports that the machine has something to propose.
func (g *Group) Wake() {}

// ReadIndex calls done once this replica has applied everything committed before the call.
func (g *Group) ReadIndex(done func(error)) { done(ErrClosed) }

// GetStatus describes the replica.
func (g *Group) GetStatus() Status { return Status{} }

// GetMembers returns the configuration.
func (g *Group) GetMembers() Members { return Members{} }

// ReportDamage stops the replica from serving and has it rebuilt.
func (g *Group) ReportDamage(error) {}
