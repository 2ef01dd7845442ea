package bench

import (
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// activeKey is the state of a key with writes or reads in progress.
type activeKey struct {
	number uint32
	// next continues the bucket of activeKeyTable.
	next *activeKey
	// versions has the last acknowledged version at acknowledgedIndex, then those that were sent, then those
	// of heldWrites. The earlier ones are for reads in progress. No operation may take time in proportion to
	// its length, because the most popular key gains 7,000 a second while its shard is unavailable.
	versions          []uint32
	acknowledgedIndex int
	// droppedCount counts the versions that preceded versions.
	droppedCount int
	heldWrites   []*pendingWrite
	// reads is in the order of their start.
	reads []*pendingRead
	// firstVersions backs versions while it is short, which saves a cache miss.
	firstVersions [4]uint32
}

func (k *activeKey) countSentWrites() int {
	return len(k.versions) - k.acknowledgedIndex - 1 - len(k.heldWrites)
}

// acknowledgeVersion ends the oldest write, and drops the versions that no read may return.
func (k *activeKey) acknowledgeVersion() {
	k.acknowledgedIndex++
	count := k.acknowledgedIndex
	if len(k.reads) > 0 {
		count = k.reads[0].firstVersionIndex - k.droppedCount
	}
	if len(k.versions)-count == 1 {
		k.versions = append(k.versions[:0], k.versions[count]) // Keeps the capacity.
	} else {
		k.versions = k.versions[count:]
	}
	k.acknowledgedIndex, k.droppedCount = k.acknowledgedIndex-count, k.droppedCount+count
}

// activeKeyTable is a chained hash table. Unlike a map, it can prefetch the bucket of a key.
type activeKeyTable struct {
	// The length of buckets is a power of two. Only the writer's sender changes it.
	buckets []*activeKey
	count   int
	free    []*activeKey
}

func newActiveKeyTable() activeKeyTable { return activeKeyTable{buckets: make([]*activeKey, 64)} }

func (t *activeKeyTable) getBucket(number uint32) **activeKey {
	return &t.buckets[uint64(number)*0x9e3779b97f4a7c15>>32&uint64(len(t.buckets)-1)]
}

// findLink returns the pointer to the key with number, which is nil if that is not active.
func (t *activeKeyTable) findLink(number uint32) **activeKey {
	link := t.getBucket(number)
	for *link != nil && (*link).number != number {
		link = &(*link).next
	}
	return link
}

// activate returns the key of operation, which is the next one on it.
func (t *activeKeyTable) activate(operation dataset.Operation) *activeKey {
	if t.count > len(t.buckets)/8 {
		t.grow()
	}
	link := t.findLink(operation.Number)
	if *link == nil {
		key := popOrAllocate(&t.free)
		key.number, key.next, key.versions, key.acknowledgedIndex = operation.Number, nil, append(key.firstVersions[:0], operation.PreviousVersion), 0
		*link, t.count = key, t.count+1
	}
	return *link
}

func (t *activeKeyTable) grow() {
	previous := t.buckets
	t.buckets = make([]*activeKey, 2*len(previous))
	for _, key := range previous {
		for key != nil {
			bucket, next := t.getBucket(key.number), key.next
			key.next, *bucket, key = *bucket, key, next
		}
	}
}

func (t *activeKeyTable) removeIfIdle(key *activeKey) {
	if len(key.versions) == key.acknowledgedIndex+1 && len(key.reads) == 0 {
		*t.findLink(key.number), t.count, t.free = key.next, t.count-1, append(t.free, key)
	}
}

func popOrAllocate[T any](free *[]*T) *T {
	last := len(*free) - 1
	if last < 0 {
		return new(T)
	}
	item := (*free)[last]
	*free = (*free)[:last]
	prefetch.Write((*free)[:last+1][max(last-4, 0)])
	return item
}
