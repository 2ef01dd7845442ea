package shard

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// entryBatch holds consecutive entries of which only the last may be a publish point. Their keys are
// looked up together, so that the cache misses overlap, and are still cached at the publish.
type entryBatch struct {
	entries  []decodedEntry
	commands []Command
	// firstTransactions has, for each command and then for the end, an index of transactions.
	firstTransactions []int
	transactions      []decodedTransaction
	// writes and checks have one element for each operation, in order.
	writes []history.Write
	checks []operationCheck
	// buffer holds the commands of the compressed entries.
	buffer []byte

	// The remaining fields are buffers. Those of a replica would have left the processor's cache by its next entry.
	reader         wire.TransactionReader
	outcomes       []wire.Outcome
	keyedPositions []keyedPosition
}

type decodedEntry struct {
	multiraft.Entry
	header                   entryHeader
	firstCommand, endCommand int
	// operation holds the Transactions of an entry with isOperation, which has no element in commands.
	operation []byte
}

// decodedTransaction has the operations from firstWrite to endWrite.
type decodedTransaction struct {
	firstWrite, endWrite int
	depth                uint8
	// idempotencyKey is empty if the transaction has none.
	idempotencyKey, packedOperations []byte
}

// operationCheck is the part of a wire.Operation that a history.Write lacks.
type operationCheck struct {
	isWrite   bool
	condition wire.ConditionKind
	valueHash tree.Hash
}

var entryBatchPool = sync.Pool{New: func() any { return new(entryBatch) }}

// decodeEntries takes entries up to the first publish point, or until it holds maxEntryBytes.
func (b *entryBatch) decodeEntries(entries []multiraft.Entry) (err error) {
	for _, entry := range entries {
		// Raft's own entries are publish points, so a new leader publishes what its predecessor did not.
		decoded := decodedEntry{Entry: entry, header: entryHeader{publish: true}, firstCommand: len(b.commands)}
		if len(entry.Data) > 0 {
			decoded.header, b.commands, err = decodeEntry(entry.Data, &b.buffer, b.commands)
			if err != nil {
				return err
			}
		}
		if decoded.header.isOperation {
			if count := len(b.commands) - decoded.firstCommand; count != 1 || !decoded.header.publish {
				return fmt.Errorf("the entry of an operation has %d commands and publish %t, expected 1 and true", count, decoded.header.publish)
			}
			decoded.operation = b.commands[decoded.firstCommand].Transactions
			b.commands = slices.Delete(b.commands, decoded.firstCommand, len(b.commands))
		}
		decoded.endCommand = len(b.commands)
		b.entries = append(b.entries, decoded)
		if decoded.header.publish || len(b.buffer) >= maxEntryBytes {
			break
		}
	}
	reader := &b.reader
	for index := range b.commands {
		b.firstTransactions = append(b.firstTransactions, len(b.transactions))
		for reader.Reset(b.commands[index].Transactions); reader.Next(); {
			b.addTransaction(reader, b.commands[index].IdempotencyKey)
		}
		if err := reader.Err(); err != nil {
			return err
		}
	}
	b.firstTransactions = append(b.firstTransactions, len(b.transactions))
	return nil
}

// addTransaction copies the current transaction of reader. commandKey, unless it is empty, is its idempotency key.
func (b *entryBatch) addTransaction(reader *wire.TransactionReader, commandKey []byte) {
	added := extendSlice(&b.transactions)
	added.firstWrite, added.endWrite, added.depth = len(b.writes), len(b.writes)+len(reader.Operations), reader.Depth
	if len(commandKey) > 0 {
		added.idempotencyKey, added.packedOperations = commandKey, reader.PackedOperations
	} else if len(reader.IdempotencyKey) > 0 {
		added.idempotencyKey, added.packedOperations = reader.IdempotencyKey, reader.PackedOperations
	}
	for index := range reader.Operations {
		operation, write, check := &reader.Operations[index], extendSlice(&b.writes), extendSlice(&b.checks)
		write.Key, write.Value, write.IsDelete = operation.Key, operation.Value, operation.Kind != wire.OperationPut
		check.isWrite, check.condition, check.valueHash = operation.Kind != wire.OperationCheck, operation.Condition, operation.ValueHash
	}
}

// extendSlice appends a zero element and returns it. Filling that in place is several times faster than copying a literal.
func extendSlice[T any](slice *[]T) *T {
	var zero T
	*slice = append(*slice, zero)
	return &(*slice)[len(*slice)-1]
}

// reset also drops the references to the entries.
func (b *entryBatch) reset() {
	clear(b.entries)
	clear(b.commands)
	clear(b.transactions)
	clear(b.writes)
	b.entries, b.commands, b.firstTransactions, b.transactions = b.entries[:0], b.commands[:0], b.firstTransactions[:0], b.transactions[:0]
	b.writes, b.checks, b.buffer = b.writes[:0], b.checks[:0], b.buffer[:0]
}
