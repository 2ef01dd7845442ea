package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

// maxFormBytes bounds the parameters in a POST body, which are mostly cursors.
const maxFormBytes = 8 << 20

// severalShardsID is the ID of every event in a watch or follow of several shards. EventSource reconnects
// by itself with the cursors in its URL. A watch from those would repeat or lower positions, and a diff would miss
// the deletion of a key that was delivered since. The ID comes back as Last-Event-ID, which identifies such a reconnect.
const severalShardsID = "several-shards"

func (g *Gateway) serveScan(e *exchange) error {
	request := &rootdiffv1.ScanRequest{
		Prefix: []byte(e.query.takeString("prefix")), AfterKey: []byte(e.query.takeString("after_key")),
		Limit: e.query.takeNumber("limit", 64), KeysOnly: e.query.takeBool("keys_only"),
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	var lines []byte
	var recordCount uint64
	err := g.scanRecords(e.request.Context(), request, func(record client.Record) error {
		recordCount++
		if lines = append(jsonform.AppendRecord(lines, record.Key, record.Value, request.KeysOnly), '\n'); len(lines) < writeChunkBytes {
			return nil
		}
		defer func() { lines = lines[:0] }()
		return e.writeStream(contentTypeLines, lines, pagePolicy)
	})
	if err != nil {
		return err
	}
	return e.writeStream(contentTypeLines, append(jsonform.AppendScanEnd(lines, recordCount), '\n'), pagePolicy)
}

func (g *Gateway) serveDiff(e *exchange) error {
	request := &rootdiffv1.DiffRequest{
		Shard: uint32(e.query.parseNumber("shard", e.pathArgument, 32)), From: e.query.takeString("from"), To: e.query.takeString("to"),
		Prefixes: e.query.takePrefixes(), KeysOnly: e.query.takeBool("keys_only"), OldValues: e.query.takeBool("old_values"),
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	fields := jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	var lines []byte
	return g.readDiff(e.request.Context(), request, func(page client.Page) error {
		lines = lines[:0]
		if failpoint.IsActive("http_drops_events") {
			page.Changes = page.Changes[:max(len(page.Changes)-1, 0)]
		}
		for index := range page.Changes {
			lines = append(jsonform.AppendChange(lines, &page.Changes[index], fields), '\n')
		}
		lines = append(jsonform.AppendPageEnd(lines, &page), '\n')
		return e.writeStream(contentTypeLines, lines, pagePolicy)
	})
}

// readForm adds the form-encoded body of a POST to the query.
func (e *exchange) readForm() error {
	if e.request.Method != http.MethodPost {
		return nil
	}
	body, err := e.readBody("request body", maxFormBytes)
	if err != nil {
		return err
	}
	form := strings.TrimSpace(string(body))
	if strings.HasPrefix(form, "{") {
		return newInvalidArgument("request body is JSON, expected form-encoded parameters such as cursor=A&cursor=B")
	}
	return e.query.addEncoded(form)
}

// takeCursors returns the cursors in the query. Last-Event-ID, which is newer, replaces that of its shard.
func (e *exchange) takeCursors() []string {
	cursors := e.query.takeList("cursor")
	lastEventID := e.request.Header.Get("Last-Event-ID")
	if lastEventID == "" || lastEventID == severalShardsID {
		return cursors
	}
	if last, err := client.ParseCursor(client.Cursor(lastEventID)); err == nil {
		cursors = slices.DeleteFunc(cursors, func(cursor string) bool {
			info, err := client.ParseCursor(client.Cursor(cursor))
			return err == nil && info.Shard == last.Shard
		})
	}
	return append(cursors, lastEventID)
}

// coversOneShard reports whether one cursor is enough to resume a stream.
func (g *Gateway) coversOneShard(ctx context.Context, shards []uint32, prefixes [][]byte) (bool, error) {
	if err := authorizeShards(ctx, shards); err != nil {
		return false, err
	}
	shardCount, err := g.client.GetShardCount(ctx)
	if err != nil || len(shards) == 1 || shardCount == 1 {
		return true, err
	}
	prefixShards := map[uint32]bool{}
	for _, prefix := range prefixes {
		shard, hasTag := keyspace.LocatePrefix(prefix, shardCount)
		if !hasTag {
			return false, nil
		}
		prefixShards[shard] = true
	}
	return len(prefixShards) == 1, nil
}

func appendEventID(buffer []byte, cursor client.Cursor) []byte {
	return append(append(append(buffer, "id: "...), cursor...), '\n')
}

func endEvent(buffer []byte) []byte { return append(buffer, '\n', '\n') }

func (e *exchange) newEventSink(policy sendPolicy) streamSink {
	return streamSink{
		appendHeartbeat: func(buffer []byte, staleShards []uint32) []byte {
			return endEvent(jsonform.AppendHeartbeat(append(buffer, "event: heartbeat\ndata: "...), staleShards))
		},
		send: func(data []byte) error { return e.writeStream(contentTypeEvents, data, policy) },
	}
}

func (g *Gateway) serveWatch(e *exchange) error {
	if err := e.readForm(); err != nil {
		return err
	}
	request := &rootdiffv1.WatchRequest{Shards: e.query.takeShards(), Cursors: e.takeCursors()}
	if err := e.query.finish(); err != nil {
		return err
	}
	if e.request.Header.Get("Last-Event-ID") == severalShardsID {
		return newInvalidArgument("Last-Event-ID cannot resume several shards; open a new stream with the last cursor of each")
	}
	hasEventIDs, err := g.coversOneShard(e.request.Context(), request.Shards, nil)
	if err != nil {
		return err
	}
	return g.watchRoots(e.request.Context(), request, e.newEventSink(watchPolicy), func(buffer []byte, doorbells []client.Doorbell) []byte {
		for index := range doorbells {
			if failpoint.IsActive("http_drops_events") && doorbells[index].Root[0] < 32 {
				continue
			}
			if hasEventIDs {
				buffer = appendEventID(buffer, doorbells[index].Cursor())
			} else {
				buffer = appendEventID(buffer, severalShardsID)
			}
			buffer = endEvent(jsonform.AppendDoorbell(append(buffer, "data: "...), &doorbells[index]))
		}
		return buffer
	})
}

func (g *Gateway) serveFollow(e *exchange) error {
	if err := e.readForm(); err != nil {
		return err
	}
	q := &e.query
	request := &rootdiffv1.FollowRequest{
		Shards: q.takeShards(), PartitionIndex: uint32(q.takeNumber("partition_index", 32)), PartitionCount: uint32(q.takeNumber("partition_count", 32)),
		Prefixes: q.takePrefixes(), KeysOnly: q.takeBool("keys_only"), OldValues: q.takeBool("old_values"),
		Cursors: e.takeCursors(), AllowResnapshot: q.takeBool("allow_resnapshot"), ConsumerName: q.takeString("consumer_name"),
	}
	if err := q.finish(); err != nil {
		return err
	}
	if e.request.Header.Get("Last-Event-ID") == severalShardsID && (len(request.Cursors) > 0 || !request.AllowResnapshot) {
		return newInvalidArgument("Last-Event-ID cannot resume several shards; open a new stream with the last cursor of each, or with allow_resnapshot and no cursor")
	}
	hasEventIDs, err := g.coversOneShard(e.request.Context(), request.Shards, request.Prefixes)
	if err != nil {
		return err
	}
	fields := jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	return g.followChanges(e.request.Context(), request, e.newEventSink(followPolicy), func(buffer []byte, batch *client.Batch) []byte {
		if failpoint.IsActive("http_drops_events") {
			batch.Changes = batch.Changes[len(batch.Changes)/2:]
		}
		if hasEventIDs {
			buffer = appendEventID(buffer, batch.Cursor)
		} else {
			buffer = appendEventID(buffer, severalShardsID)
		}
		return endEvent(jsonform.AppendBatch(append(buffer, "data: "...), batch, fields))
	})
}
