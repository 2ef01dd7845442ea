//go:build !purego

package batchhash

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"golang.org/x/sys/cpu"
)

const (
	laneCount  = 16
	blockBytes = 64
	// laneBytes holds the largest tree node. An odd block count spreads the lanes over the cache sets.
	laneBytes = 35 * blockBytes
	// overheadBytes counts the domain, the padding marker and the length.
	overheadBytes = 1 + 1 + 8
	// minLaneMessages is the least number of messages for which the lanes beat the pairs.
	minLaneMessages = 12
	// prefetchDistance is the number of messages between a prefetch and the use.
	prefetchDistance = 8
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

var initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// compressLanes advances each lane of state by blockCount blocks, which start at base + offsets[lane].
//
//go:noescape
func compressLanes(state *[8][laneCount]uint32, base *byte, offsets *[laneCount]uint32, blockCount int)

// prefetchMessage starts to load data and sum into the CPU cache, and does not wait for them.
//
//go:noescape
func prefetchMessage(data []byte, sum *[32]byte)

// prefetchFirst prefetches the first count messages. Tree nodes are rarely in the cache, and their misses then overlap the hashing.
func prefetchFirst(messages []Message, count int) {
	for index := range min(count, len(messages)) {
		if message := &messages[index]; message.fitsLane() {
			prefetchMessage(message.Data, message.Sum)
		}
	}
}

// lanes holds one padded message per active lane. An inactive lane hashes the start of buffers.
type lanes struct {
	state      [8][laneCount]uint32
	buffers    [laneCount][laneBytes]byte
	offsets    [laneCount]uint32 // of each lane's next block in buffers
	ends       [laneCount]uint32
	sums       [laneCount]*[32]byte
	activeMask uint16
}

var lanesPool = sync.Pool{New: func() any { return new(lanes) }}

// ComputeSums sets the Sum of every message.
func ComputeSums(messages []Message) {
	if len(messages) == 0 {
		return
	}
	prefetchFirst(messages, prefetchDistance)
	l := lanesPool.Get().(*lanes)
	switch {
	case hasAVX512 && (len(messages) >= minLaneMessages || !hasSHAExtensions && len(messages) > 1):
		l.computeSums(messages)
	case hasSHAExtensions:
		computeSumsInPairs(messages, &l.buffers)
	default:
		computeSumsSerially(messages)
	}
	lanesPool.Put(l)
}

func (l *lanes) computeSums(messages []Message) {
	for index := range messages {
		message := &messages[index]
		prefetchFirst(messages[min(index+prefetchDistance, len(messages)):], 1)
		if !message.fitsLane() {
			message.computeSum()
			continue
		}
		l.startMessage(bits.TrailingZeros16(^l.activeMask), message)
		if l.activeMask == 1<<laneCount-1 {
			l.finishShortestMessages()
		}
	}
	for l.activeMask != 0 {
		l.finishShortestMessages()
	}
}

func (m *Message) fitsLane() bool { return len(m.Data) <= laneBytes-overheadBytes }

// pad returns the blocks of m, in buffer.
func (m *Message) pad(buffer *[laneBytes]byte) []byte {
	length := 1 + len(m.Data)
	padded := buffer[:(len(m.Data)+overheadBytes+blockBytes-1)&^(blockBytes-1)]
	clear(padded[length:])
	padded[0], padded[length] = m.Domain, 0x80
	copy(padded[1:], m.Data)
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(length))
	return padded
}

func (l *lanes) startMessage(lane int, message *Message) {
	padded := message.pad(&l.buffers[lane])
	for word := range l.state {
		l.state[word][lane] = initialState[word]
	}
	l.offsets[lane], l.ends[lane] = uint32(lane*laneBytes), uint32(lane*laneBytes+len(padded))
	l.sums[lane] = message.Sum
	l.activeMask |= 1 << lane
}

// finishShortestMessages hashes until at least one lane becomes inactive.
func (l *lanes) finishShortestMessages() {
	stepBytes := uint32(laneBytes)
	for mask := l.activeMask; mask != 0; mask &= mask - 1 {
		lane := bits.TrailingZeros16(mask)
		stepBytes = min(stepBytes, l.ends[lane]-l.offsets[lane])
	}
	compressLanes(&l.state, &l.buffers[0][0], &l.offsets, int(stepBytes/blockBytes))
	var finishedMask uint16
	for mask := l.activeMask; mask != 0; mask &= mask - 1 {
		lane := bits.TrailingZeros16(mask)
		l.offsets[lane] += stepBytes
		finishedMask |= uint16((l.ends[lane]-l.offsets[lane]-1)>>31) << lane
	}
	l.activeMask &^= finishedMask
	for ; finishedMask != 0; finishedMask &= finishedMask - 1 {
		lane := bits.TrailingZeros16(finishedMask)
		sum := l.sums[lane]
		for word := range l.state {
			binary.BigEndian.PutUint32(sum[4*word:], l.state[word][lane])
		}
		l.offsets[lane], l.sums[lane] = 0, nil
	}
}
