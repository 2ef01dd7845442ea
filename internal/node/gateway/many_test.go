package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/tree"
)

type writeResult struct {
	Generation    uint64
	Changed       bool
	Code, Message string
}

func (f *fixture) writeMany(writes []string, headers ...string) (results []writeResult, codes []string) {
	var response struct{ Results []writeResult }
	require.NoError(f.t, json.Unmarshal([]byte(f.send("POST /v1/write-many", `{"writes": [`+strings.Join(writes, ",")+`]}`, headers...).readText()), &response))
	for _, result := range response.Results {
		codes = append(codes, result.Code)
	}
	return response.Results, codes
}

func testWriteManyHasAResultPerWrite(t *testing.T, f *fixture) {
	var writes, expectedCodes []string
	for _, row := range [][2]string{
		{"", `{"kind": "put", "key": "many/a", "value": "1", "idempotency_key": "many-1"}`},
		{"", `{"kind": "put", "key": "many/a", "value": "2", "if_value_hash": "` + tree.HashValue([]byte("1")).String() + `"}`},
		{"", `{"kind": "put", "key": "many/a", "value": "1", "idempotency_key": "many-1"}`},
		{"condition_failed", `{"kind": "delete", "key": "many/a", "if_absent": true}`},
		{"", `{"operations": [{"kind": "put", "key_base64": "e21hbnl9/w==", "value_base64": "AP8="}, {"kind": "check", "key": "{many}", "if_absent": true}]}`},
		{"invalid_argument", `{"kind": "put", "key": "many/a", "value": "3", "idempotency_key": "many-1"}`},
		{"invalid_argument", `{"kind": "put", "key": "many/a", "value": "3", "if_absnet": true}`},
		{"invalid_argument", `{"kind": "put", "key": "many/a", "value": "\ud800"}`},
		{"invalid_argument", `{"kind": "delete", "key": "many/a", "operations": [{"kind": "delete", "key": "many/a"}]}`},
		{"invalid_argument", `{"kind": "delete", "key": ""}`},
		{"invalid_argument", `{"operations": []}`},
		{"invalid_argument", `null`},
		{"too_large", `{"kind": "delete", "key": "many/a", "idempotency_key": "` + strings.Repeat("k", 257) + `"}`},
		{"too_large", `{"operations": [` + strings.Repeat(`{"kind": "delete", "key": "many/a"},`, 1000) + `{"kind": "delete", "key": "many/a"}]}`},
		{"write_loop", `{"kind": "delete", "key": "many/a", "depth": 256}`},
		{"", `{"kind": "put", "key": "many/empty", "value": ""}`},
	} {
		writes, expectedCodes = append(writes, row[1]), append(expectedCodes, row[0])
	}
	results, codes := f.writeMany(writes)
	require.Equal(t, expectedCodes, codes)
	require.Equal(t, results[0], results[2])
	require.JSONEq(t, `{"records": [{"key": "many/a", "found": true, "value": "2"}, {"key": "many/b", "found": false},
		{"key_base64": "e21hbnl9/w==", "found": true, "value_base64": "AP8="}, {"key": "many/empty", "found": true, "value": ""}]}`,
		f.send("POST /v1/get-many", `{"keys": ["many/a", {"key": "many/b"}, {"key_base64": "e21hbnl9/w=="}, "many/empty"]}`).readText())
	require.Contains(t, f.send("POST /v1/get-many?value_hashes=true", `{"keys": ["many/a"]}`).readText(), tree.HashValue([]byte("2")).String())
	_, codes = f.writeMany(writes[len(writes)-1:], "Rootdiff-Depth", "33")
	require.Equal(t, []string{"write_loop"}, codes)

	limited := newFixture(t, f.client, auth.Principal{Name: "limited", Rights: auth.Read | auth.Write, Prefixes: [][]byte{[]byte("many/b")}})
	results, codes = limited.writeMany([]string{`{"kind": "delete", "key": "many/a` + strings.Repeat("é", 2000) + `"}`, `{"kind": "delete", "key": "many/b"}`})
	require.Equal(t, []string{"permission_denied", ""}, codes)
	require.Less(t, len(results[0].Message), 400)
	limited.send("POST /v1/get-many", `{"keys": ["many/b", "many/a"]}`).requireError(http.StatusForbidden, "permission_denied")
}

func testManyIsRefusedWhole(t *testing.T, f *fixture) {
	const write = `{"kind": "put", "key": "{refused}", "value": "1"}`
	for _, body := range []string{"", "[]", "{}", `{"writes": null}`, `{"writes": [` + write + `,]}`, `{"writes": [` + write + `]`, `{"writes": [` + write + `]} {}`,
		`{"writes": [` + write + `], "atomic": true}`, `{"atomic": true, "writes": [` + write + `]}`, `{"writes": [` + write + `], "writes": []}`} {
		f.send("POST /v1/write-many", body).requireError(http.StatusBadRequest, "invalid_argument")
	}
	for _, header := range []string{"Idempotency-Key", "If-Match"} {
		f.send("POST /v1/write-many", `{"writes": [`+write+`]}`, header, "*").requireError(http.StatusBadRequest, "invalid_argument")
	}
	for _, wait := range []string{"0", "-1s", "11s", "soon"} {
		f.send("POST /v1/write-many?wait="+wait, `{"writes": [`+write+`]}`).requireError(http.StatusBadRequest, "invalid_argument")
	}
	batch := `{"operations": [` + strings.Repeat(write+",", 999) + write + `]}`
	require.Contains(t, f.send("POST /v1/write-many", `{"writes": [`+strings.Repeat(write+",", 10_000)+write+`]}`).requireError(413, "too_large"), "10001")
	f.send("POST /v1/write-many", `{"writes": [`+strings.Repeat(batch+",", 100)+write+`]}`).requireError(413, "too_large")
	request := &rootdiffv1.BatchRequest{Operations: []*rootdiffv1.Operation{{Kind: rootdiffv1.Operation_KIND_PUT, Key: []byte("{refused}")}}}
	_, err := f.store.WriteMany(f.ctx, &rootdiffv1.WriteManyRequest{Writes: slices.Repeat([]*rootdiffv1.BatchRequest{request}, 10_001)})
	requireCode(t, apierror.TooLarge, err)
	f.send("GET /v1/kv/{refused}", "").requireError(http.StatusNotFound, "not_found")

	for _, body := range []string{`{"keys": [""]}`, `{"keys": [7]}`, `{"keys": [{}]}`, `{"keys": "a"}`} {
		f.send("POST /v1/get-many", body).requireError(http.StatusBadRequest, "invalid_argument")
	}
	f.send("POST /v1/get-many", `{"keys": [`+strings.Repeat(`"a",`, 10_000)+`"a"]}`).requireError(413, "too_large")
	f.putValue("refused/large", strings.Repeat("v", 1<<20))
	f.send("POST /v1/get-many", `{"keys": [`+strings.Repeat(`"refused/large",`, 32)+`"refused/large"]}`).requireError(413, "too_large")
	require.JSONEq(t, `{"results": []}`, f.send("POST /v1/write-many", `{"writes": []}`).readText())
	require.JSONEq(t, `{"records": []}`, f.send("POST /v1/get-many", `{"keys": []}`).readText())
}

// Each write has the value of the key's previous one as its condition, and each shard gets several batches.
func testManyOverGRPCKeepsTheOrder(t *testing.T, f *fixture) {
	const keyCount = 1000
	writes, reads := new(rootdiffv1.WriteManyRequest), &rootdiffv1.GetManyRequest{ValueHashes: true}
	formatValue := func(index int) []byte { return fmt.Appendf(nil, "%0200d", index) }
	for index := range 10 * keyCount {
		operation := &rootdiffv1.Operation{Kind: rootdiffv1.Operation_KIND_PUT, Key: fmt.Append(nil, "ordered/", index%keyCount), Value: formatValue(index)}
		if index >= keyCount {
			hash := tree.HashValue(formatValue(index - keyCount))
			operation.Condition = &rootdiffv1.Condition{Kind: &rootdiffv1.Condition_ValueHash{ValueHash: hash[:]}}
		}
		writes.Writes, reads.Keys = append(writes.Writes, &rootdiffv1.BatchRequest{Operations: []*rootdiffv1.Operation{operation}}), append(reads.Keys, operation.Key)
	}
	written, err := f.store.WriteMany(f.ctx, writes)
	require.NoError(t, err)
	read, err := f.store.GetMany(f.ctx, reads)
	require.NoError(t, err)
	require.Equal(t, []int{10 * keyCount, 10 * keyCount}, []int{len(written.Results), len(read.Records)})
	for index, record := range read.Records {
		require.True(t, written.Results[index].Changed, written.Results[index].Message)
		expected := formatValue(9*keyCount + index%keyCount)
		require.Equal(t, []any{reads.Keys[index], expected, tree.HashValue(expected)}, []any{record.Key, record.Value, tree.Hash(record.ValueHash)})
	}
}

func testReverseScansAndCountsMatchAModel(t *testing.T, f *fixture) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func(prefix string) string {
		for range 1 + random.IntN(8) {
			prefix += string([]byte{[]byte{0, 1, 'a', 0xff}[random.IntN(4)]})
		}
		return prefix
	}
	for _, prefix := range []string{"reversed/", "{reversed}"} {
		values := map[string]string{}
		for index := range 9000 {
			key := drawKey(prefix)
			if values[key] = strings.Repeat("v", random.IntN(600)); index%1000 == 999 {
				values[key] = strings.Repeat("V", 1<<20)
			}
			require.NoError(t, f.client.PutAsync(f.ctx, []byte(key), []byte(values[key]), nil))
		}
		require.NoError(t, f.client.Flush(f.ctx))
		for round := range 24 {
			options := client.ScanOptions{Prefix: []byte(prefix), Reverse: round%4 != 3, KeysOnly: round%5 == 4, Limit: []uint64{0, 1, 20, 700}[round/2%4], ReuseBytes: round%3 == 0}
			if round%3 > 0 {
				options.AfterKey = []byte([]string{drawKey(prefix), drawKey(prefix), drawKey(prefix), prefix, "\x00", "\xff"}[random.IntN(6)])
			}
			var expected, actual []string
			for key := range values {
				if order := strings.Compare(key, string(options.AfterKey)); len(options.AfterKey) == 0 || order != 0 && order < 0 == options.Reverse {
					expected = append(expected, key)
				}
			}
			if slices.Sort(expected); options.Reverse {
				slices.Reverse(expected)
			}
			if options.Limit > 0 {
				expected = expected[:min(len(expected), int(options.Limit))]
			}
			for record, err := range f.client.Scan(f.ctx, options) {
				require.NoError(t, err)
				require.True(t, options.KeysOnly || bytes.Equal(record.Value, []byte(values[string(record.Key)])), "value of %q", record.Key)
				actual = append(actual, string(record.Key))
			}
			require.True(t, slices.Equal(expected, actual), "%+v: expected %d keys, actual %d", options, len(expected), len(actual))
			recordCount, err := f.client.Count(f.ctx, options)
			require.NoError(t, err)
			require.EqualValues(t, len(expected), recordCount, "%+v", options)
		}
	}
	for _, key := range []string{"counted/1", "counted/2", "counted/3"} {
		f.putValue(key, "")
	}
	require.JSONEq(t, `{"count": 3}`, f.send("GET /v1/scan?prefix=counted/&count=true", "").readText())
	require.Equal(t, []object{{"key": "counted/2"}, {"key": "counted/1"}, {"done": true, "count": 2.0}},
		f.send("GET /v1/scan?prefix=counted/&reverse=true&after_key=counted/3&keys_only=true", "").readObjects())
	stream, err := f.store.Scan(f.ctx, &rootdiffv1.ScanRequest{Prefix: []byte("counted/"), Count: true})
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 3, response.GetCount())
}
