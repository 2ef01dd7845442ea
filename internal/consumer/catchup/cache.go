package catchup

import (
	"encoding/binary"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// pageLifetime is also the longest time for which a page is served after its root has expired.
	pageLifetime = time.Second
	// longDiffLifetime applies instead to a bulk diff of several pages, whose consumers drift seconds
	// apart. Their requests check that the root is still retained.
	longDiffLifetime = 10 * time.Second
	// minCachedWork is the read size in bytes below which a page is cheaper to read again than to cache.
	minCachedWork      = 1 << 10
	entryOverheadBytes = 256
)

// pageQuery is a page of one store, with both roots resolved.
type pageQuery struct {
	shard uint32
	store *history.Store
	diff  history.DiffRequest
	// isCompressed and splitBytes are as in PageRead.
	isCompressed bool
	splitBytes   int
	// ranges is nil except for a reconciliation, and hashRatio is as in PageRead.
	ranges    []wire.KeyRange
	hashRatio int
	// isOutline and tailKeyCount are as in PageRead.
	isOutline    bool
	tailKeyCount int
}

// The first byte of a cache key keeps pages and targets apart, whatever roots a request names.
const (
	pageKeyKind byte = iota
	targetKeyKind
)

func (q *pageQuery) appendPageKey(key []byte) []byte {
	return q.appendParameters(appendRoot(append(key, pageKeyKind), &q.diff.To))
}

// getTargetKey returns the key of the entry that holds the target of the latest such query.
func (q *pageQuery) getTargetKey() string {
	return string(q.appendParameters(append(make([]byte, 0, 256), targetKeyKind)))
}

// appendParameters appends every field that affects the page, except the target.
func (q *pageQuery) appendParameters(key []byte) []byte {
	diff := &q.diff
	key = binary.AppendUvarint(key, uint64(q.shard))
	var flags byte
	for bit, isSet := range [...]bool{diff.From != nil, diff.KeysOnly, diff.OldValues, q.isCompressed, diff.IncludesRevertedKeys, q.isOutline} {
		if isSet {
			flags |= 1 << bit
		}
	}
	key = append(key, flags)
	if diff.From != nil {
		key = appendRoot(key, diff.From)
	}
	key = wire.AppendUvarints(key, uint64(diff.MaxBytes), uint64(diff.MaxChanges), uint64(q.splitBytes), uint64(q.hashRatio), uint64(q.tailKeyCount), uint64(len(q.ranges)))
	for _, keys := range q.ranges {
		key = wire.AppendBytes(wire.AppendBytes(key, keys.AfterKey), keys.EndKey)
	}
	key = wire.AppendBytes(wire.AppendBytes(key, diff.AfterKey), diff.EndKey)
	for _, prefix := range diff.Prefixes {
		key = wire.AppendBytes(key, prefix)
	}
	return key
}

func appendRoot(key []byte, root *wire.Root) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(key, root.Epoch), root.Generation), root.Hash[:]...)
}

// cacheEntry is a page that is being read, or has been, or else only a target. It is immutable once
// expiresAt is set.
type cacheEntry struct {
	key       string
	waiters   []*task
	page      builtPage
	target    wire.Root
	expiresAt time.Time
}

func (e *cacheEntry) getSizeBytes() int64 {
	return int64(len(e.key) + e.page.getSizeBytes() + entryOverheadBytes)
}

// pageCache holds pages for a fixed time. Each lifetime has a FIFO, which serves for both expiry and
// eviction. A page is valid on every replica, although where it ends depends on the replica's
// checkpoints, so it survives a rebuild.
type pageCache struct {
	entries map[string]*cacheEntry
	// byChanges has entries with compressed changes. Consumers at different roots get equal ones if the same keys have changed since.
	byChanges           map[history.ChangesID]*cacheEntry
	shortFIFO, longFIFO []*cacheEntry
	bytes, maxBytes     int64
	isSweepScheduled    bool
}

// evictEntries removes the expired entries, and then the oldest while the cache is too large.
func (c *pageCache) evictEntries(now time.Time) {
	for _, fifo := range [...]*[]*cacheEntry{&c.shortFIFO, &c.longFIFO} {
		for len(*fifo) > 0 && now.After((*fifo)[0].expiresAt) {
			c.evictFirst(fifo)
		}
	}
	for c.bytes > c.maxBytes {
		if len(c.longFIFO) == 0 || len(c.shortFIFO) > 0 && c.longFIFO[0].expiresAt.Sub(c.shortFIFO[0].expiresAt) > longDiffLifetime-pageLifetime {
			c.evictFirst(&c.shortFIFO)
		} else {
			c.evictFirst(&c.longFIFO)
		}
	}
}

func (c *pageCache) evictFirst(fifo *[]*cacheEntry) {
	entry := (*fifo)[0]
	c.bytes -= entry.getSizeBytes()
	delete(c.entries, entry.key)
	if c.byChanges[entry.page.changesID] == entry {
		delete(c.byChanges, entry.page.changesID)
	}
	(*fifo)[0], *fifo = nil, (*fifo)[1:]
}

// scheduleSweep frees the cache of a node that becomes idle. The caller holds s.mutex.
func (s *Service) scheduleSweep() {
	if s.cache.isSweepScheduled || s.cache.bytes == 0 {
		return
	}
	s.cache.isSweepScheduled = true
	time.AfterFunc(pageLifetime, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.cache.isSweepScheduled = false
		s.cache.evictEntries(time.Now())
		s.scheduleSweep()
	})
}

// runTask answers t, or leaves it to the goroutine that is reading the same page. It returns the
// number of bytes that it delivered.
func (s *Service) runTask(t *task) int {
	err := t.resolveBareRoots()
	if err == nil && t.class == bulk && !t.isRetained {
		_, err = t.readEmptyDiff()
	}
	if err == nil {
		// The target is published by now, and can only become earlier. The cache is shared by all slots.
		err = t.shard.CheckSlot(wire.SlotID{NameHash: t.request.SlotNameHash, Number: t.request.SlotNumber})
	}
	if err != nil {
		t.complete(nil, err)
		return 0
	}
	if t.class == bulk && t.query.diff.From != nil {
		s.config.Scheduler.ReserveBulkCores(t.query.store.GetNodeChangeRate() * catchUpCostPerChange.Seconds())
	}
	if t.acceptsEarlierTarget() {
		s.adoptSharedTarget(t)
	}
	return s.readPage(t)
}

// adoptSharedTarget gives t the target of a long diff that has recently begun at the same root. On a shard
// that is being written, consumers that return together would otherwise share almost no page.
func (s *Service) adoptSharedTarget(t *task) {
	// The target may have been superseded at once, and must stay diffable for the retention period after its delivery. The
	// other half of the margin is left for reading the pages.
	key, retention := t.query.getTargetKey(), t.shard.GetRetention()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.evictEntries(time.Now())
	entry := s.cache.entries[key]
	if entry == nil {
		return
	}
	cachedAt := entry.expiresAt.Add(-longDiffLifetime)
	if time.Since(cachedAt) <= retention.GetMargin(cachedAt)/2 && entry.target.Compare(t.query.diff.To.Position) < 0 {
		t.query.diff.To, t.isToEarlier = entry.target, true
	}
}

// addEntry caches entry. The caller holds s.mutex.
func (s *Service) addEntry(entry *cacheEntry, isLongDiff bool) {
	now, fifo, lifetime := time.Now(), &s.cache.shortFIFO, pageLifetime
	if isLongDiff {
		fifo, lifetime = &s.cache.longFIFO, longDiffLifetime
	}
	entry.expiresAt = now.Add(lifetime)
	s.cache.entries[entry.key] = entry
	if page := &entry.page; page.isCompressed && page.changesID != (history.ChangesID{}) {
		s.cache.byChanges[page.changesID] = entry
	}
	*fifo = append(*fifo, entry)
	s.cache.bytes += entry.getSizeBytes()
	s.cache.evictEntries(now)
	s.scheduleSweep()
}

// readPage gets the page of t from the cache or the store. It returns the number of bytes that it delivered.
func (s *Service) readPage(t *task) int {
	var keyBuffer [256]byte
	key := t.query.appendPageKey(keyBuffer[:0])
	s.mutex.Lock()
	s.cache.evictEntries(time.Now())
	entry, isShared := s.cache.entries[string(key)]
	if isShared {
		s.stats.SharedPages++
	} else {
		entry = &cacheEntry{key: string(key)}
		s.cache.entries[entry.key] = entry
	}
	isCached := !entry.expiresAt.IsZero()
	if !isCached {
		entry.waiters = append(entry.waiters, t)
	}
	s.mutex.Unlock()

	switch {
	case !isShared:
		return s.fillEntry(t, entry)
	case !isCached:
		return 0
	}
	t.complete(entry, nil)
	return len(entry.page.Changes)
}

func (s *Service) findPage(id history.ChangesID) *builtPage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.cache.byChanges[id]; entry != nil {
		return &entry.page
	}
	return nil
}

// fillEntry reads the page of first, and answers the tasks that wait for it.
func (s *Service) fillEntry(first *task, entry *cacheEntry) int {
	query := &first.query
	page, err := query.buildPage(s.findPage)
	s.mutex.Lock()
	s.stats.NodesRead += uint64(page.NodesRead)
	s.stats.ChangeEntriesRead += uint64(page.ChangeEntriesRead)
	s.stats.BytesRead += uint64(page.BytesRead)
	waiters := entry.waiters
	entry.waiters, entry.page = nil, page
	if page.isShared {
		s.stats.SharedPages++
	}
	if err == nil && !page.isShared && len(page.Changes)+page.BytesRead >= minCachedWork {
		s.addEntry(entry, first.class == bulk && (!page.Done || len(query.diff.AfterKey) > 0))
	} else {
		delete(s.cache.entries, entry.key)
	}
	if err == nil && !page.Done && first.acceptsEarlierTarget() && !first.isToEarlier {
		if key := query.getTargetKey(); s.cache.entries[key] == nil {
			s.addEntry(&cacheEntry{key: key, target: query.diff.To}, true)
		}
	}
	s.mutex.Unlock()
	for _, t := range waiters {
		t.complete(entry, err)
	}
	return len(waiters) * len(page.Changes)
}
