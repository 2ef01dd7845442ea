package keyspace

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

func TestLocateKeyFollowsTheTagRule(t *testing.T) {
	for key, hashed := range map[string]string{
		"plain": "plain", "{a}/1": "a", "x{a}{b}": "a", "{}{a}": "{}{a}", "{{a}}": "{a", "{open": "{open", "}{a}": "a",
	} {
		require.Equal(t, uint32(xxhash.Sum64String(hashed)%4093), LocateKey([]byte(key), 4093), key)
		_, isSingleShard := LocatePrefix([]byte(key), 4093)
		require.Equal(t, hashed != key, isSingleShard, key)
	}
}

func TestFilters(t *testing.T) {
	filter := NormalizePrefixes([][]byte{[]byte("b"), []byte("ab"), []byte("a"), []byte("b")})
	require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, filter)
	require.Nil(t, NormalizePrefixes([][]byte{[]byte("a"), {}}))
	require.True(t, CoversFilter(filter, [][]byte{[]byte("ax"), []byte("b")}))
	require.True(t, CoversFilter(nil, filter))
	require.False(t, CoversFilter(filter, nil))
	require.False(t, CoversFilter(filter, [][]byte{[]byte("a"), {}}))
}
