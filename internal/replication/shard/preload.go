package shard

import (
	"runtime"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// processorsPerPreload leaves processors to the recovery of the log. A node that finishes that late loses its
// elections, and its preloads were then in vain.
const processorsPerPreload = 2

// preload is the opening of a store ahead of its replica. A claim waits for once, or else prevents it.
type preload struct {
	once  sync.Once
	store *history.Store
	state []byte
}

// PreloadStores opens the existing stores of shards in the background, which a node does while it reads
// its log. It must precede every other call. stop abandons the stores that are not yet opening and
// waits for the others, which the history.Environment closes.
func (m *Manager) PreloadStores(shards []uint32) (stop func()) {
	var preloads []*preload
	tasks := make(chan func(), len(shards))
	for _, shard := range shards {
		path, next := m.getPath(shard, ""), &preload{}
		preloads = append(preloads, next)
		m.preloads.Store(shard, next)
		tasks <- func() {
			next.once.Do(func() {
				// The replica repeats a failed attempt, and reports its error.
				if _, err := m.config.FS.Stat(path); err == nil {
					next.store, next.state, _ = m.config.History.Open(path)
				}
			})
		}
	}
	close(tasks)
	for range min(max(runtime.GOMAXPROCS(0)/processorsPerPreload, 1), len(shards)) {
		go func() {
			for task := range tasks {
				task()
			}
		}()
	}
	return func() {
		for _, pending := range slices.Backward(preloads) {
			pending.once.Do(func() {})
		}
	}
}

// claimPreloadedStore returns nil if shard has no preloaded store.
func (m *Manager) claimPreloadedStore(shard uint32) (store *history.Store, state []byte) {
	value, found := m.preloads.LoadAndDelete(shard)
	if !found {
		return nil, nil
	}
	claimed := value.(*preload)
	claimed.once.Do(func() {})
	store, state, claimed.store, claimed.state = claimed.store, claimed.state, nil, nil
	return store, state
}

// discardPreloadedStore must precede every replacement of the shard's directory.
func (m *Manager) discardPreloadedStore(shard uint32) error {
	store, _ := m.claimPreloadedStore(shard)
	if store == nil {
		return nil
	}
	return classifyError(shard, store.Close())
}

func (m *Manager) openStore(shard uint32) (*history.Store, []byte, error) {
	if store, state := m.claimPreloadedStore(shard); store != nil {
		return store, state, nil
	}
	return m.config.History.Open(m.getPath(shard, ""))
}
