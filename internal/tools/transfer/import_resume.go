package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

// importJob holds everything that decides which writes the lines before the saved one stand for.
type importJob struct {
	ClusterID string `json:"cluster_id"`
	Checksum  string `json:"checksum"`
	Options   string `json:"options"`
}

// FormatFlags returns the options that determine the write for each input line.
func (o *ImportOptions) FormatFlags() string {
	flags := fmt.Sprintf("--key-template=%q --format=%s --encoding=%s --spaces=%s --header-line=%d --if-absent=%t",
		o.KeyTemplate, o.Format, o.Encoding, o.Spaces, o.HeaderLine, o.IfAbsent)
	if o.Quotes == recordfile.QuotesNone { // The other choices give the same records.
		flags += " --quotes=none"
	}
	return flags
}

// importState's Progress is the next line.
type importState struct {
	state[importJob, int64]
	// RevertedCounts has the operation of every run, with its OperationStatus.RevertedCount from before the earlier lines were written.
	// That includes a run without progress: a later one may have found its values, and written nothing.
	RevertedCounts map[client.OperationID]int64 `json:"reverted_counts_by_operation"`
	// Recoveries is from before the earlier lines were written.
	Recoveries Recoveries `json:"recoveries,omitempty"`
}

// loadImportState returns the state in path, or else the initial one, with the operation id. It must follow the
// BeginOperation of id, which excludes the delayed steps of an undo.
func loadImportState(ctx context.Context, store *client.Client, path string, job importJob, id client.OperationID,
	recoveries Recoveries, options *ImportOptions) (importState, error) {
	var saved importState
	isFound, err := readState(path, &saved)
	if err != nil {
		return saved, err
	}
	current := importState{state[importJob, int64]{stateVersion, job, options.StartLine}, map[client.OperationID]int64{}, recoveries}
	var isReverted bool
	var expiryError error
	for _, operationID := range append(slices.Collect(maps.Keys(saved.RevertedCounts)), id) {
		status, err := store.GetOperationStatus(ctx, operationID)
		if errors.Is(err, client.ErrResnapshotRequired) {
			expiryError = err
			continue
		} else if err != nil {
			return saved, err
		}
		savedCount, isSaved := saved.RevertedCounts[operationID]
		isReverted = isReverted || isSaved && savedCount != status.RevertedCount
		current.RevertedCounts[operationID] = status.RevertedCount
	}
	switch {
	case !isFound:
	case isReverted:
		options.OnNotice(fmt.Sprintf("starting over, because an undo has reverted the import that %s describes", path))
	case saved.Job != job:
		return saved, saved.checkJob(path, job)
	case saved.Recoveries.hasLater(recoveries):
		options.OnNotice(fmt.Sprintf("starting over, because a recovery may have lost writes of the import that %s describes", path))
	case expiryError != nil && saved.Progress > options.StartLine:
		return saved, fmt.Errorf("%w; the cluster cannot tell whether the earlier lines were undone: "+
			"delete %s to start over, or replace --resume with --start-line %d", expiryError, path, saved.Progress)
	default:
		current.Progress = saved.Progress
		options.OnNotice(fmt.Sprintf("continuing at line %d, as saved in %s", saved.Progress, path))
	}
	return current, nil
}

// ResumedFile is the input of ResumeImport.
type ResumedFile struct {
	// NewReader returns an independent reader from the start of the file.
	NewReader func() io.Reader
	Path      string
	Checksum  uint64
}

// ResumeImport is Import for a run of the operation id, and needs options.OnNotice. It records its progress next to input.
// It continues where an earlier call stopped, unless RemoveImportState was called, an undo has reverted a key of an earlier call,
// or a shard was recovered. If the cluster lacks the effect of an earlier line for another reason, it also writes that line again.
func ResumeImport(ctx context.Context, store *client.Client, run *client.OperationRun, id client.OperationID, input ResumedFile,
	options ImportOptions) (ImportResult, error) {
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return ImportResult{}, err
	}
	job := importJob{client.ClusterID(topology.ClusterId).String(), fmt.Sprintf("%016x", input.Checksum),
		fmt.Sprintf("%s --start-line=%d", options.FormatFlags(), options.StartLine)}
	statePath := input.Path + stateSuffix
	saved, err := loadImportState(ctx, store, statePath, job, id, topology.RecoveryGenerations, &options)
	if err != nil {
		return ImportResult{}, err
	}
	var savedAt time.Time
	saveProgress := func(nextLine int64) error {
		savedAt, saved.Progress = time.Now(), nextLine
		return atomicfile.WriteJSON(statePath, saved)
	}
	if err := saveProgress(saved.Progress); err != nil {
		return ImportResult{}, err
	}
	onProgress := options.OnProgress
	options.firstImportedLine, options.StartLine = options.StartLine, saved.Progress
	options.OnProgress = func(result ImportResult) error {
		if time.Since(savedAt) >= saveInterval {
			if err := saveProgress(result.NextLine); err != nil {
				return err
			}
		}
		if onProgress == nil {
			return nil
		}
		return onProgress(result)
	}
	if options.firstImportedLine == options.StartLine {
		options.firstImportedLine = 0
	}
	result, err := Import(ctx, store, run, input.NewReader(), options)
	if missing, isMissing := errors.AsType[*MissingLineError](err); isMissing && options.firstImportedLine > 0 && missing.Line >= options.firstImportedLine {
		options.reportNotice("writing earlier lines again, because %v", err)
		options.repeatedLines = missing.missingLines
		result, err = Import(ctx, store, run, input.NewReader(), options)
	} else if errors.Is(err, errUnreadableSkippedLines) {
		options.reportNotice("returning to line %d: %v", options.firstImportedLine, err)
		options.StartLine, options.repeatedLines = options.firstImportedLine, map[uint64]int64{}
		if err := saveProgress(options.StartLine); err != nil {
			return ImportResult{}, err
		}
		result, err = Import(ctx, store, run, input.NewReader(), options)
	}
	if err != nil {
		return result, errors.Join(err, saveProgress(result.NextLine))
	}
	return result, nil
}

// RemoveImportState makes the next ResumeImport of the file at path start over. It removes only a state file.
func RemoveImportState(path string) error {
	data, err := os.ReadFile(path + stateSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var saved state[importJob, int64]
	if json.Unmarshal(data, &saved) == nil && saved.Job.ClusterID != "" {
		err = atomicfile.Remove(path + stateSuffix)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return atomicfile.SyncDirectory(filepath.Dir(path)) // The concurrent removal may not be durable yet.
	}
	return err
}
