package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

const (
	memoryShardCount   = 8
	memoryPollInterval = 5 * time.Millisecond
)

// memoryStore is a correct store in memory, unless a test sets one of its corrupt functions. It is
// also its own Connection. A shard's generation is the length of its history.
type memoryStore struct {
	corruptBatch    func(*client.Batch)
	corruptDoorbell func(*client.Doorbell)
	corruptRecord   func(*client.Record)
	// refuseWrite returns an error for a write that must fail.
	refuseWrite func() error
	// readUsage, if set, implements ReadUsage.
	readUsage func() (Usage, error)
	// readCounters, if set, implements ReadCounters.
	readCounters func() map[string]float64

	mutex     sync.Mutex
	values    map[string][]byte
	histories [memoryShardCount][]client.Change
}

func (s *memoryStore) open(context.Context, ClusterSpec) (Store, error) { return s, nil }

func (s *memoryStore) GetInfo() StoreInfo {
	return StoreInfo{Name: "memory", NodeCount: 1, ShardCount: memoryShardCount, ReplicaCount: 1, HasDoorbells: true, HasNetDiffs: true}
}

func (s *memoryStore) ReadUsage(context.Context) (Usage, error) {
	if s.readUsage == nil {
		return Usage{}, nil
	}
	return s.readUsage()
}

func (s *memoryStore) ReadCounters(context.Context) (map[string]float64, error) {
	if s.readCounters == nil {
		return nil, nil
	}
	return s.readCounters(), nil
}

func (s *memoryStore) Connect(ConnectOptions) (Connection, error)                   { return s, nil }
func (s *memoryStore) CaptureProfiles(context.Context, string, time.Duration) error { return nil }
func (s *memoryStore) GetCluster() Cluster                                          { return nil }
func (s *memoryStore) Err() error                                                   { return nil }
func (s *memoryStore) Close() error                                                 { return nil }
func (s *memoryStore) Flush(context.Context) error                                  { return nil }

func (s *memoryStore) DeleteAsync(ctx context.Context, key []byte, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	return s.PutAsync(ctx, key, nil, done)
}

func (s *memoryStore) PutAsync(ctx context.Context, key, value []byte, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	return s.BatchAsync(ctx, []client.Operation{{Key: key, Value: value}}, done)
}

func (s *memoryStore) BatchAsync(_ context.Context, operations []client.Operation, done func(client.WriteResult, error), _ ...client.WriteOption) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.refuseWrite != nil {
		if err := s.refuseWrite(); err != nil {
			return err
		}
	}
	if s.values == nil {
		s.values = map[string][]byte{}
	}
	result := client.WriteResult{Shard: keyspace.LocateKey(operations[0].Key, memoryShardCount)}
	for _, operation := range operations {
		if keyspace.LocateKey(operation.Key, memoryShardCount) != result.Shard {
			return client.ErrInvalidArgument
		}
		change := client.Change{Key: bytes.Clone(operation.Key), Value: bytes.Clone(operation.Value), OldValue: s.values[string(operation.Key)]}
		if !bytes.Equal(change.Value, change.OldValue) {
			s.values[string(change.Key)], s.histories[result.Shard], result.Changed = change.Value, append(s.histories[result.Shard], change), true
		}
	}
	result.Position.Generation = uint64(len(s.histories[result.Shard]))
	if done != nil {
		done(result, nil)
	}
	return nil
}

func (s *memoryStore) SwapAsync(ctx context.Context, key, previousValue, value []byte, done func(client.WriteResult, error)) error {
	s.mutex.Lock()
	isEqual := bytes.Equal(s.values[string(key)], previousValue)
	s.mutex.Unlock()
	if !isEqual {
		return client.ErrConditionFailed
	}
	return s.PutAsync(ctx, key, value, done)
}

func (s *memoryStore) Get(_ context.Context, key []byte) (client.Record, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := client.Record{Value: s.values[string(key)]}
	if s.corruptRecord != nil {
		s.corruptRecord(&record)
	}
	if record.Value == nil {
		return record, client.ErrNotFound
	}
	return record, nil
}

func (s *memoryStore) getHistory(shard uint32) []client.Change {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.histories[shard]
}

func (s *memoryStore) Watch(ctx context.Context, _ client.WatchOptions, handler func(context.Context, []client.Doorbell) error) error {
	var last [memoryShardCount]client.Doorbell
	for ; ctx.Err() == nil; time.Sleep(memoryPollInterval) {
		for shard := range uint32(memoryShardCount) {
			doorbell := client.Doorbell{Shard: shard, PriorRoot: last[shard].Root, Position: client.Position{Generation: uint64(len(s.getHistory(shard)))}}
			if binary.BigEndian.PutUint64(doorbell.Root[:], doorbell.Position.Generation+1); doorbell.Root == doorbell.PriorRoot {
				continue
			}
			last[shard] = doorbell
			if s.corruptDoorbell != nil {
				s.corruptDoorbell(&doorbell)
			}
			_ = handler(ctx, []client.Doorbell{doorbell})
		}
	}
	return ctx.Err()
}

func composeChanges(history []client.Change, prefixes [][]byte) (changes []client.Change) {
	changesByKey := map[string]client.Change{}
	for _, change := range history {
		if earlier, found := changesByKey[string(change.Key)]; found {
			change.OldValue = earlier.OldValue
		}
		if keyspace.MatchesKey(prefixes, change.Key) {
			changesByKey[string(change.Key)] = change
		}
	}
	for _, key := range slices.Sorted(maps.Keys(changesByKey)) {
		change := changesByKey[key]
		switch {
		case bytes.Equal(change.OldValue, change.Value):
			continue
		case change.OldValue == nil:
			change.Kind = client.ChangeAdd
		case change.Value == nil:
			change.Kind = client.ChangeDelete
		default:
			change.Kind = client.ChangeUpdate
		}
		changes = append(changes, change)
	}
	return changes
}

func (s *memoryStore) Follow(ctx context.Context, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
	cursors, err := options.LoadCursors(ctx)
	for ; err == nil; err = wait.SleepOrError(ctx, memoryPollInterval) {
		for _, shard := range options.Shards {
			history := s.getHistory(shard)
			batch := client.Batch{Shard: shard, PreviousCursor: cursors[shard], Cursor: client.Cursor(strconv.Itoa(len(history))), Done: true}
			if batch.Cursor == batch.PreviousCursor {
				continue
			}
			start, _ := strconv.Atoi(string(batch.PreviousCursor))
			batch.Changes, batch.Position.Generation = composeChanges(history[start:], options.Prefixes), uint64(len(history))
			cursors[shard] = batch.Cursor
			if s.corruptBatch != nil {
				s.corruptBatch(&batch)
			}
			_ = handler(ctx, &batch)
		}
	}
	return err
}

func (s *memoryStore) ListShards(_ context.Context, shards ...uint32) (roots []client.ShardRoot, _ error) {
	for _, shard := range shards {
		length := len(s.getHistory(shard))
		roots = append(roots, client.ShardRoot{Shard: shard, Position: client.Position{Generation: uint64(length)}, Cursor: client.Cursor(strconv.Itoa(length))})
	}
	return roots, nil
}

// Diff is used only by steps that need a cluster.
func (s *memoryStore) Diff(context.Context, client.DiffOptions, func(client.Page) error) error {
	return errors.ErrUnsupported
}
