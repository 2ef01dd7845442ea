package symbolcode

import (
	"cmp"
	"slices"
)

const (
	trainingRounds = 8
	// An escaped byte takes two, so a symbol of one byte is worth more than its length.
	singleByteGainFactor = 8
	// minSampleCount samples must contain a symbol of several bytes. A table outlasts its samples, and reveals none of them.
	minSampleCount = 4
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

// useCount counts the occurrences of a symbol, and the samples with one.
type useCount struct{ total, sampleCount, lastSampleNumber int32 }

func (e *Encoder) countUses(samples [][]byte, includesPairs bool) map[symbol]useCount {
	counts := map[symbol]useCount{}
	for index, rest := range samples {
		addUse := func(used symbol) {
			count := counts[used]
			if count.total++; int(count.lastSampleNumber) != index+1 {
				count.sampleCount, count.lastSampleNumber = count.sampleCount+1, int32(index+1)
			}
			counts[used] = count
		}
		for previous := (symbol{}); len(rest) > 0; {
			length := e.findMatchWithin(loadWord(rest), len(rest)).getInputBytes()
			next := symbol{loadWord(rest[:length]), uint8(length)}
			addUse(next)
			if includesPairs && previous.length > 0 && previous.length < maxSymbolBytes {
				addUse(joinSymbols(previous, next))
			}
			if includesPairs && length > 1 {
				addUse(symbol{uint64(rest[0]), 1})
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

func selectSymbols(counts map[symbol]useCount) *Table {
	type candidate struct {
		symbol
		gain int
	}
	var candidates []candidate
	for next, count := range counts {
		if next.length == 1 {
			candidates = append(candidates, candidate{next, int(count.total) * singleByteGainFactor})
		} else if count.sampleCount >= minSampleCount {
			candidates = append(candidates, candidate{next, int(count.total) * int(next.length)})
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
