package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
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

// writeGroup tracks consecutive records, whose writes share one callback.
type writeGroup struct {
	recordCount, lastLine int64
	byteCount             int
	startedAt             time.Time

	pending                     sync.WaitGroup
	skippedCount, replacedCount atomic.Int64
	isIncomplete                atomic.Bool
}

// importer collects records into groups and issues them. One goroutine uses it.
type importer struct {
	store   *client.Client
	option  client.WriteOption
	undo    *UndoWriter
	limiter *rate.Limiter
	fail    func(error)
	issued  chan<- *writeGroup
	// group is not issued yet. entriesByShard holds its records, in file order.
	group          *writeGroup
	entriesByShard [][]*recordfile.Entry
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
			isComplete = isComplete && !group.isIncomplete.Load()
			if !isComplete {
				continue
			}
			result = ImportResult{result.RecordCount + group.recordCount, result.SkippedCount + group.skippedCount.Load(),
				result.ReplacedCount + group.replacedCount.Load(), group.lastLine + 1}
			if options.OnProgress != nil {
				if err := options.OnProgress(result); err != nil {
					cancel(err)
				}
			}
		}
	})

	writer := importer{store: store, option: option, undo: options.Undo, limiter: newLimiter(options.RecordsPerSecond), fail: cancel, issued: issued,
		entriesByShard: make([][]*recordfile.Entry, topology.ShardCount)}
	err = recordfile.Read(ctx, input, options.Options, func(entries []recordfile.Entry) error {
		for index := 0; index < len(entries) && ctx.Err() == nil; index++ {
			if entries[index].Line >= options.StartLine {
				writer.addEntry(ctx, &entries[index])
			}
		}
		if writer.group != nil && time.Since(writer.group.startedAt) >= maxGroupAge {
			writer.issueGroup(ctx)
		}
		return nil
	})
	if writer.group != nil {
		writer.issueGroup(ctx)
	}
	close(issued)
	collector.Wait()
	return result, cmp.Or(context.Cause(ctx), err)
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
}

// issueShards works in parallel, because one goroutine that hashes and issues every record limits the import.
func (i *importer) issueShards(ctx context.Context, group *writeGroup) error {
	var issuers errgroup.Group
	for shards := range slices.Chunk(i.entriesByShard, len(i.entriesByShard)/issuerCount+1) {
		issuers.Go(func() error {
			for _, entries := range shards {
				if err := i.issueEntries(ctx, group, entries); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return issuers.Wait()
}

// issueEntries starts the writes of one shard.
func (i *importer) issueEntries(ctx context.Context, group *writeGroup, entries []*recordfile.Entry) error {
	err := i.undo.recordWrites(len(entries), func(index int) fingerprint {
		return computeFingerprint(entries[index].Key, entries[index].Value, false)
	})
	if err != nil {
		return err
	}
	onWritten := func(result client.WriteResult, err error) {
		switch {
		case errors.Is(err, client.ErrConditionFailed):
			group.skippedCount.Add(1)
		case err != nil:
			group.isIncomplete.Store(true)
			i.fail(err)
		case result.Replaced:
			group.replacedCount.Add(1)
		}
		group.pending.Done()
	}
	for _, entry := range entries {
		group.pending.Add(1)
		if err := i.store.PutAsync(ctx, entry.Key, entry.Value, onWritten, i.option); err != nil {
			group.pending.Done()
			return err
		}
	}
	return nil
}

type importJob struct {
	ClusterID      string `json:"cluster_id"`
	FileBytes      int64  `json:"file_bytes"`
	ModifiedUnixNs int64  `json:"modified_unix_ns"`
}

// ResumeImport is Import for input that comes from the file at path. It records its progress next to
// that file, continues where an earlier call stopped, and removes the record when it succeeds.
func ResumeImport(ctx context.Context, store *client.Client, input io.Reader, path string, options ImportOptions) (ImportResult, error) {
	info, err := os.Stat(path)
	if err != nil {
		return ImportResult{}, err
	}
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return ImportResult{}, err
	}
	statePath := path + stateSuffix
	saved := state[importJob, int64]{stateVersion, importJob{client.ClusterID(topology.ClusterId).String(), info.Size(), info.ModTime().UnixNano()}, options.StartLine}
	if _, err := saved.load(statePath); err != nil {
		return ImportResult{}, err
	}
	if err := atomicfile.WriteJSON(statePath, saved); err != nil {
		return ImportResult{}, err
	}
	savedAt, onProgress := time.Now(), options.OnProgress
	options.StartLine = saved.Progress
	options.OnProgress = func(result ImportResult) error {
		if time.Since(savedAt) >= saveInterval {
			savedAt, saved.Progress = time.Now(), result.NextLine
			if err := atomicfile.WriteJSON(statePath, saved); err != nil {
				return err
			}
		}
		if onProgress == nil {
			return nil
		}
		return onProgress(result)
	}
	result, err := Import(ctx, store, input, options)
	if err != nil {
		saved.Progress = result.NextLine
		return result, errors.Join(err, atomicfile.WriteJSON(statePath, saved))
	}
	return result, os.Remove(statePath)
}
