package operation

import (
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// ID identifies an operation. The zero value means none.
type ID = wire.OperationID

// Target is what an undo reverts: the steps of the operation with ID, or else all changes after From and up to To.
// With an ID, From is zero, and To is zero or the last root that counts. The zero Target has no changes.
type Target struct {
	ID       ID
	From, To wire.Position
}

func (t *Target) isRange() bool { return t.ID == ID{} }

// Header identifies a command of a run. Sequence 0 begins the run, and the others are its steps.
type Header struct {
	ID     ID
	IsUndo bool
	// Target is zero unless IsUndo.
	Target                      Target
	RunID, Sequence, FenceIndex uint64
}

// Command is the payload of a log entry.
type Command struct {
	Header
	// IsSelected is true if the leader selected Changes from its history. They are then valid only at ExpectedPosition.
	IsSelected       bool
	ExpectedPosition wire.Position
	// SkippedCount and LastKey pass from the selection to the Result.
	SkippedCount uint64
	LastKey      []byte
	// Changes is packed by wire.AppendChange. Unless IsSelected, an addition skips a key that exists.
	Changes []byte
}

// Result is the result of a step.
type Result struct {
	ChangedCount, ReplacedCount, SkippedCount uint64
	// LastKey is empty unless keys remain to be selected.
	LastKey []byte
}

func appendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

func readBool(decoder *wire.Decoder) bool {
	value := decoder.ReadUint8()
	if value > 1 {
		decoder.Fail()
	}
	return value == 1
}

func (h *Header) appendTo(buffer []byte) []byte {
	buffer = appendBool(append(buffer, h.ID[:]...), h.IsUndo)
	if target := &h.Target; h.IsUndo {
		buffer = wire.AppendUvarints(append(buffer, target.ID[:]...), target.From.Epoch, target.From.Generation, target.To.Epoch, target.To.Generation)
	}
	return wire.AppendUvarints(buffer, h.RunID, h.Sequence, h.FenceIndex)
}

func readHeader(decoder *wire.Decoder) Header {
	header := Header{ID: decoder.ReadID(), IsUndo: readBool(decoder)}
	if header.IsUndo {
		header.Target = Target{decoder.ReadID(), decoder.ReadPosition(), decoder.ReadPosition()}
	}
	header.RunID, header.Sequence, header.FenceIndex = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	return header
}

// Encode returns the input of DecodeCommand.
func (c *Command) Encode() []byte {
	buffer := appendBool(c.appendTo(nil), c.IsSelected)
	buffer = wire.AppendBytes(wire.AppendUvarints(buffer, c.ExpectedPosition.Epoch, c.ExpectedPosition.Generation, c.SkippedCount), c.LastKey)
	return wire.AppendBytes(buffer, c.Changes)
}

// DecodeCommand returns a command that aliases data.
func DecodeCommand(data []byte) (Command, error) {
	decoder := wire.NewDecoder(data)
	command := Command{readHeader(&decoder), readBool(&decoder), decoder.ReadPosition(), decoder.ReadUvarint(), decoder.ReadBytes(), decoder.ReadBytes()}
	return command, decoder.Err()
}
