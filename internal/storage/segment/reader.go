package segment

import (
	"fmt"
	"sync"
)

const (
	readerSlotBits  = 7
	readerSlotCount = 1 << readerSlotBits

	maxRetainedBlocks = 48 << 20 / BlockBytes
)

// Reader reads byte ranges of Files through a small direct-mapped cache of decoded blocks. The zero
// value is ready for use, by one goroutine at a time.
type Reader struct {
	// BytesRead counts the stored bytes read from files since Reset.
	BytesRead int
	// PrefetchReadCount, unless 0, makes the kernel read the blocks around one that is read, once that many
	// reads have fallen among them. A prefetch suits reads that will cover most of an area, in any order, and
	// wastes disk bandwidth on isolated ones.
	PrefetchReadCount int

	slots    [readerSlotCount]readerSlot
	retained map[uint64]*[BlockBytes]byte // nil before RetainBlocks
	stored   [maxStoredBlockBytes]byte
}

type readerSlot struct {
	file   *File // nil if the slot is empty
	number uint64
	block  *[BlockBytes]byte
}

// Reset empties the cache and keeps its memory.
func (r *Reader) Reset() {
	for _, block := range r.retained {
		blockPool.Put(block)
	}
	r.retained = nil
	if r.BytesRead == 0 {
		return
	}
	r.BytesRead = 0
	for index := range r.slots {
		r.slots[index].file = nil
	}
}

// ReadAt fills destination from address in file.
func (r *Reader) ReadAt(file *File, address uint64, destination []byte) error {
	for len(destination) > 0 {
		block, err := r.getBlock(file, address/BlockBytes)
		if err != nil {
			return fmt.Errorf("read %s: %w", file.path, err)
		}
		count := copy(destination, block[address%BlockBytes:])
		address, destination = address+uint64(count), destination[count:]
	}
	return nil
}

func (r *Reader) loadBlock(slot *readerSlot, file *File, number uint64) error {
	slot.file = nil
	stored, err := file.readStoredBlock(number, &r.stored, r.PrefetchReadCount)
	if err != nil {
		return err
	}
	r.BytesRead += len(stored)
	if slot.block == nil {
		slot.block = blockPool.Get().(*[BlockBytes]byte)
	}
	block, err := decodeBlock(slot.block[:], number, stored)
	if err != nil {
		return err
	}
	if len(block) != BlockBytes {
		return fmt.Errorf("%w: block %#x: expected %d bytes, actual %d", ErrCorrupt, number, BlockBytes, len(block))
	}
	if &block[0] != &slot.block[0] {
		copy(slot.block[:], block)
	}
	slot.file, slot.number = file, number
	return nil
}

var blockPool = sync.Pool{New: func() any { return new([BlockBytes]byte) }}

// RetainBlocks makes the Reader keep up to maxRetainedBlocks blocks until Reset, for a caller that reads
// a part of some files in random order. The files must not share addresses.
func (r *Reader) RetainBlocks() { r.retained = map[uint64]*[BlockBytes]byte{} }

func (r *Reader) getBlock(file *File, number uint64) (*[BlockBytes]byte, error) {
	if block := r.retained[number]; block != nil {
		return block, nil
	}
	if r.retained != nil && len(r.retained) < maxRetainedBlocks {
		var slot readerSlot
		if err := r.loadBlock(&slot, file, number); err != nil {
			return nil, err
		}
		r.retained[number] = slot.block
		return slot.block, nil
	}
	slot := &r.slots[number*0x9e3779b97f4a7c15>>(64-readerSlotBits)]
	if slot.file == file && slot.number == number {
		return slot.block, nil
	}
	err := r.loadBlock(slot, file, number)
	return slot.block, err
}
