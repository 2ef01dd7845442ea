// Package mirror keeps an in-memory copy of whole shards and checks it against the published root
// after every diff. Readers see verified states only.
package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"sync"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// ErrRootMismatch reports a diff that does not lead to the root that it names.
var ErrRootMismatch = errors.New("the copy does not match the root")

// ErrNoCopy reports a read of a shard that is not followed, or whose first snapshot is incomplete.
var ErrNoCopy = errors.New("the mirror has no verified copy")

// Mirror is a verified copy. The zero value is empty. It is safe for concurrent use.
type Mirror struct {
	shards sync.Map // uint32 to *shardCopy.
}

// State describes the verified copy of one shard.
type State struct {
	Position    client.Position
	Root        tree.Hash
	Cursor      client.Cursor
	RecordCount int
}

type shardCopy struct {
	shard uint32
	mutex sync.RWMutex // Guards the fields below.
	// shardCount is that of the cluster against which the copy was last reconciled, or 0.
	shardCount uint32
	state      State
	values     map[string][]byte
	hashes     *tree.Tree
	// pending holds the unverified changes of the diff in progress.
	pending []client.Change
}

// Follow keeps the copy of shards (none means all) current until ctx ends or a diff fails
// verification. A later call resumes from the verified states. If their cursors are refused, as after a long
// outage or a restore, only the key ranges that differ are transferred. Calls must not overlap on a shard.
func (m *Mirror) Follow(ctx context.Context, source *client.Client, shards ...uint32) error {
	options := client.FollowOptions{Shards: shards, ReuseBytes: true, Concurrency: runtime.GOMAXPROCS(0)}
	options.LoadCursors = func(ctx context.Context) (map[uint32]client.Cursor, error) {
		shardCount, err := source.GetShardCount(ctx)
		if err != nil {
			return nil, err
		}
		m.dropReshardedCopies(shardCount)
		return m.getCursors(), nil
	}
	options.ReadCopy = func(ctx context.Context, shard uint32, keys client.KeyRange) iter.Seq2[client.Record, error] {
		return func(yield func(client.Record, error) bool) {
			shardCount, err := source.GetShardCount(ctx)
			if err == nil {
				err = m.getShard(shard).readRecords(shardCount, keys, yield)
			}
			if err != nil {
				yield(client.Record{}, client.StopFollow(err))
			}
		}
	}
	return source.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
		if err := m.Apply(batch); err != nil {
			return client.StopFollow(err)
		}
		return nil
	})
}

// dropReshardedCopies removes the copies that come from a cluster without shardCount shards.
func (m *Mirror) dropReshardedCopies(shardCount uint32) {
	hasRemovedShard := false
	for shard := range m.shards.Range {
		hasRemovedShard = hasRemovedShard || shard.(uint32) >= shardCount
	}
	for shard, loaded := range m.shards.Range {
		copied := loaded.(*shardCopy)
		copied.mutex.RLock()
		if copied.shardCount != shardCount && (copied.shardCount != 0 || hasRemovedShard) {
			m.shards.CompareAndDelete(shard, copied)
		}
		copied.mutex.RUnlock()
	}
}

func (m *Mirror) getCursors() map[uint32]client.Cursor {
	cursors := map[uint32]client.Cursor{}
	for shard, state := range m.GetStates() {
		cursors[shard] = state.Cursor
	}
	return cursors
}

func (m *Mirror) getShard(shard uint32) *shardCopy {
	loaded, found := m.shards.Load(shard)
	if !found {
		loaded, _ = m.shards.LoadOrStore(shard, &shardCopy{shard: shard, values: map[string][]byte{}, hashes: tree.New()})
	}
	return loaded.(*shardCopy)
}

// readRecords yields the verified records in keys, for a reconciliation with a cluster of shardCount shards.
func (s *shardCopy) readRecords(shardCount uint32, keys client.KeyRange, yield func(client.Record, error) bool) error {
	s.mutex.Lock()
	if s.shardCount != shardCount {
		s.dropIfResharded(shardCount)
	}
	s.mutex.Unlock()
	// Only Apply, which never runs beside a reconciliation's read, also uses the tree. Readers of values do not wait.
	var start []byte
	if len(keys.AfterKey) > 0 {
		start = append(bytes.Clone(keys.AfterKey), 0)
	}
	return s.hashes.Scan(tree.Range{Start: start}, func(key []byte, value tree.Value) bool {
		return keys.Contains(key) && yield(client.Record{Key: key, ValueHash: value.Hash}, nil)
	})
}

// dropIfResharded empties a copy that has keys of other shards, as after a restore to another shard count.
func (s *shardCopy) dropIfResharded(shardCount uint32) {
	s.shardCount = shardCount
	for key := range s.values {
		if keyspace.LocateKey([]byte(key), shardCount) != s.shard {
			s.state, s.values, s.hashes, s.pending = State{}, map[string][]byte{}, tree.New(), nil
			return
		}
	}
}

// Apply takes a batch of an unfiltered Follow. The last batch of a diff makes the whole diff visible,
// or fails with ErrRootMismatch and leaves the copy as it was before the diff.
func (m *Mirror) Apply(batch *client.Batch) error {
	shard := m.getShard(batch.Shard)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if batch.SnapshotBegin || batch.ReconciliationBegin || batch.PreviousCursor == shard.state.Cursor {
		shard.pending = nil // A diff that an earlier Follow left unfinished starts over.
	}
	for _, change := range batch.Changes {
		shard.pending = append(shard.pending, client.Change{Kind: change.Kind, Key: bytes.Clone(change.Key), Value: append([]byte{}, change.Value...)})
	}
	if !batch.Done {
		return nil
	}
	return shard.commitDiff(batch)
}

func newEdit(key, value []byte, isPresent bool) tree.Edit {
	return tree.Edit{Key: key, Value: tree.Value{Hash: tree.HashValue(value)}, Delete: !isPresent}
}

func (s *shardCopy) commitDiff(batch *client.Batch) error {
	changes, values, hashes := s.pending, s.values, s.hashes
	s.pending = nil
	if batch.SnapshotEnd {
		values, hashes = make(map[string][]byte, len(changes)), tree.New()
	}
	edits := make([]tree.Edit, len(changes))
	for index, change := range changes {
		edits[index] = newEdit(change.Key, change.Value, change.Kind != client.ChangeDelete)
	}
	if err := hashes.Apply(edits); err != nil {
		return fmt.Errorf("shard %d: %w", batch.Shard, err)
	}
	if actual := hashes.Root(); actual != batch.Root {
		for index, change := range changes {
			value, isPresent := values[string(change.Key)]
			edits[index] = newEdit(change.Key, value, isPresent)
		}
		return errors.Join(fmt.Errorf("shard %d at %s: %w: expected %s, actual %s", batch.Shard, batch.Position, ErrRootMismatch, batch.Root, actual), hashes.Apply(edits))
	}
	for _, change := range changes {
		if change.Kind == client.ChangeDelete {
			delete(values, string(change.Key))
		} else {
			values[string(change.Key)] = change.Value
		}
	}
	s.values, s.hashes = values, hashes
	s.state = State{Position: batch.Position, Root: batch.Root, Cursor: batch.Cursor, RecordCount: len(values)}
	return nil
}

// Get returns a copy of the value of key in shard (see client.Client.Locate). It fails
// with client.ErrNotFound if the key is absent from the verified copy, and with ErrNoCopy if there is none,
// or if key belongs to another shard in the cluster that the copy comes from.
func (m *Mirror) Get(shard uint32, key []byte) ([]byte, error) {
	if loaded, found := m.shards.Load(shard); found {
		copied := loaded.(*shardCopy)
		copied.mutex.RLock()
		defer copied.mutex.RUnlock()
		if value, found := copied.values[string(key)]; found {
			return bytes.Clone(value), nil
		} else if copied.state.Cursor != "" && (copied.shardCount == 0 || keyspace.LocateKey(key, copied.shardCount) == shard) {
			return nil, client.ErrNotFound
		}
	}
	return nil, fmt.Errorf("shard %d: %w", shard, ErrNoCopy)
}

// GetStates returns the state of every shard that has a verified copy.
func (m *Mirror) GetStates() map[uint32]State {
	states := map[uint32]State{}
	for shard, loaded := range m.shards.Range {
		copied := loaded.(*shardCopy)
		copied.mutex.RLock()
		if copied.state.Cursor != "" {
			states[shard.(uint32)] = copied.state
		}
		copied.mutex.RUnlock()
	}
	return states
}
