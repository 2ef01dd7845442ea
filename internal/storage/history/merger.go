package history

import (
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/byteprefix"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// merger composes the sources of consecutive ranges of history: for each key, the first source that
// has it gives the state before, and the last one the state after.
//
// It is a tree of losers with offset-value coding. Each head has a code that says where its key first differs
// from a smaller one, the winner of its last match. Nearly every match is then a comparison of two integers.
// A binary heap compared keys ten times per entry, which was most of the merge of a day.
type merger struct {
	sources []source // oldest first
	heads   []change // by source index
	// ranks[0] is the smallest head, and ranks[i] the loser at node i. The leaf of source i is node len(sources) + i.
	ranks []rank
	// entriesRead counts the changes taken from the sources.
	entriesRead int
}

// rank is a key's code above the index of its source. Of two keys with codes relative to the same key, the one
// with the lower code is smaller. Of equal keys, the older source goes first.
type rank uint64

const (
	// equalCode is that of a key that equals the one that it is relative to.
	equalCode = 0
	// endCode is that of a source without a head.
	endCode = math.MaxUint32
	// Any other code is maxCodeOffset minus the offset of the first different byte, above that byte.
	maxCodeOffset = tree.MaxKeyBytes + 1
)

func (r rank) getCode() uint32 { return uint32(r >> 32) }
func (r rank) getIndex() int   { return int(uint32(r)) }

// makeRank takes the number of bytes that key shares with a key that is not greater.
func makeRank(index int, key []byte, sharedLength int) rank {
	if sharedLength == len(key) {
		return equalCode<<32 | rank(index)
	}
	return rank((maxCodeOffset-sharedLength)<<8|int(key[sharedLength]))<<32 | rank(index)
}

func (m *merger) seek(keyRange tree.Range) (err error) {
	if len(m.heads) < len(m.sources) {
		m.heads = make([]change, 2*len(m.sources))
	}
	m.ranks = slices.Grow(m.ranks[:0], len(m.sources))[:len(m.sources)]
	for _, source := range m.sources {
		source.seek(keyRange)
	}
	if len(m.sources) > 0 {
		m.ranks[0], err = m.fillSubtree(1)
	}
	return err
}

// fillSubtree reads the first heads below node, and returns their winner.
func (m *merger) fillSubtree(node int) (rank, error) {
	if node >= len(m.sources) {
		return m.readHead(node-len(m.sources), nil)
	}
	left, err := m.fillSubtree(2 * node)
	if err != nil {
		return 0, err
	}
	right, err := m.fillSubtree(2*node + 1)
	if err != nil {
		return 0, err
	}
	winner, loser := min(left, right), max(left, right)
	if isUndecided(left, right) {
		winner, loser = m.compareKeys(winner, loser)
	}
	m.ranks[node] = loser
	return winner, nil
}

// readHead advances a source, and returns its rank relative to its previous key.
func (m *merger) readHead(index int, previousKey []byte) (rank, error) {
	head := &m.heads[index]
	if found, err := m.sources[index].next(head); !found || err != nil {
		return endCode<<32 | rank(index), err
	}
	return makeRank(index, head.key, byteprefix.CountShared(head.key, previousKey)), nil
}

func isUndecided(first, second rank) bool {
	return first.getCode() == second.getCode() && first.getCode() != equalCode && first.getCode() != endCode
}

// compareKeys decides a match of equal codes, and makes the loser's code relative to the winner.
func (m *merger) compareKeys(older, newer rank) (winner, loser rank) {
	olderKey, newerKey := m.heads[older.getIndex()].key, m.heads[newer.getIndex()].key
	length := byteprefix.CountShared(olderKey, newerKey)
	if length == len(olderKey) || length < len(newerKey) && olderKey[length] < newerKey[length] {
		return older, makeRank(newer.getIndex(), newerKey, length)
	}
	return newer, makeRank(older.getIndex(), olderKey, length)
}

func (m *merger) hasNext() bool { return len(m.ranks) > 0 && m.ranks[0].getCode() != endCode }

// next returns the change of the smallest remaining key, which it appends to keys. It is a
// placeholder if no source changed that key.
func (m *merger) next(keys *[]byte) (change, error) {
	merged, start := m.heads[m.ranks[0].getIndex()], len(*keys)
	*keys = append(*keys, merged.key...)
	merged.key = (*keys)[start:]
	for {
		if hasSameKey, err := m.advanceFirstSource(merged.key); !hasSameKey {
			return merged, err
		}
		if head := &m.heads[m.ranks[0].getIndex()]; merged.isPlaceholder {
			merged.transition, merged.isPlaceholder = head.transition, head.isPlaceholder
		} else if !head.isPlaceholder {
			merged.after, merged.depth = head.after, head.depth
		}
	}
}

// advanceFirstSource replaces the smallest head, whose key is given, and reports whether the next smallest has that key too.
func (m *merger) advanceFirstSource(key []byte) (hasSameKey bool, err error) {
	ranks, index := m.ranks, m.ranks[0].getIndex()
	m.entriesRead++
	winner, err := m.readHead(index, key)
	if err != nil {
		return false, err
	}
	for node := (len(ranks) + index) >> 1; node > 0; node >>= 1 {
		loser := max(winner, ranks[node])
		winner = min(winner, ranks[node])
		if isUndecided(winner, loser) {
			winner, loser = m.compareKeys(winner, loser)
		}
		ranks[node] = loser
	}
	ranks[0] = winner
	return winner.getCode() == equalCode, nil
}
