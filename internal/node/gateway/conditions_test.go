package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func testMalformedConditionsWriteNothing(t *testing.T, f *fixture) {
	const key, original = "guarded", "original"
	f.putValue(key, original)
	valueHash := tree.HashValue([]byte(original))
	etag := `"` + valueHash.String() + `"`
	sendBatch := func(condition string, headers ...string) *response {
		return f.send("POST /v1/batch", `{"operations": [{"kind": "put", "key": "guarded", "value": "new", `+condition+`}]}`, headers...)
	}
	for _, name := range []string{"if_value_hash", "if_absent", "if_present"} {
		for _, value := range []string{`null`, `false`, `""`, `0`, `1`, `"true"`, `[]`, `{}`, `"` + strings.Repeat("g", 64) + `"`} {
			require.Contains(t, sendBatch(`"`+name+`": `+value).requireError(400, "invalid_argument"), name)
		}
	}
	sendBatch(`"if_present": true, "if_value_hash": null`).requireError(400, "invalid_argument")
	sendBatch(`"if_present": true`, "If-Unmodified-Since", "Fri, 01 Jan 2021 00:00:00 GMT").requireError(400, "invalid_argument")
	sendBatch(`"if_present": true`, "If-Match", etag).requireError(400, "invalid_argument")

	for _, name := range []string{"If-Match", "If-None-Match"} {
		f.send("GET /v1/kv/"+key+"?proof=true", "", name, etag).requireError(400, "invalid_argument")
	}

	for _, method := range []string{"PUT", "DELETE"} {
		line := method + " /v1/kv/" + key
		for _, header := range [][2]string{
			{"If-Match", ""}, {"If-Match", "null"}, {"If-Match", "W/*"}, {"If-Match", etag[1:]}, {"If-Match", etag + ","},
			{"If-None-Match", ""}, {"If-None-Match", `"*"`}, {"If-None-Match", etag}, {"If-Unmodified-Since", "Fri, 01 Jan 2021 00:00:00 GMT"},
			{"If", `(["other"])`}, {"If_Match", `"other"`}, {"If-Value-Hash", etag}, {"IfMatch", `"other"`},
		} {
			t.Log(line, header)
			f.send(line, "", header[0], header[1]).requireError(400, "invalid_argument")
		}
		f.send(line, "", "If-Match", `"*"`).requireError(412, "condition_failed")
	}
	f.send("DELETE /v1/kv/"+key, `{"if_absent": true}`).requireError(400, "invalid_argument")

	for _, condition := range []*rootdiffv1.Condition{
		{}, {Kind: &rootdiffv1.Condition_Present{}}, {Kind: &rootdiffv1.Condition_ValueHash{}}, {Kind: &rootdiffv1.Condition_ValueHash{ValueHash: []byte(valueHash.String())}},
	} {
		_, err := f.store.Put(f.ctx, &rootdiffv1.PutRequest{Key: []byte(key), Condition: condition})
		requireCode(t, apierror.InvalidArgument, err)
		_, err = f.store.Delete(f.ctx, &rootdiffv1.DeleteRequest{Key: []byte(key), Condition: condition})
		requireCode(t, apierror.InvalidArgument, err)
	}

	_, err := f.client.Put(f.ctx, []byte(key), nil, client.IfValueHash(tree.Hash{1}), client.IfPresent())
	requireCode(t, apierror.InvalidArgument, err)
	_, err = f.client.Batch(f.ctx, []client.Operation{{Kind: client.OperationDelete, Key: []byte(key), ValueHash: tree.Hash{1}}})
	requireCode(t, apierror.InvalidArgument, err)

	require.Equal(t, original, f.send("GET /v1/kv/"+key, "").readText())
	for _, tag := range []string{"W/" + etag, valueHash.String()} {
		f.send("PUT /v1/kv/"+key, original, "If-Match", tag).readText()
	}
	sendBatch(`"if_value_hash": ` + etag).readText()
}

func testReportReplacement(t *testing.T, f *fixture) {
	for index, step := range []struct {
		value                 string
		isChanged, isReplaced bool
	}{{"first", true, false}, {"first", false, false}, {"second", true, true}} {
		result, err := f.client.Put(f.ctx, []byte("replaced"), []byte(step.value), client.ReportReplacement())
		require.NoError(t, err)
		require.Equal(t, step.isChanged, result.Changed, "step %d", index)
		require.Equal(t, step.isReplaced, result.Replaced, "step %d", index)
	}
}
