package history

import (
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type pageKey struct {
	path  string
	index int64
}

// pageCacheFS simulates a page cache, and counts the times that a reader waits for the disk. One wait completes
// all prefetches that precede it.
type pageCacheFS struct {
	vfs.FS
	mutex sync.Mutex
	// prefetchedAt has the value of waitCount at which each page was requested.
	prefetchedAt map[pageKey]int
	waitCount    int
}

type pageCacheFile struct {
	vfs.File
	cache *pageCacheFS
	path  string
}

func (c *pageCacheFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	return pageCacheFile{file, c, path}, err
}

func (f pageCacheFile) requestPages(offset, length int64, waits bool) {
	c, isMissing := f.cache, false
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := offset >> 12; index<<12 < offset+length; index++ {
		key := pageKey{f.path, index}
		if _, found := c.prefetchedAt[key]; !found {
			c.prefetchedAt[key] = c.waitCount
		}
		isMissing = isMissing || c.prefetchedAt[key] == c.waitCount
	}
	if waits && isMissing {
		c.waitCount++
	}
}

func (f pageCacheFile) Prefetch(offset, length int64) error {
	f.requestPages(offset, length, false)
	return nil
}

func (f pageCacheFile) ReadAt(data []byte, offset int64) (int, error) {
	f.requestPages(offset, int64(len(data)), true)
	return f.File.ReadAt(data, offset)
}

func TestColdPrefixDiffWaitsForTheDiskAFewTimes(t *testing.T) {
	t.Parallel()
	cache := &pageCacheFS{FS: vfs.NewMem(), prefetchedAt: map[pageKey]int{}}
	w := newMergingWorkload(t, cache, 60_000)
	w.writeAndMerge(3, 1500)
	from := w.getRoot(70)
	w.writeAndMerge(14, 1500)
	for range 8 {
		w.write(1500)
		w.flush()
	}
	request := DiffRequest{From: &from, To: w.getRoot(0), Prefixes: [][]byte{[]byte("parcels/ab")}}
	w.sumPages(request) // It opens the files.
	for _, request.MayBeSplit = range []bool{false, true} {
		cache.evictPages(w.store)
		require.Greater(t, w.sumPages(request).ChangeCount, 80)
		require.LessOrEqual(t, cache.waitCount, 6, "with %d runs", w.store.Stats().RunCount)
	}
}

func (c *pageCacheFS) evictPages(store *Store) {
	store.environment.blocks.clearIfUnused()
	store.environment.blocks.clearIfUnused()
	c.prefetchedAt, c.waitCount = map[pageKey]int{}, 0
}

func TestColdRangeReadsLittleMoreThanItsShareInAFewRounds(t *testing.T) {
	t.Parallel()
	cache := &pageCacheFS{FS: vfs.NewMem(), prefetchedAt: map[pageKey]int{}}
	w := newMergingWorkload(t, cache, 40_000)
	w.writeAndMerge(4, 100)
	from, reverts := w.getRoot(0), make([]Write, 1000)
	for index := range reverts {
		key := appendParcelKey(nil, index)
		value, _, _, err := w.store.Get(key)
		require.NoError(t, err)
		reverts[index] = Write{Key: key, Value: value}
		w.put(index)
	}
	w.writeAndMerge(4, 4000)
	w.stageWrites(reverts)
	w.writeAndMerge(4, 10)
	whole := DiffRequest{From: &from, To: w.getRoot(0), MaxBytes: 8 << 20, MayBeSplit: true}
	w.sumPages(whole) // It opens the files.
	cache.evictPages(w.store)
	w.sumPages(whole)
	wholePageCount, eighth := len(cache.prefetchedAt), whole
	eighth.AfterKey, eighth.EndKey, eighth.MayBeSplit = []byte("parcels/2"), []byte("parcels/4"), false
	expected, err := readDiff(w.store, eighth, nil)
	require.NoError(t, err)
	cache.evictPages(w.store)
	eighth.MayBeSplit = true
	actual, err := readDiff(w.store, eighth, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Less(t, len(cache.prefetchedAt), wholePageCount/5)
	require.LessOrEqual(t, cache.waitCount, 10)
}

func TestRecentDiffReadsColdOldValuesInAFewRounds(t *testing.T) {
	t.Parallel()
	const writeCount, revertCount = 200, 30
	cache := &pageCacheFS{FS: vfs.NewMem(), prefetchedAt: map[pageKey]int{}}
	w := newMergingWorkload(t, cache, 40_000)
	w.writeAndMerge(6, 1500)
	w.write(8000)
	w.flush()
	releaseMemtables(w.store)
	from, reverts := w.getRoot(0), make([]Write, revertCount)
	for index := range reverts {
		key := appendParcelKey(nil, index*199)
		value, _, _, err := w.store.Get(key)
		require.NoError(t, err)
		reverts[index] = Write{Key: key, Value: value}
	}
	for index := range writeCount {
		w.put(index * 199)
	}
	w.publishWithoutFlush()
	w.stageWrites(reverts)
	w.publishWithoutFlush()
	for name, countChanges := range map[string]func() int{
		"page": func() int { return w.sumPages(DiffRequest{From: &from, To: w.getRoot(0), OldValues: true}).ChangeCount },
		"push": func() int {
			var diff LiveDiff
			require.NoError(t, w.store.ReadLiveDiff(LiveDiffRequest{From: from, To: w.getRoot(0), MaxVersionCount: 2 * writeCount, Select: selectOldValues}, &diff))
			return len(slices.DeleteFunc(diff.Changes, func(change LiveChange) bool { return change.Kind == 0 }))
		},
	} {
		countChanges() // It opens the files.
		cache.evictPages(w.store)
		require.Equal(t, writeCount-revertCount, countChanges(), name)
		require.Greater(t, len(cache.prefetchedAt), writeCount, name)
		require.LessOrEqual(t, cache.waitCount, 6, name)
	}
}

func selectOldValues(changes []LiveChange) {
	for index := range changes {
		changes[index].Detail = DetailOldValue
	}
}
