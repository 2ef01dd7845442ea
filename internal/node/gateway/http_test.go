package gateway_test

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/tree"
)

func testAnyKeySurvivesRouting(t *testing.T, f *fixture) {
	for path, key := range map[string]string{
		"a//b": "a//b", "../x": "../x", ".": ".", "..": "..", "/leading": "/leading", "trailing/": "trailing/",
		"%00%FF%2F%25%3F+%20": "\x00\xff/%?+ ", "?key=x%2F..": "x/..",
	} {
		written := f.send("PUT /v1/kv/"+path, "<html>"+path).readObjects()[0]
		record, err := f.client.Get(f.ctx, []byte(key))
		require.NoError(t, err, path)
		read := f.send("GET /v1/kv/"+path, "")
		require.Equal(t, string(record.Value), read.readText())
		require.Equal(t, []string{"application/octet-stream", "nosniff"}, []string{read.header.Get("Content-Type"), read.header.Get("X-Content-Type-Options")})
		require.Equal(t, written["shard"], f.send("GET /v1/locate?key="+url.QueryEscape(key), "").readObjects()[0]["shard"])
		f.send("DELETE /v1/kv/"+path, "").readText()
		f.send("GET /v1/kv/"+path, "").requireError(404, "not_found")
	}
	f.send("PUT /v1/kv/empty", "").readText()
	require.Empty(t, f.send("GET /v1/kv/empty", "").readText())
}

func testConditions(t *testing.T, f *fixture) {
	const put, get = "PUT /v1/kv/conditional", "GET /v1/kv/conditional"
	f.send(put, "0", "If-Match", "*").requireError(412, "condition_failed")
	etag := f.send(put, "1", "If-None-Match", "*").header.Get("ETag")
	require.Equal(t, etag, f.send(get, "").header.Get("ETag"))
	require.Equal(t, 304, f.send(get, "", "If-None-Match", `"other", `+etag).status)
	f.send(put, "2", "If-None-Match", "*").requireError(412, "condition_failed")
	f.send(put, "2", "If-Match", `"other"`).requireError(412, "condition_failed")
	f.send(put, "2", "If-Match", etag).readText()
	f.send("DELETE /v1/kv/conditional", "", "If-Match", etag).requireError(412, "condition_failed")

	first := f.send(put, "3", "Idempotency-Key", "once").readText()
	f.send(put, "4", "Rootdiff-Depth", "32").readText()
	require.Equal(t, first, f.send(put, "3", "Idempotency-Key", "once").readText())
	f.send(put, "5", "Idempotency-Key", "once").requireError(400, "invalid_argument")
	f.send(put, "5", "Rootdiff-Depth", "256").requireError(409, "write_loop")
	f.send(put, "5", "Rootdiff-Depth", "-1").requireError(400, "invalid_argument")
	for name, value := range map[string]string{"Idempotency-Key": "", "Content-Range": "bytes 1-1/2", "Content-Encoding": "gzip"} {
		require.Contains(t, f.send(put, "5", name, value).requireError(400, "invalid_argument"), name)
	}
	require.Equal(t, "4", f.send(get, "").readText())
}

func testBadRequests(t *testing.T, f *fixture) {
	for _, line := range []string{
		"PUT /v1/kv/", "GET /v1/kv/", "GET /v1/kv/a?key=b", "GET /v1/kv/a?prof=true", "GET /v1/kv/a?proof=yes", "GET /v1/scan?prefix=%zz",
		"GET /v1/scan?limit=-1", "GET /v1/scan?limit=1&limit=2", "GET /v1/locate", "GET /v1/shards?shards=4", "GET /v1/shards/x/diff",
		"GET /v1/shards/4/diff", "GET /v1/shards/0/diff?from=nonsense", "GET /v1/watch?shards=0,,1", "GET /v1/watch?shards=4",
		"GET /v1/watch?cursor=nonsense", "GET /v1/follow?partition_index=2&partition_count=2",
	} {
		t.Log(line)
		f.send(line, "").requireError(400, "invalid_argument")
	}
	for _, body := range []string{
		``, `{}`, `{"operations":[{"kind":"put","key":"a"}]}`, `{"operations":[{"kind":"put","key":"a","value":"","if_abesnt":true}]}`,
		`{"operations":[{"kind":"delete","key":"a","key_base64":"YQ=="}]}`, `{"operations":[{"kind":"delete","key":"\ud800"}]}`,
		`{"operations":[{"kind":"delete","key":"a"}]}{}`, `{"operations":[null]}`,
	} {
		f.send("POST /v1/batch", body).requireError(400, "invalid_argument")
	}
	f.send("POST /v1/batch", `{"operations": [{"kind": "delete", "key": "a", "if_absent": true, "if_absent": false}]}`).requireError(400, "invalid_argument")
	f.send("GET /v1/unknown", "").requireError(404, "not_found")
	f.send("POST /v1/kv/a", "").requireError(405, "invalid_argument")
	f.send("GET /v1/shards/0/diff?from="+strings.Repeat("ab", 32), "").requireError(410, "resnapshot")
}

func testOversizedBodies(t *testing.T, f *fixture) {
	f.send("PUT /v1/kv/largest", strings.Repeat("x", 1<<20)).readText()
	require.Contains(t, f.send("PUT /v1/kv/large", strings.Repeat("x", 1<<20+1)).requireError(413, "too_large"), "1048577, limit is 1048576")
	require.Contains(t, f.send("PUT /v1/kv/"+strings.Repeat("k", 4097), "").requireError(413, "too_large"), "4097, limit is 4096")

	// Neither body is ever completed.
	for _, rest := range []string{"Content-Length: 9000000000\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n200000\r\n" + strings.Repeat("x", 1<<20+9)} {
		connection, err := net.Dial("tcp", f.server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		_, err = io.WriteString(connection, "PUT /v1/kv/large HTTP/1.1\r\nHost: localhost\r\n"+rest)
		require.NoError(t, err)
		received, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, 413, received.StatusCode)
		require.NoError(t, received.Body.Close())
	}
	f.send("GET /v1/kv/large", "").requireError(404, "not_found")
}

func testBatchScanAndProof(t *testing.T, f *fixture) {
	const batch = `{"operations": [{"kind": "put", "key": "{batch}/1", "value_base64": "/w=="}, {"kind": "put", "key": "{batch}/2", "value": "two"},
		{"kind": "check", "key": "{batch}/3", "%s": true}]}`
	f.send("POST /v1/batch", fmt.Sprintf(batch, "if_present")).requireError(412, "condition_failed")
	require.Equal(t, []object{{"done": true, "count": 0.0}}, f.send("GET /v1/scan?prefix={batch}", "").readObjects())
	f.send("POST /v1/batch", fmt.Sprintf(batch, "if_absent")).readText()
	require.Equal(t, []object{{"key": "{batch}/1", "value_base64": "/w=="}, {"key": "{batch}/2", "value": "two"}, {"done": true, "count": 2.0}},
		f.send("GET /v1/scan?prefix={batch}", "").readObjects())
	require.Equal(t, []object{{"key": "{batch}/2"}, {"done": true, "count": 1.0}},
		f.send("GET /v1/scan?prefix={batch}&after_key={batch}/1&limit=1&keys_only=true", "").readObjects())

	for key, expectedFound := range map[string]bool{"{batch}/2": true, "{batch}/3": false} {
		proven := f.send("GET /v1/kv/"+key+"?proof=true", "").readObjects()[0]
		root, err := tree.ParseHash(proven["root"].(string))
		require.NoError(t, err)
		proof, err := base64.StdEncoding.DecodeString(proven["proof_base64"].(string))
		require.NoError(t, err)
		_, found, err := tree.VerifyProof(root, []byte(key), proof)
		require.NoError(t, err)
		require.Equal(t, []any{expectedFound, expectedFound}, []any{found, proven["found"]})
	}
}

func (f *fixture) getShardRoot(shard uint32) object {
	shards := f.send("GET /v1/shards", "").readObjects()[0]["shards"].([]any)
	require.Len(f.t, shards, shardCount)
	return shards[shard].(object)
}

func testDiff(t *testing.T, f *fixture) {
	shard := f.putValue("{diff}/deleted", "1")
	f.putValue("{diff}/updated", "1")
	before := f.getShardRoot(shard)
	f.putValue("{diff}/added", "2")
	f.putValue("{diff}/updated", "2")
	f.send("DELETE /v1/kv/{diff}/deleted", "").readText()
	after := f.getShardRoot(shard)
	diff := fmt.Sprintf("GET /v1/shards/%d/diff?", shard)
	for _, from := range []any{before["cursor"], before["root"]} {
		require.Equal(t, []object{
			{"kind": "add", "key": "{diff}/added", "value": "2"},
			{"kind": "delete", "key": "{diff}/deleted", "old_value": "1"},
			{"kind": "update", "key": "{diff}/updated", "value": "2", "old_value": "1"},
			{"done": true, "root": after["root"], "cursor": after["cursor"], "epoch": after["epoch"], "generation": after["generation"]},
		}, f.send(fmt.Sprint(diff, "old_values=true&from=", from), "").readObjects())
	}
	filtered := f.send(fmt.Sprint(diff, "prefix={diff}/u&from=", before["cursor"]), "").readObjects()
	require.Len(t, filtered, 2)
	f.send(fmt.Sprint(diff, "prefix={diff}/&from=", filtered[1]["cursor"]), "").requireError(400, "invalid_argument")
	f.send(fmt.Sprint(diff, "from=", after["cursor"], "&to=", before["cursor"]), "").requireError(400, "invalid_argument")
}

func testWatch(t *testing.T, f *fixture) {
	shard := f.putValue("watched", "1")
	initial := f.getShardRoot(shard)
	watch := fmt.Sprint("GET /v1/watch?shards=", shard)
	stream := f.send(watch+"&cursor="+initial["cursor"].(string), "")
	_, heartbeat := stream.readEvent("heartbeat")
	require.Contains(t, heartbeat, "stale_shards")
	f.putValue("watched", "2")
	id, first := stream.readEvent("")
	require.Equal(t, []any{initial["root"], f.getShardRoot(shard)["root"], id}, []any{first["prior_root"], first["root"], first["cursor"]})

	resumed := f.send(watch+"&cursor="+initial["cursor"].(string), "", "Last-Event-ID", id)
	f.putValue("watched", "3")
	_, second := resumed.readEvent("")
	require.Equal(t, first["root"], second["prior_root"])
	require.Greater(t, second["generation"], first["generation"])

	all, seenShards := f.send("GET /v1/watch", ""), map[any]bool{}
	for len(seenShards) < shardCount {
		_, doorbell := all.readEvent("")
		seenShards[doorbell["shard"]] = true
	}
}

func testFollowResumesInMidDiff(t *testing.T, f *fixture) {
	var expectedKeys []any
	for index := range 12 {
		key := fmt.Sprintf("{follow}/%02d", index)
		f.putValue(key, strings.Repeat("v", 400<<10))
		expectedKeys = append(expectedKeys, key)
	}
	// Each connection delivers one batch, and the three ways to resume take turns.
	var keys []any
	stream, cursor := f.send("GET /v1/follow?prefix={follow}/", ""), ""
	for connectionCount := 0; ; connectionCount++ {
		id, batch := stream.readEvent("")
		require.Equal(t, []any{cursor, id, cursor == ""}, []any{batch["previous_cursor"], batch["cursor"], batch["snapshot_begin"]})
		for _, change := range batch["changes"].([]any) {
			keys = append(keys, change.(object)["key"])
		}
		cursor = id
		if batch["snapshot_end"] == true {
			require.Greater(t, connectionCount, 2)
			break
		}
		switch connectionCount % 3 {
		case 0:
			stream = f.send("GET /v1/follow?prefix={follow}/", "", "Last-Event-ID", cursor)
		case 1:
			stream = f.send("GET /v1/follow?prefix={follow}/&cursor="+cursor, "")
		default:
			stream = f.send("POST /v1/follow?prefix={follow}/", "cursor="+cursor)
		}
	}
	require.Equal(t, expectedKeys, keys)

	f.send("DELETE /v1/kv/{follow}/03", "", "Rootdiff-Depth", "4").readText()
	for {
		if _, batch := stream.readEvent(""); len(batch["changes"].([]any)) > 0 {
			require.Equal(t, []any{object{"kind": "delete", "key": "{follow}/03", "depth": 4.0}}, batch["changes"])
			return
		}
	}
}
