package dataset

import (
	"encoding/binary"
	"math/bits"
)

// The functions of this file write at offset of buffer, and return the offset of the end. They store whole machine
// words instead of branching on lengths, so they overwrite up to 16 bytes behind that end.

// word is a text of up to 15 bytes, and its length in the last byte.
type word [16]byte

func newWord(text string) (w word) {
	w[len(w)-1] = byte(copy(w[:len(w)-1], text))
	return w
}

func newWords(texts ...string) (words []word) {
	for _, text := range texts {
		words = append(words, newWord(text))
	}
	return words
}

func putWord(buffer []byte, offset int, w *word) int {
	*(*word)(buffer[offset:]) = *w
	return offset + int(w[len(w)-1])
}

// putText is for constants, whose copy the compiler inlines.
func putText(buffer []byte, offset int, text string) int {
	copy(buffer[offset:offset+len(text)], text)
	return offset + len(text)
}

const maxDigitCount = 12

// digitPairs has the two base-32 digits of each 10 bits.
var digitPairs = func() (pairs [1024]uint16) {
	for value := range pairs {
		pairs[value] = uint16(alphabet[value>>5]) | uint16(alphabet[value&31])<<8
	}
	return pairs
}()

// putDigits writes the low count base-32 digits of value, the least significant last. count is at most maxDigitCount.
func putDigits(buffer []byte, offset int, value uint64, count int) int {
	value <<= 5 * uint(maxDigitCount-count) & 63
	getPair := func(shift int) uint64 { return uint64(digitPairs[value>>shift&1023]) }
	digits := buffer[offset : offset+maxDigitCount]
	binary.LittleEndian.PutUint64(digits, getPair(50)|getPair(40)<<16|getPair(30)<<32|getPair(20)<<48)
	binary.LittleEndian.PutUint32(digits[8:], uint32(getPair(10)|getPair(0)<<16))
	return offset + count
}

// splitDecimal returns the 8 decimal digits of value, one per byte, the most significant in the lowest.
func splitDecimal(value uint64) uint64 {
	fours := value/10_000 | value%10_000<<32
	high := fours * 10486 >> 20 & 0x7f_0000007f
	twos := high | (fours-100*high)<<16
	high = twos * 103 >> 10 & 0x000f000f_000f000f
	return high | (twos-10*high)<<8
}

// putDecimal writes a value below 10^16.
func putDecimal(buffer []byte, offset int, value uint64) int {
	const limit, zeros = 100_000_000, 0x30303030_30303030
	if value >= limit {
		offset = putDecimal(buffer, offset, value/limit)
		binary.LittleEndian.PutUint64(buffer[offset:], splitDecimal(value%limit)|zeros)
		return offset + 8
	}
	digits := splitDecimal(value)
	leadingZeroCount := bits.TrailingZeros64(digits|1<<56) / 8
	binary.LittleEndian.PutUint64(buffer[offset:], (digits|zeros)>>(8*leadingZeroCount))
	return offset + 8 - leadingZeroCount
}
