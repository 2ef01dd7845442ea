package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

// Records are written in groups, shard by shard, because a large batch per shard costs the cluster far
// less than records in file order: a third less CPU time. A group ends at the first of these limits.
const (
	maxGroupBytes   = 16 << 20
	maxGroupRecords = 1 << 16
	maxGroupAge     = 250 * time.Millisecond
)

// maxQueuedGroups bounds the issued groups behind the oldest unacknowledged one.
const maxQueuedGroups = 2

// checkpointInterval bounds the age of the last saved root of a shard at the first attempt of a write to it.
const checkpointInterval = time.Second

const issuerCount = 4

// ImportOptions configures Import.
type ImportOptions struct {
	recordfile.Options
	// IfAbsent leaves existing keys alone, including those that an earlier line wrote.
	IfAbsent         bool
	RecordsPerSecond uint
	// StartLine skips the records that start before it.
	StartLine int64
	Undo      *UndoWriter
	// OnProgress, if set, is called whenever NextLine advances. An error ends the import.
	OnProgress func(ImportResult) error
}

// ImportResult counts the records before NextLine, all of which are acknowledged.
type ImportResult struct {
	RecordCount int64 `json:"record_count"`
	// SkippedCount is how many of them IfAbsent left out.
	SkippedCount int64 `json:"skipped_count"`
	// ReplacedCount is how many of them overwrote a different value, which may be that of an earlier line.
	// It is -1 if the cluster cannot tell, before format version 2.
	ReplacedCount int64 `json:"replaced_count"`
	// NextLine is the StartLine with which to resume.
	NextLine int64 `json:"next_line"`
}

// writeGroup tracks consecutive records.
type writeGroup struct {
	recordCount, lastLine int64
	byteCount             int
	startedAt             time.Time

	pending                     sync.WaitGroup
	skippedCount, replacedCount atomic.Int64
	isIncomplete                atomic.Bool
}

// importer collects records into groups and issues them.
type importer struct {
	store      *client.Client
	option     client.WriteOption
	ifAbsent   bool
	undo       *UndoWriter
	limiter    *rate.Limiter
	fail       func(error)
	issued     chan<- *writeGroup
	hasWritten atomic.Bool
	// isConditional is true if each write requires its key's state at the last saved root.
	isConditional bool
	// isFormatVersion1 is true if the cluster has no range reads and reports no replacements.
	isFormatVersion1 bool

	mutex sync.Mutex // Guards the fields below.
	// group is not issued yet. entriesByShard holds its records, in file order.
	group          *writeGroup
	entriesByShard [][]*recordfile.Entry
	// unsavedRoots holds the roots at listedAt of the shards that have not been written since.
	unsavedRoots []client.ShardRoot
	listedAt     time.Time
}

// Import writes the records of input. Those with the same key apply in file order. After an error,
// records from NextLine on may or may not have been written.
func Import(ctx context.Context, store *client.Client, input io.Reader, options ImportOptions) (ImportResult, error) {
	result := ImportResult{NextLine: max(options.StartLine, 1)}
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return result, err
	}
	var option client.WriteOption
	switch {
	case options.IfAbsent:
		option = client.IfAbsent()
	case topology.FormatVersion >= wire.FormatVersion2:
		option = client.ReportReplacement()
	default:
		result.ReplacedCount = -1
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	issued := make(chan *writeGroup, maxQueuedGroups)
	var collector sync.WaitGroup
	collector.Go(func() {
		isComplete := true
		for group := range issued {
			group.pending.Wait()
			if err := options.Undo.syncRecords(); err != nil {
				cancel(err)
			}
			isComplete = isComplete && !group.isIncomplete.Load()
			if !isComplete {
				continue
			}
			result = ImportResult{result.RecordCount + group.recordCount, result.SkippedCount + group.skippedCount.Load(), result.ReplacedCount, group.lastLine + 1}
			if result.ReplacedCount >= 0 {
				result.ReplacedCount += group.replacedCount.Load()
			}
			if options.OnProgress != nil {
				if err := options.OnProgress(result); err != nil {
					cancel(err)
				}
			}
		}
	})

	writer := importer{store: store, option: option, ifAbsent: options.IfAbsent, undo: options.Undo, limiter: newLimiter(options.RecordsPerSecond), fail: cancel, issued: issued,
		entriesByShard: make([][]*recordfile.Entry, topology.ShardCount), listedAt: time.Now(),
		isConditional: options.Undo != nil && !options.IfAbsent, isFormatVersion1: topology.FormatVersion < wire.FormatVersion2}
	readDone := make(chan struct{})
	go func() {
		defer close(issued)
		writer.issueAgedGroups(ctx, readDone)
	}()
	err = recordfile.Read(ctx, input, options.Options, func(entries []recordfile.Entry) error {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		for index := 0; index < len(entries) && ctx.Err() == nil; index++ {
			if entries[index].Line >= options.StartLine {
				writer.addEntry(ctx, &entries[index])
			}
		}
		return nil
	})
	close(readDone)
	collector.Wait()
	return result, markPartialFailure(cmp.Or(context.Cause(ctx), err), writer.hasWritten.Load())
}

// issueAgedGroups enforces maxGroupAge, also while the input is idle. It issues the last group when readDone is closed.
func (i *importer) issueAgedGroups(ctx context.Context, readDone <-chan struct{}) {
	ticker := time.NewTicker(maxGroupAge / 4)
	defer ticker.Stop()
	for isLast := false; !isLast; {
		select {
		case <-ticker.C:
		case <-readDone:
			isLast = true
		}
		i.mutex.Lock()
		if i.group != nil && (isLast || time.Since(i.group.startedAt) >= maxGroupAge) {
			i.issueGroup(ctx)
		}
		i.mutex.Unlock()
	}
}

func (i *importer) addEntry(ctx context.Context, entry *recordfile.Entry) {
	if i.group == nil {
		i.group = &writeGroup{startedAt: time.Now()}
	}
	group, shard := i.group, keyspace.LocateKey(entry.Key, uint32(len(i.entriesByShard)))
	i.entriesByShard[shard] = append(i.entriesByShard[shard], entry)
	group.recordCount, group.lastLine, group.byteCount = group.recordCount+1, entry.Line, group.byteCount+len(entry.Key)+len(entry.Value)
	if group.byteCount >= maxGroupBytes || group.recordCount >= int64(min(maxGroupRecords, i.limiter.Burst())) {
		i.issueGroup(ctx)
	}
}

// issueGroup starts the writes of the current group. Any failure goes to i.fail, which cancels ctx.
func (i *importer) issueGroup(ctx context.Context) {
	group := i.group
	err := i.limiter.WaitN(ctx, int(group.recordCount))
	if err == nil {
		err = i.issueShards(ctx, group)
	}
	for shard, entries := range i.entriesByShard {
		clear(entries)
		i.entriesByShard[shard] = entries[:0]
	}
	if err != nil {
		group.isIncomplete.Store(true)
		i.fail(err)
	}
	i.group = nil
	i.issued <- group
	// If a write failed and a later one to its key applied, a resumed import could not make the first line win.
	// So at most one write per key is in flight: a group has distinct keys, and ends before the next one starts.
	if i.ifAbsent {
		group.pending.Wait()
	}
}

func (i *importer) issueShards(ctx context.Context, group *writeGroup) error {
	if i.ifAbsent {
		i.skipRepeatedKeys(group)
	}
	if err := i.saveCheckpoint(ctx); err != nil {
		return err
	}
	if i.isConditional {
		return i.writeConditionally(ctx, group)
	}
	round, err := i.undo.startRound(ctx, i.store, countItemsByShard(i.entriesByShard), func(shard uint32, index int) client.Operation {
		return newPutOperation(i.entriesByShard[shard][index])
	})
	if err != nil {
		return err
	}
	visitShardItems(i.entriesByShard, func(_ int, entries []*recordfile.Entry) {
		for index, entry := range entries {
			onWritten := func(result client.WriteResult, err error) { i.finishWrite(group, entry, result, err) }
			group.pending.Add(1)
			if err := i.store.PutAsync(ctx, entry.Key, entry.Value, onWritten, i.option, round.getOption(index)); err != nil {
				onWritten(client.WriteResult{}, err)
			}
		}
	})
	return nil
}

// saveCheckpoint enforces checkpointInterval for the shards of the current group.
func (i *importer) saveCheckpoint(ctx context.Context) (err error) {
	if i.undo != nil && time.Since(i.listedAt) >= checkpointInterval {
		i.listedAt = time.Now()
		i.unsavedRoots, err = i.store.ListShards(ctx)
		if err != nil {
			return err
		}
	}
	var shards []ShardCursor
	i.unsavedRoots = slices.DeleteFunc(i.unsavedRoots, func(root client.ShardRoot) bool {
		isWritten := int(root.Shard) < len(i.entriesByShard) && len(i.entriesByShard[root.Shard]) > 0
		if isWritten {
			shards = append(shards, ShardCursor{Shard: root.Shard, Cursor: root.Cursor})
		}
		return isWritten
	})
	if len(shards) == 0 {
		return nil
	}
	return i.undo.addCheckpoint(shards)
}

// skipRepeatedKeys keeps only the first record of each key in the current group.
func (i *importer) skipRepeatedKeys(group *writeGroup) {
	isSeen := make(map[string]bool, group.recordCount)
	for shard, entries := range i.entriesByShard {
		i.entriesByShard[shard] = slices.DeleteFunc(entries, func(entry *recordfile.Entry) bool {
			isRepeated := isSeen[string(entry.Key)]
			isSeen[string(entry.Key)] = true
			return isRepeated
		})
	}
	group.skippedCount.Add(group.recordCount - int64(len(isSeen)))
}

func newPutOperation(entry *recordfile.Entry) client.Operation {
	return client.Operation{Kind: client.OperationPut, Key: entry.Key, Value: entry.Value}
}

// visitShardItems works in parallel, because one goroutine that hashes and issues every record limits the import.
func visitShardItems[Item any](itemsByShard [][]Item, visit func(shard int, items []Item)) {
	var issuers sync.WaitGroup
	for firstShard := range issuerCount {
		issuers.Go(func() {
			for shard := firstShard; shard < len(itemsByShard); shard += issuerCount {
				visit(shard, itemsByShard[shard])
			}
		})
	}
	issuers.Wait()
}

func (i *importer) finishWrite(group *writeGroup, entry *recordfile.Entry, result client.WriteResult, err error) {
	defer group.pending.Done()
	outcome := recordUnknown
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		group.skippedCount.Add(1)
	case err != nil:
		group.isIncomplete.Store(true)
		i.fail(err)
	case result.Replaced:
		group.replacedCount.Add(1)
		outcome = recordReplaced
	case i.option != client.WriteOption{}: // Without an option, a replacement is not reported.
		outcome = recordCreated
	}
	i.recordOutcome(entry, outcome, result, err)
}

func (i *importer) recordOutcome(entry *recordfile.Entry, outcome recordKind, result client.WriteResult, err error) {
	if mayHaveChanged(result, err) {
		i.hasWritten.Store(true)
		i.undo.addRecord(outcome, entry.Key, nil, false)
	} else {
		i.undo.addRecord(recordNotApplied, entry.Key, entry.Value, false)
	}
}
