package gateway_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func testReadsOfThePast(t *testing.T, f *fixture) {
	f.putValue("past/a", "first")
	second := time.Now().Add(50 * time.Millisecond).Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(second) + 50*time.Millisecond)
	f.putValue("past/a", "\xff")
	// The plus sign is not escaped, as in a URL that somebody has typed.
	at := second.In(time.FixedZone("", 3600)).Format(time.RFC3339)

	require.Equal(t, "first", f.send("GET /v1/kv/past/a?at="+at, "").readText())
	require.Equal(t, []object{{"key": "past/a", "value": "first"}, {"done": true, "count": 1.0}}, f.send("GET /v1/scan?prefix=past/&at="+at, "").readObjects())
	require.Equal(t, second.UTC().Format(time.RFC3339), f.send("GET /v1/shards?at="+at, "").readObjects()[0]["time"])
	versions := f.send("GET /v1/history?key=past/a", "").readObjects()
	require.Len(t, versions, 2)
	require.Subset(t, versions[1], object{"kind": "update", "value_base64": "/w=="})
	require.Equal(t, versions[1:], f.send("GET /v1/history?key=past/a&since="+at, "").readObjects())
	require.Empty(t, f.send("GET /v1/history?key=past/absent", "").readText())
	for _, path := range []string{"kv/past/a?at=", "kv/past/a?at=noon", "kv/past/a?at=1s&proof=true", "scan?at=2999-01-01T00:00:00Z", "shards?at=-1s", "history", "history?key=a&since=1"} {
		f.send("GET /v1/"+path, "").requireError(400, "invalid_argument")
	}
	f.send("GET /v1/kv/past/a?at=1000h", "").requireError(410, "resnapshot")

	record, err := f.store.Get(f.ctx, &rootdiffv1.GetRequest{Key: []byte("past/a"), At: at})
	require.NoError(t, err)
	require.Equal(t, "first", string(record.Value))
	_, err = f.store.ListShards(f.ctx, &rootdiffv1.ListShardsRequest{At: "1000h"})
	require.ErrorIs(t, apierror.Convert(err), apierror.Resnapshot)
	stream, err := f.store.History(f.ctx, &rootdiffv1.HistoryRequest{Key: []byte("past/a"), Since: at})
	require.NoError(t, err)
	version, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, "\xff", string(version.Value))
	require.GreaterOrEqual(t, version.UnixMs, second.UnixMilli())
	_, err = stream.Recv()
	require.ErrorIs(t, err, io.EOF)
}
