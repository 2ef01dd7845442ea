package shard

import (
	"encoding/binary"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/wire"
)

const (
	entryVersion = 1
	flagPublish  = 1 << 0
)

// SessionID names one client's session with one shard.
type SessionID [16]byte

// Command is the replicated form of a rootdiffv1.ShardWrite, which documents the fields.
type Command struct {
	Session                                    SessionID
	Sequence, AcknowledgedSequence, KnownIndex uint64
	IdempotencyKey                             []byte
	Transactions                               []byte
}

// entryHeader precedes the commands of a log entry.
type entryHeader struct {
	publish bool
	// clockMs is the shard clock. Roots superseded before horizonMs expire.
	clockMs, horizonMs uint64
}

const (
	maxHeaderBytes          = 2 + 2*binary.MaxVarintLen64
	maxCommandOverheadBytes = len(SessionID{}) + 5*binary.MaxVarintLen32
)

func (c *Command) getSize() int {
	return maxCommandOverheadBytes + len(c.IdempotencyKey) + len(c.Transactions)
}

func appendHeader(buffer []byte, header entryHeader) []byte {
	var flags byte
	if header.publish {
		flags |= flagPublish
	}
	return appendUvarints(append(buffer, entryVersion, flags), header.clockMs, header.horizonMs)
}

func appendCommand(buffer []byte, command *Command) []byte {
	buffer = appendUvarints(append(buffer, command.Session[:]...), command.Sequence, command.AcknowledgedSequence, command.KnownIndex)
	return wire.AppendBytes(wire.AppendBytes(buffer, command.IdempotencyKey), command.Transactions)
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// decodeEntry appends the commands of an entry to commands. They alias data.
func decodeEntry(data []byte, commands []Command) (entryHeader, []Command, error) {
	decoder := wire.NewDecoder(data)
	version, flags := decoder.ReadUint8(), decoder.ReadUint8()
	if version != entryVersion || flags&^flagPublish != 0 {
		return entryHeader{}, nil, fmt.Errorf("log entry has version %d and flags %#x, expected version %d", version, flags, entryVersion)
	}
	header := entryHeader{publish: flags&flagPublish != 0, clockMs: decoder.ReadUvarint(), horizonMs: decoder.ReadUvarint()}
	for decoder.Len() > 0 {
		var command Command
		copy(command.Session[:], decoder.ReadFixed(uint64(len(command.Session))))
		command.Sequence, command.AcknowledgedSequence, command.KnownIndex = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
		command.IdempotencyKey, command.Transactions = decoder.ReadBytes(), decoder.ReadBytes()
		commands = append(commands, command)
	}
	return header, commands, decoder.Err()
}
