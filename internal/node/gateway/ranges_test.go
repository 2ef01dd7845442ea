package gateway_test

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// testRanges follows docs/reconciliation.md, with its own implementation of the hash.
func testRanges(t *testing.T, f *fixture) {
	const prefix, value = "{ranges}/", "a value that is long enough for a range of its own, even with a long key"
	keys := []string{prefix + "a", prefix + "b", prefix + "c\xff", prefix + "d"}
	var shard uint32
	for _, key := range append([]string{"{ranges}-before", "{ranges}0after"}, keys...) {
		shard = f.putValue(key, value)
	}
	path := fmt.Sprintf("/v1/shards/%d/ranges?prefix=%s", shard, prefix)
	lines := f.send("GET "+path+"&hash_ratio=1", "").readObjects()
	require.Len(t, lines, len(keys)+2)
	root, err := tree.ParseHash(lines[0]["root"].(string))
	require.NoError(t, err)
	valueHash := tree.HashValue([]byte(value))
	for index, key := range keys {
		expected := sha256.Sum256(slices.Concat(root[:], []byte{0, byte(len(key))}, []byte(key), valueHash[:]))
		require.Equal(t, hex.EncodeToString(expected[:16]), lines[1+index]["hash"])
	}
	require.Equal(t, []any{"", keys[0], ""}, []any{lines[1]["after_key"], lines[1]["end_key"], lines[4]["end_key"]})

	f.putValue(keys[0], "later")
	var body strings.Builder
	require.NoError(t, json.NewEncoder(&body).Encode(lines[1]))
	require.NoError(t, json.NewEncoder(&body).Encode(lines[4]))
	path += fmt.Sprint("&to=", lines[0]["cursor"])
	expected := []object{lines[0], {"key": keys[0], "value": value}, {"key": keys[3], "value": value}, {"done": true, "count": 2.0}}
	require.Equal(t, expected, f.send("POST "+path, body.String()).readObjects())
	require.Equal(t, []object{lines[0], {"done": true, "count": 0.0}}, f.send("POST "+path, "").readObjects())
	for _, body := range []string{`{"start":"a"}`, `{"after_key":"b","end_key":"a"}`, "{}\n{}", `{"end_key":"a","end_key_base64":"YQ=="}`, "null", "[]"} {
		f.send("POST "+path, body).requireError(http.StatusBadRequest, "invalid_argument")
	}
	f.send(fmt.Sprintf("GET /v1/shards/%d/ranges?to=%s", shard, strings.Repeat("ab", 32)), "").requireError(http.StatusGone, "resnapshot")

	request := &rootdiffv1.ReadRangesRequest{Shard: shard, To: root.String(), Ranges: []*rootdiffv1.KeyRange{{AfterKey: []byte(keys[0]), EndKey: []byte(keys[1])}}}
	responses, err := receiveAll(f.store.ReadRanges(f.ctx, request))
	require.NoError(t, err)
	require.Len(t, responses[0].Records, 1)
	require.Equal(t, keys[1], string(responses[0].Records[0].Key))
	request.HashRatio = 16
	responses, err = receiveAll(f.store.ReadRanges(f.ctx, request))
	require.NoError(t, err)
	require.Equal(t, lines[2]["hash"], hex.EncodeToString(responses[0].Hashes[0].Hash))
	require.True(t, responses[len(responses)-1].Done)
}
