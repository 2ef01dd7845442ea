package wire

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestEveryTruncatedShardWriteIsMalformed(t *testing.T) {
	expected := ShardWrite{ID: math.MaxUint64, Shard: math.MaxUint32, MayBeApplied: true,
		Command: Command{Session: SessionID{1, 15: 2}, Sequence: 300, AcknowledgedSequence: 299, KnownIndex: 1 << 40, IdempotencyKey: []byte{}, Transactions: make([]byte, 200)}}
	packed := AppendShardWrite(nil, &expected)
	var actual ShardWrite
	decoder := NewDecoder(packed)
	decoder.ReadShardWrite(&actual)
	require.Equal(t, expected, actual)
	for size := 1; size < len(packed); size++ {
		_, err := CountShardWrites(packed[:size])
		require.ErrorIs(t, err, ErrMalformed, "%d bytes", size)
	}
	expected.IdempotencyKey = []byte("of a released format")
	_, err := CountShardWrites(AppendShardWrite(nil, &expected))
	require.ErrorIs(t, err, ErrMalformed)
}

func FuzzWriteMessages(f *testing.F) {
	f.Add(AppendShardWrite(nil, &ShardWrite{ID: 1, Command: Command{Transactions: []byte("packed")}}))
	f.Add(AppendWriteAnswer(AppendWriteAnswer(nil, &WriteAnswer{ID: 1, Error: &rootdiffv1.Error{Code: "not_leader", Leader: 2}}),
		&WriteAnswer{ID: 2, CommandResult: CommandResult{Position{3, 4}, []byte{1}, []byte{0, 3, 2}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		count, err := CountShardWrites(data)
		require.True(t, err != nil || count <= len(data)/len(SessionID{}))
		answers, err := DecodeWriteAnswers(nil, data)
		if err != nil {
			return
		}
		for _, expected := range answers {
			actual, err := DecodeWriteAnswers(nil, AppendWriteAnswer(nil, &expected))
			require.NoError(t, err)
			require.True(t, actual[0].ID == expected.ID && actual[0].Error.GetCode() == expected.Error.GetCode())
			require.Equal(t, expected.CommandResult, actual[0].CommandResult)
		}
	})
}
