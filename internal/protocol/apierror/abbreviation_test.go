package apierror

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorIsBoundedWhereItIsBuilt(t *testing.T) {
	const maxAllocatedBytes = 256 << 10
	key := bytes.Repeat([]byte{0xff}, 1<<20)
	for _, argument := range []any{key, string(key), slices.Repeat([][]byte{key[:4096]}, 256), slices.Repeat([]string{string(key[:4096])}, 256)} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := New(NotFound, "the input %q does not exist", argument)
		runtime.ReadMemStats(&after)
		require.LessOrEqual(t, len(ToProto(err).Message), 2*messageEndBytes+len(ellipsis), "%T", argument)
		require.True(t, strings.HasPrefix(err.Message, "the input ") && strings.HasSuffix(err.Message, " does not exist"), err.Message)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxAllocatedBytes), "%T", argument)
	}
	require.Equal(t, bytes.Repeat([]byte{0xff}, 1<<20), key)
}

func TestShortArgumentsAreQuotedWhole(t *testing.T) {
	require.Equal(t, `"a" ["b" "c"] ["d"]`, New(NotFound, "%q %q %q", []byte("a"), [][]byte{[]byte("b"), []byte("c")}, []string{"d"}).Message)
}
