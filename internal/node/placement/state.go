package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// Short names of the node states.
const (
	nodeActive   = rootdiffv1.NodeState_NODE_STATE_ACTIVE
	nodeDraining = rootdiffv1.NodeState_NODE_STATE_DRAINING
	nodeRemoving = rootdiffv1.NodeState_NODE_STATE_REMOVING
	nodeRemoved  = rootdiffv1.NodeState_NODE_STATE_REMOVED
)

// foundingVersion is the state that Init creates on the founding node. It is the only state that is
// not the result of a committed entry, and no other node ever has it.
const foundingVersion = 1

// copyState returns a copy that shares all records and slices with state.
func copyState(state *peerpb.ClusterState) *peerpb.ClusterState {
	return &peerpb.ClusterState{
		ClusterId: state.ClusterId, Version: state.Version, Config: state.Config,
		InitialNodeCount: state.InitialNodeCount, InitRequestId: state.InitRequestId,
		Nodes: state.Nodes, Shards: state.Shards, Metadata: state.Metadata,
		RelayNodeIds: state.RelayNodeIds, Tokens: state.Tokens, ExpiryRules: state.ExpiryRules,
		VersionBase: state.VersionBase, FormerShardCounts: state.FormerShardCounts,
		FormatVersion: state.FormatVersion, Holds: state.Holds, ForcedVersion: state.ForcedVersion, PrimarySiteVersion: state.PrimarySiteVersion,
		IsUnconfirmed: state.IsUnconfirmed,
	}
}

func selectNewer[Record interface{ GetVersion() uint64 }](records []Record, version uint64) []Record {
	var newer []Record
	for _, record := range records {
		if record.GetVersion() > version {
			newer = append(newer, record)
		}
	}
	return newer
}

// computeDelta returns what brings any state from baseVersion onward up to state.
func computeDelta(state *peerpb.ClusterState, baseVersion uint64) *peerpb.ClusterState {
	delta := copyState(state)
	delta.Nodes = selectNewer(state.Nodes, baseVersion)
	delta.Shards = selectNewer(state.Shards, baseVersion)
	if state.Tokens.GetVersion() <= baseVersion {
		delta.Tokens = nil
	}
	if state.Holds.GetVersion() <= baseVersion {
		delta.Holds = nil
	}
	return delta
}

func mergeRecords[Record any](records, changed []Record, getIndex func(Record) int) []Record {
	if len(changed) == 0 {
		return records
	}
	records = slices.Clone(records)
	for _, record := range changed {
		// A delta is in index order, and records are never deleted, so new ones follow without a gap.
		if index := getIndex(record); index < len(records) {
			records[index] = record
		} else {
			records = append(records, record)
		}
	}
	return records
}

// mergeDelta is the inverse of computeDelta. base may be nil.
func mergeDelta(base, delta *peerpb.ClusterState) *peerpb.ClusterState {
	if base.GetVersion() < delta.ForcedVersion {
		base = nil // It may have records that the recovery has lost, and delta has all others.
	}
	state := copyState(delta)
	state.Nodes = mergeRecords(base.GetNodes(), delta.Nodes, func(r *peerpb.NodeRecord) int { return int(r.Node.Id) - 1 })
	state.Shards = mergeRecords(base.GetShards(), delta.Shards, func(r *peerpb.PlacementRecord) int { return int(r.Group) })
	if delta.Tokens == nil {
		state.Tokens = base.GetTokens()
	}
	if delta.Holds == nil {
		state.Holds = base.GetHolds()
	}
	return state
}

// getNode returns the record of id, which may be a tombstone, or nil.
func getNode(state *peerpb.ClusterState, id uint32) *peerpb.NodeRecord {
	if id == 0 || int(id) > len(state.GetNodes()) {
		return nil
	}
	return state.Nodes[id-1]
}

// findMember returns the record of id, or not_found if it never joined or was removed.
func findMember(state *peerpb.ClusterState, id uint32) (*peerpb.NodeRecord, error) {
	record := getNode(state, id)
	if record == nil || record.State == nodeRemoved {
		return nil, apierror.New(apierror.NotFound, "node %d is not a member of cluster %x", id, state.ClusterId)
	}
	return record, nil
}

// listMembers returns the nodes that were not removed.
func listMembers(state *peerpb.ClusterState) []*peerpb.NodeRecord {
	return slices.DeleteFunc(slices.Clone(state.Nodes), func(r *peerpb.NodeRecord) bool { return r.State == nodeRemoved })
}

// countMembers returns the cluster's size, which sets the intervals of heartbeats. Tests replace it to give a few
// nodes the intervals of a thousand.
var countMembers = func(state *peerpb.ClusterState) (count int) {
	for _, record := range state.Nodes {
		if record.State != nodeRemoved {
			count++
		}
	}
	return count
}

// countActiveNodes counts those of the primary site.
func countActiveNodes(state *peerpb.ClusterState) int {
	return countActiveSiteNodes(state, getPrimarySite(state))
}

// listGroups returns the metadata group and then the shards.
func listGroups(state *peerpb.ClusterState) []*peerpb.PlacementRecord {
	return append([]*peerpb.PlacementRecord{state.Metadata}, state.Shards...)
}

// listHosts returns the nodes that may vote or serve.
func listHosts(record *peerpb.PlacementRecord) []uint32 {
	return slices.Concat(record.Placement.NodeIds, record.Placement.LeavingNodeIds)
}

func isHostedOn(record *peerpb.PlacementRecord, id uint32) bool {
	return slices.Contains(record.Placement.NodeIds, id) || slices.Contains(record.Placement.LeavingNodeIds, id)
}

// hasReplicaOn is isHostedOn with the standby replicas.
func hasReplicaOn(record *peerpb.PlacementRecord, id uint32) bool {
	return isHostedOn(record, id) || slices.Contains(record.StandbyNodeIds, id)
}

func countHostedGroups(state *peerpb.ClusterState, id uint32) (count uint32) {
	for _, record := range listGroups(state) {
		if hasReplicaOn(record, id) {
			count++
		}
	}
	return count
}

// buildTopology returns nil until the shards are placed.
func buildTopology(state *peerpb.ClusterState) *rootdiffv1.Topology {
	if len(state.Shards) == 0 {
		return nil
	}
	topology := &rootdiffv1.Topology{
		ClusterId: state.ClusterId, Version: state.Version, RelayNodeIds: state.RelayNodeIds, FormatVersion: wire.LatestFormatVersion,
		ShardCount: state.Config.ShardCount, ReplicaCount: state.Config.ReplicaCount, RetentionMs: state.Config.RetentionMs,
		VersionBase: state.VersionBase, FormerShardCounts: state.FormerShardCounts, RecoveryGenerations: metadata.ListRecoveryGenerations(state),
		ExpiryRuleCount: uint32(len(state.ExpiryRules)), StandbyLossGenerations: listStandbyLossGenerations(state),
		Nodes: make([]*rootdiffv1.Node, 0, len(state.Nodes)), Shards: make([]*rootdiffv1.ShardPlacement, len(state.Shards)),
	}
	for _, record := range state.Nodes {
		if record.State != nodeRemoved && !record.IsLost {
			topology.Nodes = append(topology.Nodes, record.Node)
		}
	}
	for shard, record := range state.Shards {
		topology.Shards[shard] = record.Placement
	}
	omitLostNodes(topology, state)
	separateStandbyNodes(topology, state)
	return topology
}

// draft is the next state while it is being edited. Records are replaced, never modified.
type draft struct {
	*peerpb.ClusterState
	isChanged bool
}

func newDraft(base *peerpb.ClusterState) *draft {
	state := copyState(base)
	state.Version++
	state.Nodes, state.Shards = slices.Clone(base.Nodes), slices.Clone(base.Shards)
	return &draft{ClusterState: state}
}

// editNode replaces the record of id with a copy and returns it for modification.
func (d *draft) editNode(id uint32) *peerpb.NodeRecord {
	record := proto.CloneOf(d.Nodes[id-1])
	record.Version = d.Version
	d.Nodes[id-1], d.isChanged = record, true
	return record
}

// editPlacement replaces the record of group with a copy and returns it for modification.
func (d *draft) editPlacement(group multiraft.GroupID) *peerpb.PlacementRecord {
	record := proto.CloneOf(getPlacementRecord(d.ClusterState, group))
	record.Version, d.isChanged = d.Version, true
	if group == multiraft.MetadataGroup {
		d.Metadata = record
	} else {
		d.Shards[group] = record
	}
	return record
}

// setPlacement changes the placement of a shard or the metadata group, if it differs.
func (d *draft) setPlacement(group multiraft.GroupID, nodes, leaving []uint32) {
	record := &d.Metadata
	if group != multiraft.MetadataGroup {
		record = &d.Shards[group]
	}
	if old := (*record).GetPlacement(); !slices.Equal(old.GetNodeIds(), nodes) || !slices.Equal(old.GetLeavingNodeIds(), leaving) {
		*record = &peerpb.PlacementRecord{
			Version: d.Version, Group: group, Placement: &rootdiffv1.ShardPlacement{NodeIds: nodes, LeavingNodeIds: leaving}, Gaps: (*record).GetGaps(),
			StandbyNodeIds: (*record).GetStandbyNodeIds(), HasStandbyCopy: (*record).GetHasStandbyCopy(),
		}
		d.isChanged = true
	}
}

func (d *draft) setTokens(records []*peerpb.TokenRecord) {
	d.Tokens, d.isChanged = &peerpb.TokenSet{Version: d.Version, Records: records}, true
}

func (d *draft) setHolds(records []*peerpb.HoldRecord) {
	d.Holds, d.isChanged = &peerpb.HoldSet{Version: d.Version, Records: records, ExpiredBeforeUnixMs: d.Holds.GetExpiredBeforeUnixMs()}, true
}
