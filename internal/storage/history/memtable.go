package history

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// maxUnmergedSets is the longest range of change sets that a diff reads one by one. Live diffs are
// shorter, and so never pay for merged blocks.
const maxUnmergedSets = 64

// mergedBlockSets lists the sizes of the aligned blocks of change sets that readers merge, largest first.
var mergedBlockSets = [...]int{256, 16}

// memtable is a segment in memory. It only grows by appending, so a copy is an immutable snapshot.
type memtable struct {
	boundary
	records        segment.Buffer // values, and the nodes of a checkpoint
	valueBytes     int            // the prefix of records that holds all values; set when sealed
	state          []byte         // set when sealed
	flushJitter    float64        // in [0.5, 1); spreads the flushes of a node's stores in time
	publishedBytes uint64         // the keys and new values of the changes
	changeLog
}

func (m *memtable) getMemoryBytes() int64 { return int64(m.records.Len()+len(m.state)) + m.setBytes }

// changeList is a sequence of changes in key order.
type changeList struct {
	entries []changeEntry
	keys    []byte
}

// changeEntry is a transition and the position of its key, packed into 40 bytes.
type changeEntry struct {
	before, after valueRef
	keyOffset     uint32
	keyLength     uint16
	depth         uint8
}

func (l *changeList) getMemoryBytes() int64 {
	return int64(cap(l.entries))*int64(unsafe.Sizeof(changeEntry{})) + int64(cap(l.keys))
}

func (l *changeList) appendChange(key []byte, t transition) {
	l.entries = append(l.entries, changeEntry{t.before, t.after, uint32(len(l.keys)), uint16(len(key)), t.depth})
	l.keys = append(l.keys, key...)
}

func (l *changeList) getKey(entry *changeEntry) []byte {
	return l.keys[entry.keyOffset:][:entry.keyLength]
}

// listSource yields the changes of a changeList.
type listSource struct {
	changeList // the unread entries
	end        []byte
}

func (l *listSource) seek(keyRange tree.Range) {
	l.end = keyRange.End
	if len(keyRange.Start) > 0 {
		l.entries = l.entries[sort.Search(len(l.entries), func(index int) bool {
			return bytes.Compare(l.getKey(&l.entries[index]), keyRange.Start) >= 0
		}):]
	}
}

func (l *listSource) next(current *change) (bool, error) {
	if len(l.entries) == 0 {
		return false, nil
	}
	entry := &l.entries[0]
	key := l.getKey(entry)
	if isPastEnd(key, l.end) {
		return false, nil
	}
	*current, l.entries = change{key: key, transition: transition{entry.before, entry.after, entry.depth}}, l.entries[1:]
	return true, nil
}

// appendSources appends the sources of the change sets with ordinals in [start, end).
func (m *memtable) appendSources(r *reader, sources []listSource, start, end int, useBlocks bool) []listSource {
	for ordinal := start; ordinal < end; {
		list, setCount := m.getChanges(ordinal), 1
		for _, blockSets := range mergedBlockSets {
			if useBlocks && ordinal%blockSets == 0 && ordinal+blockSets <= end {
				list, setCount = *m.getMergedBlock(r, ordinal, blockSets), blockSets
				break
			}
		}
		sources, ordinal = append(sources, listSource{changeList: list}), ordinal+setCount
	}
	return sources
}

// getMergedBlock returns the composition of setCount change sets, through the shared cache.
func (m *memtable) getMergedBlock(r *reader, ordinal, setCount int) *changeList {
	entry, _ := r.readCached(cacheKey{locator: makeLocator(m.Number, ordinal), mergedSetCount: setCount}, func() (cacheEntry, error) {
		return cacheEntry{merged: mergeSets(changeLog{sets: m.sets[ordinal:][:setCount], chunks: m.chunks})}, nil
	})
	return entry.merged
}

func mergeSets(log changeLog) *changeList {
	groups := groupByKey(log)
	defer groups.release()
	list := &changeList{entries: make([]changeEntry, 0, groups.keys.getCount()), keys: make([]byte, 0, len(groups.keys.keys))}
	for _, index := range groups.keys.sortIndexes() {
		group := &groups.groups[index]
		last := &groups.versions[group.last]
		list.appendChange(groups.keys.getKey(index), transition{group.before, last.value, last.depth})
	}
	return list
}

// keyGroups is a sequence of change sets, regrouped by key.
type keyGroups struct {
	keys     keyTable
	groups   []keyGroup // by key index
	versions []version
}

// keyGroup is one key's initial state and the ends of its linked list of versions.
type keyGroup struct {
	before      valueRef
	first, last int32
}

// version is a key's state after the change set with the given ordinal.
type version struct {
	value   valueRef
	ordinal uint32
	next    int32
	depth   uint8
}

// maxPooledVersions bounds the keyGroups that are reused.
const maxPooledVersions = 32 << 10

var keyGroupsPool = sync.Pool{New: func() any { return new(keyGroups) }}

func (g *keyGroups) release() {
	if len(g.versions) <= maxPooledVersions {
		g.keys.reset()
		keyGroupsPool.Put(g)
	}
}

// groupByKey returns a result that the caller should release.
func groupByKey(log changeLog) *keyGroups {
	entryCount := 0
	for _, set := range log.sets {
		entryCount += int(set.end - set.start)
	}
	result := keyGroupsPool.Get().(*keyGroups)
	result.versions, result.groups = slices.Grow(result.versions[:0], entryCount), slices.Grow(result.groups[:0], entryCount)
	result.keys.reserve(entryCount)
	for ordinal := range log.sets {
		set := log.getChanges(ordinal)
		for entryIndex := range set.entries {
			entry, versionIndex := &set.entries[entryIndex], int32(len(result.versions))
			result.versions = append(result.versions, version{value: entry.after, ordinal: uint32(ordinal), depth: entry.depth})
			if index, isNew := result.keys.insert(set.getKey(entry)); isNew {
				result.groups = append(result.groups, keyGroup{entry.before, versionIndex, versionIndex})
			} else {
				group := &result.groups[index]
				result.versions[group.last].next, group.last = versionIndex, versionIndex
			}
		}
	}
	return result
}
