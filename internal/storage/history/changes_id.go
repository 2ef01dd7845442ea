package history

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// ChangesID identifies the Changes of a page within one Environment. It is a cryptographic hash, because two pages
// with the same one are exchanged.
type ChangesID [sha256.Size]byte

// identifyChanges hashes everything that encodeChanges reads, with the address of each value in place of its bytes.
func (b *pageBuilder) identifyChanges() ChangesID {
	description, hasRunValues := binary.AppendUvarint(b.values.data[:0], b.reader.store.id), false
	description = strconv.AppendBool(description, b.mayBuildBundle())
	for index := range b.changes {
		selected := &b.changes[index]
		description = wire.AppendChangeHeader(description, selected.getKind(), selected.depth, selected.key)
		for _, value := range [...]*valueRef{&selected.after, &selected.before} {
			description = binary.AppendUvarint(description, uint64(value.size)<<16|uint64(value.runNumber)*uint64(min(value.size, 1)))
			if value.size > 0 {
				description, hasRunValues = binary.LittleEndian.AppendUint64(description, uint64(value.locator)), hasRunValues || value.runNumber != 0
			}
		}
	}
	// An address in a segment is permanent, and one in a run lasts until the next merge.
	mergeCount := 0
	if hasRunValues {
		mergeCount = b.reader.view.compactionCount
	}
	b.values.data = binary.LittleEndian.AppendUint64(description, uint64(mergeCount))
	defer b.values.clearValues()
	return sha256.Sum256(b.values.data)
}
