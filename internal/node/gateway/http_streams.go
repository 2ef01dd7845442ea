package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// baseFormBytes is the size that the parameters in a POST body may have on any node.
	baseFormBytes = 8 << 20
	// maxCursorParameterBytes covers a cursor in base64, with the longest key and the longest prefixes that are not hashed.
	maxCursorParameterBytes = (wire.MaxCursorPrefixBytes + wire.MaxKeyBytes + 1<<10) / 3 * 4
)

// getFormLimitBytes admits a cursor for each shard, up to the half of the budget that streams may hold.
func (g *Gateway) getFormLimitBytes() int {
	cursorBytes := len(g.getTopology().GetShards()) * maxCursorParameterBytes
	return max(baseFormBytes, min(cursorBytes, int(g.budget.GetLimitBytes()/2)))
}

const errorEventPrefix = "event: error\ndata: "

func (g *Gateway) serveScan(e *httpCall) error {
	request := &rootdiffv1.ScanRequest{
		Prefix: []byte(e.query.takeString("prefix")), AfterKey: []byte(e.query.takeString("after_key")),
		Limit: e.query.takeNumber("limit", 64), KeysOnly: e.query.takeBool("keys_only"), At: e.query.takeTime("at"),
		Reverse: e.query.takeBool("reverse"), Count: e.query.takeBool("count"),
	}
	e.takeCompression()
	if err := e.query.finish(); err != nil {
		return err
	}
	if request.Count {
		recordCount, err := g.countRecords(e.request.Context(), e.account, request)
		if err == nil {
			e.writeJSON(http.StatusOK, jsonform.AppendCount(nil, recordCount))
		}
		return err
	}
	recordCount, err := g.scanRecords(e.request.Context(), e.account, request, bulkencode.RecordEncoder{
		AppendRecord: func(buffer, key, value []byte) []byte {
			return append(jsonform.AppendRecord(buffer, key, value, request.KeysOnly), '\n')
		},
		Write: e.writeLines,
	})
	if err != nil {
		return err
	}
	return e.writeLines(append(jsonform.AppendScanEnd(nil, recordCount), '\n'))
}

// writeLines sends and recycles a part of a response in JSON Lines.
func (e *httpCall) writeLines(lines []byte) error {
	return e.writeStream(contentTypeLines, lines, dataPolicy)
}

func (g *Gateway) serveDiff(e *httpCall) error {
	request := &rootdiffv1.DiffRequest{
		Shard: uint32(e.query.parseNumber("shard", e.pathArgument, 32)), From: e.query.takeString("from"), To: e.query.takeString("to"),
		Prefixes: e.query.takePrefixes(), FormerPrefixes: e.query.takeFilter("former_prefix"), KeysOnly: e.query.takeBool("keys_only"), OldValues: e.query.takeBool("old_values"),
	}
	e.takeCompression()
	if err := e.query.finish(); err != nil {
		return err
	}
	fields := jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	encode := func(changes []client.Change) []byte {
		if failpoint.IsActive("http_drops_events") {
			changes = changes[:max(len(changes)-1, 0)]
		}
		return bulkencode.EncodeChanges(changes, func(buffer []byte, change *client.Change) []byte {
			return append(jsonform.AppendChange(buffer, change, fields), '\n')
		})
	}
	return g.readDiff(e.request.Context(), e.account, request, true, encode, func(page client.Page) error {
		return e.writeLines(append(jsonform.AppendPageEnd(page.Encoded, &page), '\n'))
	})
}

// readForm adds the form-encoded body of a POST to the query. It returns the bytes that stay reserved for that.
func (e *httpCall) readForm(limitBytes int) (reservedBytes int, _ error) {
	if e.request.Method != http.MethodPost {
		return 0, nil
	}
	body, err := e.readBody("request body", limitBytes)
	if err != nil {
		return 0, err
	}
	form := strings.TrimSpace(string(body))
	if strings.HasPrefix(form, "{") {
		return 0, newInvalidArgument("request body is JSON, expected form-encoded parameters such as cursor=A&cursor=B")
	}
	return cap(body), e.query.addEncoded(form)
}

// readStreamForm is readForm for a request that may idle for any time. It returns the resident bytes that it has reserved.
func (e *httpCall) readStreamForm(limitBytes int) (residentBytes int, _ error) {
	byteCount, err := e.readForm(limitBytes)
	if err != nil {
		return 0, err
	}
	if e.account.Release(byteCount); byteCount <= admission.StreamOverheadBytes {
		return 0, nil
	}
	return byteCount, e.account.ReserveResident(byteCount)
}

// selectShards returns the shards of a watch or follow.
func (g *Gateway) selectShards(ctx context.Context, selection wire.ShardSelection) ([]uint32, error) {
	if err := authorizeShards(ctx, selection.Shards); err != nil {
		return nil, err
	}
	shardCount, err := g.client.GetShardCount(ctx)
	if err != nil {
		return nil, err
	}
	return selection.ListShards(shardCount)
}

func endEvent(buffer []byte) []byte { return append(buffer, '\n', '\n') }

func (e *httpCall) newEventSink(policy sendPolicy) streamSink {
	return streamSink{
		account: e.account,
		isJSON:  true,
		appendHeartbeat: func(buffer []byte, heartbeat *rootdiffv1.Heartbeat) []byte {
			return endEvent(jsonform.AppendHeartbeat(append(buffer, "event: heartbeat\ndata: "...), heartbeat.StaleShards, heartbeat.ElapsedMs, heartbeat.Warning))
		},
		send: func(data []byte) error {
			if e.streamType == "" {
				data = append(appendStreamPreamble(nil, e.request), data...)
			}
			return e.writeStream(contentTypeEvents, data, policy)
		},
	}
}

func (g *Gateway) serveWatch(e *httpCall) error {
	if _, err := e.readStreamForm(g.getFormLimitBytes()); err != nil {
		return err
	}
	request := &rootdiffv1.WatchRequest{Shards: e.query.takeShards(), Cursors: e.query.takeList("cursor")}
	if err := e.query.finish(); err != nil {
		return err
	}
	shards, err := g.selectShards(e.request.Context(), wire.ShardSelection{Shards: request.Shards})
	if err != nil {
		return err
	}
	request.Cursors, err = g.resolveCursors(e.request.Context(), shards, request.Cursors, e.request.Header.Get("Last-Event-ID"))
	if err != nil {
		return err
	}
	ids, err := newEventIDs(shards, request.Cursors)
	if err != nil {
		return err
	}
	return g.watchRoots(e.request.Context(), request, e.newEventSink(watchPolicy), func(buffer []byte, doorbells []client.Doorbell) []byte {
		for index := range doorbells {
			doorbell := &doorbells[index]
			if failpoint.IsActive("http_drops_events") && doorbell.Root[0] < 32 {
				continue
			}
			buffer = ids.appendID(buffer, doorbell.Shard, doorbell.Cursor())
			buffer = endEvent(jsonform.AppendDoorbell(append(buffer, "data: "...), doorbell))
		}
		return buffer
	})
}

func (q *query) takeFollowRequest() *rootdiffv1.FollowRequest {
	return &rootdiffv1.FollowRequest{
		Shards: q.takeShards(), PartitionIndex: uint32(q.takeNumber("partition_index", 32)), PartitionCount: uint32(q.takeNumber("partition_count", 32)),
		Prefixes: q.takePrefixes(), FormerPrefixes: q.takeFilter("former_prefix"), KeysOnly: q.takeBool("keys_only"), OldValues: q.takeBool("old_values"),
		Cursors: q.takeList("cursor"), AllowResnapshot: q.takeBool("allow_resnapshot"), ConsumerName: q.takeString("consumer_name"),
		Group: q.takeString("group"), Member: q.takeString("member"), RunId: q.takeString("run_id"), KeepAlive: q.takeBool("keep_alive"),
		StoreCursors: q.takeBool("store_cursors"), FencedSink: q.takeBool("fenced_sink"), StandbyOnly: q.takeBool("standby_only"),
	}
}

func (g *Gateway) serveFollow(e *httpCall) error {
	formBytes, err := e.readStreamForm(g.getFormLimitBytes())
	if err != nil {
		return err
	}
	request := e.query.takeFollowRequest()
	e.takeCompression()
	if err := e.query.finish(); err != nil {
		return err
	}
	if request.Group != "" {
		return g.serveGroupFollow(e, request)
	}
	shards, err := g.selectShards(e.request.Context(), getFollowedShards(request))
	if err != nil {
		return err
	}
	// The state of the shards includes their cursors, so a follow that resumes needs no more memory than a new one.
	if err := e.account.ReserveResident(-min(formBytes, len(shards)*cursorParameterBytes)); err != nil {
		return err
	}
	e.response.Header().Set("Rootdiff-Shard-Count", strconv.Itoa(len(shards)))
	// New snapshots are exact too, but would not continue from the cursors in the query.
	acceptsSnapshots := request.AllowResnapshot && len(request.Cursors) == 0
	lastEventID := e.request.Header.Get("Last-Event-ID")
	request.Cursors, err = g.resolveCursors(e.request.Context(), shards, request.Cursors, lastEventID)
	restartsSnapshots := acceptsSnapshots && errors.Is(err, errNotResumable)
	if err != nil && !restartsSnapshots {
		return err
	}
	ids, err := newEventIDs(shards, request.Cursors)
	if err != nil {
		return err
	}
	if acceptsSnapshots {
		topology := g.getTopology()
		previous, current := parseShardExtent(lastEventID), shardExtent{clusterID: hex.EncodeToString(topology.GetClusterId())}
		if len(shards) > 0 {
			current.endShard = shards[len(shards)-1] + 1
		}
		if restartsSnapshots && previous.clusterID != current.clusterID {
			request.Cursors = previous.buildForeignCursors(shards)
			if err := e.reserveParameters(len(strings.Join(request.Cursors, ","))); err != nil {
				return err
			}
		}
		ids.summaryID, ids.vacatedID = current.formatEventID(), previous.formatEventID()
	}
	fields := jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	return g.followChanges(e.request.Context(), request, e.newEventSink(dataPolicy), func(buffer []byte, batch *client.Batch) []byte {
		if failpoint.IsActive("http_drops_events") {
			batch.Changes = batch.Changes[len(batch.Changes)/2:]
		}
		if restartsSnapshots && batch.SnapshotBegin && !slices.Contains(shards, batch.Shard) {
			batch.PreviousCursor = "" // The reader never had the cursor from buildForeignCursors.
		}
		buffer = ids.appendID(buffer, batch.Shard, batch.Cursor)
		return endEvent(jsonform.AppendBatch(append(buffer, "data: "...), batch, fields))
	})
}
