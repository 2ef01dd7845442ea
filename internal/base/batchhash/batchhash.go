// Package batchhash computes the SHA-256 digests of many short messages. With AVX-512 it hashes 16
// messages at once and in place, one per vector lane. With the SHA extensions it interleaves two, which is faster for a
// few messages. Elsewhere it calls crypto/sha256 for each.
package batchhash

import "crypto/sha256"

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

func computeSumsSerially(messages []Message) {
	for index := range messages {
		messages[index].computeSum()
	}
}
