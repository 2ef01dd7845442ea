//go:build !purego

package batchhash

import (
	"crypto/sha256"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	laneCount  = 16
	blockBytes = 64
	// maxBlockCount holds the largest tree node. Longer messages are hashed one at a time.
	maxBlockCount = 35
	// overheadBytes counts the domain, the padding marker and the length.
	overheadBytes = 1 + 1 + 8
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// A group takes as long as its longest message. minBusyLanes is the least number of lanes, on average over
// that time, with which it beats computeSumsWithoutLanes.
var minBusyLanes = func() int {
	const intelVendorID = 'G' | 'e'<<8 | 'n'<<16 | 'u'<<24
	switch {
	case !hasSHAExtensions:
		return 2
	case readCPUID(0) == intelVendorID:
		return 8
	}
	return 14 // On AMD's processors the SHA extensions are almost as fast as 16 lanes.
}()

var initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// hashLanes indexes these tables by the number of bytes of a block after the end of its message. padding, from that
// index on, is the block without the message. A mask selects the bytes of Data, which exclude the domain in the first block.
//
//nolint:unused // The assembly reads them.
var (
	padding                   = [2*blockBytes + 1]byte{blockBytes: 0x80}
	firstDataMasks, dataMasks = listDataMasks(1), listDataMasks(0)
)

//nolint:unused // The assembly reads its results.
func listDataMasks(excludedMask uint64) (masks [blockBytes + 2]uint64) {
	for index := range masks {
		masks[index] = ^uint64(0) >> index &^ excludedMask
	}
	return masks
}

// laneGroup describes 16 messages to hashLanes.
type laneGroup struct {
	data [laneCount]*byte
	sums [laneCount]*[sha256.Size]byte
	// lengths are those of Data. domainWords and bitCounts are the first and the last word of the padded message, without Data.
	lengths, domainWords, bitCounts [laneCount]uint32
}

// hashLanes stores the digests of current, whose longest message has blockCount blocks. Meanwhile it prefetches next.
//
//go:noescape
func hashLanes(current, next *laneGroup, blockCount int)

// scheduler holds the temporary state of one ComputeSums.
type scheduler struct {
	// order has the indexes of the messages by descending block count, and blockSums the sums of its prefixes.
	order, blockSums []int32
	groupStarts      []int32 // indexes in order
	ungrouped        []Message
	unusedSum        [sha256.Size]byte // of the lanes without a message
}

var schedulerPool = sync.Pool{New: func() any { return new(scheduler) }}

// ComputeSums sets the Sum of every message.
func ComputeSums(messages []Message) {
	if !hasAVX512 || len(messages) < minBusyLanes {
		computeSumsWithoutLanes(messages)
		return
	}
	s := schedulerPool.Get().(*scheduler)
	s.computeSumsInLanes(messages, minBusyLanes)
	schedulerPool.Put(s)
}

func computeSumsWithoutLanes(messages []Message) {
	if hasSHAExtensions {
		computeSumsInPairs(messages)
	} else {
		computeSumsSerially(messages)
	}
}

// countBlocks returns maxBlockCount + 1 for every longer message.
func (m *Message) countBlocks() int {
	return min(int(uint(len(m.Data)+overheadBytes+blockBytes-1)/blockBytes), maxBlockCount+1)
}

func (s *scheduler) computeSumsInLanes(messages []Message, minLaneCount int) {
	s.sortMessages(messages)
	s.selectGroups(messages, minLaneCount)
	var groups [2]laneGroup
	unused := Message{Data: s.unusedSum[:0], Sum: &s.unusedSum}
	fillGroup := func(index int) {
		group, order := &groups[index%2], s.order[s.groupStarts[index]:]
		for lane := range laneCount {
			message := &unused
			if lane < len(order) {
				message = &messages[order[lane]]
			}
			length := uint32(len(message.Data))
			group.data[lane], group.sums[lane] = unsafe.SliceData(message.Data), message.Sum
			group.lengths[lane], group.domainWords[lane], group.bitCounts[lane] = length, uint32(message.Domain)<<24, 8*(1+length)
		}
	}
	if len(s.groupStarts) > 0 {
		fillGroup(0)
		for _, index := range s.order[s.groupStarts[0]:min(int(s.groupStarts[0])+laneCount, len(s.order))] {
			prefetch.ReadSlice(messages[index].Data)
		}
	}
	computeSumsWithoutLanes(s.ungrouped)
	clear(s.ungrouped)
	for index, start := range s.groupStarts {
		next := min(index+1, len(s.groupStarts)-1)
		if next > index {
			fillGroup(next)
		}
		hashLanes(&groups[index%2], &groups[next%2], int(s.blockSums[start+1]-s.blockSums[start]))
	}
}

// sortMessages sets order and blockSums by a counting sort.
func (s *scheduler) sortMessages(messages []Message) {
	var starts [maxBlockCount + 2]int32
	for index := range messages {
		starts[messages[index].countBlocks()]++
	}
	for blockCount, start := maxBlockCount+1, int32(0); blockCount > 0; blockCount-- {
		starts[blockCount], start = start, start+starts[blockCount]
	}
	order := slices.Grow(s.order[:0], len(messages))[:len(messages)]
	blockSums := slices.Grow(s.blockSums[:0], len(messages)+1)[:len(messages)+1]
	for index := range messages {
		blockCount := messages[index].countBlocks()
		position := starts[blockCount]
		order[position], blockSums[position+1], starts[blockCount] = int32(index), int32(blockCount), position+1
	}
	blockSums[0] = 0
	for position := range order {
		blockSums[position+1] += blockSums[position]
	}
	s.order, s.blockSums = order, blockSums
}

// selectGroups sets groupStarts, and moves each message that would leave too many lanes of its group idle to ungrouped.
func (s *scheduler) selectGroups(messages []Message, minLaneCount int) {
	s.groupStarts, s.ungrouped = s.groupStarts[:0], s.ungrouped[:0]
	for start := 0; start < len(s.order); {
		end, blockCount := min(start+laneCount, len(s.order)), s.blockSums[start+1]-s.blockSums[start]
		if blockCount <= maxBlockCount && s.blockSums[end]-s.blockSums[start] >= int32(minLaneCount)*blockCount {
			s.groupStarts, start = append(s.groupStarts, int32(start)), end
		} else {
			s.ungrouped, start = append(s.ungrouped, messages[s.order[start]]), start+1
		}
	}
}
