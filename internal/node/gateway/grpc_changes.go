package gateway

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

var scanRecordsField = rpc.GetFieldNumber(&rootdiffv1.ScanResponse{}, "records")

// appendScannedRecord appends an element of ScanResponse.records.
func appendScannedRecord(buffer, key, value []byte) []byte {
	return appendRecord(buffer, scanRecordsField, key, value)
}

func appendRecord(buffer []byte, number protowire.Number, key, value []byte) []byte {
	// The methods are called directly, so that the message stays on the stack.
	message := rootdiffv1.Record{Key: key, Value: value}
	size := message.SizeVT()
	buffer = slices.Grow(rpc.AppendFieldHeader(buffer, number, size), size)
	buffer = buffer[:len(buffer)+size]
	_, _ = message.MarshalToSizedBufferVT(buffer) // It fills the end of buffer, and cannot fail.
	return buffer
}

// changeFields holds the field numbers of the two forms of changes in one message type.
type changeFields struct{ changes, columns protowire.Number }

var diffFields, batchFields = getChangeFields(&rootdiffv1.DiffResponse{}), getChangeFields(&rootdiffv1.ChangeBatch{})

func getChangeFields(message proto.Message) changeFields {
	return changeFields{rpc.GetFieldNumber(message, "changes"), rpc.GetFieldNumber(message, "change_columns")}
}

// appendChanges appends changes in the requested form. The other fields of their message may precede or follow them.
func (f changeFields) appendChanges(buffer []byte, changes []client.Change, useColumns bool) []byte {
	if useColumns {
		return appendColumns(buffer, f.columns, changes)
	}
	return appendChangeMessages(buffer, f.changes, changes)
}

// appendChangeMessages encodes changes as a repeated field, without a message struct for each.
func appendChangeMessages(buffer []byte, number protowire.Number, changes []client.Change) []byte {
	var message rootdiffv1.Change
	for index := range changes {
		change := &changes[index]
		message.Kind, message.Depth, message.Expired = rootdiffv1.Change_Kind(change.Kind), uint32(change.Depth), change.IsExpired
		message.Key, message.Value, message.OldValue = change.Key, change.Value, change.OldValue
		buffer = rpc.AppendField(buffer, number, &message)
	}
	return buffer
}

// columnsPool lets the open streams share their buffers.
var columnsPool = sync.Pool{New: func() any { return new(rootdiffv1.ChangeColumns) }}

// appendColumns encodes changes as a ChangeColumns field.
func appendColumns(buffer []byte, number protowire.Number, changes []client.Change) []byte {
	c := columnsPool.Get().(*rootdiffv1.ChangeColumns)
	defer columnsPool.Put(c)
	c.Keys, c.Values, c.OldValues, c.Kinds, c.Depths = c.Keys[:0], c.Values[:0], c.OldValues[:0], c.Kinds[:0], c.Depths[:0]
	c.KeyLengths, c.ValueLengths, c.OldValueLengths, c.ExpiredIndexes = c.KeyLengths[:0], c.ValueLengths[:0], c.OldValueLengths[:0], c.ExpiredIndexes[:0]
	for index := range changes {
		change := &changes[index]
		c.Kinds, c.Depths = append(c.Kinds, rootdiffv1.Change_Kind(change.Kind)), append(c.Depths, uint32(change.Depth))
		c.Keys, c.KeyLengths = append(c.Keys, change.Key...), append(c.KeyLengths, uint32(len(change.Key)))
		c.Values, c.ValueLengths = append(c.Values, change.Value...), append(c.ValueLengths, uint32(len(change.Value)))
		c.OldValues, c.OldValueLengths = append(c.OldValues, change.OldValue...), append(c.OldValueLengths, uint32(len(change.OldValue)))
		if change.IsExpired {
			c.ExpiredIndexes = append(c.ExpiredIndexes, uint32(index))
		}
	}
	return rpc.AppendField(buffer, number, c)
}
