package transfer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

// Records are written in groups, shard by shard, because a cluster's cost is mostly per step. A group ends at the first
// of these limits, or with one second of ImportOptions.RecordsPerSecond.
const (
	maxGroupBytes   = 16 << 20
	maxGroupRecords = 1 << 16
	maxGroupAge     = 250 * time.Millisecond
)

// maxQueuedGroups bounds the issued groups behind the oldest unacknowledged one.
const maxQueuedGroups = 2

// ImportOptions configures Import.
type ImportOptions struct {
	recordfile.Options
	// IfAbsent leaves existing keys alone, including those that an earlier line wrote.
	IfAbsent         bool
	RecordsPerSecond uint
	// StartLine skips the records that start before it. The import fails with a *MissingLineError if the cluster has lost one of them.
	StartLine int64
	// OnProgress, if set, is called whenever NextLine advances. An error ends the import.
	OnProgress func(ImportResult) error

	// firstImportedLine, unless 0, is the first of the lines before StartLine that an earlier run is known to have written.
	firstImportedLine int64
	// repeatedLines, unless nil, has by key hash the lines before StartLine to write again. The others are not checked.
	repeatedLines map[uint64]int64
}

func (o *ImportOptions) reportNotice(format string, arguments ...any) {
	if o.OnNotice != nil {
		o.OnNotice(fmt.Sprintf(format, arguments...))
	}
}

// ImportResult counts the records before NextLine, all of which are acknowledged.
type ImportResult struct {
	RecordCount int64 `json:"record_count"`
	// SkippedCount is how many of them IfAbsent left out.
	SkippedCount int64 `json:"skipped_count"`
	// ReplacedCount is how many of them overwrote a different value, which may be that of an earlier line.
	ReplacedCount int64 `json:"replaced_count"`
	// DeleteCount is how many of them are deletes, whether or not their keys existed.
	DeleteCount int64 `json:"delete_count,omitempty"`
	// NextLine is the StartLine with which to resume.
	NextLine int64 `json:"next_line"`
	// HasFollowLines is true if the input is output of follow, whose line numbers differ in each run.
	HasFollowLines bool `json:"-"`
}

// writeGroup tracks consecutive records.
type writeGroup struct {
	recordCount, deleteCount, lastLine int64
	byteCount                          int
	startedAt                          time.Time

	pending                     sync.WaitGroup
	skippedCount, replacedCount atomic.Int64
	isIncomplete                atomic.Bool
}

// importer collects records into groups and issues them.
type importer struct {
	run              *client.OperationRun
	ifAbsent         bool
	groupRecordLimit int64
	limiter          *rate.Limiter
	// fail cancels the context of every write.
	fail           func(error)
	issued         chan<- *writeGroup
	mayHaveWritten atomic.Bool

	mutex sync.Mutex // Guards the fields below.
	// group is not issued yet. recordsByShard holds its records, in file order.
	group          *writeGroup
	recordsByShard [][]client.Change
	// lastWritesByShard has a channel that is closed when the shard's issued records are written or have failed, or nil.
	lastWritesByShard []chan struct{}
}

// Import writes the records of input as steps of run. Those of one shard apply in file order. After an error,
// records from NextLine on may or may not have been written.
func Import(parent context.Context, store *client.Client, run *client.OperationRun, input io.Reader, options ImportOptions) (ImportResult, error) {
	result := ImportResult{NextLine: max(options.StartLine, 1)}
	shardCount, err := store.GetShardCount(parent)
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	issued := make(chan *writeGroup, maxQueuedGroups)
	var collector sync.WaitGroup
	collector.Go(func() {
		isComplete := true
		for group := range issued {
			group.pending.Wait()
			isComplete = isComplete && !group.isIncomplete.Load()
			if !isComplete {
				continue
			}
			result.RecordCount += group.recordCount
			result.DeleteCount += group.deleteCount
			result.SkippedCount += group.skippedCount.Load()
			result.ReplacedCount += group.replacedCount.Load()
			result.NextLine = max(result.NextLine, group.lastLine+1)
			if options.OnProgress != nil {
				if err := options.OnProgress(result); err != nil {
					cancel(err)
				}
			}
		}
	})

	writer := importer{run: run, ifAbsent: options.IfAbsent, limiter: newLimiter(options.RecordsPerSecond), fail: cancel, issued: issued,
		groupRecordLimit: int64(min(maxGroupRecords, cmp.Or(options.RecordsPerSecond, maxGroupRecords))),
		recordsByShard:   make([][]client.Change, shardCount), lastWritesByShard: make([]chan struct{}, shardCount)}
	readDone := make(chan struct{})
	go func() {
		defer close(issued)
		writer.issueAgedGroups(ctx, readDone)
	}()
	var snapshotTarget *client.Client // The caller has checked the snapshots of a file.
	if options.IsStream {
		snapshotTarget = store
	}
	skipped := newSkipChecker(store, &options)
	var hasFollowLines bool
	err = readWrites(ctx, snapshotTarget, input, &options, skipped, func(entries []recordfile.Entry) error {
		hasFollowLines = hasFollowLines || len(entries) > 0 && entries[0].Shard != nil
		entries, err := skipped.takeSkippedEntries(ctx, entries)
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		for index := 0; index < len(entries) && ctx.Err() == nil; index++ {
			writer.addEntry(ctx, &entries[index])
		}
		return err
	})
	if err == nil {
		err = skipped.judgeMismatches(ctx) // No line may have followed the skipped ones.
	}
	if err == nil {
		err = skipped.checkMissingLines()
	}
	close(readDone)
	collector.Wait()
	result.HasFollowLines = hasFollowLines
	return result, markPartialFailure(parent, cmp.Or(context.Cause(ctx), err), writer.mayHaveWritten.Load())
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
	group, shard := i.group, keyspace.LocateKey(entry.Key, uint32(len(i.recordsByShard)))
	change := client.Change{Kind: client.ChangeUpdate, Key: entry.Key, Value: entry.Value}
	if entry.Kind == recordfile.Delete {
		change.Kind, group.deleteCount = client.ChangeDelete, group.deleteCount+1
	} else if i.ifAbsent {
		change.Kind = client.ChangeAdd
	}
	i.recordsByShard[shard] = append(i.recordsByShard[shard], change)
	group.recordCount, group.lastLine, group.byteCount = group.recordCount+1, entry.Line, group.byteCount+len(entry.Key)+len(entry.Value)
	if group.byteCount >= maxGroupBytes || group.recordCount >= i.groupRecordLimit {
		i.issueGroup(ctx)
	}
}

// issueGroup starts the writes of the current group. Each shard's follow its earlier ones, and none follows a failure.
func (i *importer) issueGroup(ctx context.Context) {
	group := i.group
	for shard, records := range i.recordsByShard {
		if len(records) == 0 {
			continue
		}
		previous, done := i.lastWritesByShard[shard], make(chan struct{})
		i.recordsByShard[shard], i.lastWritesByShard[shard] = nil, done
		group.pending.Go(func() {
			defer close(done)
			if previous != nil {
				<-previous
			}
			if err := i.writeRecords(ctx, group, uint32(shard), records); err != nil {
				group.isIncomplete.Store(true)
				i.fail(err)
			}
		})
	}
	i.group = nil
	i.issued <- group
}

func (i *importer) writeRecords(ctx context.Context, group *writeGroup, shard uint32, records []client.Change) error {
	for chunk := range slices.Chunk(records, i.limiter.Burst()) {
		if err := i.limiter.WaitN(ctx, len(chunk)); err != nil {
			return err
		}
		result, err := i.run.WriteChanges(ctx, shard, chunk)
		if mayHaveChanged(result, err) {
			i.mayHaveWritten.Store(true)
		}
		if err != nil {
			return err
		}
		group.skippedCount.Add(result.SkippedCount)
		group.replacedCount.Add(result.ReplacedCount)
	}
	return nil
}
