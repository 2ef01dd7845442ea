package push

import (
	"bytes"
	"slices"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// prefixIndex finds the subscriptions whose prefixes match a key. It is immutable.
type prefixIndex struct {
	// version counts the rebuilds. The index has each open subscription whose indexVersion is not greater.
	version uint64
	// entries is sorted by prefix.
	entries []indexEntry
}

type indexEntry struct {
	prefix       []byte
	subscription *subscription
	// parent is the last earlier entry whose prefix is a prefix of this one's, or -1.
	parent int
}

// keyRange is the changes in [start, end), which have a prefix of subscription.
type keyRange struct {
	subscription *subscription
	start, end   int
}

// rebuild returns the next version, which has the prefixes of added and lacks those of closed subscriptions.
func (x *prefixIndex) rebuild(added []*subscription) *prefixIndex {
	var later []indexEntry
	for _, s := range added {
		for _, prefix := range s.prefixes {
			later = append(later, indexEntry{prefix: prefix, subscription: s})
		}
	}
	slices.SortFunc(later, func(a, b indexEntry) int { return bytes.Compare(a.prefix, b.prefix) })
	entries := make([]indexEntry, 0, len(x.entries)+len(later))
	for earlier := x.entries; len(earlier)+len(later) > 0; {
		source := &earlier
		if len(earlier) == 0 || len(later) > 0 && bytes.Compare(later[0].prefix, earlier[0].prefix) < 0 {
			source = &later
		}
		entry := (*source)[0]
		*source = (*source)[1:]
		if entry.subscription.isClosed.Load() {
			continue
		}
		for entry.parent = len(entries) - 1; entry.parent >= 0 && !bytes.HasPrefix(entry.prefix, entries[entry.parent].prefix); {
			entry.parent = entries[entry.parent].parent
		}
		entries = append(entries, entry)
	}
	return &prefixIndex{x.version + 1, entries}
}

// appendRanges appends the range of each entry that matches any of changes, which are in key order. The ranges of one
// subscription are in key order too.
//
// A prefix of a key is also one of the last entry that does not follow the key. So the candidates are that entry and its
// ancestors, and of those only the ones that follow the previous key can start a range.
func (x *prefixIndex) appendRanges(ranges []keyRange, changes []history.LiveChange) []keyRange {
	passedCount := 0
	for start := 0; start < len(changes) && passedCount < len(x.entries); start++ {
		key, remaining := changes[start].Key, x.entries[passedCount:]
		if bytes.Compare(remaining[0].prefix, key) > 0 {
			continue
		}
		count := sort.Search(len(remaining), func(index int) bool { return bytes.Compare(remaining[index].prefix, key) > 0 })
		// Each ancestor's range includes that of its child.
		for index, end := passedCount+count-1, start; index >= passedCount; index = x.entries[index].parent {
			entry := &x.entries[index]
			for end < len(changes) && bytes.HasPrefix(changes[end].Key, entry.prefix) {
				end++
			}
			if end > start {
				ranges = append(ranges, keyRange{entry.subscription, start, end})
			}
		}
		passedCount += count
	}
	return ranges
}
