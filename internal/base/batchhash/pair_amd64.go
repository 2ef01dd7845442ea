//go:build !purego

package batchhash

import "golang.org/x/sys/cpu"

// maxPairMessages bounds one call of hashPairs, which cannot be preempted.
const maxPairMessages = 256

// hasSHAExtensions tests AVX2 first, which implies that the processor has leaf 7 of CPUID.
var hasSHAExtensions = cpu.X86.HasAVX2 && readCPUID(7)&(1<<29) != 0

// readCPUID returns EBX of a leaf of CPUID.
func readCPUID(leaf uint32) uint32

// pairTables are the constants of hashPairs. For a chunk of 16 bytes that was loaded n bytes before its address,
// the 16 bytes from index n + 1 on are the shuffle that corrects that, and the padding of the message.
type pairTables struct {
	shifts, padding [128]byte
	reversal        [16]byte
	initialState    [8]uint32 // in the word order of the SHA extensions
}

var constantPairTables = func() (tables pairTables) {
	for index := range tables.shifts {
		tables.shifts[index] = 0x80 // It selects a zero.
	}
	for index := range byte(16) {
		tables.shifts[1+index], tables.reversal[index] = index, 15-index
	}
	tables.padding[1+16] = 0x80
	for index, word := range [...]int{5, 4, 1, 0, 7, 6, 3, 2} {
		tables.initialState[index] = initialState[word]
	}
	return tables
}()

// hashPairs prefetches all but the first prefetchDistance messages.
//
//go:noescape
func hashPairs(messages []Message, tables *pairTables)

func computeSumsInPairs(messages []Message) {
	for len(messages) > 0 {
		count := 0
		for count < min(len(messages), maxPairMessages) && messages[count].countBlocks() <= maxBlockCount {
			count++
		}
		if count == 0 {
			messages[0].computeSum()
			messages = messages[1:]
			continue
		}
		prefetchFirst(messages[:count], prefetchDistance)
		hashPairs(messages[:count], &constantPairTables)
		messages = messages[count:]
	}
}
