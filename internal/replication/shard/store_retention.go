package shard

import (
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// Retention is the horizon and the holds of a shard after the entry at Index. Holds is immutable.
type Retention struct {
	Index, HorizonMs uint64
	Holds            []history.Hold
}

// storeRetention is what a replica's store was given last.
type storeRetention struct {
	mutex sync.Mutex
	Retention
}

// GetStoreRetention returns a committed Retention. It is safe for concurrent use.
func (r *Replica) GetStoreRetention() Retention {
	r.storeRetention.mutex.Lock()
	defer r.storeRetention.mutex.Unlock()
	return r.storeRetention.Retention
}

// SetStoreRetention makes the store expire by a committed Retention, unless it has a later one. That may be another
// replica's: one with a full disk cannot append the entries whose horizon would free it. It is safe for concurrent use.
func (r *Replica) SetStoreRetention(next Retention) {
	current := &r.storeRetention
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if next.Index < current.Index {
		return
	}
	if !slices.Equal(next.Holds, current.Holds) {
		r.store.SetHolds(next.Holds)
	}
	r.store.SetHorizon(next.HorizonMs)
	current.Retention = next
}
