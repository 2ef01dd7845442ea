// Package arena allocates blocks of memory that refer to each other by 32-bit handles.
//
// The blocks lie in slabs of the Go heap that contain no pointers. The garbage collector therefore marks one object per
// slab and scans none, while the memory limit, huge pages and the race detector apply as to any other memory. Dropping an
// Arena frees it. A stale pointer into a slab reads wrong bytes, but never unmapped ones.
package arena

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// unitBytes is the alignment of a block: one cache line.
	unitBytes = 64
	// A handle is the index of a slab above offsetBits for an offset in units.
	offsetBits   = 12
	maxSlabCount = 1 << (32 - offsetBits)
	// A new slab adds 1/slabGrowthDivisor to the arena, within these bounds.
	minSlabBytes, maxSlabBytes, slabGrowthDivisor = 512, unitBytes << offsetBits, 16
	// A block of more than maxSharedBytes has a slab of its own.
	maxSharedBytes = maxSlabBytes / 4

	// MaxBytes is the largest UsedBytes for which the handles suffice, whatever the sizes of the blocks.
	MaxBytes int64 = maxSlabCount * maxSharedBytes / 2

	// The size classes are one unit apart up to exactClassCount units. Beyond it, each doubling has 1 << classStepBits.
	exactClassCount, classStepBits = 32, 4
	classCount                     = 128
	// maxClassExcess is the number of classes by which a reused block may be too large. Without it the
	// free lists of a small arena hold a third of its memory.
	maxClassExcess = 3

	maxPrefetchBytes = 2 << 10

	// An arena is fragmented if its free blocks exceed minFragmentedBytes plus 1/fragmentationDivisor of its used ones.
	minFragmentedBytes, fragmentationDivisor = 8 << 10, 8
	// One compaction moves minMovedBytes plus 1/movedDivisor of the used bytes.
	minMovedBytes, movedDivisor = 2 << 20, 16
)

// Block is the handle of an allocation. The zero Block is none.
type Block uint32

func (b Block) getSlabIndex() int { return int(b >> offsetBits) }

type slabUsage struct {
	sizeBytes, usedBytes int32
	// isRetired means that the slab takes no more blocks, and is released with its last one.
	isRetired bool
}

// Arena is not safe for concurrent use, except for GetPointer. The zero value is empty.
type Arena struct {
	// slabs and usages are parallel. Index 0 and those in freeSlabIndexes have no slab.
	slabs           []unsafe.Pointer
	usages          []slabUsage
	freeSlabIndexes []int32
	// freeLists has the first free block of each class. A free block starts with the handle of the next one.
	freeLists *[classCount]Block
	// tail is the start of the tailBytes of the newest shared slab that have never been allocated.
	tail                     Block
	tailBytes                int
	usedBytes, reservedBytes int
}

// GetPointer returns the address of block.
func (a *Arena) GetPointer(block Block) unsafe.Pointer {
	return unsafe.Add(a.slabs[block>>offsetBits], block%(1<<offsetBits)*unitBytes)
}

// UsedBytes returns the capacity of the allocated blocks.
func (a *Arena) UsedBytes() int { return a.usedBytes }

// ReservedBytes returns the size of the slabs.
func (a *Arena) ReservedBytes() int { return a.reservedBytes }

// findClass returns the smallest class that holds byteCount bytes, which is at least 1.
func findClass(byteCount int) int {
	lastUnit := uint(byteCount-1) / unitBytes
	if lastUnit < exactClassCount {
		return int(lastUnit)
	}
	shift := bits.Len(lastUnit) - 1 - classStepBits
	return shift<<classStepBits + int(lastUnit>>shift)
}

func getClassBytes(class int) int {
	if class < exactClassCount {
		return (class + 1) * unitBytes
	}
	return (class%(1<<classStepBits) + 1<<classStepBits + 1) << (class>>classStepBits - 1) * unitBytes
}

// Allocate returns a block with arbitrary contents, and its capacity of at least byteCount bytes.
func (a *Arena) Allocate(byteCount int) (block Block, capacity int) {
	if byteCount <= maxSharedBytes {
		class := findClass(byteCount)
		return a.allocateShared(class, class+min(class/4, maxClassExcess))
	}
	block = a.addSlab(byteCount)
	a.usages[block.getSlabIndex()].isRetired = true
	a.countBlock(block, byteCount)
	return block, byteCount
}

func (a *Arena) allocateShared(minClass, maxClass int) (block Block, capacity int) {
	block, capacity = a.takeBlock(minClass, maxClass)
	a.countBlock(block, capacity)
	return block, capacity
}

// countBlock takes a negative byteCount for a freed block.
func (a *Arena) countBlock(block Block, byteCount int) {
	a.usages[block.getSlabIndex()].usedBytes += int32(byteCount)
	a.usedBytes += byteCount
}

func (a *Arena) takeBlock(minClass, maxClass int) (block Block, capacity int) {
	if a.freeLists != nil {
		for class := minClass; class <= maxClass; class++ {
			if block = a.freeLists[class]; block != 0 {
				// The caller is about to fill the block. Its cache misses overlap with that of the link.
				prefetch.ReadSlice(unsafe.Slice((*byte)(a.GetPointer(block)), min(getClassBytes(class), maxPrefetchBytes)))
				a.freeLists[class] = *(*Block)(a.GetPointer(block))
				return block, getClassBytes(class)
			}
		}
	}
	if capacity = getClassBytes(minClass); capacity > a.tailBytes {
		// The allocator aligns a power of two.
		a.tailBytes = 1 << bits.Len(uint(min(max(a.reservedBytes/slabGrowthDivisor, a.getMinSlabBytes(capacity)), maxSlabBytes)-1))
		a.tail = a.addSlab(a.tailBytes)
	}
	block = a.tail
	a.tail, a.tailBytes = a.tail+Block(capacity/unitBytes), a.tailBytes-capacity
	return block, capacity
}

// getMinSlabBytes bounds the part of a slab that is too small for another block, unless the arena is tiny.
func (a *Arena) getMinSlabBytes(capacity int) int {
	return max(minSlabBytes, capacity, min(slabGrowthDivisor*capacity, a.usedBytes/2))
}

func (a *Arena) addSlab(byteCount int) Block {
	if len(a.freeSlabIndexes) == 0 {
		if len(a.slabs) == 0 {
			a.slabs, a.usages = make([]unsafe.Pointer, 1), make([]slabUsage, 1)
		}
		if len(a.slabs) == maxSlabCount {
			panic(fmt.Sprintf("arena: %d bytes in %d slabs exceed the limit of %d bytes", a.usedBytes, len(a.slabs), MaxBytes))
		}
		a.freeSlabIndexes = append(a.freeSlabIndexes, int32(len(a.slabs)))
		a.slabs, a.usages = append(a.slabs, nil), append(a.usages, slabUsage{})
	}
	last := len(a.freeSlabIndexes) - 1
	index := a.freeSlabIndexes[last]
	a.freeSlabIndexes = a.freeSlabIndexes[:last]
	a.slabs[index], a.usages[index] = unsafe.Pointer(unsafe.SliceData(make([]uint64, (byteCount+7)/8))), slabUsage{sizeBytes: int32(byteCount)}
	a.reservedBytes += byteCount
	return Block(index) << offsetBits
}

// Free releases a result of Allocate, and may overwrite it.
func (a *Arena) Free(block Block, capacity int) {
	if invariants.Enabled {
		invariants.OverwriteBytes(unsafe.Slice((*byte)(a.GetPointer(block)), capacity))
	}
	if a.countBlock(block, -capacity); a.usages[block.getSlabIndex()].isRetired {
		a.releaseSlabIfUnused(block.getSlabIndex())
		return
	}
	if a.freeLists == nil {
		a.freeLists = new([classCount]Block)
	}
	first := &a.freeLists[findClass(capacity)]
	*(*Block)(a.GetPointer(block)), *first = *first, block
}

func (a *Arena) releaseSlabIfUnused(index int) {
	if usage := &a.usages[index]; usage.usedBytes == 0 {
		a.reservedBytes -= int(usage.sizeBytes)
		a.slabs[index], *usage, a.freeSlabIndexes = nil, slabUsage{}, append(a.freeSlabIndexes, int32(index))
	}
}

// IsFragmented reports whether a compaction is due, if expectedBytes of the free blocks will soon be reused.
func (a *Arena) IsFragmented(expectedBytes int) bool {
	return a.reservedBytes-a.tailBytes-a.usedBytes-expectedBytes > minFragmentedBytes+a.usedBytes/fragmentationDivisor
}

// RetireSparseSlabs starts a compaction, which takes a bounded part of the arena. The caller then moves each block for
// which MustMove is true, and so releases the retired slabs.
func (a *Arena) RetireSparseSlabs() {
	getUsedShare := func(index int) float64 {
		usedBytes := int(a.usages[index].usedBytes)
		if a.tailBytes > 0 && index == a.tail.getSlabIndex() && usedBytes > 0 {
			usedBytes += a.tailBytes
		}
		return float64(usedBytes) / float64(a.usages[index].sizeBytes)
	}
	var indexes []int
	for index, usage := range a.usages {
		if usage.sizeBytes > 0 && !usage.isRetired && getUsedShare(index) < 1-0.5/fragmentationDivisor {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(first, second int) int { return cmp.Compare(getUsedShare(first), getUsedShare(second)) })
	for count, movedBytes := 0, 0; count < len(indexes); count++ {
		if movedBytes > minMovedBytes+a.usedBytes/movedDivisor {
			indexes = indexes[:count]
			break
		}
		a.usages[indexes[count]].isRetired = true
		movedBytes += int(a.usages[indexes[count]].usedBytes)
	}
	if a.tailBytes > 0 && a.usages[a.tail.getSlabIndex()].isRetired {
		a.tailBytes = 0
	}
	a.removeRetiredFreeBlocks()
	for _, index := range indexes {
		a.releaseSlabIfUnused(index)
	}
}

func (a *Arena) removeRetiredFreeBlocks() {
	if a.freeLists == nil {
		return
	}
	for class := range a.freeLists {
		for link := &a.freeLists[class]; *link != 0; {
			if next := (*Block)(a.GetPointer(*link)); a.usages[link.getSlabIndex()].isRetired {
				*link = *next
			} else {
				link = next
			}
		}
	}
}

// MustMove reports whether block shares a retired slab. It does not read the block.
func (a *Arena) MustMove(block Block) bool {
	usage := &a.usages[block.getSlabIndex()]
	return usage.isRetired && usage.usedBytes < usage.sizeBytes
}

// Move frees block, for which MustMove is true, and returns a copy with the same capacity.
func (a *Arena) Move(block Block, capacity int) Block {
	moved, _ := a.allocateShared(findClass(capacity), findClass(capacity))
	copy(unsafe.Slice((*byte)(a.GetPointer(moved)), capacity), unsafe.Slice((*byte)(a.GetPointer(block)), capacity))
	a.Free(block, capacity)
	return moved
}
