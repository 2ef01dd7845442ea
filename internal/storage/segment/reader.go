package segment

const (
	readerSlotBits  = 7
	readerSlotCount = 1 << readerSlotBits
)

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

	slots         [readerSlotCount]readerSlot
	retained      map[uint64]*retainedChunk // nil before RetainBlocks
	retainedBytes int
	// lastShared is the last block from Shared, and lastSharedID its identity.
	lastShared   *Block
	lastSharedID blockID
}

// blockID has no file if it names no block.
type blockID struct {
	file   *File
	number uint64
}

type readerSlot struct {
	blockID
	block  Block
	stored *[maxStoredBlockBytes]byte
}

// Reset empties the cache and keeps its memory.
func (r *Reader) Reset() {
	r.releaseRetainedChunks()
	r.Shared, r.lastShared, r.lastSharedID = nil, nil, blockID{}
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
	return r.Locate(file, address).Read(destination)
}

// Prefetch has the kernel start to read byteCount bytes from address in file, unless Shared has the first.
func (r *Reader) Prefetch(file *File, address uint64, byteCount int) {
	first, last := address/BlockBytes, (address+uint64(byteCount)-1)/BlockBytes
	if r.Shared == nil || !r.Shared.HasBlock(file, first) {
		file.prefetchBlocks(first, int(last-first)+1)
	}
}

func (r *Reader) loadBlock(slot *readerSlot, id blockID) error {
	slot.file = nil
	if slot.stored == nil {
		slot.stored = new([maxStoredBlockBytes]byte)
	}
	stored, err := id.file.readStoredBlock(id.number, slot.stored, r.PrefetchReadCount)
	if err != nil {
		return err
	}
	r.BytesRead += len(stored)
	if err := slot.block.loadFull(id.file, id.number, stored); err != nil {
		return err
	}
	slot.blockID = id
	return nil
}

func (r *Reader) getBlock(file *File, number uint64) (*Block, error) {
	if r.retained != nil {
		if block := r.getRetainedBlock(file, number); block != nil {
			return block, nil
		}
	}
	id, slot := blockID{file, number}, &r.slots[number*0x9e3779b97f4a7c15>>(64-readerSlotBits)]
	switch id {
	case slot.blockID:
		return &slot.block, nil
	case r.lastSharedID:
		return r.lastShared, nil
	}
	var isRepeated bool
	if r.Shared != nil {
		var block *Block
		if block, isRepeated = r.Shared.GetBlock(file, number); block != nil {
			r.lastShared, r.lastSharedID = block, id
			return block, nil
		}
	}
	if err := r.loadBlock(slot, id); err != nil {
		return nil, err
	}
	// The first use of a block shares nothing, which spares a single reader the fresh memory.
	if isRepeated {
		r.Shared.SetBlock(file, number, slot.block.clone())
	}
	return &slot.block, nil
}
