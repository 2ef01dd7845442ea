//go:build !purego

package batchhash

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

// prefetchDistance is the number of messages between a prefetch and the use.
const prefetchDistance = 4

// pairBuffers hold the two padded messages.
type pairBuffers [2][maxBlockCount * blockBytes]byte

// hasSHAExtensions tests AVX2 first, which implies that the processor has leaf 7 of CPUID.
var hasSHAExtensions = cpu.X86.HasAVX2 && readExtendedFeatures()&(1<<29) != 0

// readExtendedFeatures returns EBX of CPUID leaf 7.
func readExtendedFeatures() uint32

// pairWordOrder lists the words of a digest in the order of the SHA extensions' state.
var pairWordOrder = [8]int{5, 4, 1, 0, 7, 6, 3, 2}

var initialPairState = [8]uint32{initialState[5], initialState[4], initialState[1], initialState[0], initialState[7], initialState[6], initialState[3], initialState[2]}

// compressPair advances each state by blockCount blocks, at least one, of its message.
//
//go:noescape
func compressPair(states *[2][8]uint32, first, second *byte, blockCount int)

// prefetchFirst prefetches the first count messages. Tree nodes are rarely in the cache, and their misses then overlap the hashing.
func prefetchFirst(messages []Message, count int) {
	for index := range min(count, len(messages)) {
		if message := &messages[index]; message.countBlocks() <= maxBlockCount {
			prefetch.ReadSlice(message.Data)
			prefetch.Read(message.Sum)
		}
	}
}

// pad returns the blocks of m, in buffer.
func (m *Message) pad(buffer []byte) []byte {
	length, padded := 1+len(m.Data), buffer[:m.countBlocks()*blockBytes]
	clear(padded[length:])
	padded[0], padded[length] = m.Domain, 0x80
	copy(padded[1:], m.Data)
	binary.BigEndian.PutUint64(padded[len(padded)-8:], 8*uint64(length))
	return padded
}

func computeSumsInPairs(messages []Message, buffers *pairBuffers) {
	prefetchFirst(messages, prefetchDistance)
	var states [2][8]uint32
	var unread [2][]byte
	var sums [2]*[32]byte
	for {
		for slot := range unread {
			for ; len(unread[slot]) == 0 && len(messages) > 0; messages = messages[1:] {
				prefetchFirst(messages[min(prefetchDistance, len(messages)):], 1)
				if message := &messages[0]; message.countBlocks() <= maxBlockCount {
					unread[slot], states[slot], sums[slot] = message.pad(buffers[slot][:]), initialPairState, message.Sum
				} else {
					message.computeSum()
				}
			}
		}
		// A slot without a message repeats the other's blocks.
		first, second := unread[0], unread[1]
		switch {
		case len(first)+len(second) == 0:
			return
		case len(first) == 0:
			first = second
		case len(second) == 0:
			second = first
		}
		stepBytes := min(len(first), len(second))
		compressPair(&states, &first[0], &second[0], stepBytes/blockBytes)
		for slot := range unread {
			if len(unread[slot]) == stepBytes {
				for index, word := range pairWordOrder {
					binary.BigEndian.PutUint32(sums[slot][4*word:], states[slot][index])
				}
			}
			unread[slot] = unread[slot][min(stepBytes, len(unread[slot])):]
		}
	}
}
