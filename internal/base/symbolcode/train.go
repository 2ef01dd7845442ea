package symbolcode

import (
	"cmp"
	"slices"
)

const (
	trainingRounds = 8
	// An escaped byte takes two, so a symbol of one byte is worth more than its length.
	singleByteGainFactor = 8
	// minUseCount keeps a string that is in only a few samples out of the table.
	minUseCount = 3
)

// Train returns a table for strings like samples. 32 KiB of them suffice, and take a few milliseconds.
//
// Each round codes the samples with the previous table. The symbols that it used, and their pairs, compete for the next
// table by the bytes that they cover.
func Train(samples [][]byte) *Table {
	table, encoder := new(Table), new(Encoder)
	for round := range trainingRounds {
		encoder.Reset(table)
		table = selectSymbols(encoder.countUses(samples, round < trainingRounds-1))
	}
	return table
}

func (e *Encoder) countUses(samples [][]byte, includesPairs bool) map[symbol]int {
	counts := map[symbol]int{}
	for _, rest := range samples {
		for previous := (symbol{}); len(rest) > 0; {
			length := e.findMatchWithin(loadWord(rest), len(rest)).getInputBytes()
			next, firstByte := symbol{loadWord(rest[:length]), uint8(length)}, symbol{uint64(rest[0]), 1}
			counts[next]++
			hasPair := includesPairs && previous.length > 0 && previous.length < maxSymbolBytes
			if hasPair {
				counts[joinSymbols(previous, next)]++
			}
			if length > 1 && includesPairs {
				counts[firstByte]++
			}
			previous, rest = next, rest[length:]
		}
	}
	return counts
}

// joinSymbols returns up to maxSymbolBytes of the concatenation.
func joinSymbols(first, second symbol) symbol {
	return symbol{first.word | second.word<<(8*first.length), min(first.length+second.length, maxSymbolBytes)}
}

func selectSymbols(counts map[symbol]int) *Table {
	type candidate struct {
		symbol
		gain int
	}
	var candidates []candidate
	for next, count := range counts {
		if next.length == 1 {
			candidates = append(candidates, candidate{next, count * singleByteGainFactor})
		} else if count >= minUseCount {
			candidates = append(candidates, candidate{next, count * int(next.length)})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.gain, a.gain), cmp.Compare(a.word, b.word), cmp.Compare(a.length, b.length))
	})
	var isHashUsed [1 << hashBits]bool
	table := new(Table)
	for _, next := range candidates {
		if table.count == maxSymbolCount {
			break
		}
		if next.length >= hashedBytes {
			if isHashUsed[hashWord(next.word)] {
				continue
			}
			isHashUsed[hashWord(next.word)] = true
		}
		table.addSymbol(next.symbol)
	}
	return table
}
