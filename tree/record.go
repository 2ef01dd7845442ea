package tree

import (
	"fmt"
	"math"
)

// InspectRecord reads the record at locator, and decodes only its header. base is the other record that
// DecodeNode would read, or 0. Storage can find the live records of a tree this way without decoding a leaf.
func InspectRecord(records RecordReader, locator Locator) (isLeaf bool, base Locator, err error) {
	record, err := readRecord(records, locator)
	if err != nil {
		return false, 0, err
	}
	if kind := record[2]; kind == valuesDeltaKind || kind == keysDeltaKind {
		input := decoder{data: record, offset: encodingHeaderBytes}
		base = Locator(input.readUvarint(math.MaxUint64))
		if base == 0 {
			return false, 0, fmt.Errorf("%w: the delta at locator %d has no base", ErrCorruptNode, locator)
		}
	}
	return record[1] == 0, base, nil
}
