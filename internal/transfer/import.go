package transfer

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/recordfile"
)

// maxPendingGroups bounds the unacknowledged groups, each of which is at most one chunk of input.
const maxPendingGroups = 128

// ImportOptions configures Import.
type ImportOptions struct {
	recordfile.Options
	// IfAbsent leaves existing keys alone, including those that an earlier line wrote.
	IfAbsent         bool
	RecordsPerSecond uint
	// StartLine skips the records that start before it.
	StartLine int64
	// OnProgress, if set, is called whenever NextLine advances. An error ends the import.
	OnProgress func(ImportResult) error
}

// ImportResult counts the records before NextLine, all of which are acknowledged.
type ImportResult struct {
	RecordCount int64 `json:"record_count"`
	// SkippedCount is how many of them IfAbsent left out.
	SkippedCount int64 `json:"skipped_count"`
	// NextLine is the StartLine with which to resume.
	NextLine int64 `json:"next_line"`
}

// writeGroup tracks consecutive records, so that the writes share one callback.
type writeGroup struct {
	pending               sync.WaitGroup
	skippedCount          atomic.Int64
	isIncomplete          atomic.Bool
	recordCount, lastLine int64
}

// Import writes the records of input. It issues them from one goroutine, so those with the same key
// apply in file order. After an error, records from NextLine on may or may not have been written.
func Import(ctx context.Context, store *client.Client, input io.Reader, options ImportOptions) (ImportResult, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	result := ImportResult{NextLine: max(options.StartLine, 1)}
	groups := make(chan *writeGroup, maxPendingGroups)
	var collector sync.WaitGroup
	collector.Go(func() {
		isComplete := true
		for group := range groups {
			group.pending.Wait()
			if isComplete = isComplete && !group.isIncomplete.Load(); !isComplete {
				continue
			}
			result = ImportResult{result.RecordCount + group.recordCount, result.SkippedCount + group.skippedCount.Load(), group.lastLine + 1}
			if options.OnProgress != nil {
				if err := options.OnProgress(result); err != nil {
					cancel(err)
				}
			}
		}
	})

	var condition client.WriteOption
	if options.IfAbsent {
		condition = client.IfAbsent()
	}
	limiter := newLimiter(options.RecordsPerSecond)
	err := recordfile.Read(ctx, input, options.Options, func(entries []recordfile.Entry) error {
		entries = slices.DeleteFunc(entries, func(entry recordfile.Entry) bool { return entry.Line < options.StartLine })
		for part := range slices.Chunk(entries, limiter.Burst()) {
			if err := limiter.WaitN(ctx, len(part)); err != nil {
				return err
			}
			groups <- issueWrites(ctx, cancel, store, part, condition)
		}
		return nil
	})
	close(groups)
	collector.Wait()
	if cause := context.Cause(ctx); cause != nil {
		err = cause
	}
	return result, err
}

// issueWrites starts a write per entry. A write that fails calls fail.
func issueWrites(ctx context.Context, fail func(error), store *client.Client, entries []recordfile.Entry, condition client.WriteOption) *writeGroup {
	group := &writeGroup{recordCount: int64(len(entries)), lastLine: entries[len(entries)-1].Line}
	done := func(_ client.WriteResult, err error) {
		if errors.Is(err, client.ErrConditionFailed) {
			group.skippedCount.Add(1)
		} else if err != nil {
			group.isIncomplete.Store(true)
			fail(err)
		}
		group.pending.Done()
	}
	for index := range entries {
		group.pending.Add(1)
		if err := store.PutAsync(ctx, entries[index].Key, entries[index].Value, done, condition); err != nil {
			done(client.WriteResult{}, err)
			break
		}
	}
	return group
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
