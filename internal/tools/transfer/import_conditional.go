package transfer

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// maxConditionalAttempts keeps a key that changes continuously from stalling an import. The write after these
// attempts has no condition, and an undo reports its key as not restorable.
const maxConditionalAttempts = 16

const (
	keyReadConcurrency = 64
	// maxKeyReadBytes bounds the keys of one read, which each of its page requests repeats.
	maxKeyReadBytes = 2 << 10
)

// conditionalWrite stores the last record of one key in a group, if the key still has its state at the last saved root.
// An undo can therefore restore every value that the import replaces.
type conditionalWrite struct {
	entry *recordfile.Entry
	// firstValue is that of the key's first record in the group.
	firstValue []byte
	// isPresent and valueHash are the key's state at the saved root.
	isPresent  bool
	valueHash  tree.Hash
	isFinished bool
}

// writeConditionally returns once every write of the current group has ended.
func (i *importer) writeConditionally(ctx context.Context, group *writeGroup) error {
	writesByShard := make([][]conditionalWrite, len(i.entriesByShard))
	visitShardItems(i.entriesByShard, func(shard int, entries []*recordfile.Entry) { writesByShard[shard] = mergeRepeatedKeys(group, entries) })
	for attempt := 0; ; attempt++ {
		isForced := attempt >= maxConditionalAttempts
		var err error
		if !isForced {
			err = i.readSavedStates(ctx, writesByShard)
		}
		if err == nil {
			err = i.sendConditionalWrites(ctx, group, writesByShard, isForced)
		}
		if err != nil && (attempt >= maxConditionalAttempts-1 || !errors.Is(err, client.ErrResnapshotRequired)) {
			return err
		}
		var shards []uint32
		for shard, writes := range writesByShard {
			writesByShard[shard] = slices.DeleteFunc(writes, func(write conditionalWrite) bool { return write.isFinished })
			if len(writesByShard[shard]) > 0 {
				shards = append(shards, uint32(shard))
			}
		}
		if len(shards) == 0 {
			return nil
		}
		roots, err := i.store.ListShards(ctx, shards...)
		if err != nil {
			return err
		}
		if err := i.undo.addCheckpoint(NewShardCursors(roots)); err != nil {
			return err
		}
	}
}

// mergeRepeatedKeys returns one write per key, in key order, and counts the records that replace an earlier one's value.
func mergeRepeatedKeys(group *writeGroup, entries []*recordfile.Entry) []conditionalWrite {
	slices.SortStableFunc(entries, func(left, right *recordfile.Entry) int { return bytes.Compare(left.Key, right.Key) })
	writes := make([]conditionalWrite, 0, len(entries))
	for index, entry := range entries {
		if index == 0 || !bytes.Equal(entries[index-1].Key, entry.Key) {
			writes = append(writes, conditionalWrite{firstValue: entry.Value})
		} else if !bytes.Equal(entries[index-1].Value, entry.Value) {
			group.replacedCount.Add(1)
		}
		writes[len(writes)-1].entry = entry
	}
	return writes
}

func (i *importer) readSavedStates(ctx context.Context, writesByShard [][]conditionalWrite) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(keyReadConcurrency)
	readStates := i.readChunkStates
	if i.isFormatVersion1 {
		readStates = i.readChunkStatesFromSnapshot
	}
	for shard, writes := range writesByShard {
		for len(writes) > 0 {
			keyCount := 0
			for byteCount := 0; keyCount < min(len(writes), wire.MaxPrefixCount) && byteCount < maxKeyReadBytes; keyCount++ {
				byteCount += len(writes[keyCount].entry.Key)
			}
			chunk := writes[:keyCount]
			writes = writes[keyCount:]
			readers.Go(func() error { return readStates(ctx, uint32(shard), chunk) })
		}
	}
	return readers.Wait()
}

// readChunkStates passes the keys as prefixes, which a token that is limited to prefixes requires, and as ranges,
// which exclude longer keys.
func (i *importer) readChunkStates(ctx context.Context, shard uint32, writes []conditionalWrite) error {
	options := client.RangeOptions{Shard: shard, To: i.undo.savedCursors[shard]}
	for index := range writes {
		writes[index].isPresent = false
		key := writes[index].entry.Key
		afterKey := getLowerKey(key)
		if index > 0 && bytes.Compare(afterKey, writes[index-1].entry.Key) < 0 {
			afterKey = writes[index-1].entry.Key
		}
		options.Prefixes, options.Ranges = append(options.Prefixes, key), append(options.Ranges, client.KeyRange{AfterKey: afterKey, EndKey: key})
	}
	return i.store.ReadRanges(ctx, options, func(page *client.RangePage) error {
		for _, record := range page.Records {
			setSavedState(writes, record.Key, record.Value)
		}
		return nil
	})
}

// readChunkStatesFromSnapshot passes the keys only as prefixes. A key may be the prefix of any number of others, so
// after each page the snapshot starts again with the remaining keys.
func (i *importer) readChunkStatesFromSnapshot(ctx context.Context, shard uint32, writes []conditionalWrite) error {
	for len(writes) > 0 {
		options := client.DiffOptions{Shard: shard, To: i.undo.savedCursors[shard]}
		for index := range writes {
			writes[index].isPresent = false
			options.Prefixes = append(options.Prefixes, writes[index].entry.Key)
		}
		err := i.store.Diff(ctx, options, func(page client.Page) error {
			for index := range page.Changes {
				writes = setSavedState(writes, page.Changes[index].Key, page.Changes[index].Value)
			}
			if page.Done || len(page.Changes) == 0 {
				return nil
			}
			return errDiffStopped
		})
		if !errors.Is(err, errDiffStopped) {
			return err
		}
	}
	return nil
}

// setSavedState records value in the write of key, if there is one, and returns the writes of greater keys.
func setSavedState(writes []conditionalWrite, key, value []byte) []conditionalWrite {
	index, isFound := slices.BinarySearchFunc(writes, key, func(write conditionalWrite, key []byte) int { return bytes.Compare(write.entry.Key, key) })
	if !isFound {
		return writes[index:]
	}
	writes[index].isPresent, writes[index].valueHash = true, tree.HashValue(value)
	return writes[index+1:]
}

// getLowerKey returns a key below key, such that only keys with bytes of 0xff lie between the two.
func getLowerKey(key []byte) []byte {
	last := len(key) - 1
	if key[last] == 0 {
		return key[:last]
	}
	lower := append(key[:last:last], key[last]-1, 0xff)
	return lower[:min(len(lower), wire.MaxKeyBytes)]
}

// sendConditionalWrites returns once each write has ended. Only one whose condition failed stays unfinished.
func (i *importer) sendConditionalWrites(ctx context.Context, group *writeGroup, writesByShard [][]conditionalWrite, isForced bool) error {
	if isForced {
		visitShardItems(writesByShard, func(_ int, writes []conditionalWrite) {
			for _, write := range writes {
				i.undo.addRecord(recordUnsaved, write.entry.Key, nil, false)
			}
		})
	}
	round, err := i.undo.startRound(ctx, i.store, countItemsByShard(writesByShard), func(shard uint32, index int) client.Operation {
		return newPutOperation(writesByShard[shard][index].entry)
	})
	if err != nil {
		return err
	}
	var pending sync.WaitGroup
	visitShardItems(writesByShard, func(_ int, writes []conditionalWrite) {
		for index := range writes {
			write := &writes[index]
			onWritten := func(result client.WriteResult, err error) {
				defer pending.Done()
				i.finishConditionalWrite(group, write, isForced, result, err)
			}
			option := client.IfAbsent()
			if isForced {
				option = i.option
			} else if write.isPresent {
				option = client.IfValueHash(write.valueHash)
			}
			pending.Add(1)
			if err := i.store.PutAsync(ctx, write.entry.Key, write.entry.Value, onWritten, option, round.getOption(index)); err != nil {
				onWritten(client.WriteResult{}, err)
			}
		}
	})
	pending.Wait()
	return nil
}

func (i *importer) finishConditionalWrite(group *writeGroup, write *conditionalWrite, isForced bool, result client.WriteResult, err error) {
	write.isFinished = !errors.Is(err, client.ErrConditionFailed)
	if isForced {
		write.isPresent = result.Replaced || !result.Changed || i.isFormatVersion1
	}
	outcome := recordCreated
	if write.isPresent {
		outcome = recordReplaced
	}
	switch {
	case !write.isFinished:
	case err != nil:
		group.isIncomplete.Store(true)
		i.fail(err)
		outcome = recordUnknown
	case !write.isPresent:
	case bytes.Equal(write.firstValue, write.entry.Value):
		if result.Changed {
			group.replacedCount.Add(1)
		}
	case write.valueHash != tree.HashValue(write.firstValue):
		group.replacedCount.Add(1)
	}
	i.recordOutcome(write.entry, outcome, result, err)
}
