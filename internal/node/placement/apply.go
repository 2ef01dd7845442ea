package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// lazySaveDelay is the least time for which a change that does not concern this node may stay unsaved.
// Without it, every step of a repair would cost every node a write of the whole state.
const lazySaveDelay = 15 * time.Second

// runApplyLoop saves each new state and then hands its placements to the host.
func (a *Agent) runApplyLoop() {
	saved := a.firstSavedState     // nil after a restart, which then also restores a damaged copy of the file.
	var saveTimer <-chan time.Time // Set while there is something to save.
	identity, isSaveDue := a.identity.Load(), false
	for {
		current := a.view.Load()
		state := current.state
		if state != saved && (isSaveDue || mustSave(saved, state, identity.NodeID)) {
			if err := a.saveMembership(state); err != nil {
				a.config.Logger.Error("cannot save the local copy of the metadata", "error", err)
			} else {
				saved = state
			}
		}
		a.savedTokensVersion.Store(saved.GetTokens().GetVersion())
		if a.ctx.Err() != nil {
			if isSaveDue {
				return
			}
			isSaveDue = true
			continue
		}
		isSaveDue = false
		if state != saved && saveTimer == nil {
			saveTimer = time.After(lazySaveDelay + rand.N(lazySaveDelay))
		}
		// A node with shard replicas must find the shard map on disk when it restarts.
		if len(saved.GetShards()) > 0 && !a.isBootstrapped.Load() {
			if err := a.bootstrapShards(state); err != nil {
				a.reportFatal(fmt.Errorf("bootstrap the initial shard replicas: %w", err))
				return
			}
		}
		for _, record := range selectNewer(listGroups(state), a.hostVersion.Load()) {
			a.host.Load().SetDesiredNodes(record.Group, record.Version, record.Placement.NodeIds, record.StandbyNodeIds...)
		}
		a.hostVersion.Store(state.Version)
		select {
		case <-current.superseded:
		case <-a.membershipDamaged:
			saved, isSaveDue = nil, true
		case <-saveTimer:
			saveTimer, isSaveDue = nil, true
		case <-a.ctx.Done():
		}
	}
}

// mustSave reports whether node self would act wrongly if it restarted from saved instead of state.
func mustSave(saved, state *peerpb.ClusterState, self uint32) bool {
	if saved.GetVersion() <= foundingVersion || len(saved.Shards) != len(state.Shards) || state.Metadata.Version > saved.Version ||
		state.Tokens.GetVersion() > saved.Version || !proto.Equal(saved.Config, state.Config) ||
		saved.FormatVersion != state.FormatVersion || saved.GetIsUnconfirmed() != state.GetIsUnconfirmed() {
		return true
	}
	// A recovery continues from the newest copy that a survivor has saved.
	if len(saved.Nodes) != len(state.Nodes) ||
		!slices.EqualFunc(saved.ExpiryRules, state.ExpiryRules, func(a, b *rootdiffv1.ExpiryRule) bool { return proto.Equal(a, b) }) ||
		!slices.EqualFunc(saved.Holds.GetRecords(), state.Holds.GetRecords(), func(a, b *peerpb.HoldRecord) bool { return a.Name == b.Name && a.LimitMs == b.LimitMs }) {
		return true
	}
	for _, record := range selectNewer(state.Nodes, saved.Version) {
		if old := getNode(saved, record.Node.Id); record.Node.Id == self || old != nil && old.Node.GrpcAddress != record.Node.GrpcAddress {
			return true
		}
	}
	for _, record := range selectNewer(state.Shards, saved.Version) {
		if hasReplicaOn(record, self) || hasReplicaOn(saved.Shards[record.Group], self) {
			return true
		}
	}
	return false
}

// bootstrapShards creates the initial replicas that were assigned to this very disk. Any other disk
// creates none: a replica that started again from nothing could vote twice in one term.
func (a *Agent) bootstrapShards(state *peerpb.ClusterState) error {
	identity := a.identity.Load()
	groups := map[multiraft.GroupID][]multiraft.NodeID{}
	if record := getNode(state, identity.NodeID); record.DiskId == identity.DiskID {
		for _, shard := range record.InitialShards {
			groups[shard.Group] = shard.Placement.NodeIds
		}
	}
	if err := a.host.Load().BootstrapGroups(groups); err != nil {
		return err
	}
	a.isBootstrapped.Store(true)
	return nil
}
