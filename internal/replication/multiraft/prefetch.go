package multiraft

import (
	"unsafe"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

const (
	// prefetchedReplicaCount is the number of replicas whose cache misses overlap.
	prefetchedReplicaCount = 32
	// typicalMessageBytes covers a message without its entries.
	typicalMessageBytes = 96
)

// prefetchReplicas precedes work on up to prefetchedReplicaCount replicas, which have left the processor's caches since
// the last round. Each pass follows one further pointer.
func (w *worker) prefetchReplicas(replicas []*replica) {
	prefetch.ReadEach(replicas, unsafe.Sizeof(replica{}))
	cold := make([]*replica, 0, prefetchedReplicaCount)
	for _, r := range replicas {
		if r.prefetchedRound == w.roundNumber {
			continue
		}
		r.prefetchedRound, cold = w.roundNumber, append(cold, r)
		prefetch.Read(r.recovery)
		prefetch.Read(r.group)
		prefetch.Read(r.slot)
		prefetch.Read(r.machine)
		prefetch.Read(r.log)
		prefetch.ReadSlice(r.unreleased[max(len(r.unreleased)-2, 0):min(len(r.unreleased)+1, cap(r.unreleased))])
		if r.leadership == nil {
			prefetch.Read(r.election)
		} else {
			prefetch.Read(r.leadership)
			prefetch.Read(r.configuration)
		}
	}
	for _, r := range cold {
		if l := r.leadership; l != nil {
			prefetch.ReadSlice(l.peers)
			prefetch.ReadSlice(r.configuration.Voters)
			prefetch.Last(&l.proposals)
		}
	}
	for _, r := range cold {
		if l := r.leadership; l != nil {
			prefetch.ReadEach(l.peers, unsafe.Offsetof(peer{}.reply))
		}
	}
}
