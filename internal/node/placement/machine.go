package placement

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/base/diskerror"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// flushIntervalEntries bounds the log that a metadata replica replays at a restart.
const flushIntervalEntries = 256

// machineFactory handles the metadata group and delegates the shards.
type machineFactory struct {
	agent  *Agent
	shards multiraft.MachineFactory
}

// WrapMachineFactory returns a factory that handles MetadataGroup and passes other groups to shards.
func (a *Agent) WrapMachineFactory(shards multiraft.MachineFactory) multiraft.MachineFactory {
	return machineFactory{a, shards}
}

// readMetadata returns an empty snapshot if the file does not exist, and multiraft.ErrDamaged if it is unreadable.
func (d directory) readMetadata() (*peerpb.MetadataSnapshot, error) {
	snapshot := &peerpb.MetadataSnapshot{}
	_, err := d.readFile(metadataFileName, snapshot)
	if diskerror.IsDataLoss(err) {
		err = fmt.Errorf("%w: %w", multiraft.ErrDamaged, err)
	}
	return snapshot, err
}

func (f machineFactory) Open(group *multiraft.Group) (multiraft.StateMachine, error) {
	if group.GetID() != multiraft.MetadataGroup {
		return f.shards.Open(group)
	}
	snapshot, err := f.agent.directory.readMetadata()
	if err != nil {
		return nil, err
	}
	m := &machine{agent: f.agent, group: group}
	m.loadSnapshot(snapshot)
	m.durableIndex.Store(snapshot.AppliedIndex)
	f.agent.publishState(m.state)
	f.agent.confirmation.replica.Store(group)
	return m, nil
}

func (f machineFactory) Restore(ctx context.Context, group multiraft.GroupID, input io.Reader) error {
	if group != multiraft.MetadataGroup {
		return f.shards.Restore(ctx, group, input)
	}
	data, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	snapshot := &peerpb.MetadataSnapshot{}
	if err := decodeFile(data, snapshot); err != nil {
		return fmt.Errorf("metadata snapshot: %w", err)
	}
	return f.agent.directory.writeFiles(snapshot, metadataFileName)
}

// Retire keeps nothing of a metadata replica, whose successor gets the state from the leader's memory.
func (f machineFactory) Retire(group multiraft.GroupID) error {
	if group != multiraft.MetadataGroup {
		return f.shards.Retire(group)
	}
	return f.Destroy(group)
}

func (f machineFactory) Destroy(group multiraft.GroupID) error {
	if group != multiraft.MetadataGroup {
		return f.shards.Destroy(group)
	}
	return f.agent.directory.removeFile(metadataFileName)
}

// machine is the state machine of the metadata group. It makes no decisions: the leader computes each
// change, and an entry is the resulting delta.
type machine struct {
	agent        *Agent
	group        *multiraft.Group
	durableIndex atomic.Uint64
	leader       atomic.Pointer[leader]
	// migration is the entry that precedes the start of leader, until Raft takes it.
	migration atomic.Pointer[multiraft.Proposal]
	// isRaftLeader belongs to SetLeader and Apply.
	isRaftLeader bool

	mutex           sync.Mutex // Guards the fields below.
	appliedIndex    uint64
	state           *peerpb.ClusterState // nil before the first entry.
	legacyConsumers registry.LegacyTable // Empty after the migration.
	slots           *registry.Table
	groups          group.Table
	clockBound      metadata.ClockBound // It is not replicated.
}

func (m *machine) TakeProposal(time.Time) (multiraft.Proposal, time.Duration) {
	if proposal := m.migration.Swap(nil); proposal != nil {
		return *proposal, 0
	}
	if l := m.leader.Load(); l != nil {
		select {
		case proposal := <-l.proposals:
			return proposal, 0
		default:
		}
	}
	return multiraft.Proposal{}, 0
}

func (m *machine) Apply(entries []multiraft.Entry) error {
	for _, entry := range entries {
		isApplied, err := m.applyEntry(entry)
		if err != nil {
			return fmt.Errorf("metadata entry %d: %w", entry.Index, err)
		}
		m.agent.publishState(m.state)
		switch proposer := entry.Context.(type) {
		case chan bool:
			proposer <- isApplied
		case migrationContext:
			if m.isRaftLeader && m.leader.Load() == nil {
				m.leader.Store(startLeader(m))
			}
		}
	}
	if m.appliedIndex >= m.durableIndex.Load()+flushIntervalEntries {
		m.RequestFlush()
	}
	return nil
}

func (m *machine) applyEntry(entry multiraft.Entry) (isApplied bool, err error) {
	command := &peerpb.MetadataEntry{}
	if len(entry.Data) > 0 {
		if err := proto.Unmarshal(entry.Data, command); err != nil {
			return false, err
		}
		if err := checkFormatVersion(command.FormatVersion); err != nil {
			return false, err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appliedIndex = entry.Index
	if len(entry.Data) == 0 || command.BaseVersion != m.state.GetVersion() {
		return false, nil
	}
	previous := m.state
	if command.Delta != nil {
		m.state = mergeDelta(m.state, command.Delta)
	}
	if command.MigrationUnixMs != 0 && needsConversion(previous, m.state) {
		m.applyMigration(time.UnixMilli(command.MigrationUnixMs))
	}
	m.legacyConsumers.ApplyEntry(command, m.state.GetHolds())
	m.slots.ApplyEntry(command)
	m.groups.ApplyChanges(command.GroupChanges)
	groupRecords := make([]*peerpb.GroupRecord, len(command.GroupChanges))
	for index, change := range command.GroupChanges {
		groupRecords[index] = change.Record
	}
	m.clockBound.AddRecords(command.SlotRecords, groupRecords, time.Now())
	return true, nil
}

func (m *machine) SetLeader(isLeader bool) {
	m.isRaftLeader = isLeader
	m.migration.Store(nil)
	if l := m.leader.Swap(nil); l != nil {
		l.stop()
	}
	if isLeader && !m.proposeMigration() {
		m.leader.Store(startLeader(m))
	}
}

func (m *machine) getVersion() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.GetVersion()
}

func (m *machine) getClockBound() metadata.ClockBound {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.clockBound
}

func (m *machine) takeSnapshot() *peerpb.MetadataSnapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.buildSnapshot()
}

// loadSnapshot replaces all replicated state. It is the inverse of buildSnapshot. The caller holds mutex, or is Open.
func (m *machine) loadSnapshot(snapshot *peerpb.MetadataSnapshot) {
	m.appliedIndex, m.state = snapshot.AppliedIndex, snapshot.State
	m.legacyConsumers, m.slots = registry.NewLegacyTable(snapshot.Consumers), registry.NewTable(snapshot.SlotRecords)
	m.groups = group.NewTable(snapshot.Groups)
	m.clockBound.AddRecords(snapshot.SlotRecords, snapshot.Groups, time.Now())
}

// buildSnapshot returns all replicated state. The caller holds mutex.
func (m *machine) buildSnapshot() *peerpb.MetadataSnapshot {
	return &peerpb.MetadataSnapshot{
		AppliedIndex: m.appliedIndex, State: m.state, Consumers: m.legacyConsumers.ListRecords(), SlotRecords: m.slots.ListRecords(), Groups: m.groups.ListRecords(),
	}
}

func (m *machine) GetDurableIndex() uint64 { return m.durableIndex.Load() }

// RequestFlush only logs a failure: the entries stay in the Raft log until a later flush succeeds.
func (m *machine) RequestFlush() {
	snapshot := m.takeSnapshot()
	if !m.agent.isMetadataFileDamaged.Swap(false) && snapshot.AppliedIndex == m.durableIndex.Load() {
		return
	}
	if err := m.agent.directory.writeFiles(snapshot, metadataFileName); err != nil {
		m.agent.config.Logger.Error("cannot save the metadata replica", "error", err)
		return
	}
	m.durableIndex.Store(snapshot.AppliedIndex)
}

func (m *machine) WriteSnapshot(output io.Writer) (uint64, error) {
	snapshot := m.takeSnapshot()
	data, err := encodeFile(snapshot)
	if err == nil {
		_, err = output.Write(data)
	}
	return snapshot.AppliedIndex, err
}

// The metadata group has no digests: applying an entry copies records and computes nothing that could diverge.
func (*machine) GetLatestDigest() (uint64, [32]byte) { return 0, [32]byte{} }
func (*machine) GetDigest(uint64) ([32]byte, bool)   { return [32]byte{}, false }

func (m *machine) Close() error {
	m.agent.confirmation.replica.CompareAndSwap(m.group, nil)
	return nil
}
