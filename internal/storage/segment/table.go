package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"
	"unsafe"
)

// blockTable maps block numbers to file offsets. An index is a block's position in the file.
type blockTable struct {
	// byIndex and byNumber hold the same extents in two orders.
	byIndex, byNumber []blockExtent
	// offsets has the low 32 bits of each block's offset, and of the end of the last block.
	// carryIndexes lists the indexes at which the high bits increase.
	offsets      []uint32
	carryIndexes []int
	// prefetchedAt has, in a file of streams, the Unix time of the last prefetch of each extent of byNumber.
	prefetchedAt []atomic.Int64
}

// blockExtent is a sequence of adjacent blocks with consecutive numbers, of up to about extentBytes.
type blockExtent struct {
	firstNumber       uint64
	firstIndex, count int32
}

// decodeBlockTable decodes pairs of (number delta, stored length), which must cover blockAreaBytes.
// A delta is modulo 2^64.
func decodeBlockTable(data []byte, blockAreaBytes int64) (blockTable, error) {
	table := blockTable{offsets: make([]uint32, 1, len(data)/3+2)}
	var number uint64
	var offset, extentOffset int64
	for len(data) > 0 {
		delta, deltaBytes := binary.Uvarint(data)
		if deltaBytes <= 0 {
			return table, fmt.Errorf("%w: invalid block number after %#x", ErrCorrupt, number)
		}
		length, lengthBytes := binary.Uvarint(data[deltaBytes:])
		if lengthBytes <= 0 || length <= blockSuffixBytes || length > MaxStreamBlockBytes+blockSuffixBytes {
			return table, fmt.Errorf("%w: invalid block length %d", ErrCorrupt, length)
		}
		data, number = data[deltaBytes+lengthBytes:], number+delta
		if delta != 1 || offset == 0 || number == 0 || offset-extentOffset >= extentBytes {
			extentOffset = offset
			table.byIndex = append(table.byIndex, blockExtent{firstNumber: number, firstIndex: int32(table.getBlockCount())})
		}
		table.byIndex[len(table.byIndex)-1].count++
		offset += int64(length)
		if offset>>32 > int64(len(table.carryIndexes)) {
			table.carryIndexes = append(table.carryIndexes, len(table.offsets))
		}
		table.offsets = append(table.offsets, uint32(offset))
	}
	if offset != blockAreaBytes {
		return table, fmt.Errorf("%w: expected %d bytes of blocks, actual %d", ErrCorrupt, offset, blockAreaBytes)
	}
	table.byNumber = slices.Clone(table.byIndex)
	slices.SortFunc(table.byNumber, func(a, b blockExtent) int { return cmp.Compare(a.firstNumber, b.firstNumber) })
	for index := 1; index < len(table.byNumber); index++ {
		previous, next := table.byNumber[index-1], table.byNumber[index]
		if next.firstNumber-previous.firstNumber < uint64(previous.count) {
			return table, fmt.Errorf("%w: block %#x is stored twice", ErrCorrupt, next.firstNumber)
		}
	}
	return table, nil
}

func (t *blockTable) getBlockCount() int { return len(t.offsets) - 1 }

func (t *blockTable) getMemoryBytes() int64 {
	return int64(int(unsafe.Sizeof(blockExtent{}))*(cap(t.byIndex)+cap(t.byNumber)) + 4*cap(t.offsets))
}

// getOffset accepts the block count too, for the end of the last block.
func (t *blockTable) getOffset(index int) int64 {
	return int64(sort.SearchInts(t.carryIndexes, index+1))<<32 | int64(t.offsets[index])
}

func (t *blockTable) getLength(index int) int { return int(t.offsets[index+1] - t.offsets[index]) }

func (t *blockTable) getNumber(index int) uint64 {
	extent := t.byIndex[sort.Search(len(t.byIndex), func(next int) bool { return int(t.byIndex[next].firstIndex) > index })-1]
	return extent.firstNumber + uint64(index-int(extent.firstIndex))
}

// findExtent returns the last position in byNumber that starts at or before number, or -1.
func (t *blockTable) findExtent(number uint64) int {
	return sort.Search(len(t.byNumber), func(next int) bool { return t.byNumber[next].firstNumber > number }) - 1
}

// findBlocks returns the indexes from the block with the given number to the end of its extent. They
// are equal if that block is not stored.
func (t *blockTable) findBlocks(number uint64) (index, extentEnd int) {
	position := t.findExtent(number)
	if position < 0 || number-t.byNumber[position].firstNumber >= uint64(t.byNumber[position].count) {
		return 0, 0
	}
	extent := t.byNumber[position]
	return int(extent.firstIndex) + int(number-extent.firstNumber), int(extent.firstIndex + extent.count)
}
