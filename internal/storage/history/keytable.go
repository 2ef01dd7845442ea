package history

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	minKeySlots = 256
	// maxInsertionSortKeys is the longest run that is sorted by comparing whole keys.
	maxInsertionSortKeys  = 4
	maxInsertionSortWords = 48
)

var keySeed = maphash.MakeSeed()

// keyTable assigns consecutive indexes to distinct keys. It copies the keys, holds no pointer per
// key and reuses its memory after reset. The zero value is ready for use.
type keyTable struct {
	slots   []keySlot // open addressing
	ends    []int
	keys    []byte
	order   []int32
	sorter  []uint64 // for each key, some of its bytes above its index
	scratch []uint64
}

type keySlot struct {
	hash   uint32
	number int32 // the key's index + 1, or 0 if the slot is free
}

func (t *keyTable) getCount() int { return len(t.ends) }

func (t *keyTable) getKey(index int32) []byte {
	if index == 0 {
		return t.keys[:t.ends[0]]
	}
	return t.keys[t.ends[index-1]:t.ends[index]]
}

func hashKey(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

// findSlot returns the slot that holds key, or the free slot in which it belongs.
func (t *keyTable) findSlot(key []byte, hash uint32) *keySlot {
	mask := uint32(len(t.slots) - 1)
	for position := hash; ; position++ {
		slot := &t.slots[position&mask]
		if slot.number == 0 || slot.hash == hash && bytes.Equal(t.getKey(slot.number-1), key) {
			return slot
		}
	}
}

// prefetchSlot requires a table that has been reserved.
func (t *keyTable) prefetchSlot(hash uint32) { prefetch.Read(&t.slots[hash&uint32(len(t.slots)-1)]) }

func (t *keyTable) findIndex(key []byte) (index int32, found bool) {
	if len(t.ends) == 0 {
		return 0, false
	}
	slot := t.findSlot(key, hashKey(key))
	return slot.number - 1, slot.number > 0
}

// reserve makes the table large enough for keyCount keys.
func (t *keyTable) reserve(keyCount int) {
	if 2*keyCount > len(t.slots) {
		t.fillSlots(max(2<<bits.Len(uint(keyCount)), minKeySlots))
	}
}

func (t *keyTable) fillSlots(slotCount int) {
	t.slots = slices.Grow(t.slots[:0], slotCount)[:slotCount]
	clear(t.slots)
	for index := range int32(len(t.ends)) {
		key := t.getKey(index)
		hash := hashKey(key)
		*t.findSlot(key, hash) = keySlot{hash, index + 1}
	}
}

// truncate removes the keys from index keyCount on.
func (t *keyTable) truncate(keyCount int) {
	t.ends, t.keys = t.ends[:keyCount], t.keys[:0]
	if keyCount > 0 {
		t.keys = t.keys[:t.ends[keyCount-1]]
	}
	t.fillSlots(len(t.slots))
}

func (t *keyTable) insert(key []byte) (index int32, isNew bool) {
	t.reserve(len(t.ends) + 1)
	return t.insertHashed(key, hashKey(key))
}

// insertHashed requires that the table has been reserved for key.
func (t *keyTable) insertHashed(key []byte, hash uint32) (index int32, isNew bool) {
	slot := t.findSlot(key, hash)
	isNew = slot.number == 0
	if isNew {
		t.keys = append(t.keys, key...)
		t.ends = append(t.ends, len(t.keys))
		*slot = keySlot{hash, int32(len(t.ends))}
	}
	return slot.number - 1, isNew
}

// sortIndexes returns the indexes in key order. The result is valid until the next call.
func (t *keyTable) sortIndexes() []int32 { return t.sortIndexesByRank(nil) }

// sortIndexesByRank is sortIndexes, and reads only the keys whose ranks have equal high bytes. The result of
// getRank, unless it is nil, must never descend as the key ascends.
func (t *keyTable) sortIndexesByRank(getRank func(index int) uint64) []int32 {
	count := len(t.ends)
	t.order, t.sorter = slices.Grow(t.order[:0], count)[:count], slices.Grow(t.sorter[:0], count)[:count]
	indexMask := t.getIndexMask()
	for index := range t.sorter {
		if t.sorter[index] = uint64(index); getRank != nil {
			t.sorter[index] |= getRank(index) &^ indexMask
		}
	}
	t.sortByWords(t.order, t.sorter, 0)
	return t.order
}

// getIndexMask returns the whole bytes of an element of sorter that hold its index.
func (t *keyTable) getIndexMask() uint64 { return 1<<((bits.Len(uint(len(t.ends)))+7)&^7) - 1 }

// sortRun sorts keys that are equal up to offset, when padded with zeros. It sorts their next bytes as
// integers, which is faster than comparing keys, and then each run in which those are equal.
func (t *keyTable) sortRun(order []int32, sorter []uint64, offset int) {
	indexMask, maxLength := t.getIndexMask(), 0
	if len(order) > maxInsertionSortKeys {
		for position, index := range order {
			key := t.getKey(index)
			sorter[position], maxLength = readPaddedWord(key, offset)&^indexMask|uint64(index), max(maxLength, len(key))
		}
	}
	if maxLength <= offset {
		slices.SortFunc(order, func(a, b int32) int { return bytes.Compare(t.getKey(a), t.getKey(b)) })
		return
	}
	t.sortByWords(order, sorter, offset+bits.LeadingZeros64(indexMask)/8)
}

// sortByWords sets order from sorter, and sorts the keys with equal words from nextOffset on.
func (t *keyTable) sortByWords(order []int32, sorter []uint64, nextOffset int) {
	indexMask := t.getIndexMask()
	t.scratch = slices.Grow(t.scratch[:0], len(sorter))[:len(sorter)]
	sortWords(sorter, t.scratch, ^indexMask)
	for start, end := 0, 0; start < len(order); start = end {
		for ; end < len(order) && sorter[end]^sorter[start] <= indexMask; end++ {
			order[end] = int32(sorter[end] & indexMask)
		}
		if end-start > 1 {
			t.sortRun(order[start:end], sorter[start:end], nextOffset)
		}
	}
}

// sortWords sorts words by the bits of mask. It distributes them by the 8 bits from the highest in which they differ,
// and sorts the small parts by insertion. scratch is at least as long as words.
func sortWords(words, scratch []uint64, mask uint64) {
	if len(words) <= maxInsertionSortWords {
		for index := 1; index < len(words); index++ {
			word, position := words[index], index
			for ; position > 0 && words[position-1] > word; position-- {
				words[position] = words[position-1]
			}
			words[position] = word
		}
		return
	}
	var differentBits uint64
	for _, word := range words {
		differentBits |= word ^ words[0]
	}
	if differentBits&mask == 0 {
		return
	}
	shift := max(bits.Len64(differentBits)-8, 0) & 63
	var ends [256]int32
	for _, word := range words {
		ends[byte(word>>shift)]++
	}
	var start int32
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	for _, word := range words {
		scratch[ends[byte(word>>shift)]] = word
		ends[byte(word>>shift)]++
	}
	copy(words, scratch)
	start = 0
	for _, end := range &ends {
		if end-start > 1 {
			sortWords(words[start:end], scratch, mask)
		}
		start = end
	}
}

// readPaddedWord returns the 8 bytes of key at offset, padded with zeros, as an integer with the same order.
func readPaddedWord(key []byte, offset int) uint64 {
	if offset+8 <= len(key) {
		return binary.BigEndian.Uint64(key[offset:])
	}
	var padded [8]byte
	copy(padded[:], key[min(offset, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}

func (t *keyTable) reset() { t.slots, t.ends, t.keys = t.slots[:0], t.ends[:0], t.keys[:0] }
