package shard

import (
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// IsRefusableEntry reports whether the log entry data has a request that another leader could have refused for the state of the
// shard: a client's conditional transaction, or the command of an operation. An entry that cannot be decoded is refusable.
//
// An idempotency key does not count, because it causes a refusal only if a client uses it for two different transactions.
func IsRefusableEntry(data []byte) bool {
	var batch entryBatch
	if err := batch.decodeEntries([]multiraft.Entry{{Data: data}}); err != nil || len(batch.entries[0].operation) > 0 {
		return true
	}
	for _, transaction := range batch.transactions {
		if transaction.depth == wire.ExpiryDepth {
			continue
		}
		for _, check := range batch.checks[transaction.firstWrite:transaction.endWrite] {
			if check.condition != wire.ConditionNone && check.condition != wire.ConditionAny {
				return true
			}
		}
	}
	return false
}
