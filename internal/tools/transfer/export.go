package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// partialSuffix names an export until it is complete.
	partialSuffix = ".partial"
	// An export queues up to readaheadPages of each of the next readaheadShards. That covers a small shard, and
	// leaves the client's read-ahead memory to the shard that is being written.
	readaheadShards = 12
	readaheadPages  = 2
)

// ExportOptions configures Export.
type ExportOptions struct {
	Format           recordfile.Format
	Prefixes         [][]byte
	RecordsPerSecond uint
	// At, unless empty, is an argument of Client.ParseTime. A resumed export keeps the roots of its first run.
	At string
	// Overwrite lets ExportFile replace an existing file.
	Overwrite bool
	// OnProgress, if set, is called after each page.
	OnProgress func(*ExportProgress)
}

// ExportedShard is the state of a shard that an export holds.
type ExportedShard struct {
	Shard  uint32        `json:"shard"`
	Root   tree.Hash     `json:"root"`
	Cursor client.Cursor `json:"cursor"`
}

// ExportProgress describes the output so far: the shards before NextShard, and that one up to Cursor.
type ExportProgress struct {
	RecordCount int64           `json:"record_count"`
	FileBytes   int64           `json:"file_bytes"`
	NextShard   int             `json:"next_shard"`
	Cursor      client.Cursor   `json:"cursor"`
	Shards      []ExportedShard `json:"shards"`
}

type encodedPage struct {
	data        []byte
	recordCount int
	cursor      client.Cursor
	isLast      bool
	err         error
}

// Export writes every shard as of options.At or the start of the call, by shard and then by key.
func Export(ctx context.Context, store *client.Client, output io.Writer, options ExportOptions) (*ExportProgress, error) {
	progress := &ExportProgress{}
	return progress, continueExport(ctx, store, output, options, progress, func() error { return nil })
}

// continueExport advances progress, which matches output whenever it calls afterPage or returns.
func continueExport(ctx context.Context, store *client.Client, output io.Writer, options ExportOptions, progress *ExportProgress, afterPage func() error) error {
	if progress.Shards == nil {
		roots, _, err := ListRoots(ctx, store, options.At)
		if err != nil {
			return err
		}
		header := options.Format.AppendHeader(nil)
		if _, err := output.Write(header); err != nil {
			return err
		}
		progress.FileBytes = int64(len(header))
		for _, root := range roots {
			progress.Shards = append(progress.Shards, ExportedShard{root.Shard, root.Root, root.Cursor})
		}
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limiter := newLimiter(options.RecordsPerSecond)
	var queues []chan encodedPage
	for progress.NextShard < len(progress.Shards) {
		for len(queues) < min(readaheadShards, len(progress.Shards)-progress.NextShard) {
			target := progress.Shards[progress.NextShard+len(queues)]
			request := client.DiffOptions{Shard: target.Shard, To: target.Cursor, Prefixes: options.Prefixes}
			if len(queues) == 0 {
				request.From = progress.Cursor
			}
			queue := make(chan encodedPage, readaheadPages)
			queues = append(queues, queue)
			readers.Go(func() { readShard(ctx, store, request, options.Format, queue) })
		}
		var page encodedPage
		select {
		case page = <-queues[0]:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if page.err != nil {
			return page.err
		}
		for remaining := page.recordCount; remaining > 0; remaining -= limiter.Burst() {
			if err := limiter.WaitN(ctx, min(remaining, limiter.Burst())); err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
		}
		if _, err := output.Write(page.data); err != nil {
			return err
		}
		progress.RecordCount += int64(page.recordCount)
		progress.FileBytes += int64(len(page.data))
		recycle.RecycleBuffer(page.data)
		progress.Cursor = page.cursor
		if page.isLast {
			// The last page's cursor has the export's filter, so it refuses a wider one.
			progress.Shards[progress.NextShard].Cursor = page.cursor
			progress.NextShard, progress.Cursor, queues = progress.NextShard+1, "", queues[1:]
		}
		if options.OnProgress != nil {
			options.OnProgress(progress)
		}
		if err := afterPage(); err != nil {
			return err
		}
	}
	return nil
}

// readShard sends the pages of a snapshot to queue. The last one has isLast or err set.
func readShard(ctx context.Context, store *client.Client, request client.DiffOptions, format recordfile.Format, queue chan<- encodedPage) {
	send := func(page encodedPage) error {
		select {
		case queue <- page:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	request.Encode = func(changes []client.Change) []byte {
		return bulkencode.EncodeChanges(changes, func(buffer []byte, change *client.Change) []byte {
			return format.AppendRecord(buffer, change.Key, change.Value)
		})
	}
	err := store.Diff(ctx, request, func(page client.Page) error {
		return send(encodedPage{data: page.Encoded, recordCount: page.ChangeCount, cursor: page.Cursor, isLast: page.Done})
	})
	if err != nil {
		_ = send(encodedPage{err: err})
	}
}

type exportJob struct {
	ClusterID string            `json:"cluster_id"`
	Format    recordfile.Format `json:"format"`
	Prefixes  string            `json:"prefixes"`
	At        string            `json:"at,omitempty"`
}

// ExportFile is Export to a file that appears under path only once it is complete. With resume, it
// continues an interrupted call toward the same roots, so the result is the same as without one.
func ExportFile(ctx context.Context, store *client.Client, path string, resume bool, options ExportOptions) (*ExportProgress, error) {
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	statePath := path + partialSuffix + stateSuffix
	saved := state[exportJob, ExportProgress]{Version: stateVersion,
		Job: exportJob{client.ClusterID(topology.ClusterId).String(), options.Format, fmt.Sprintf("%q", options.Prefixes), options.At}}
	file, err := openPartialFile(path+partialSuffix, statePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if resume {
		if _, err := saved.load(statePath); err != nil {
			return nil, err
		}
	}
	progress := &saved.Progress
	if info, err := file.Stat(); err != nil {
		return nil, err
	} else if info.Size() < progress.FileBytes {
		return nil, apierror.New(apierror.InvalidArgument, "%s has %d bytes, expected at least %d; delete %s to start over", file.Name(), info.Size(), progress.FileBytes, statePath)
	}
	expectedHeader := options.Format.AppendHeader(nil)
	header := make([]byte, min(int64(len(expectedHeader)), progress.FileBytes))
	if _, err := file.ReadAt(header, 0); err != nil {
		return nil, err
	} else if !bytes.HasPrefix(expectedHeader, header) {
		return nil, apierror.New(apierror.InvalidArgument, "%s starts with %q, expected this release's header %q; delete %s to start over", file.Name(), header, expectedHeader, statePath)
	}
	// The state never describes more than the file durably holds, so it is saved before truncation.
	saveState := func(current state[exportJob, ExportProgress]) error {
		if err := file.Sync(); err != nil {
			return err
		}
		return atomicfile.WriteJSON(statePath, current)
	}
	if err := saveState(saved); err != nil {
		return nil, err
	}
	if err := file.Truncate(progress.FileBytes); err != nil {
		return nil, err
	}
	// One save at a time runs in the background, since its sync takes about as long as writing the data did.
	savedAt, lastSave := time.Now(), make(chan error, 1)
	lastSave <- nil
	err = continueExport(ctx, store, file, options, progress, func() error {
		if time.Since(savedAt) < saveInterval || len(lastSave) == 0 {
			return nil
		}
		savedAt = time.Now()
		if err := <-lastSave; err != nil {
			lastSave <- err
			return err
		}
		current := saved
		current.Progress.Shards = slices.Clone(progress.Shards)
		go func() { lastSave <- saveState(current) }()
		return nil
	})
	// A failed sync may have dropped written data, which a later sync would not report.
	if saveErr := <-lastSave; saveErr != nil {
		return progress, saveErr
	}
	if err != nil {
		return progress, errors.Join(err, saveState(saved))
	}
	commit := atomicfile.CommitNew
	if options.Overwrite {
		commit = atomicfile.Commit
	}
	if err := commit(file, path); errors.Is(err, fs.ErrExist) {
		return progress, apierror.New(apierror.InvalidArgument, "%s was created during the export; move it, or pass --force to replace it", path)
	} else if err != nil {
		return progress, err
	}
	return progress, atomicfile.Remove(statePath)
}
