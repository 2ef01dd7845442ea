package history

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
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

// findSlot returns the slot that holds key, or the free slot in which it belongs.
func (t *keyTable) findSlot(key []byte) (slot *keySlot, hash uint32) {
	mask, hash := uint32(len(t.slots)-1), uint32(maphash.Bytes(keySeed, key))
	for position := hash; ; position++ {
		slot = &t.slots[position&mask]
		if slot.number == 0 || slot.hash == hash && bytes.Equal(t.getKey(slot.number-1), key) {
			return slot, hash
		}
	}
}

func (t *keyTable) findIndex(key []byte) (index int32, found bool) {
	if len(t.ends) == 0 {
		return 0, false
	}
	slot, _ := t.findSlot(key)
	return slot.number - 1, slot.number > 0
}

// reserve makes the table large enough for keyCount keys.
func (t *keyTable) reserve(keyCount int) {
	if 2*keyCount <= len(t.slots) {
		return
	}
	slotCount := max(2<<bits.Len(uint(keyCount)), minKeySlots)
	t.slots = slices.Grow(t.slots[:0], slotCount)[:slotCount]
	clear(t.slots)
	for index := range int32(len(t.ends)) {
		slot, hash := t.findSlot(t.getKey(index))
		*slot = keySlot{hash, index + 1}
	}
}

func (t *keyTable) insert(key []byte) (index int32, isNew bool) {
	t.reserve(len(t.ends) + 1)
	slot, hash := t.findSlot(key)
	isNew = slot.number == 0
	if isNew {
		t.keys = append(t.keys, key...)
		t.ends = append(t.ends, len(t.keys))
		*slot = keySlot{hash, int32(len(t.ends))}
	}
	return slot.number - 1, isNew
}

// sortIndexes returns the indexes in key order. The result is valid until the next call.
func (t *keyTable) sortIndexes() []int32 {
	t.order, t.sorter = t.order[:0], slices.Grow(t.sorter[:0], len(t.ends))[:len(t.ends)]
	for index := range int32(len(t.ends)) {
		t.order = append(t.order, index)
	}
	t.sortRun(t.order, t.sorter, 0)
	return t.order
}

// sortRun sorts keys that are equal up to offset, when padded with zeros. It sorts their next bytes as
// integers, which is faster than comparing keys, and then each run in which those are equal.
func (t *keyTable) sortRun(order []int32, sorter []uint64, offset int) {
	indexBytes, maxLength := (bits.Len(uint(len(t.ends)))+7)/8, 0
	indexMask := uint64(1)<<(8*indexBytes) - 1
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
	t.scratch = slices.Grow(t.scratch[:0], len(sorter))[:len(sorter)]
	sortWords(sorter, t.scratch, ^indexMask)
	for start, end := 0, 0; start < len(order); start = end {
		for ; end < len(order) && sorter[end]^sorter[start] <= indexMask; end++ {
			order[end] = int32(sorter[end] & indexMask)
		}
		if end-start > 1 {
			t.sortRun(order[start:end], sorter[start:end], offset+8-indexBytes)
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
