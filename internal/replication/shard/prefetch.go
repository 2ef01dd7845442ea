package shard

import (
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// A replica's state has left the processor's caches by its next entry. Each of the functions below requests what is
// one pointer further from the replica, so that about thirty dependent misses become three.

// maxPrefetchedEntryBytes is the length of a read from which the processor prefetches by itself.
const maxPrefetchedEntryBytes = 2 << 10

// prefetchState precedes the decoding of entries.
func (r *Replica) prefetchState(entries []multiraft.Entry) {
	prefetch.Read(&r.shard)
	prefetch.Read(&r.applier)
	prefetch.Write(&r.view)
	prefetch.Write(&r.appliedTime)
	for index := range min(len(entries), 4) {
		entry := &entries[index]
		prefetch.ReadSlice(entry.Data[:min(len(entry.Data), maxPrefetchedEntryBytes)])
		if own, isOwn := entry.Context.(*proposal); isOwn {
			prefetch.Read(own)
			prefetch.Read(&r.proposer)
		}
	}
	prefetch.Read(r.store)
	prefetch.Read(r.sessions)
	prefetch.Read(r.keys)
	prefetch.Read(r.operations)
	prefetch.Read(r.appliedTime.Load())
	prefetch.Last(&r.timeline.marks)
	prefetch.Last((*[]clockLoss)(&r.view.losses))
}

// prefetchReferents precedes the preparation of the writes of batch.
func (r *Replica) prefetchReferents(batch *entryBatch) {
	r.store.Prefetch()
	r.sessions.prefetchSlots(len(batch.commands))
	if own, isOwn := batch.entries[0].Context.(*proposal); isOwn {
		prefetch.Last(&r.proposer.proposals)
		prefetch.ReadSlice(own.waiters[:min(len(own.waiters), receiverPrefetchCount)])
	}
}
