package push

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// The last joiner needs every pick of the read, and the first one determines their order.
func TestJoinerThatSharesPicksGetsItsChangesInKeyOrder(t *testing.T) {
	for firstPrefix, isCompressed := range map[string]bool{"a": true, "b": false} {
		var r feedReader
		r.join.origins, r.join.originIndexes = make([]history.LiveOrigin, 1), []int{0, 0}
		r.join.joiners = []*joiner{
			{subscription: &subscription{prefixes: [][]byte{[]byte(firstPrefix)}}},
			{subscription: &subscription{prefixes: [][]byte{[]byte("a"), []byte("b")}}},
		}
		expectedKeys := []string{"a1", "b1", "b2"}
		var written, picked []history.LiveChange
		for _, key := range expectedKeys {
			written = append(written, history.LiveChange{Change: wire.Change{Kind: wire.ChangeAdd, Key: []byte(key)}, Detail: history.DetailKey, Generation: 1})
		}
		for _, pick := range r.pickJoinerChanges(written) {
			picked = append(picked, written[pick.KeyIndex])
		}
		r.encoding.reset(picked)
		selected := selectedChanges{packed: r.encoding.getEncoding(history.DetailKey), ranges: r.recipients[1].ranges}
		message := selected.appendPush(nil, &wire.Push{To: makeRoot(1)}, 1)

		var push wire.Push
		decoder := wire.NewDecoder(message)
		decoder.ReadPush(&push)
		require.NoError(t, decoder.Err())
		if push.IsCompressed {
			var err error
			push.Changes, err = wire.DecompressChanges(push.Changes, func(int) []byte { return nil })
			require.NoError(t, err)
		}
		var actualKeys []string
		var change wire.Change
		for reader := wire.NewChangeReader(push.Changes); reader.Next(&change); {
			actualKeys = append(actualKeys, string(change.Key))
		}
		require.Equal(t, expectedKeys, actualKeys, "first prefix %q", firstPrefix)
		require.Equal(t, isCompressed, push.IsCompressed, "first prefix %q", firstPrefix)
	}
}
