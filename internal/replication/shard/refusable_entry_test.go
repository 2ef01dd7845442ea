package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestOnlyConditionsAndOperationsAreRefusable(t *testing.T) {
	encodeCommand := func(isOperation bool, transactions []byte) []byte {
		header := entryHeader{version: wire.LatestFormatVersion, publish: true, isOperation: isOperation}
		return encodeEntry(header, wire.AppendCommand(nil, &Command{Sequence: 1, Transactions: transactions}))
	}
	encodeWrites := func(depth uint8, condition wire.ConditionKind) []byte {
		last := newPut("last", "value")
		last.Condition = condition
		first := wire.AppendTransaction(nil, 0, []wire.Operation{newPut("first", "value")})
		return encodeCommand(false, wire.AppendTransaction(first, depth, []wire.Operation{newPut("second", "value"), last}))
	}
	for name, test := range map[string]struct {
		data     []byte
		expected bool
	}{
		"publish point":        {encodeEntry(entryHeader{version: wire.LatestFormatVersion, publish: true}, nil), false},
		"no condition":         {encodeWrites(0, wire.ConditionNone), false},
		"condition any":        {encodeWrites(0, wire.ConditionAny), false},
		"expiry":               {encodeWrites(wire.ExpiryDepth, wire.ConditionValueHash), false},
		"barrier":              {encodeCommand(true, nil), false},
		"condition absent":     {encodeWrites(0, wire.ConditionAbsent), true},
		"condition present":    {encodeWrites(1, wire.ConditionPresent), true},
		"condition value hash": {encodeWrites(0, wire.ConditionValueHash), true},
		"operation command":    {encodeCommand(true, []byte{1}), true},
		"invalid version":      {[]byte{0, 0}, true},
	} {
		require.Equal(t, test.expected, IsRefusableEntry(test.data), name)
	}
}
