package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A Raft leader whose metadata has an earlier format proposes one migration entry, and starts its leader only after
// applying it. So no request, heartbeat or controller round ever sees such metadata on a leader. The entry carries no
// converted records, which can exceed the size of an entry: every replica converts its own at the same log index.

// migrateMetadata converts snapshot, which has a format before version 4, in place. Its result must depend only on the arguments.
// snapshot.State and its Holds are copies that have the entry's version; all other records are shared, and must be replaced.
func migrateMetadata(snapshot *peerpb.MetadataSnapshot, migratedAt time.Time) {
	snapshot.Groups = group.Migrate(snapshot.Consumers, snapshot.State, migratedAt)
	snapshot.SlotRecords, snapshot.Consumers = registry.Migrate(snapshot.Consumers, snapshot.State), nil
}

// migrationContext is the Proposal.Context of a migration entry.
type migrationContext struct{}

// getFormatVersion returns the format of state, which may be nil.
func getFormatVersion(state *peerpb.ClusterState) uint32 {
	return max(state.GetFormatVersion(), wire.FormatVersion1)
}

func isMigrated(state *peerpb.ClusterState) bool {
	return state.GetFormatVersion() == wire.LatestFormatVersion
}

// needsConversion reports whether the records of previous need migrateMetadata to become those of next. previous may be nil.
// Formats 4 and 5 have the same records.
func needsConversion(previous, next *peerpb.ClusterState) bool {
	return getFormatVersion(previous) < wire.FormatVersion4 && getFormatVersion(next) >= wire.FormatVersion4
}

// checkFormatVersion refuses a file or log entry that this program cannot read.
func checkFormatVersion(version uint32) error {
	if version < wire.FormatVersion1 || version > wire.LatestFormatVersion {
		return fmt.Errorf("expected format version %d to %d, actual %d", wire.FormatVersion1, wire.LatestFormatVersion, version)
	}
	return nil
}

// proposeMigration queues the migration entry if the metadata has an earlier format, and reports whether it has.
func (m *machine) proposeMigration() bool {
	state := cmp.Or(m.state, m.agent.getState()) // Only the agent has the founding state.
	if isMigrated(state) {
		return false
	}
	d := newDraft(state)
	d.FormatVersion = wire.LatestFormatVersion
	if d.Holds != nil && needsConversion(state, d.ClusterState) {
		// A node's copy in format 1 may lack the holds at any version, so the next delta must carry them.
		d.Holds = proto.CloneOf(d.Holds)
		d.Holds.Version = d.Version
	}
	data, err := proto.Marshal(&peerpb.MetadataEntry{
		FormatVersion: wire.LatestFormatVersion, BaseVersion: m.state.GetVersion(), Delta: computeDelta(d.ClusterState, m.state.GetVersion()),
		MigrationUnixMs: time.Now().UnixMilli(),
	})
	if err != nil {
		m.agent.reportFatal(fmt.Errorf("encode the metadata migration: %w", err))
		return true
	}
	m.agent.config.Logger.Info("migrating the metadata", "from_format_version", getFormatVersion(state), "to_format_version", wire.LatestFormatVersion)
	m.migration.Store(&multiraft.Proposal{Data: data, Context: migrationContext{}})
	return true
}

// applyMigration follows the merge of a migration entry's delta. The caller holds mutex.
func (m *machine) applyMigration(migratedAt time.Time) {
	snapshot := m.buildSnapshot()
	slices.SortFunc(snapshot.Consumers, func(a, b *peerpb.ConsumerRecord) int {
		return cmp.Or(cmp.Compare(a.Report.Name, b.Report.Name), cmp.Compare(a.Report.Instance, b.Report.Instance))
	})
	migrateMetadata(snapshot, migratedAt)
	m.loadSnapshot(snapshot)
}
