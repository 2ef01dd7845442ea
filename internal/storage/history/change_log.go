package history

import (
	"unsafe"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxSharedChunkBytes is exceeded only by a chunk with a single change set.
const maxSharedChunkBytes = 64 << 10

// appendSet prefetches the memory of up to this many changes and bytes of keys.
const maxPrefetchedChanges, maxPrefetchedKeyBytes = 256, 8 << 10

// changeSet locates the diff from one root to the next.
type changeSet struct {
	from         wire.Root
	supersededMs uint64 // of from
	// The changes are the entries in [start, end) of one chunk.
	chunkIndex, start, end uint32
}

// changeLog holds the change sets of a memtable. It only grows by appending, so a copy is an immutable
// snapshot. A busy node holds 100,000 sets, so they share chunks and contain no pointers for the garbage
// collector to follow.
type changeLog struct {
	sets []changeSet
	// chunks extend to their capacity. tail is the used prefix of the last one.
	chunks   []changeList
	tail     changeList
	setBytes int64
}

func (l *changeLog) getChanges(ordinal int) changeList {
	set := &l.sets[ordinal]
	chunk := &l.chunks[set.chunkIndex]
	return changeList{entries: chunk.entries[set.start:set.end:set.end], keys: chunk.keys}
}

// appendSet adds the changes that appendChanges appends to its argument. Their number must not exceed
// maxEntryCount, nor their keys maxKeyBytes.
func (l *changeLog) appendSet(from wire.Root, supersededMs uint64, maxEntryCount, maxKeyBytes int, appendChanges func(*changeList)) {
	if len(l.chunks) == 0 || len(l.tail.entries)+maxEntryCount > cap(l.tail.entries) || len(l.tail.keys)+maxKeyBytes > cap(l.tail.keys) {
		l.appendChunk(maxEntryCount, maxKeyBytes)
	}
	start := len(l.tail.entries)
	prefetchSpare(l.tail.entries, min(maxEntryCount, maxPrefetchedChanges))
	prefetchSpare(l.tail.keys, min(maxKeyBytes, maxPrefetchedKeyBytes))
	appendChanges(&l.tail)
	l.sets = append(l.sets, changeSet{from, supersededMs, uint32(len(l.chunks) - 1), uint32(start), uint32(len(l.tail.entries))})
	l.setBytes += int64(unsafe.Sizeof(changeSet{}))
}

// appendChunk grows the log by up to half, and at least by one set of entryCount changes and keyBytes.
func (l *changeLog) appendChunk(entryCount, keyBytes int) {
	bytesPerSet := max(entryCount*int(unsafe.Sizeof(changeEntry{}))+keyBytes, 1)
	setCount := max(int(min(l.setBytes/2, maxSharedChunkBytes))/bytesPerSet, 1)
	chunk := changeList{entries: make([]changeEntry, setCount*entryCount), keys: make([]byte, setCount*keyBytes)}
	l.chunks, l.tail = append(l.chunks, chunk), changeList{entries: chunk.entries[:0], keys: chunk.keys[:0]}
	l.setBytes += chunk.getMemoryBytes()
}
