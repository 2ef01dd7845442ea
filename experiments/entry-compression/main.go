//go:build ignore

// This program prints the size and the time of MinLZ's levels for log entries of the benchmarks' writes.
package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/minio/minlz"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

const totalWriteCount = 60_000

func buildEntries(writesPerEntry int) (entries [][]byte) {
	data, random := dataset.New(dataset.Config{DepotCount: 2800, ShardCount: 512}), rand.NewChaCha8([32]byte{})
	var sessions [64]wire.SessionID
	for index := range sessions {
		_, _ = random.Read(sessions[index][:])
	}
	for range totalWriteCount / writesPerEntry {
		var entry []byte
		for range writesPerEntry {
			number, sequence := rand.Uint32N(20_000_000), 500+rand.Uint64N(100)
			operation := wire.Operation{Kind: wire.OperationPut, Key: data.AppendKey(nil, number), Value: data.AppendValue(nil, number, 3)}
			entry = wire.AppendCommand(entry, &wire.Command{Session: sessions[rand.N(64)], Sequence: sequence, AcknowledgedSequence: sequence - 1,
				Transactions: wire.AppendTransaction(nil, 0, []wire.Operation{operation})})
		}
		entries = append(entries, entry)
	}
	return entries
}

func main() {
	buffer := make([]byte, 1<<20)
	for _, writesPerEntry := range []int{12, 40, 80, 160, 1000} {
		entries := buildEntries(writesPerEntry)
		fmt.Printf("%4d writes of %d bytes:", writesPerEntry, len(entries[0])/writesPerEntry)
		for _, level := range []int{minlz.LevelSuperFast, minlz.LevelFastest, minlz.LevelSuperFastSIMD, minlz.LevelFastestSIMD} {
			var byteCount int
			var encoding, decoding time.Duration
			for _, entry := range entries {
				startedAt := time.Now()
				encoded, _ := minlz.Encode(buffer, entry, level)
				encodedAt := time.Now()
				_, _ = minlz.Decode(buffer[len(buffer)/2:], encoded)
				byteCount, encoding, decoding = byteCount+len(encoded), encoding+encodedAt.Sub(startedAt), decoding+time.Since(encodedAt)
			}
			fmt.Printf("  level %d: %d B, %d + %d ns", level, byteCount/totalWriteCount, encoding/totalWriteCount, decoding/totalWriteCount)
		}
		fmt.Println()
	}
}
