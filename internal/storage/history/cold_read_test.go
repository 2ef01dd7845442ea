package history

import (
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
	w.store.environment.blocks.clearIfUnused()
	w.store.environment.blocks.clearIfUnused()
	cache.prefetchedAt, cache.waitCount = map[pageKey]int{}, 0
	require.Greater(t, w.sumPages(request).ChangeCount, 80)
	require.LessOrEqual(t, cache.waitCount, 6, "with %d runs", w.store.Stats().RunCount)
}
