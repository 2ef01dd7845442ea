package shard

import (
	"fmt"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// entryBatch holds consecutive entries of which only the last may be a publish point. Their keys are
// looked up together, so that the cache misses overlap, and are still cached at the publish.
type entryBatch struct {
	entries  []decodedEntry
	commands []Command
	// firstWrites has, for each command, the index of its first element of writes.
	firstWrites []int
	// writes has one element for each operation, in order.
	writes []history.Write
	// buffer holds the commands of the compressed entries.
	buffer []byte
}

type decodedEntry struct {
	multiraft.Entry
	header                   entryHeader
	firstCommand, endCommand int
	// operation holds the Transactions of an entry with isOperation, which has no element in commands.
	operation []byte
}

var entryBatchPool = sync.Pool{New: func() any { return new(entryBatch) }}

// decodeEntries takes entries up to the first publish point, or until it holds maxEntryBytes.
func (b *entryBatch) decodeEntries(entries []multiraft.Entry, reader *wire.TransactionReader) (err error) {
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
	for index := range b.commands {
		b.firstWrites = append(b.firstWrites, len(b.writes))
		for reader.Reset(b.commands[index].Transactions); reader.Next(); {
			for operationIndex := range reader.Operations {
				operation := &reader.Operations[operationIndex]
				b.writes = append(b.writes, history.Write{Key: operation.Key, Value: operation.Value, IsDelete: operation.Kind != wire.OperationPut})
			}
		}
	}
	return nil
}

// reset also drops the references to the entries.
func (b *entryBatch) reset() {
	clear(b.entries)
	clear(b.commands)
	clear(b.writes)
	*b = entryBatch{b.entries[:0], b.commands[:0], b.firstWrites[:0], b.writes[:0], b.buffer[:0]}
}
