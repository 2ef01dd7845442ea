package shard

import (
	"encoding/binary"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

type indexedDigest struct {
	index  uint64
	digest [32]byte
}

// digestRing remembers the roots of the last publish points for the cross-check between replicas.
type digestRing struct {
	mutex   sync.Mutex // Guards the fields below.
	entries [128]indexedDigest
	latest  int
}

func (d *digestRing) record(index uint64, root wire.Root) {
	digest := [32]byte(root.Hash)
	binary.LittleEndian.PutUint64(digest[:], binary.LittleEndian.Uint64(digest[:])^root.Generation)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.latest = (d.latest + 1) % len(d.entries)
	d.entries[d.latest] = indexedDigest{index, digest}
}

// GetLatestDigest implements multiraft.StateMachine.
func (r *Replica) GetLatestDigest() (index uint64, digest [32]byte) {
	r.digests.mutex.Lock()
	defer r.digests.mutex.Unlock()
	latest := &r.digests.entries[r.digests.latest]
	return latest.index, latest.digest
}

// GetDigest implements multiraft.StateMachine.
func (r *Replica) GetDigest(index uint64) (digest [32]byte, known bool) {
	d := &r.digests
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for age := range len(d.entries) {
		if entry := &d.entries[(d.latest+len(d.entries)-age)%len(d.entries)]; entry.index <= index {
			return entry.digest, entry.index == index && index != 0
		}
	}
	return digest, false
}
