package history

import (
	"bytes"
	"hash/maphash"
	"slices"
)

var keySeed = maphash.MakeSeed()

// keyTable assigns consecutive indexes to distinct keys. It copies the keys, holds no pointer per
// key and reuses its memory after reset. The zero value is ready for use.
type keyTable struct {
	slots []int32 // open addressing; a key's index + 1, or 0 if free
	ends  []int
	keys  []byte
	order []int32
}

func (t *keyTable) getCount() int { return len(t.ends) }

func (t *keyTable) getKey(index int32) []byte {
	if index == 0 {
		return t.keys[:t.ends[0]]
	}
	return t.keys[t.ends[index-1]:t.ends[index]]
}

// findSlot returns the slot that holds key, or the free slot in which it belongs.
func (t *keyTable) findSlot(key []byte) *int32 {
	mask := uint64(len(t.slots) - 1)
	for position := maphash.Bytes(keySeed, key); ; position++ {
		if slot := &t.slots[position&mask]; *slot == 0 || bytes.Equal(t.getKey(*slot-1), key) {
			return slot
		}
	}
}

func (t *keyTable) findIndex(key []byte) (index int32, found bool) {
	if len(t.ends) == 0 {
		return 0, false
	}
	index = *t.findSlot(key) - 1
	return index, index >= 0
}

func (t *keyTable) insert(key []byte) (index int32, isNew bool) {
	if 2*len(t.ends) >= len(t.slots) {
		t.slots = make([]int32, max(4*len(t.slots), 16))
		for index := range int32(len(t.ends)) {
			*t.findSlot(t.getKey(index)) = index + 1
		}
	}
	slot := t.findSlot(key)
	if isNew = *slot == 0; isNew {
		t.keys = append(t.keys, key...)
		t.ends = append(t.ends, len(t.keys))
		*slot = int32(len(t.ends))
	}
	return *slot - 1, isNew
}

// sortIndexes returns the indexes in key order. The result is valid until the next call.
func (t *keyTable) sortIndexes() []int32 {
	t.order = t.order[:0]
	for index := range int32(len(t.ends)) {
		t.order = append(t.order, index)
	}
	slices.SortFunc(t.order, func(a, b int32) int { return bytes.Compare(t.getKey(a), t.getKey(b)) })
	return t.order
}

func (t *keyTable) reset() {
	clear(t.slots)
	t.ends, t.keys = t.ends[:0], t.keys[:0]
}
