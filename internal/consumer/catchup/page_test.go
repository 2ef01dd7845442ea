package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestPageOfKeyRangeEndsAtItsEndKey(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		to, consumer := s.publishKeys(20, 1), s.openConsumer()
		for endIndex, expectedCount := range map[int]uint32{10: 5, 11: 6, 30: 14} {
			result := consumer.readPage(&rootdiffv1.PageRead{To: to, AfterKey: formatKey(5), EndKey: formatKey(endIndex)})
			require.Equal(t, expectedCount, result.ChangeCount)
			require.Equal(t, formatKey(endIndex), result.LastKey)
			require.False(t, result.Done)
		}
	})
}

func TestBulkPageIsCompressedOnlyOnRequest(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		to, consumer := s.publishKeys(1000, 1), s.openConsumer()
		compressed := consumer.readPage(&rootdiffv1.PageRead{To: to, KeysOnly: true, AcceptsCompression: true})
		plain := consumer.readPage(&rootdiffv1.PageRead{To: to, KeysOnly: true})
		require.Equal(t, []bool{true, false}, []bool{compressed.IsCompressed, plain.IsCompressed})
		require.Less(t, len(compressed.Changes), len(plain.Changes)/2)
		changes, err := wire.DecompressChanges(compressed.Changes, recycle.TakeBuffer)
		require.NoError(t, err)
		require.Equal(t, plain.Changes, changes)
	})
}
