package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// shardCopy is a follower's state of one shard. The members of a consumer group share theirs.
type shardCopy struct {
	// mutex guards the fields below, and the shard's entries in the table. It is taken after follower.mutex.
	mutex  sync.Mutex
	cursor client.Cursor
	// position is that of the last completed diff, if isComplete.
	position   client.Position
	isComplete bool
	// digest is the sum of the fingerprints of the copy's records.
	digest uint64
	// diff is real-size's replacement for digest and the follower's table.
	diff diffInProgress
	// observer is nil if the shard's apply latency is not measured.
	observer *observer
}

// follower keeps one consumer's copy of a group's keys on some shards, and checks each change against it.
type follower struct {
	run       *run
	index     int
	name      string
	group     dataset.Group
	shards    []uint32
	oldValues bool
	// sinkRate, if positive, is the number of changes that the follower applies per second.
	sinkRate float64
	arrivals *queue[arrival]

	// isGroupMember is true if the store assigns the shards. shards are then only those that this member answers for in the checks.
	isGroupMember bool
	table         *fingerprintTable
	copies        map[uint32]*shardCopy

	// mutex is held while a batch changes the table.
	mutex sync.Mutex
}

const changedRecordCount = 64

// changedRecords is what a follower computes of some changes before it reads its table.
type changedRecords struct {
	// An entry is nil if its key must have none.
	entries [changedRecordCount]*uint64
	// A fingerprint is 0 for a delete.
	keyHashes, fingerprints [changedRecordCount]uint64
}

// followChanges runs until ctx ends. afterBatch may be nil.
func (f *follower) followChanges(ctx context.Context, connection Connection, afterBatch func(context.Context, *client.Batch)) error {
	options := client.FollowOptions{Shards: f.shards, OldValues: f.oldValues, LoadCursors: f.loadCursors}
	if f.run.definition.isRealSize {
		options.Concurrency = runtime.GOMAXPROCS(0)
	}
	if f.isGroupMember {
		options.OnError = func(error) {} // A fenced member reloads its cursors.
	}
	if f.group != dataset.AllKeys {
		options.Prefixes = [][]byte{f.run.data.GetPrefix(f.group)}
	}
	return connection.Follow(ctx, options, func(ctx context.Context, batch *client.Batch) error {
		f.waitForSink(ctx, batch)
		if err := f.applyBatch(batch); err != nil {
			return err
		}
		if afterBatch != nil {
			afterBatch(ctx, batch)
		}
		return nil
	})
}

func (f *follower) loadCursors(context.Context) (map[uint32]client.Cursor, error) {
	cursors := make(map[uint32]client.Cursor, len(f.copies))
	for shard, state := range f.copies {
		state.mutex.Lock()
		if state.cursor != "" {
			cursors[shard] = state.cursor
		}
		state.mutex.Unlock()
	}
	return cursors, nil
}

func (f *follower) reportViolation(batch *client.Batch, format string, arguments ...any) {
	f.run.violations.report("%s, shard %d, diff to %s: %s", f.name, batch.Shard, batch.Position, fmt.Sprintf(format, arguments...))
}

// errCursorMoved fences a member of a consumer group whose shard another member has advanced.
var errCursorMoved = errors.New("another member has advanced the shard's cursor")

func (f *follower) applyBatch(batch *client.Batch) error {
	state := f.copies[batch.Shard]
	if state == nil {
		f.reportViolation(batch, "the consumer does not follow this shard")
		return nil
	}
	if !f.run.definition.isRealSize {
		f.mutex.Lock()
		defer f.mutex.Unlock()
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if batch.PreviousCursor != state.cursor {
		if f.isGroupMember {
			return errCursorMoved
		}
		f.reportViolation(batch, "expected previous cursor %q, actual %q", state.cursor, batch.PreviousCursor)
	}
	// Over HTTP, only the last batch of a diff has a position.
	if batch.Done && batch.Position.Compare(state.position) < 0 {
		f.reportViolation(batch, "the copy is at %s already", state.position)
	}
	if f.run.definition.isRealSize {
		f.digestBatch(state, batch)
	} else {
		f.applyChanges(state, batch)
	}
	state.cursor = batch.Cursor
	if batch.Done {
		state.position, state.isComplete = batch.Position, true
		if state.observer != nil {
			f.arrivals.push(arrival{state.observer, batch.Position.Generation, f.run.recorder.getTimeUs()})
		}
	}
	return nil
}

func (f *follower) applyChanges(state *shardCopy, batch *client.Batch) {
	var records changedRecords
	for start := 0; start < len(batch.Changes); start += changedRecordCount {
		changes := batch.Changes[start:min(start+changedRecordCount, len(batch.Changes))]
		f.prepareRecords(changes, &records)
		for index := range changes {
			change := &changes[index]
			if previous := start + index - 1; previous >= 0 && f.run.info.HasNetDiffs && bytes.Compare(batch.Changes[previous].Key, change.Key) >= 0 {
				f.reportViolation(batch, "key %q follows key %q", change.Key, batch.Changes[previous].Key)
			}
			if problem := f.applyChange(state, change, &records, index); problem != "" {
				f.reportViolation(batch, "%s of key %q: %s", change.Kind, change.Key, problem)
			}
		}
	}
}

// prepareRecords fills records. Each table entry misses the cache and the TLB. Those misses overlap if one short loop starts them
// all, and pass while the values are hashed.
func (f *follower) prepareRecords(changes []client.Change, records *changedRecords) {
	for index := range changes {
		records.entries[index] = nil
		number, ok := f.run.data.ParseKey(changes[index].Key)
		if ok && number < maxKeyNumber && (f.group == dataset.AllKeys || f.run.data.GetGroup(number) == f.group) {
			records.entries[index] = f.table.getEntry(number)
		}
	}
	prefetch.ReadEach(records.entries[:len(changes)], 1)
	for index := range changes {
		change := &changes[index]
		records.keyHashes[index], records.fingerprints[index] = xxhash.Sum64(change.Key), 0
		if change.Kind != client.ChangeDelete {
			records.fingerprints[index] = computeFingerprint(records.keyHashes[index], change.Value)
		}
	}
}

// applyChange returns what is wrong with change, which is at index of records, or "".
func (f *follower) applyChange(state *shardCopy, change *client.Change, records *changedRecords, index int) (problem string) {
	entry, after := records.entries[index], records.fingerprints[index]
	if entry == nil {
		if _, ok := f.run.data.ParseKey(change.Key); !ok {
			return "" // A write-back, or data that was in the store before this run.
		}
		return "the key is outside the consumer's filter"
	}
	before := *entry
	*entry = after
	state.digest += after - before
	switch {
	case change.Kind == client.ChangeAdd && before != 0:
		return "the copy has the key already"
	case change.Kind != client.ChangeAdd && before == 0:
		return "the copy does not have the key"
	case before == after && f.run.info.HasNetDiffs:
		return "the value did not change"
	case f.oldValues && before != 0 && before != computeFingerprint(records.keyHashes[index], change.OldValue):
		return "the old value is not the one in the copy"
	}
	return ""
}

// findLaggingShard returns a shard whose copy is before its entry in generations, by timeline index.
func (f *follower) findLaggingShard(generations []uint64) (shard uint32, found bool) {
	for _, shard := range f.shards {
		state := f.copies[shard]
		state.mutex.Lock()
		isLagging := !state.isComplete || state.position.Generation < generations[f.run.recorder.getTimelineIndex(f.group, shard)]
		state.mutex.Unlock()
		if isLagging {
			return shard, true
		}
	}
	return 0, false
}

// copyStateFrom makes f's copy and cursors those of source. f must be offline and follow the same keys.
func (f *follower) copyStateFrom(source *follower) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	f.table = source.table.cloneTable()
	for shard, state := range f.copies {
		original := source.copies[shard]
		state.cursor, state.position, state.isComplete, state.digest = original.cursor, original.position, original.isComplete, original.digest
	}
}

// startFrom gives an offline follower without a table the cursors of roots, which may be nil. It accepts a nil follower.
func (f *follower) startFrom(roots shardRoots) {
	if f == nil || roots == nil {
		return
	}
	for shard, state := range f.copies {
		state.cursor, state.position, state.isComplete = roots[shard].Cursor, roots[shard].Position, true
	}
}
