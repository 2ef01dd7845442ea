// Package batchhash computes the SHA-256 digests of many short messages, and reads them in place. With AVX-512 it hashes
// 16 messages of similar lengths at once, one per vector lane. With the SHA extensions it interleaves two of any lengths.
// Elsewhere it calls crypto/sha256 for each.
package batchhash

import (
	"crypto/sha256"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// prefetchDistance is the number of messages between a prefetch and the use.
	prefetchDistance = 6
	// maxPrefetchBytes bounds the prefetch of one message. The processor detects a longer sequential read.
	maxPrefetchBytes = 2 << 10
)

// Message is the input Domain followed by Data.
type Message struct {
	Domain byte
	Data   []byte
	// Sum receives the digest. It must not overlap the Data of any message in the batch.
	Sum *[sha256.Size]byte
}

func (m *Message) computeSum() {
	digest := sha256.New()
	digest.Write([]byte{m.Domain})
	digest.Write(m.Data)
	digest.Sum(m.Sum[:0])
}

// prefetchFirst prefetches the first count messages. Tree nodes are rarely in the cache, and their misses then overlap the hashing.
func prefetchFirst(messages []Message, count int) {
	for index := range min(count, len(messages)) {
		message := &messages[index]
		prefetch.ReadSlice(message.Data[:min(len(message.Data), maxPrefetchBytes)])
		prefetch.Read(message.Sum)
	}
}

func computeSumsSerially(messages []Message) {
	prefetchFirst(messages, prefetchDistance)
	for index := range messages {
		prefetchFirst(messages[min(index+prefetchDistance, len(messages)):], 1)
		messages[index].computeSum()
	}
}
