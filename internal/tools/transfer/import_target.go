package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// keySet holds keys by their hashes, in 9 bytes each.
type keySet struct {
	sortedHashes   []uint64
	isRemoved      []bool
	remainingCount int
}

func newKeySet(hashes []uint64) *keySet {
	slices.Sort(hashes)
	hashes = slices.Compact(hashes)
	return &keySet{hashes, make([]bool, len(hashes)), len(hashes)}
}

// removeAll returns the remaining count.
func (s *keySet) removeAll(hashes []uint64) int {
	for _, hash := range hashes {
		if index, found := slices.BinarySearch(s.sortedHashes, hash); found && !s.isRemoved[index] {
			s.isRemoved[index], s.remainingCount = true, s.remainingCount-1
		}
	}
	return s.remainingCount
}

// targetKeys reads the keys of the importing cluster that a snapshot of the source replaces.
type targetKeys struct {
	store      *client.Client
	onNotice   func(format string, arguments ...any)
	noticeOnce sync.Once
	// scans has the key hashes by the source's shard, for each filter and source shard count that differs from the cluster's.
	scans map[string]map[uint32][]uint64
}

// readKeys returns the keys under the filter of cursor that belong to its shard among sourceShardCount. It returns nil
// with a notice if they cannot be known. A sourceShardCount of 0 means that the input does not name it.
func (t *targetKeys) readKeys(ctx context.Context, cursor *client.CursorInfo, sourceShardCount uint32) (*keySet, error) {
	var reason string
	switch {
	case sourceShardCount == 0:
		reason = `it has no "shard_count"`
	case cursor.ArePrefixesHashed:
		reason = "its cursors have only a digest of the prefixes"
	default:
		hashes, err := t.readHashes(ctx, cursor, sourceShardCount)
		if !errors.Is(err, client.ErrPermissionDenied) {
			return newKeySet(hashes), err
		}
		reason = "the credential lacks the read right"
	}
	t.noticeOnce.Do(func() {
		t.onNotice("the snapshot is not compared with the cluster, because %s; the copy is exact only if it was empty", reason)
	})
	return nil, nil
}

func (t *targetKeys) readHashes(ctx context.Context, cursor *client.CursorInfo, sourceShardCount uint32) (hashes []uint64, _ error) {
	shardCount, err := t.store.GetShardCount(ctx)
	if err != nil {
		return nil, err
	}
	if shardCount == sourceShardCount {
		options := client.DiffOptions{Shard: cursor.Shard, Prefixes: cursor.Prefixes, KeysOnly: true, ReuseBytes: true}
		err := t.store.Diff(ctx, options, func(page client.Page) error {
			for index := range page.Changes {
				hashes = append(hashes, hashKey(page.Changes[index].Key))
			}
			return nil
		})
		return hashes, err
	}
	// Every shard of the cluster may have keys of the snapshot, so one scan serves all shards of the source.
	scanID := fmt.Sprintf("%d %q", sourceShardCount, cursor.Prefixes)
	if t.scans[scanID] == nil {
		hashesByShard, err := t.scanHashes(ctx, cursor.Prefixes, sourceShardCount)
		if err != nil {
			return nil, err
		}
		t.scans[scanID] = hashesByShard
	}
	defer delete(t.scans[scanID], cursor.Shard)
	return t.scans[scanID][cursor.Shard], nil
}

func (t *targetKeys) scanHashes(ctx context.Context, prefixes [][]byte, sourceShardCount uint32) (map[uint32][]uint64, error) {
	if len(prefixes) == 0 {
		prefixes = [][]byte{nil}
	}
	hashesByShard := map[uint32][]uint64{}
	for _, prefix := range prefixes {
		for record, err := range t.store.Scan(ctx, client.ScanOptions{Prefix: prefix, KeysOnly: true, ReuseBytes: true}) {
			if err != nil {
				return nil, err
			}
			shard := keyspace.LocateKey(record.Key, sourceShardCount)
			hashesByShard[shard] = append(hashesByShard[shard], hashKey(record.Key))
		}
	}
	return hashesByShard, nil
}
