package gateway_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/gateway"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// eventShardCount exceeds the number of shards that an event ID can resume.
const eventShardCount = 20

func TestResumedEventStreams(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: 1, ShardCount: eventShardCount})
	embedded, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer embedded.Close()
	for name, test := range map[string]func(*testing.T, *fixture){
		"FollowIsExact": testResumedFollowIsExact, "WatchIsExact": testResumedWatchIsExact, "ManyShardsAreRefused": testManyShardsAreRefused,
		"MemberWithOwnCursorsIsRefused": testMemberWithOwnCursorsIsRefused,
	} {
		t.Run(name, func(t *testing.T) { test(t, newFixture(t, embedded, auth.Unrestricted)) })
	}
}

// findTag returns a tag of shard that starts with name.
func findTag(name string, shard uint32) string {
	for index := 0; ; index++ {
		tag := fmt.Sprintf("{%s%d}", name, index)
		if keyspace.LocateKey([]byte(tag), eventShardCount) == shard {
			return tag
		}
	}
}

// testResumedFollowIsExact reconnects after every event, as EventSource does, and changes keys in between.
// The values are so large that most events are in the middle of a snapshot or a diff.
func testResumedFollowIsExact(t *testing.T, f *fixture) {
	for name, scenario := range map[string]struct {
		tagShards []uint32
		query     string
	}{
		"a": {[]uint32{0}, "shards=0,1"}, "b": {[]uint32{2, 3, 4}, ""}, "c": {[]uint32{1, 11}, "partition_index=1&partition_count=10"},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		target := "GET /v1/follow?" + scenario.query
		var keys []string
		for _, shard := range scenario.tagShards {
			tag := findTag(name, shard)
			target += "&prefix=" + tag
			for index := range 5 {
				keys = append(keys, fmt.Sprint(tag, index))
			}
		}
		expected, actual := map[string]string{}, map[string]string{}
		toggleKey := func(key string) {
			if _, found := expected[key]; found {
				delete(expected, key)
				f.send("DELETE /v1/kv/"+key, "").readText()
			} else {
				expected[key] = fmt.Sprint(random.Int(), strings.Repeat("v", 100<<10))
				f.putValue(key, expected[key])
			}
		}
		for _, key := range keys {
			toggleKey(key)
		}
		lastEventID, midDiffCount, cursorsByShard := "", 0, map[any]string{}
		for eventCount := 0; eventCount < 25 || !maps.Equal(expected, actual); eventCount++ {
			stream := f.send(target, "", "Last-Event-ID", lastEventID)
			for hasProgress := false; !hasProgress; {
				var batch object
				lastEventID, batch = stream.readEvent("")
				previous := cursorsByShard[batch["shard"]]
				require.Equal(t, []any{previous, previous == ""}, []any{batch["previous_cursor"], batch["snapshot_begin"]})
				cursorsByShard[batch["shard"]], hasProgress = batch["cursor"].(string), batch["cursor"] != previous
				if batch["root"] == nil {
					midDiffCount++
				}
				for _, element := range batch["changes"].([]any) {
					change := element.(object)
					key := change["key"].(string)
					_, found := actual[key]
					require.Equal(t, change["kind"] != "add", found, "%s of %s", change["kind"], key)
					delete(actual, key)
					if change["kind"] != "delete" {
						actual[key] = change["value"].(string)
					}
				}
			}
			stream.closeBody()
			for range min(3, 24-eventCount) {
				toggleKey(keys[random.IntN(len(keys))])
			}
		}
		require.Positive(t, midDiffCount)
	}
}

func testResumedWatchIsExact(t *testing.T, f *fixture) {
	lastEventID, doorbellsByShard := "", map[any]object{}
	for round := range 12 {
		f.putValue(findTag("watch", uint32(round%3)), fmt.Sprint(round))
		stream := f.send("GET /v1/watch?shards=2,0,1", "", "Last-Event-ID", lastEventID)
		var doorbell object
		lastEventID, doorbell = stream.readEvent("")
		stream.closeBody()
		if previous := doorbellsByShard[doorbell["shard"]]; previous != nil {
			require.Equal(t, previous["root"], doorbell["prior_root"])
			require.Greater(t, doorbell["generation"], previous["generation"])
		}
		doorbellsByShard[doorbell["shard"]] = doorbell
	}
	f.send("GET /v1/watch?shards=3,4,5", "", "Last-Event-ID", lastEventID).requireError(400, "invalid_argument")
}

func testManyShardsAreRefused(t *testing.T, f *fixture) {
	requireRefusal := func(line, lastEventID string) {
		require.Contains(t, f.send(line, "", "Last-Event-ID", lastEventID).requireError(400, "invalid_argument"), "cannot resume several shards")
	}
	id, _ := f.send("GET /v1/watch", "").readEvent("")
	requireRefusal("GET /v1/watch", id)

	const follow = "GET /v1/follow?prefix=reconnect/"
	id, batch := f.send(follow, "").readEvent("")
	cursor := batch["cursor"].(string)
	for _, parameters := range []string{"", "&cursor=" + cursor, "&cursor=" + cursor + "&allow_resnapshot=true"} {
		requireRefusal(follow+parameters, id)
	}
	// The first release gave some streams of several shards the cursor of one as their ID.
	requireRefusal(follow+"&shards=0,1", cursor)
	_, batch = f.send(follow+"&allow_resnapshot=true", "", "Last-Event-ID", id).readEvent("")
	require.Equal(t, true, batch["snapshot_begin"])

	// The shards of another cluster's ID need not be the stream's.
	foreignID := string((&client.CursorInfo{Shard: 1}).GetCursor())
	f.send(follow+"&shards=0", "", "Last-Event-ID", foreignID).requireError(410, "resnapshot")
	_, batch = f.send(follow+"&shards=0&allow_resnapshot=true", "", "Last-Event-ID", foreignID).readEvent("")
	require.Equal(t, true, batch["snapshot_begin"])

	// The cursors of an earlier release have the whole filter, so two of them exceed the size of an ID.
	longPrefix := strings.Repeat("p", 4000)
	longFilter, longCursors := "GET /v1/follow?shards=0,1,2&prefix="+longPrefix, ""
	roots, err := f.client.ListShards(f.ctx)
	require.NoError(t, err)
	for _, root := range roots[:3] {
		info, err := client.ParseCursor(root.Cursor)
		require.NoError(t, err)
		info.Prefixes = [][]byte{[]byte(longPrefix)}
		longCursors += "&cursor=" + string(info.GetCursor())
	}
	stream := f.send(longFilter+longCursors, "")
	id, _ = stream.readEvent("")
	requireRefusal(longFilter, id)
	id, _ = stream.readEvent("")
	f.send(longFilter, "", "Last-Event-ID", id).readEvent("")
}

func testMemberWithOwnCursorsIsRefused(t *testing.T, f *fixture) {
	const follow = "GET /v1/follow?prefix=member/&group=dock&member=screen-1"
	var stream *response
	for shardCount := 0; shardCount == 0; { // The stream ends when the member gains shards.
		stream = f.send(follow, "")
		_, assignment := stream.readEvent("assignment")
		shards, _ := assignment["shards"].([]any)
		if shardCount = len(shards); shardCount == 0 {
			stream.readEvent("error")
		}
	}
	id, _ := stream.readEvent("")
	require.Equal(t, "several-shards", id)
	f.send(follow, "", "Last-Event-ID", id).requireError(400, "invalid_argument")
}

func TestTemporaryRefusalKeepsEventSourceOpen(t *testing.T) {
	temporaryCodes := []apierror.Code{apierror.Unavailable, apierror.Overloaded, apierror.Internal}
	for _, code := range append([]apierror.Code{apierror.Resnapshot, apierror.PermissionDenied}, temporaryCodes...) {
		for _, accept := range []string{"text/event-stream", "*/*"} {
			refusal := apierror.New(code, "refused")
			request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/follow", nil), httptest.NewRecorder()
			request.Header.Set("Accept", accept)
			request.Header.Set("Last-Event-ID", "last")
			gateway.KeepEventSourcesOpen(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				apierror.WriteHTTP(response, refusal)
			})).ServeHTTP(response, request)
			if accept == "*/*" || !slices.Contains(temporaryCodes, code) {
				require.Equal(t, refusal.HTTPStatus(), response.Code)
				continue
			}
			require.Equal(t, []any{http.StatusOK, accept}, []any{response.Code, response.Header().Get("Content-Type")})
			require.Regexp(t, fmt.Sprintf(`^retry: \d+\nid: last\nevent: error\ndata: {"code":"%s","message":"refused"}\n\n$`, code), response.Body.String())
		}
	}
}
