package batchhash

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateMessages(count int, getLength func(index int) int) []Message {
	source, messages := rand.NewChaCha8([32]byte{byte(count)}), make([]Message, count)
	for index := range messages {
		messages[index] = Message{Domain: byte(source.Uint64()), Data: make([]byte, getLength(index)), Sum: new([sha256.Size]byte)}
		_, _ = source.Read(messages[index].Data)
	}
	return messages
}

var implementations = map[string]func([]Message){"serial": computeSumsSerially, "batch": ComputeSums}

func checkSums(t *testing.T, messages []Message) {
	for name, compute := range implementations {
		compute(messages)
		for index, message := range messages {
			expected := sha256.Sum256(append([]byte{message.Domain}, message.Data...))
			require.Equal(t, expected, *message.Sum, "%s: message %d of %d with %d bytes", name, index, len(messages), len(message.Data))
			clear(message.Sum[:])
		}
	}
}

func TestEveryLengthMatchesStandardLibrary(t *testing.T) {
	checkSums(t, generateMessages(2500, func(index int) int { return index }))
	checkSums(t, generateMessages(2500, func(index int) int { return 2499 - index }))
}

func TestRandomBatchesMatchStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		limit := 1 << random.IntN(13)
		checkSums(t, generateMessages(random.IntN(50), func(int) int { return random.IntN(limit) }))
	}
}

// BenchmarkComputeSums hashes values of 150 to 400 bytes.
func BenchmarkComputeSums(b *testing.B) {
	for _, count := range []int{1, 4, 8, 12, 16, 128} {
		messages := generateMessages(count, func(index int) int { return 150 + index*97%250 })
		for name, compute := range implementations {
			b.Run(fmt.Sprintf("messages=%d/%s", count, name), func(b *testing.B) {
				for b.Loop() {
					compute(messages)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/message")
			})
		}
	}
}
