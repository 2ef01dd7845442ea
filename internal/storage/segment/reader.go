package segment

import "fmt"

const (
	readerSlotBits  = 7
	readerSlotCount = 1 << readerSlotBits
)

// Block is a decoded block.
type Block = [BlockBytes]byte

// BlockCache holds immutable blocks. It is safe for concurrent use.
type BlockCache interface {
	// GetBlock returns nil if the block is absent. isRepeated is true if another call has asked for it recently.
	GetBlock(file *File, number uint64) (block *Block, isRepeated bool)
	HasBlock(file *File, number uint64) bool
	SetBlock(file *File, number uint64, block *Block)
}

// Reader reads byte ranges of Files through a small direct-mapped cache of decoded blocks. The zero
// value is ready for use, by one goroutine at a time.
type Reader struct {
	// BytesRead counts the stored bytes read from files since Reset.
	BytesRead int
	// PrefetchReadCount, unless 0, makes the kernel read the blocks around one that is read, once that many
	// reads have fallen among them. A prefetch suits reads that will cover most of an area, in any order, and
	// wastes disk bandwidth on isolated ones.
	PrefetchReadCount int
	// Shared, unless nil, supplies the blocks of other Readers, and receives those that a second Reader decodes.
	Shared BlockCache

	slots       [readerSlotCount]readerSlot
	retained    map[uint64]retainedChunk // nil before RetainBlocks
	storedChunk []byte
	// lastShared is the last block from Shared.
	lastShared readerSlot
	stored     [maxStoredBlockBytes]byte
}

type readerSlot struct {
	file   *File // nil if the slot is empty
	number uint64
	block  *Block
}

// Reset empties the cache and keeps its memory.
func (r *Reader) Reset() {
	r.releaseRetainedChunks()
	r.Shared, r.lastShared = nil, readerSlot{}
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

// Prefetch has the kernel start to read byteCount bytes from address in file, unless Shared has the first.
func (r *Reader) Prefetch(file *File, address uint64, byteCount int) {
	first, last := address/BlockBytes, (address+uint64(byteCount)-1)/BlockBytes
	if r.Shared == nil || !r.Shared.HasBlock(file, first) {
		file.prefetchBlocks(first, int(last-first)+1)
	}
}

func (r *Reader) loadBlock(slot *readerSlot, file *File, number uint64) error {
	slot.file = nil
	stored, err := file.readStoredBlock(number, &r.stored, r.PrefetchReadCount)
	if err != nil {
		return err
	}
	r.BytesRead += len(stored)
	if slot.block == nil {
		slot.block = new(Block)
	}
	if err := decodeFullBlock(slot.block, number, stored); err != nil {
		return err
	}
	slot.file, slot.number = file, number
	return nil
}

func (r *Reader) getBlock(file *File, number uint64) (*Block, error) {
	if r.retained != nil {
		if block := r.getRetainedBlock(file, number); block != nil {
			return block, nil
		}
	}
	slot := &r.slots[number*0x9e3779b97f4a7c15>>(64-readerSlotBits)]
	if slot.file == file && slot.number == number {
		return slot.block, nil
	}
	if r.Shared != nil {
		if block, err := r.getSharedBlock(file, number); block != nil || err != nil {
			return block, err
		}
	}
	err := r.loadBlock(slot, file, number)
	return slot.block, err
}

// getSharedBlock returns nil for the first use of a block, which spares a single reader the fresh memory.
func (r *Reader) getSharedBlock(file *File, number uint64) (*Block, error) {
	slot := &r.lastShared
	if slot.file == file && slot.number == number {
		return slot.block, nil
	}
	block, isRepeated := r.Shared.GetBlock(file, number)
	if !isRepeated {
		return nil, nil
	}
	*slot = readerSlot{file, number, block}
	if block == nil {
		if err := r.loadBlock(slot, file, number); err != nil {
			return nil, err
		}
		r.Shared.SetBlock(file, number, slot.block)
	}
	return slot.block, nil
}
