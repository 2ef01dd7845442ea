package wire

import (
	"encoding/binary"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// ErrMalformed reports packed data that is truncated or has an unknown tag.
var ErrMalformed = apierror.New(apierror.InvalidArgument, "packed data is malformed")

// AppendBytes appends data with a varint length prefix.
func AppendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// AppendUvarints appends each value as a varint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// Decoder reads packed fields. After the first failure every read returns a zero value, so callers
// check Err once at the end.
type Decoder struct {
	data      []byte
	hasFailed bool
}

// NewDecoder returns a Decoder whose results alias data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.data, d.hasFailed = nil, true }

// Err returns ErrMalformed after a failure.
func (d *Decoder) Err() error {
	if d.hasFailed {
		return ErrMalformed
	}
	return nil
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if len(d.data) == 0 {
		d.Fail()
		return 0
	}
	value := d.data[0]
	d.data = d.data[1:]
	return value
}

// ReadUvarint reads a varint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadFixed reads size bytes.
func (d *Decoder) ReadFixed(size uint64) []byte {
	if size > uint64(len(d.data)) {
		d.Fail()
		return nil
	}
	field := d.data[:size:size]
	d.data = d.data[size:]
	return field
}

// ReadID reads 16 bytes.
func (d *Decoder) ReadID() (id [16]byte) {
	copy(id[:], d.ReadFixed(uint64(len(id))))
	return id
}

// ReadPosition reads an epoch and a generation as varints.
func (d *Decoder) ReadPosition() Position { return Position{d.ReadUvarint(), d.ReadUvarint()} }

// ReadBytes reads what AppendBytes wrote.
func (d *Decoder) ReadBytes() []byte {
	field, rest := splitShortBytes(d.data)
	if field == nil {
		return d.ReadFixed(d.ReadUvarint())
	}
	d.data = rest
	return field
}

// splitShortBytes reads what AppendBytes wrote if its length takes up to two bytes. Otherwise field is nil. It is inlined.
func splitShortBytes(data []byte) (field, rest []byte) {
	if len(data) < 2 {
		return
	}
	start, end := 1, 1+int(data[0])
	if end > 0x80 {
		start, end = 2, end-0x7f+int(data[1])<<7
	}
	if end > min(len(data), 1<<14) {
		return
	}
	return data[start:end:end], data[end:]
}
