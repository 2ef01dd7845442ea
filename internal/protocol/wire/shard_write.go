package wire

import (
	"bytes"
	"encoding/binary"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// SessionID names one client's session with one shard. It is random.
type SessionID [16]byte

// Command is a list of independent transactions that a shard applies, in order, at most once.
type Command struct {
	Session SessionID
	// Sequence starts at 1. A gap is refused with sequence_gap, and a repeat returns the first result.
	Sequence uint64
	// The results up to AcknowledgedSequence were received and may be forgotten.
	AcknowledgedSequence uint64
	// KnownIndex is a log index of the shard (any generation, or 0) that the client learnt before it first used the
	// session, and is the same in all of the session's commands. It lets the shard tell a new session from an expired one.
	KnownIndex uint64
	// IdempotencyKey is set only in log entries of formats 1 to 3, for a single transaction.
	IdempotencyKey []byte
	// Transactions are packed; see AppendTransaction.
	Transactions []byte
}

// AppendCommand appends the form that command has in a request and in a log entry.
func AppendCommand(buffer []byte, command *Command) []byte {
	buffer = AppendUvarints(append(buffer, command.Session[:]...), command.Sequence, command.AcknowledgedSequence, command.KnownIndex)
	return AppendBytes(AppendBytes(buffer, command.IdempotencyKey), command.Transactions)
}

// ReadCommand reads what AppendCommand wrote.
func (d *Decoder) ReadCommand(command *Command) {
	command.Session = d.ReadID()
	command.Sequence, command.AcknowledgedSequence, command.KnownIndex = d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()
	command.IdempotencyKey = d.ReadBytes()
	command.Transactions = d.ReadBytes()
}

// ShardWrite is one attempt of a Command. rootdiffv1.Requests.Writes is a list of them.
type ShardWrite struct {
	// ID is repeated in the answer.
	ID    uint64
	Shard uint32
	// MayBeApplied is true if an earlier attempt may have been applied. Such a write is admitted into the
	// disk reserve, because disk_full would leave its outcome unknown.
	MayBeApplied bool
	Command
}

// AppendShardWrite appends one packed write.
func AppendShardWrite(buffer []byte, write *ShardWrite) []byte {
	shardAndFlag := uint64(write.Shard) << 1
	if write.MayBeApplied {
		shardAndFlag |= 1
	}
	return AppendCommand(binary.AppendUvarint(binary.AppendUvarint(buffer, write.ID), shardAndFlag), &write.Command)
}

// ReadShardWrite reads what AppendShardWrite wrote.
func (d *Decoder) ReadShardWrite(write *ShardWrite) {
	write.ID = d.ReadUvarint()
	shardAndFlag := d.ReadUvarint()
	write.Shard, write.MayBeApplied = uint32(shardAndFlag>>1), shardAndFlag&1 != 0
	if d.ReadCommand(&write.Command); shardAndFlag>>33 != 0 || len(write.IdempotencyKey) > 0 {
		d.Fail()
	}
}

// CountShardWrites returns the number of packed writes in data, or ErrMalformed.
func CountShardWrites(data []byte) (count int, _ error) {
	var write ShardWrite
	decoder := NewDecoder(data)
	for ; decoder.Len() > 0; count++ {
		decoder.ReadShardWrite(&write)
	}
	return count, decoder.Err()
}

// CommandResult is the result of an applied Command.
type CommandResult struct {
	// Position is the shard's position after the command.
	Position Position
	// Outcomes has one element per transaction.
	Outcomes []Outcome
	// OwnPositions is a list of AppendOwnPosition.
	OwnPositions []byte
}

// AppendCommandResult appends the form that result has in an answer and in a session.
func AppendCommandResult(buffer []byte, result *CommandResult) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, result.Position.Epoch), result.Position.Generation)
	return AppendBytes(AppendBytes(buffer, result.Outcomes), result.OwnPositions)
}

// ReadCommandResult reads what AppendCommandResult wrote.
func (d *Decoder) ReadCommandResult(result *CommandResult) {
	result.Position = d.ReadPosition()
	result.Outcomes = d.ReadBytes()
	if result.OwnPositions = d.ReadBytes(); len(result.OwnPositions) == 0 {
		result.OwnPositions = nil
	}
}

// WriteAnswer answers the ShardWrite with ID by a refusal or else a result. rootdiffv1.Responses.Writes is a list of them.
type WriteAnswer struct {
	ID    uint64
	Error *rootdiffv1.Error
	CommandResult
}

// AppendWriteAnswer appends one packed answer.
func AppendWriteAnswer(buffer []byte, answer *WriteAnswer) []byte {
	buffer = binary.AppendUvarint(buffer, answer.ID)
	if answer.Error == nil {
		return AppendCommandResult(append(buffer, 0), &answer.CommandResult)
	}
	encoded, _ := answer.Error.MarshalVT() // It fails only for nested messages of other packages.
	return AppendBytes(append(buffer, 1), encoded)
}

// ReadWriteAnswer reads what AppendWriteAnswer wrote. An Error does not alias the data.
func (d *Decoder) ReadWriteAnswer(answer *WriteAnswer) {
	answer.ID, answer.Error = d.ReadUvarint(), nil
	if d.ReadUint8() == 0 {
		d.ReadCommandResult(&answer.CommandResult)
		return
	}
	answer.Error, answer.CommandResult = new(rootdiffv1.Error), CommandResult{}
	if answer.Error.UnmarshalVTUnsafe(bytes.Clone(d.ReadBytes())) != nil {
		d.Fail()
	}
}

// DecodeWriteAnswers appends the packed answers in data, which they alias, to answers.
func DecodeWriteAnswers(answers []WriteAnswer, data []byte) ([]WriteAnswer, error) {
	decoder := NewDecoder(data)
	for decoder.Len() > 0 {
		answers = append(answers, WriteAnswer{})
		decoder.ReadWriteAnswer(&answers[len(answers)-1])
	}
	return answers, decoder.Err()
}
