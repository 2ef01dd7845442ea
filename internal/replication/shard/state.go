package shard

import (
	"bytes"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const stateVersion = 1

// state is the replicated state other than keys and roots. The history store saves it atomically
// with them.
type state struct {
	appliedIndex       uint64
	position           wire.Position
	clockMs, horizonMs uint64

	sessions map[SessionID]*session
	// resultBytes is derived from the results of sessions.
	resultBytes int
	// expiredOpenIndex is the highest log index at which a session was opened that has since expired.
	expiredOpenIndex uint64
	idempotentWrites map[fingerprint]idempotentWrite
}

func appendResult(buffer []byte, result Result) []byte {
	return wire.AppendBytes(wire.AppendUvarints(buffer, result.Position.Epoch, result.Position.Generation), result.Outcomes)
}

func readPosition(decoder *wire.Decoder) wire.Position {
	return wire.Position{Epoch: decoder.ReadUvarint(), Generation: decoder.ReadUvarint()}
}

func readResult(decoder *wire.Decoder) Result {
	return Result{Position: readPosition(decoder), Outcomes: bytes.Clone(decoder.ReadBytes())}
}

func readID(decoder *wire.Decoder) (id [16]byte) {
	copy(id[:], decoder.ReadFixed(uint64(len(id))))
	return id
}

func (s *state) encode() []byte {
	buffer := wire.AppendUvarints([]byte{stateVersion}, s.appliedIndex, s.position.Epoch, s.position.Generation,
		s.clockMs, s.horizonMs, s.expiredOpenIndex, uint64(len(s.sessions)))
	for id, session := range s.sessions {
		buffer = wire.AppendUvarints(append(buffer, id[:]...), session.openIndex, session.usedClockMs, session.lastSequence, uint64(len(session.results)))
		for _, result := range session.results {
			buffer = appendResult(buffer, result)
		}
	}
	buffer = wire.AppendUvarints(buffer, uint64(len(s.idempotentWrites)))
	for key, write := range s.idempotentWrites {
		buffer = append(append(buffer, key[:]...), write.transaction[:]...)
		buffer = appendResult(wire.AppendUvarints(buffer, write.clockMs), write.result)
	}
	return buffer
}

// decodeState is the inverse of encode. Empty data gives the state of a new shard.
func decodeState(data []byte) (state, error) {
	s := state{sessions: map[SessionID]*session{}, idempotentWrites: map[fingerprint]idempotentWrite{}}
	if len(data) == 0 {
		return s, nil
	}
	if data[0] != stateVersion {
		return s, fmt.Errorf("shard state has version %d, expected %d", data[0], stateVersion)
	}
	decoder := wire.NewDecoder(data[1:])
	s.appliedIndex, s.position = decoder.ReadUvarint(), readPosition(&decoder)
	s.clockMs, s.horizonMs, s.expiredOpenIndex = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		id := readID(&decoder)
		loaded := &session{openIndex: decoder.ReadUvarint(), usedClockMs: decoder.ReadUvarint(), lastSequence: decoder.ReadUvarint()}
		for resultCount := decoder.ReadUvarint(); resultCount > 0 && decoder.Err() == nil; resultCount-- {
			loaded.results = append(loaded.results, readResult(&decoder))
		}
		s.sessions[id] = loaded
		s.resultBytes += sumResultBytes(loaded.results...)
	}
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		key := readID(&decoder)
		s.idempotentWrites[key] = idempotentWrite{transaction: readID(&decoder), clockMs: decoder.ReadUvarint(), result: readResult(&decoder)}
	}
	return s, decoder.Err()
}
