// Package metadata is the interface through which the consumer packages use the metadata group, which stores and replicates
// their state without interpreting it.
package metadata

import (
	"context"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Leader is one term of metadata leadership. It is safe for concurrent use.
type Leader interface {
	// GetState returns the newest state that this node has applied.
	GetState() *peerpb.ClusterState
	// Propose returns nil once entry is committed, and applied on this node. Entries are replicated one at a time. Of entry.Delta,
	// only Holds.Records is used, which replaces the holds. After outcome_unknown the entry may still be applied.
	Propose(ctx context.Context, entry *peerpb.MetadataEntry) error
	// ConfirmLeadership returns nil if the term lasted until after the call began.
	ConfirmLeadership(ctx context.Context) error
	// GetAppliedIndex returns the index of the newest entry that this node has applied.
	GetAppliedIndex() uint64
	// GetStandbyIndex returns the index of the newest entry that is stored in two sites, or math.MaxUint64 without a standby site.
	GetStandbyIndex() uint64
	// ListNodeReports returns the latest report of each live node, by node ID.
	ListNodeReports() map[uint32]*peerpb.NodeReport
}

// ListGenerations returns the published generation of each shard according to its leader, or 0.
func ListGenerations(leader Leader) []uint64 {
	generations := make([]uint64, len(leader.GetState().GetShards()))
	for _, report := range leader.ListNodeReports() {
		for _, replica := range report.Replicas {
			if int64(replica.Group) < int64(len(generations)) {
				generations[replica.Group] = max(generations[replica.Group], replica.Generation)
			}
		}
	}
	return generations
}
