package check

import (
	"context"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/client"
)

// sendNoOpWrites sends each shard a batch that changes nothing, between two reads of its root. Writes must be
// paused. A failed request ends it without a record; the batch changes nothing even if it applies later.
func (r *run) sendNoOpWrites(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	store := r.clients[0]
	var writes []NoOpWrite
	for _, shard := range r.shards {
		record, err := store.GetWithProof(ctx, []byte(r.formatPipelinedKey(shard, "chain", 0)))
		if err != nil {
			return
		}
		operations := []client.Operation{{Kind: client.OperationDelete, Key: []byte(r.formatPipelinedKey(shard, "none", 0))}}
		if record.Found {
			operations = append(operations, client.Operation{Kind: client.OperationPut, Key: record.Key, Value: record.Value, Condition: client.ConditionValueHash, ValueHash: record.ValueHash})
		}
		result, err := store.Batch(ctx, operations)
		if err != nil {
			return
		}
		writes = append(writes, NoOpWrite{Shard: shard, Before: convertRoot(record.Root.Position, record.Root.Root), Position: Position(result.Position), IsChanged: result.Changed})
	}
	roots, err := store.ListShards(ctx, r.shards...)
	if err != nil {
		return
	}
	for _, root := range roots {
		writes[root.Shard].After = convertRoot(root.Position, root.Root)
	}
	r.record(func(h *History) { h.NoOpWrites = append(h.NoOpWrites, writes...) })
}

// validateNoOpWrites leaves out the cases in which the root or the epoch changed, since an earlier write of
// unknown outcome or an election may cause that.
func validateNoOpWrites(m *model, verdict *Verdict) {
	for _, write := range m.NoOpWrites {
		if write.IsChanged {
			verdict.addViolation("shard %d: a write that changes nothing was reported as a change at %s", write.Shard, write.Position)
		}
		if write.Before.Hash != write.After.Hash || write.Before.Position.Epoch != write.After.Position.Epoch {
			continue
		}
		verdict.CheckedCount++
		if write.Position != write.Before.Position || write.After.Position != write.Before.Position {
			verdict.addViolation("shard %d: a write that changes nothing returned position %s, between the roots %s and %s", write.Shard, write.Position, write.Before, write.After)
		}
	}
	verdict.Summary = fmt.Sprintf("%d writes that change nothing, on idle shards", verdict.CheckedCount)
	if m.IsShared {
		verdict.Status, verdict.Summary = StatusSkipped, "the cluster is shared, so no shard is idle"
	}
}
