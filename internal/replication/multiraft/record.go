package multiraft

import (
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
)

// The formats of the metadata that this package keeps in the log. A node record of version 1 is from before format
// version 4, and may end with fields that are ignored.
const (
	recordVersion     = 1
	nodeRecordVersion = 2
)

// replicaRecord is the durable state of a replica apart from its entries and hard state.
type replicaRecord struct {
	id ReplicaID
	// isRemoved makes the record a tombstone, which tells lagging peers about the
	// configuration that removed the replica.
	isRemoved bool
	// isDiverged is durable because, unlike a bad checksum, a wrong state cannot
	// be detected again without peers.
	isDiverged bool
	// hasBegunRestore is durable before the first snapshot replaces the machine. From
	// then on a crash can leave the machine ahead of the log.
	hasBegunRestore bool
	// recoveryRecord follows the replica's recovery.Machine. Its numbers follow the configurations, and are absent while all are 0.
	recoveryRecord recovery.Record[ReplicaID]
	// configuration is the latest that is known to be committed. It may be ahead of the log.
	configuration *configuration
	// pendingConfigurations are the later ones in the log, in order. They are
	// written atomically with their entries, so a restart need not scan the log.
	pendingConfigurations []*configuration
	// lastOwnCommit is the commit index at the end of the last leadership that left entries uncommitted, with its term; see force.go.
	// It follows the recovery numbers, and is absent while it and confirmedNumber are zero.
	lastOwnCommit entryID
	// confirmedNumber is the number of the last recovery during which an operator confirmed the disk. It is absent while it is 0.
	// A restored copy of the disk starts a recovery with a higher number.
	confirmedNumber uint64
}

// nodeRecord is the durable state of a host.
type nodeRecord struct {
	// version is that of the record which the host has started from, or 0 if there was none.
	version                                        uint64
	hasBootstrappedMetadata, hasBootstrappedShards bool
	// wasPossiblyOld is set permanently once the disk could have been rolled back. A
	// later bootstrap may then repeat an earlier one, so its replicas start unproven.
	wasPossiblyOld bool
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func readBool(decoder *wire.Decoder) bool { return decoder.ReadUvarint() != 0 }

func (r *replicaRecord) encode() []byte {
	buffer := wire.AppendUvarints(nil, recordVersion, uint64(r.id), encodeBool(r.isRemoved), encodeBool(r.isDiverged),
		encodeBool(r.hasBegunRestore), uint64(r.recoveryRecord.State), r.recoveryRecord.RequiredEntry.Term, r.recoveryRecord.RequiredEntry.Index)
	buffer = appendConfigurations(appendConfiguration(buffer, r.configuration), r.pendingConfigurations)
	hasFormat5Fields := r.lastOwnCommit != entryID{} || r.confirmedNumber != 0
	if r.recoveryRecord.Number != 0 || len(r.recoveryRecord.PeerNumbers) > 0 || hasFormat5Fields {
		buffer = appendRecoveryNotices(wire.AppendUvarints(buffer, r.recoveryRecord.Number), r.recoveryRecord.PeerNumbers)
	}
	if hasFormat5Fields {
		buffer = wire.AppendUvarints(buffer, r.lastOwnCommit.term, r.lastOwnCommit.index)
	}
	if r.confirmedNumber != 0 {
		buffer = wire.AppendUvarints(buffer, r.confirmedNumber)
	}
	return buffer
}

func (r nodeRecord) encode() []byte {
	return wire.AppendUvarints(nil, nodeRecordVersion, encodeBool(r.hasBootstrappedMetadata), encodeBool(r.hasBootstrappedShards), encodeBool(r.wasPossiblyOld))
}

func decodeReplicaRecord(data []byte) (replicaRecord, error) {
	decoder := new(wire.NewDecoder(data))
	if version := decoder.ReadUvarint(); version != recordVersion {
		return replicaRecord{}, fmt.Errorf("expected record version %d, actual %d", recordVersion, version)
	}
	record := replicaRecord{
		id:                    ReplicaID(decoder.ReadUvarint()),
		isRemoved:             readBool(decoder),
		isDiverged:            readBool(decoder),
		hasBegunRestore:       readBool(decoder),
		recoveryRecord:        recovery.Record[ReplicaID]{State: recovery.State(decoder.ReadUint8()), RequiredEntry: readEntryID(decoder).toRecoveryEntry()},
		configuration:         readConfiguration(decoder),
		pendingConfigurations: readConfigurations(decoder),
	}
	if decoder.Len() > 0 {
		record.recoveryRecord.Number, record.recoveryRecord.PeerNumbers = decoder.ReadUvarint(), readRecoveryNotices(decoder)
	}
	if decoder.Len() > 0 {
		record.lastOwnCommit = readEntryID(decoder)
	}
	if decoder.Len() > 0 {
		record.confirmedNumber = decoder.ReadUvarint()
	}
	if record.recoveryRecord.State > recovery.CatchingUp {
		decoder.Fail()
	}
	return record, decoder.Err()
}

// decodeNodeRecord returns the zero record for empty data.
func decodeNodeRecord(data []byte) (nodeRecord, error) {
	if len(data) == 0 {
		return nodeRecord{}, nil
	}
	decoder := new(wire.NewDecoder(data))
	record := nodeRecord{decoder.ReadUvarint(), readBool(decoder), readBool(decoder), readBool(decoder)}
	if record.version == 0 || record.version > nodeRecordVersion {
		return nodeRecord{}, fmt.Errorf("expected a record version from 1 to %d, actual %d", nodeRecordVersion, record.version)
	}
	return record, decoder.Err()
}

func (r nodeRecord) hasBootstrapped(group GroupID) bool {
	if group == MetadataGroup {
		return r.hasBootstrappedMetadata
	}
	return r.hasBootstrappedShards
}
