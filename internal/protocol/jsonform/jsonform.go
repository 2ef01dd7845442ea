// Package jsonform is the JSON form of records, changes, doorbells and errors, shared by the HTTP API
// and the CLI. Each Append function appends one object without a line break. A byte field is a string
// under its name if it is UTF-8, and otherwise base64 under its name with the suffix "_base64".
package jsonform

import (
	"bytes"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// TimeLayout is RFC 3339 with milliseconds.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// Fields says which values a diff carries, since an empty value differs from an omitted one.
type Fields struct{ KeysOnly, OldValues bool }

// AppendRecord appends {"key", "value"}.
func AppendRecord(buffer, key, value []byte, keysOnly bool) []byte {
	o := beginObject(buffer).addBytes("key", key)
	if !keysOnly {
		o = o.addBytes("value", value)
	}
	return o.end()
}

// AppendProvenRecord appends {"key", "found", "value", "value_hash", "proof_base64"} and the fields of its root.
func AppendProvenRecord(buffer, key []byte, record *client.ProvenRecord) []byte {
	o := beginObject(buffer).addBytes("key", key).addBool("found", record.Found)
	if record.Found {
		o = o.addBytes("value", record.Value).addHash("value_hash", record.ValueHash)
	}
	return o.addBase64("proof", record.Proof).addShardRoot(&record.Root).end()
}

// AppendChange appends {"kind", "key", "value", "old_value"}, "depth" if it is not 0, and "expired" if it is true.
func AppendChange(buffer []byte, change *client.Change, fields Fields) []byte {
	return beginObject(buffer).addChange(change, fields).end()
}

// AppendBatchChange is AppendChange with the "shard" and the "version" of batch.
func AppendBatchChange(buffer []byte, batch *client.Batch, change *client.Change, fields Fields) []byte {
	return beginObject(buffer).addNumber("shard", uint64(batch.Shard)).addChange(change, fields).addNumber("version", batch.Version).end()
}

func (o object) addChange(change *client.Change, fields Fields) object {
	o = append(append(append(o.addName("kind"), '"'), change.Kind.String()...), '"')
	o = o.addBytes("key", change.Key)
	if !fields.KeysOnly && change.Kind != client.ChangeDelete {
		o = o.addBytes("value", change.Value)
	}
	if fields.OldValues && !fields.KeysOnly && change.Kind != client.ChangeAdd {
		o = o.addBytes("old_value", change.OldValue)
	}
	if change.Depth > 0 {
		o = o.addNumber("depth", uint64(change.Depth))
	}
	if change.IsExpired {
		o = o.addBool("expired", true)
	}
	return o
}

// AppendKeyVersion is AppendChange with "epoch", "generation" and, if it is known, "time".
func AppendKeyVersion(buffer []byte, version *client.KeyVersion) []byte {
	o := beginObject(buffer).addChange(&version.Change, Fields{}).addPosition(version.Position)
	if !version.Time.IsZero() {
		o = o.addString("time", version.Time.Format(TimeLayout))
	}
	return o.end()
}

// AppendPageEnd appends what follows a page's changes: {"cursor"}, or for the last page
// {"done": true, "epoch", "generation", "root", "cursor"}.
func AppendPageEnd(buffer []byte, page *client.Page) []byte {
	return beginObject(buffer).addPageFields(page).end()
}

// AppendChainedPageEnd is AppendPageEnd with "previous_cursor", and with "shard_count" if the page begins a snapshot.
// Those tell an import which state the changes apply to.
func AppendChainedPageEnd(buffer []byte, page *client.Page, previousCursor client.Cursor, shardCount uint32) []byte {
	o := beginObject(buffer).addPageFields(page).addString("previous_cursor", string(previousCursor))
	if previousCursor == "" {
		o = o.addNumber("shard_count", uint64(shardCount))
	}
	return o.end()
}

func (o object) addPageFields(page *client.Page) object {
	if page.Done {
		o = o.addBool("done", true).addPosition(page.Position).addHash("root", page.Root)
	}
	return o.addString("cursor", string(page.Cursor))
}

// AppendScanEnd appends {"done": true, "count"}.
func AppendScanEnd(buffer []byte, recordCount uint64) []byte {
	return beginObject(buffer).addBool("done", true).addNumber("count", recordCount).end()
}

// AppendBatch appends {"shard", "previous_cursor", "cursor", "snapshot_begin", "snapshot_end",
// "caught_up", "depth", "changes"}, with "epoch", "generation" and "root" if the batch ends a diff.
func AppendBatch(buffer []byte, batch *client.Batch, fields Fields) []byte {
	o := beginObject(buffer).addBatchFields(batch).addName("changes")
	o = bulkencode.AppendInParallel(append(o, '['), batch.Changes, func(buffer []byte, change *client.Change) []byte {
		return append(AppendChange(buffer, change, fields), ',')
	})
	o = bytes.TrimSuffix(o, []byte(","))
	return append(o, ']').end()
}

// AppendBatchEnd is AppendBatch without "changes", for output with one line per change. It has "shard_count" if the batch begins a snapshot.
func AppendBatchEnd(buffer []byte, batch *client.Batch, shardCount uint32) []byte {
	o := beginObject(buffer).addBatchFields(batch)
	if batch.SnapshotBegin {
		o = o.addNumber("shard_count", uint64(shardCount))
	}
	return o.end()
}

func (o object) addBatchFields(batch *client.Batch) object {
	o = o.addNumber("shard", uint64(batch.Shard)).
		addString("previous_cursor", string(batch.PreviousCursor)).addString("cursor", string(batch.Cursor)).
		addBool("snapshot_begin", batch.SnapshotBegin).addBool("snapshot_end", batch.SnapshotEnd).
		addBool("caught_up", batch.CaughtUp).addNumber("depth", uint64(batch.Depth)).addNumber("version", batch.Version)
	if batch.Done {
		o = o.addPosition(batch.Position).addHash("root", batch.Root)
	}
	return o
}

// AppendDoorbell appends {"shard", "epoch", "generation", "prior_root", "root", "cursor", "depth"}.
// "prior_root" is empty if there is none.
func AppendDoorbell(buffer []byte, doorbell *client.Doorbell) []byte {
	o := beginObject(buffer).addNumber("shard", uint64(doorbell.Shard)).addPosition(doorbell.Position)
	if doorbell.PriorRoot == (tree.Hash{}) {
		o = o.addString("prior_root", "")
	} else {
		o = o.addHash("prior_root", doorbell.PriorRoot)
	}
	return o.addHash("root", doorbell.Root).addString("cursor", string(doorbell.Cursor())).addNumber("depth", uint64(doorbell.Depth)).end()
}

// AppendHeartbeat appends {"stale_shards", "elapsed_ms"}, and "warning" unless that is empty.
func AppendHeartbeat(buffer []byte, staleShards []uint32, elapsedMs uint64, warning string) []byte {
	o := beginObject(buffer).addNumbers("stale_shards", staleShards).addNumber("elapsed_ms", elapsedMs)
	if warning != "" {
		o = o.addString("warning", warning)
	}
	return o.end()
}

// AppendAssignment appends {"shards", "member"}.
func AppendAssignment(buffer []byte, shards []uint32, member string) []byte {
	return beginObject(buffer).addNumbers("shards", shards).addString("member", member).end()
}

// AppendShardRoot appends {"shard", "epoch", "generation", "root", "cursor", "leader"}.
func AppendShardRoot(buffer []byte, root *client.ShardRoot) []byte {
	return beginObject(buffer).addShardRoot(root).addNumber("leader", uint64(root.Leader)).end()
}

func (o object) addShardRoot(root *client.ShardRoot) object {
	return o.addNumber("shard", uint64(root.Shard)).addPosition(root.Position).addHash("root", root.Root).addString("cursor", string(root.Cursor))
}

// AppendWriteResult appends {"shard", "epoch", "generation", "changed"}.
func AppendWriteResult(buffer []byte, result client.WriteResult) []byte {
	return beginObject(buffer).addNumber("shard", uint64(result.Shard)).addPosition(result.Position).addBool("changed", result.Changed).end()
}

// AppendWriteOutcomes appends {"results": [...]}, each as AppendWriteResult or AppendError does.
func AppendWriteOutcomes(buffer []byte, outcomes []client.WriteOutcome) []byte {
	return beginObject(buffer).addList("results", len(outcomes), func(buffer []byte, index int) []byte {
		if err := outcomes[index].Err; err != nil {
			return AppendError(buffer, err)
		}
		return AppendWriteResult(buffer, outcomes[index].WriteResult)
	}).end()
}

// AppendOptionalRecords appends {"records": [...]}, each as AppendOptionalRecord does.
func AppendOptionalRecords(buffer []byte, records []client.OptionalRecord, hasValueHashes bool) []byte {
	const overheadBytes = 128
	byteCount := overheadBytes
	for index := range records {
		byteCount += overheadBytes + (len(records[index].Key)+len(records[index].Value))*5/4
	}
	return beginObject(slices.Grow(buffer, byteCount)).addList("records", len(records), func(buffer []byte, index int) []byte {
		return AppendOptionalRecord(buffer, &records[index], hasValueHashes)
	}).end()
}

// AppendOptionalRecord appends {"key", "found"}, and for a key that exists "value" and optionally "value_hash".
func AppendOptionalRecord(buffer []byte, record *client.OptionalRecord, hasValueHash bool) []byte {
	o := beginObject(buffer).addBytes("key", record.Key).addBool("found", record.Found)
	if record.Found {
		if o = o.addBytes("value", record.Value); hasValueHash {
			o = o.addHash("value_hash", record.ValueHash)
		}
	}
	return o.end()
}

// AppendCount appends {"count"}.
func AppendCount(buffer []byte, recordCount uint64) []byte {
	return beginObject(buffer).addNumber("count", recordCount).end()
}

// AppendError appends {"code", "message"}.
func AppendError(buffer []byte, err error) []byte {
	converted := apierror.Convert(err)
	return beginObject(buffer).addString("code", string(converted.Code)).addString("message", converted.Message).end()
}

func (o object) addPosition(position client.Position) object {
	return o.addNumber("epoch", position.Epoch).addNumber("generation", position.Generation)
}
