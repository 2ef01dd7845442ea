//go:build cluster

package rootdiffdriver

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

// stormModel knows every state of every shard. A key is its index, and a value is a version with padding.
type stormModel struct {
	seed maphash.Seed
	// slots has each key's index within its shard, and slotCounts the number of each shard's keys.
	slots      []int
	slotCounts []int

	mutex  sync.Mutex
	writes [][]acknowledgedWrite // By shard.
}

// acknowledgedWrite has version 0 if it is a delete. ordinal is the order of issue.
type acknowledgedWrite struct {
	generation       uint64
	keyIndex         int
	ordinal, version uint32
}

type shardCopy struct {
	cursor   string
	versions []uint32
	digest   uint64
}

type shardDigest struct {
	shard  uint32
	digest uint64
}

var valuePadding = strings.Repeat(" in transit", 20)

func formatKey(keyIndex int) []byte { return strconv.AppendInt(nil, int64(keyIndex), 10) }

func formatValue(version uint32) []byte {
	return append(strconv.AppendUint(nil, uint64(version), 10), valuePadding...)
}

func newStormModel(keyCount, shardCount int) *stormModel {
	m := &stormModel{seed: maphash.MakeSeed(), slotCounts: make([]int, shardCount), writes: make([][]acknowledgedWrite, shardCount)}
	for keyIndex := range keyCount {
		shard := keyspace.LocateKey(formatKey(keyIndex), uint32(shardCount))
		m.slots = append(m.slots, m.slotCounts[shard])
		m.slotCounts[shard]++
	}
	return m
}

func (m *stormModel) recordWrite(shard uint32, write acknowledgedWrite) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writes[shard] = append(m.writes[shard], write)
}

func (m *stormModel) setVersion(state *shardCopy, keyIndex int, version uint32) {
	hashRecord := func(version uint32) uint64 {
		var record [8]byte
		binary.LittleEndian.PutUint64(record[:], uint64(keyIndex)<<32|uint64(version))
		return maphash.Bytes(m.seed, record[:])
	}
	stored := &state.versions[m.slots[keyIndex]]
	state.digest, *stored = state.digest^hashRecord(*stored)^hashRecord(version), version
}

// applyChange takes an empty value for a delete.
func (m *stormModel) applyChange(state *shardCopy, key, value []byte) error {
	keyIndex, err := strconv.Atoi(string(key))
	if err != nil {
		return err
	}
	version, err := strconv.ParseUint(cmp.Or(strings.TrimSuffix(string(value), valuePadding), "0"), 10, 32)
	if err != nil {
		return err
	}
	if state.versions[m.slots[keyIndex]] == uint32(version) {
		return fmt.Errorf("key %d is reported as changed, but already has version %d", keyIndex, version)
	}
	m.setVersion(state, keyIndex, uint32(version))
	return nil
}

// replayShard returns the latest state of shard, and adds that of each generation to digests. No write may be pending.
func (m *stormModel) replayShard(shard uint32, digests map[shardDigest]bool) *shardCopy {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state, writes := &shardCopy{versions: make([]uint32, m.slotCounts[shard])}, m.writes[shard]
	slices.SortFunc(writes, func(a, b acknowledgedWrite) int { return cmp.Compare(a.ordinal, b.ordinal) })
	for index, write := range writes {
		m.setVersion(state, write.keyIndex, write.version)
		if index+1 == len(writes) || writes[index+1].generation != write.generation {
			digests[shardDigest{shard, state.digest}] = true
		}
	}
	return state
}
