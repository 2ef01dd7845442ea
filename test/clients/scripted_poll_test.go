//go:build clients

package clients

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

func TestFollowerOfSomeShardsLeavesAStaleNode(t *testing.T) {
	t.Parallel()
	for name, selection := range map[string][]int{"partition": {0, 2}, "shards": {0, 2, 4, 6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachLanguage(t, func(t *testing.T, l language) {
				var isPolled [2]atomic.Bool
				var urls []string
				for index := range isPolled {
					urls = append(urls, startServer(t, func(response http.ResponseWriter, request *http.Request) {
						isPolled[index].Store(true)
						wait.Sleep(request.Context(), 100*time.Millisecond)
						fmt.Fprint(response, `{"batches":[],"caught_up":true,"heartbeat":{"stale_shards":[0,2,4,6]}}`)
					}))
				}
				copied := newDatabase(t, false)
				for shard := range uint32(shardCount) {
					copied.cursors[shard] = fmt.Sprint("cursor", shard)
				}
				l.startConsumer(t, urls, copied, object{name: selection, "loads_cursors": true})
				waitUntil(t, "both nodes are polled", func() bool { return isPolled[0].Load() && isPolled[1].Load() })
			})
		})
	}
}

func TestEveryBatchIsOfAnAssignedShard(t *testing.T) {
	t.Parallel()
	runForEachLanguage(t, func(t *testing.T, l language) {
		// In the second response, the member has lost shard 0 after a batch, and has gained shard 1.
		const batchFormat = `{"shard":%d,"changes":[],"previous_cursor":"","cursor":"c","snapshot_begin":true,"snapshot_end":true,"caught_up":true,"version":1}`
		responses := make(chan string, 2)
		responses <- fmt.Sprintf(`{"batches":[`+batchFormat+`],"caught_up":true,"assignment":{"shards":[0]}}`, 0)
		responses <- fmt.Sprintf(`{"batches":[`+batchFormat+`,`+batchFormat+`],"caught_up":true,"assignment":{"shards":[1]}}`, 0, 1)
		nodeURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/poll" {
				fmt.Fprint(response, "{}")
				return
			}
			select {
			case body := <-responses:
				fmt.Fprint(response, body)
			case <-t.Context().Done():
			}
		})
		d := l.startDriver(t, object{"endpoints": []string{nodeURL}})
		defer time.AfterFunc(waitTimeout, func() { _ = d.process.Kill() }).Stop()
		require.NoError(t, json.NewEncoder(d.input).Encode(request{Call: "follow", Options: object{"group": "scripted"}}))
		for _, expected := range []string{"assignment [0]", "batch 0", "assignment [0 1]", "batch 0", "batch 1", "assignment [1]"} {
			var next message
			for next.Batch == nil && next.Assignment == nil {
				require.NoError(t, d.output.Decode(&next))
				require.Empty(t, next.Code, next.Message)
			}
			if next.Batch != nil {
				require.Equal(t, expected, fmt.Sprint("batch ", next.Batch.Shard))
			} else {
				require.Equal(t, expected, fmt.Sprint("assignment ", next.Assignment.Shards))
			}
			require.NoError(t, json.NewEncoder(d.input).Encode(object{"result": nil}))
		}
	})
}

func TestMemberLeavesBeforeItsFirstAssignment(t *testing.T) {
	t.Parallel()
	runForEachLanguage(t, func(t *testing.T, l language) {
		var isPolled, hasLeft atomic.Bool
		nodeURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/poll" {
				isPolled.Store(true)
				wait.Sleep(request.Context(), 100*time.Millisecond)
				fmt.Fprint(response, `{"batches":[],"caught_up":false}`)
				return
			}
			if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), "is_leaving=true") {
				hasLeft.Store(true)
			}
			fmt.Fprint(response, "{}")
		})
		member := l.startConsumer(t, []string{nodeURL}, newDatabase(t, false), object{"group": "scripted", "member": "a", "store_cursors": true})
		waitUntil(t, "the member polls", isPolled.Load)
		member.stopFollow()
		require.True(t, hasLeft.Load())
	})
}
