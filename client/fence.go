package client

import (
	"bytes"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A write whose caller got outcome_unknown can still be on its way to the shard, and must not overwrite
// a later write of this client. So its sequence number is sent again, as a fence that changes nothing.
// The shard applies whichever of the two arrives first, and only then the writes behind them.
//
// A session with an unsettled sequence is left only if the shard has expired it, or behind a sequence
// that is never sent again; no old attempt can apply in either case. In particular a refused fence does
// not end the session: the write that waits for the fence fails instead. The shard's other session sends
// no new batch meanwhile.
//
// The methods of this file require the writer's mutex.

// convertToFence drops the content of an abandoned batch that has a sequence.
func (b *writeBatch) convertToFence() {
	if !b.isFence {
		b.isFence, b.data, b.transactions = true, nil, nil
	}
}

func (b *writeBatch) isUnsettled() bool {
	return b.sequence != 0 && (b.isFence || b.liveCount < len(b.transactions))
}

// isAwaited reports whether a caller waits for w, directly or behind its fences.
func (w *shardWriter) isAwaited() bool {
	return w.liveCount > 0 || w.isUnsettled && w.sibling.liveCount > 0
}

// findWaitingWrite returns the oldest live transaction of w, or else of its sibling, and its first key.
// pending is nil if there is none.
func (w *shardWriter) findWaitingWrite() (owner *shardWriter, batch *writeBatch, pending *transaction, key []byte) {
	owner = w
	if w.liveCount == 0 {
		owner = w.sibling
	}
	for _, batch = range owner.queue {
		for _, packed := range batch.iterateLive {
			index := slices.IndexFunc(batch.transactions, func(candidate transaction) bool { return !candidate.isAbandoned })
			return owner, batch, &batch.transactions[index], getFirstKey(packed)
		}
	}
	return nil, nil, nil, nil
}

func getFirstKey(packed []byte) []byte {
	var reader wire.TransactionReader
	reader.Reset(packed)
	reader.Next()
	return reader.Operations[0].Key
}

// prepareFence fills fence with a delete that applies only to an absent key. It takes the key of the
// write that waits for it, so every credential that may make that write may also send the fence.
func (w *shardWriter) prepareFence(fence *writeBatch) {
	_, _, _, key := w.findWaitingWrite()
	fence.data = wire.AppendTransaction(fence.data[:0], 0, []Operation{{Kind: OperationDelete, Condition: ConditionAbsent, Key: key}})
}

// handleRefusedFence fails the write whose key the refused fence had, which would get the same refusal.
func (w *shardWriter) handleRefusedFence(fence *writeBatch, refusal *Error) {
	owner, batch, pending, key := w.findWaitingWrite()
	if pending == nil || len(fence.data) == 0 || !bytes.Equal(key, getFirstKey(fence.data)) {
		return
	}
	err := refusal
	if batch.sequence != 0 {
		err = owner.newUnknownOutcomeError(refusal)
	}
	if refusal.Code == apierror.Unauthenticated {
		owner.abandonBatch(batch, err)
	} else {
		owner.abandon(batch, pending, err)
	}
	w.failureCount = 1
	if owner != w {
		owner.dispatchBatches()
	}
}
