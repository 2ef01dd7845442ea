package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"go.etcd.io/raft/v3/raftpb"
)

type recordKind byte

// The values are part of the disk format. Each comment names the fields in use.
const (
	kindEntry        recordKind = iota + 1 // index, term, extra (entry type), data
	kindHardState                          // index (commit), term, extra (vote)
	kindMetadata                           // data
	kindNodeMetadata                       // data
	kindTruncate                           // index, term
	kindReset                              // index, term
	kindRemove                             // none
	kindBounds                             // index and term before the first entry, extra (entry count)
)

// record is one change. All kinds share one encoding: the kind byte, five
// uvarints (group, index, term, extra, data length), and the data.
type record struct {
	kind               recordKind
	group              GroupID
	index, term, extra uint64
	data               []byte

	// The remaining fields are not encoded.
	entry *raftpb.Entry // to be cached; nil during recovery
	// dataBytes and dataChecksum describe the data of an entry, which an index omits.
	dataBytes, dataChecksum uint32
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeDataChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func appendRecord(buffer []byte, change *record) []byte {
	buffer = append(buffer, byte(change.kind))
	for _, field := range [...]uint64{uint64(change.group), change.index, change.term, change.extra, uint64(len(change.data))} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return append(buffer, change.data...)
}

// decodeRecord decodes the first record of a non-empty payload. The record's data
// aliases payload.
func decodeRecord(payload []byte) (change record, remainder []byte, err error) {
	kind := recordKind(payload[0])
	if kind < kindEntry || kind > kindBounds {
		return record{}, nil, fmt.Errorf("unknown record kind %d", kind)
	}
	remainder = payload[1:]
	var fields [5]uint64
	for i := range fields {
		value, length := binary.Uvarint(remainder)
		if length <= 0 {
			return record{}, nil, fmt.Errorf("record of kind %d: field %d is not a uvarint", kind, i)
		}
		fields[i], remainder = value, remainder[length:]
	}
	group, dataLength := fields[0], fields[4]
	if group > math.MaxUint32 || dataLength > uint64(len(remainder)) {
		return record{}, nil, fmt.Errorf("record of kind %d: invalid group %d or data length %d, with %d bytes remaining",
			kind, group, dataLength, len(remainder))
	}
	return record{
		kind: kind, group: GroupID(group), index: fields[1], term: fields[2], extra: fields[3], data: remainder[:dataLength],
	}, remainder[dataLength:], nil
}
