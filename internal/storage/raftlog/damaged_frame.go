package raftlog

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Most bytes of a frame are entry data, which is soon truncated. A frame with entries therefore ends with a structure
// checksum, which covers all its other bytes. Recovery accepts a damaged frame if that checksum holds and none of the
// frame's entries is live. The checksum is in an unused field of a record that repeats the node metadata, so earlier
// releases ignore it.

// positionRange is the log positions from start up to, but excluding, end.
type positionRange struct{ start, end int64 }

// computeStructureChecksum hashes encoded records without their entries' data, and then nodeMetadata.
// found is false if the records are malformed or include no entry.
func computeStructureChecksum(records, nodeMetadata []byte) (checksum uint64, found bool) {
	digest := xxhash.New()
	for len(records) > 0 {
		change, remainder, err := decodeRecord(records)
		if err != nil {
			return 0, false
		}
		byteCount := len(records) - len(remainder)
		if change.kind == kindEntry {
			byteCount, found = byteCount-len(change.data), true
		}
		_, _ = digest.Write(records[:byteCount])
		records = remainder
	}
	_, _ = digest.Write(nodeMetadata)
	return digest.Sum64(), found
}

// appendStructureChecksumLocked ends the pending frame of a sole copy. Any other node can rebuild its replicas.
func (log *Log) appendStructureChecksumLocked() {
	if !log.config.IsSoleCopy || len(log.pending.buffer) == 0 {
		return
	}
	if checksum, found := computeStructureChecksum(log.pending.buffer[frameHeaderBytes:], log.nodeMetadata); found {
		log.appendRecordLocked(&record{kind: kindNodeMetadata, extra: checksum, data: log.nodeMetadata})
	}
}

// hasIntactStructure reports whether all damage in payload is in the data of entries.
func hasIntactStructure(payload []byte) bool {
	for offset := 0; offset < len(payload); {
		change, remainder, err := decodeRecord(payload[offset:])
		if err != nil {
			return false
		}
		if len(remainder) == 0 && change.kind == kindNodeMetadata {
			checksum, found := computeStructureChecksum(payload[:offset], change.data)
			return found && checksum == change.extra
		}
		offset = len(payload) - len(remainder)
	}
	return false
}

// checkDamagedFrames fails if a damaged frame has a live entry, or is the last, which recovery would have to write again.
func (replay *recovery) checkDamagedFrames() error {
	for _, frame := range replay.damagedFrames {
		if frame.end == replay.log.pending.position {
			return fmt.Errorf("%w: the last frame is invalid, and was synced", ErrDamaged)
		}
		for _, group := range replay.log.groups {
			if count := countLocationsBefore(group.locations, frame.start); count < countLocationsBefore(group.locations, frame.end) {
				return fmt.Errorf("%w: group %d: entry %d is in an invalid frame", ErrDamaged, group.id, group.baseIndex+uint64(count)+1)
			}
		}
	}
	return nil
}

// releaseFilesWithDamagedFrames ends Open. If the scrub or the indexing met such a frame and failed the log, every
// start would accept the frame again.
func (log *Log) releaseFilesWithDamagedFrames() error {
	log.maintenanceMutex.Lock()
	defer log.maintenanceMutex.Unlock()
	for _, file := range slices.Backward(log.files) {
		if !file.isRetired {
			continue
		}
		if err := log.releaseDamagedFile(file); err != nil {
			return fmt.Errorf("%w: release file %d: %w", ErrDamaged, file.number, err)
		}
		log.config.Logger.Warn("released a log file with damage in truncated entries", "path", log.getPath(file.number, logSuffix))
		break
	}
	return nil
}
