package idempotency

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Fingerprint stands for an idempotency key or a transaction.
type Fingerprint [16]byte

// ComputeFingerprint returns the first half of the SHA-256 of data.
func ComputeFingerprint(data []byte) Fingerprint {
	sum := sha256.Sum256(data)
	return Fingerprint(sum[:len(Fingerprint{})])
}

// getPrefix returns the bits that order the records of a run.
func (f *Fingerprint) getPrefix() uint64 { return binary.BigEndian.Uint64(f[:]) }

// Record is the first execution of a write with an idempotency key.
type Record struct {
	Transaction Fingerprint
	// ClockMs is the shard clock at the execution.
	ClockMs  uint64
	Position wire.Position
	Outcome  wire.Outcome
}

func appendRecord(buffer []byte, record *Record) []byte {
	// The 1 is the number of outcomes.
	buffer = wire.AppendUvarints(append(buffer, record.Transaction[:]...), record.ClockMs, record.Position.Epoch, record.Position.Generation, 1)
	return append(buffer, record.Outcome)
}

func readFingerprint(decoder *wire.Decoder) (fingerprint Fingerprint) {
	copy(fingerprint[:], decoder.ReadFixed(uint64(len(fingerprint))))
	return fingerprint
}

func readRecord(decoder *wire.Decoder) Record {
	record := Record{Transaction: readFingerprint(decoder), ClockMs: decoder.ReadUvarint()}
	record.Position = wire.Position{Epoch: decoder.ReadUvarint(), Generation: decoder.ReadUvarint()}
	if decoder.ReadUvarint() != 1 {
		decoder.Fail()
	}
	record.Outcome = decoder.ReadUint8()
	return record
}
