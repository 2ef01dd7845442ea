package history

import (
	"errors"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
)

// Open opens the store in directory, and creates it if it is absent. The store is exactly at its
// last durable Flush, whose state Open returns (nil if there was none).
func (e *Environment) Open(directory string) (store *Store, state []byte, err error) {
	return e.openStore(directory, false)
}

func (e *Environment) openStore(directory string, isLinked bool) (store *Store, state []byte, err error) {
	defer func() {
		if err != nil {
			store, state, err = nil, nil, fmt.Errorf("open store %s: %w", directory, err)
		}
	}()
	if err := fsync.CreateDirectory(e.config.FS, directory); err != nil {
		return nil, nil, err
	}
	knownFiles, end := e.loadCatalog(directory)
	loaded, err := e.loadDirectory(directory, knownFiles)
	if err != nil {
		return nil, nil, err
	}
	store = &Store{environment: e, id: e.allocateStoreID(), directory: directory, catalogEnd: end}
	store.loader.store, store.closed, store.maintenance.urgencySignal = store, make(chan struct{}), make(chan struct{}, 1)
	if isLinked {
		store.lastLinkedNumber = loaded.getDurableNumber()
	}
	if count := len(loaded.files); count > 0 {
		store.startMemtable(loaded.files[count-1].End)
	} else {
		store.startMemtable(initialBoundary)
	}
	loaded.active = store.active
	store.view.Store(loaded)
	err = store.read(func(r *reader) (err error) {
		state, err = r.readState()
		if err != nil {
			return err
		}
		return store.restoreTree(r, state)
	})
	if err == nil {
		err = e.register(store)
	}
	if err != nil {
		return nil, nil, errors.Join(err, store.Close())
	}
	store.background.Go(func() { store.verifyFooters(loaded.files[:loaded.findFileIndex(end.lastNumber+1)]) })
	return store, state, nil
}
