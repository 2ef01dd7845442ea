package wire

import (
	"encoding/binary"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// OperationKind says what an Operation does to its key.
type OperationKind uint8

// The operation kinds. OperationCheck only evaluates its condition.
const (
	OperationPut OperationKind = iota + 1
	OperationDelete
	OperationCheck
)

// ConditionKind says what must hold for an Operation's key before its transaction.
type ConditionKind uint8

// The condition kinds.
const (
	ConditionNone ConditionKind = iota
	ConditionAbsent
	ConditionPresent
	ConditionValueHash
	// ConditionAny always holds, and asks for OutcomeReplaced.
	ConditionAny
	// ConditionConflict stands for several different conditions on one operation. It fails validation.
	ConditionConflict
)

// Operation is one step of a transaction.
type Operation struct {
	Kind      OperationKind
	Condition ConditionKind
	Key       []byte
	Value     []byte
	// ValueHash is the expected hash under ConditionValueHash.
	ValueHash tree.Hash
}

// Outcome is the result of one transaction.
type Outcome = byte

// The outcomes. Only OutcomeChanged and OutcomeReplaced change the shard.
const (
	OutcomeChanged Outcome = iota
	OutcomeUnchanged
	OutcomeConditionFailed
	// OutcomeIdempotencyMismatch means that the idempotency key was used for another transaction.
	OutcomeIdempotencyMismatch
	// OutcomeReplaced is OutcomeChanged if the key of an operation with ConditionAny existed before.
	OutcomeReplaced
)

// ValidateTransaction checks operations against the limits and returns the one shard that they belong to.
func ValidateTransaction(depth uint8, operations []Operation, shardCount uint32) (shard uint32, err error) {
	if len(operations) == 0 {
		return 0, apierror.New(apierror.InvalidArgument, "batch has no operations")
	}
	if err := CheckSize("batch operation count", len(operations), MaxBatchOperations); err != nil {
		return 0, err
	}
	if depth > MaxDepth {
		return 0, apierror.New(apierror.WriteLoop, "write-back depth is %d, limit is %d", depth, MaxDepth)
	}
	totalBytes := 0
	for index := range operations {
		operation := &operations[index]
		if operation.Condition == ConditionConflict {
			return 0, apierror.New(apierror.InvalidArgument, "operation %d has several conditions, expected at most one", index)
		}
		if operation.Condition != ConditionValueHash && operation.ValueHash != (tree.Hash{}) {
			return 0, apierror.New(apierror.InvalidArgument, "operation %d has a ValueHash and condition %d, expected ConditionValueHash", index, operation.Condition)
		}
		if operation.Kind < OperationPut || operation.Kind > OperationCheck || operation.Condition > ConditionAny {
			return 0, apierror.New(apierror.InvalidArgument, "operation %d has unknown kind %d or condition %d", index, operation.Kind, operation.Condition)
		}
		if err := ValidateKey(operation.Key); err != nil {
			return 0, err
		}
		if err := CheckSize("value size in bytes", len(operation.Value), MaxValueBytes); err != nil {
			return 0, err
		}
		totalBytes += len(operation.Key) + len(operation.Value)
		keyShard := keyspace.LocateKey(operation.Key, shardCount)
		if index > 0 && keyShard != shard {
			return 0, apierror.New(apierror.InvalidArgument, "batch spans shards: key %q is in shard %d and key %q in shard %d; give its keys the same {tag}",
				operations[0].Key, shard, operation.Key, keyShard)
		}
		shard = keyShard
	}
	return shard, CheckSize("batch size in bytes", totalBytes, MaxBatchBytes)
}

// keyedFlag is set in the depth of a packed transaction whose idempotency key follows.
const keyedFlag = 0x80

// AppendTransaction appends one packed transaction: depth, operation count, and per operation a tag
// (kind | condition << 4), the key, the expected hash if any, and for a put the value.
func AppendTransaction(buffer []byte, depth uint8, operations []Operation) []byte {
	return appendOperations(append(buffer, depth), operations)
}

// AppendKeyedTransaction is AppendTransaction with an idempotency key, which must not be empty.
func AppendKeyedTransaction(buffer []byte, depth uint8, idempotencyKey string, operations []Operation) []byte {
	buffer = binary.AppendUvarint(append(buffer, depth|keyedFlag), uint64(len(idempotencyKey)))
	return appendOperations(append(buffer, idempotencyKey...), operations)
}

func appendOperations(buffer []byte, operations []Operation) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(operations)))
	for index := range operations {
		operation := &operations[index]
		buffer = AppendBytes(append(buffer, byte(operation.Kind)|byte(operation.Condition)<<4), operation.Key)
		if operation.Condition == ConditionValueHash {
			buffer = append(buffer, operation.ValueHash[:]...)
		}
		if operation.Kind == OperationPut {
			buffer = AppendBytes(buffer, operation.Value)
		}
	}
	return buffer
}

// TransactionReader iterates over packed transactions. Its fields are valid until the next call.
type TransactionReader struct {
	Depth uint8
	// IdempotencyKey is empty unless AppendKeyedTransaction wrote the transaction.
	IdempotencyKey []byte
	Operations     []Operation
	// PackedOperations is the transaction without its depth and idempotency key.
	PackedOperations []byte
	decoder          Decoder
}

// Reset starts reading data and keeps the reader's buffer.
func (r *TransactionReader) Reset(data []byte) { r.decoder = NewDecoder(data) }

// Next reads a transaction. It returns false at the end or on malformed input; see Err.
func (r *TransactionReader) Next() bool {
	decoder := &r.decoder
	if decoder.Len() == 0 {
		return false
	}
	r.Depth, r.IdempotencyKey, r.Operations = decoder.ReadUint8(), nil, r.Operations[:0]
	if r.Depth&keyedFlag != 0 {
		r.Depth, r.IdempotencyKey = r.Depth&^keyedFlag, decoder.ReadBytes()
		if len(r.IdempotencyKey) == 0 || len(r.IdempotencyKey) > MaxIdempotencyKeyBytes {
			decoder.Fail()
		}
	}
	packed := decoder.data
	operationCount := decoder.ReadUvarint()
	if operationCount > MaxBatchOperations {
		decoder.Fail()
		return false
	}
	for range operationCount {
		r.Operations = append(r.Operations, Operation{})
		operation, tag := &r.Operations[len(r.Operations)-1], decoder.ReadUint8()
		operation.Kind, operation.Condition, operation.Key = OperationKind(tag&0xf), ConditionKind(tag>>4), decoder.ReadBytes()
		if operation.Condition == ConditionValueHash {
			copy(operation.ValueHash[:], decoder.ReadFixed(uint64(len(operation.ValueHash))))
		}
		if operation.Kind == OperationPut {
			operation.Value = decoder.ReadBytes()
		}
	}
	r.PackedOperations = packed[:len(packed)-decoder.Len()]
	return !decoder.hasFailed
}

// Err returns ErrMalformed if Next stopped before the end.
func (r *TransactionReader) Err() error { return r.decoder.Err() }

// AppendOwnPosition appends to a list, in transaction order, of the keyed transactions whose position
// differs from their write's, as that of a repeat does.
func AppendOwnPosition(list []byte, transactionIndex int, position Position) []byte {
	return AppendUvarints(list, uint64(transactionIndex), position.Epoch, position.Generation)
}

// TakeOwnPosition returns the position of a transaction and the rest of list. It is called for each
// transaction in order.
func TakeOwnPosition(list []byte, transactionIndex int, writePosition Position) (Position, []byte) {
	decoder := NewDecoder(list)
	if len(list) == 0 || decoder.ReadUvarint() != uint64(transactionIndex) {
		return writePosition, list
	}
	position := Position{Epoch: decoder.ReadUvarint(), Generation: decoder.ReadUvarint()}
	return position, decoder.data
}
