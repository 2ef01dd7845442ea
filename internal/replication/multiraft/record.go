package multiraft

import (
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// recordVersion is the format of the metadata that this package keeps in the log.
const recordVersion = 1

// proofState says how far a replica has proven that its disk is current.
type proofState uint8

const (
	proofComplete proofState = iota
	// proofPolling: the replica asks its peers and exchanges no Raft messages.
	proofPolling
	// proofCatchingUp: the replica follows, but neither campaigns nor votes for a
	// log behind replicaRecord.requiredEntry.
	proofCatchingUp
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
	proof           proofState
	requiredEntry   entryID
	// configuration is the latest that is known to be committed. It may be ahead of the log.
	configuration *configuration
	// pendingConfigurations are the later ones in the log, in order. They are
	// written atomically with their entries, so a restart need not scan the log.
	pendingConfigurations []*configuration
	recoveryNumbers
}

// nodeRecord is the durable state of a host.
type nodeRecord struct {
	hasBootstrappedMetadata, hasBootstrappedShards bool
	// wasPossiblyOld is set permanently once the disk could have been rolled back. A
	// later bootstrap may then repeat an earlier one, so its replicas start unproven.
	wasPossiblyOld bool
	stopProof      stopProof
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
		encodeBool(r.hasBegunRestore), uint64(r.proof), r.requiredEntry.term, r.requiredEntry.index)
	buffer = appendConfigurations(appendConfiguration(buffer, r.configuration), r.pendingConfigurations)
	if r.ownRecoveryNumber == 0 && len(r.peerRecoveries) == 0 {
		return buffer
	}
	return r.appendRecoveryNumbers(buffer)
}

func (r nodeRecord) encode() []byte {
	return r.stopProof.appendTo(wire.AppendUvarints(nil, recordVersion,
		encodeBool(r.hasBootstrappedMetadata), encodeBool(r.hasBootstrappedShards), encodeBool(r.wasPossiblyOld)))
}

func newRecordDecoder(data []byte) (*wire.Decoder, error) {
	decoder := wire.NewDecoder(data)
	if version := decoder.ReadUvarint(); version != recordVersion {
		return nil, fmt.Errorf("expected record version %d, actual %d", recordVersion, version)
	}
	return &decoder, nil
}

func decodeReplicaRecord(data []byte) (replicaRecord, error) {
	decoder, err := newRecordDecoder(data)
	if err != nil {
		return replicaRecord{}, err
	}
	record := replicaRecord{
		id:                    ReplicaID(decoder.ReadUvarint()),
		isRemoved:             readBool(decoder),
		isDiverged:            readBool(decoder),
		hasBegunRestore:       readBool(decoder),
		proof:                 proofState(decoder.ReadUvarint()),
		requiredEntry:         readEntryID(decoder),
		configuration:         readConfiguration(decoder),
		pendingConfigurations: readConfigurations(decoder),
	}
	if decoder.Len() > 0 {
		record.recoveryNumbers = readRecoveryNumbers(decoder)
	}
	return record, decoder.Err()
}

// decodeNodeRecord returns the zero record for empty data.
func decodeNodeRecord(data []byte) (nodeRecord, error) {
	if len(data) == 0 {
		return nodeRecord{}, nil
	}
	decoder, err := newRecordDecoder(data)
	if err != nil {
		return nodeRecord{}, err
	}
	record := nodeRecord{readBool(decoder), readBool(decoder), readBool(decoder), readStopProof(decoder)}
	return record, decoder.Err()
}

func (r nodeRecord) hasBootstrapped(group GroupID) bool {
	if group == MetadataGroup {
		return r.hasBootstrappedMetadata
	}
	return r.hasBootstrappedShards
}
