package wire

import (
	"cmp"
	"encoding/hex"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// Limits on one step of an operation. A step with a single key may exceed MaxStepBytes.
const (
	MaxStepKeys  = 4096
	MaxStepBytes = 1 << 20 // Keys and values.
	// MaxOperationBatchRequests bounds the requests of one Operations.CallShards.
	MaxOperationBatchRequests = 64
)

// ValidateRecord refuses an invalid key or an oversized value.
func ValidateRecord(key, value []byte) error {
	return cmp.Or(ValidateKey(key), CheckSize("value size in bytes", len(value), MaxValueBytes))
}

// ValidateSelection refuses the oversized bounds of a step's keys.
func ValidateSelection(prefixes [][]byte, afterKey []byte) error {
	return cmp.Or(ValidatePrefixes(prefixes), CheckSize("after_key size in bytes", len(afterKey), MaxKeyBytes))
}

// OperationID identifies a bulk write. The zero value means none.
type OperationID [16]byte

// String returns 32 hexadecimal digits.
func (id OperationID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id OperationID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *OperationID) UnmarshalText(text []byte) error {
	data, err := hex.DecodeString(string(text))
	if err != nil || len(data) != len(id) {
		return apierror.New(apierror.InvalidArgument, "operation ID %.40q: expected %d hexadecimal digits", text, 2*len(id))
	}
	*id = OperationID(data)
	return nil
}

// These operations have no steps. Their records date an event for the retention period, which is as long as an earlier time could be read.
var (
	// A restore begins RestoreStartID on every shard before its writes, and RestoreEndID after them.
	RestoreStartID = OperationID{15: 1}
	RestoreEndID   = OperationID{15: 2}
	// UpgradeID is recorded by a shard that has data of FormatVersion4, which did not record a restore.
	UpgradeID = OperationID{15: 3}
)

// IsReserved reports whether id is one of those, which affect the past of every key.
func (id OperationID) IsReserved() bool {
	return id == RestoreStartID || id == RestoreEndID || id == UpgradeID
}
