package check

import (
	"crypto/sha256"
	"encoding/binary"
)

// The constants of docs/tree-format.md.
const (
	boundaryWindow = 7
	maxNodeEntries = 64
)

type treeEntry struct {
	key      string
	hash     Hash
	priority uint32
}

func hashValue(value []byte) Hash {
	hasher := sha256.New()
	hasher.Write([]byte{0})
	hasher.Write(value)
	return Hash(hasher.Sum(nil))
}

func newTreeEntry(level byte, key string, hash Hash) treeEntry {
	digest := sha256.Sum256(append([]byte{2, level}, key...))
	return treeEntry{key, hash, binary.BigEndian.Uint32(digest[:])}
}

func hashNode(level byte, entries []treeEntry) Hash {
	buffer := append(make([]byte, 0, 4096), 3)
	for _, entry := range entries {
		buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(entry.key))), entry.key...)
	}
	keysHash := sha256.Sum256(buffer)
	buffer = append(append(buffer[:0], 1, level, byte(len(entries))), keysHash[:]...)
	for _, entry := range entries {
		buffer = append(buffer, entry.hash[:]...)
	}
	return sha256.Sum256(buffer)
}

func isLocalMinimum(entries []treeEntry, start, index int) bool {
	if index-start < boundaryWindow || index+boundaryWindow >= len(entries) {
		return false
	}
	for other := index - boundaryWindow; other <= index+boundaryWindow; other++ {
		if other != index && entries[other].priority <= entries[index].priority {
			return false
		}
	}
	return true
}

// computeRoot builds the whole tree from the level-0 entries, which are in key order.
func computeRoot(entries []treeEntry) Hash {
	if len(entries) == 0 {
		return hashNode(0, nil)
	}
	for level := byte(0); ; level++ {
		var parents []treeEntry
		start := 0
		for index := range entries {
			if isLocalMinimum(entries, start, index) || index-start == maxNodeEntries-1 || index == len(entries)-1 {
				parents = append(parents, newTreeEntry(level+1, entries[index].key, hashNode(level, entries[start:index+1])))
				start = index + 1
			}
		}
		if len(parents) == 1 {
			return parents[0].hash
		}
		entries = parents
	}
}
