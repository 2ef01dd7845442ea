package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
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

// ResumeImport is Import for input that comes from the file at path, whose content has checksum. It records its
// progress next to that file, and continues where an earlier call stopped until RemoveImportState is called.
func ResumeImport(ctx context.Context, store *client.Client, input io.Reader, path string, checksum uint64, options ImportOptions) (ImportResult, error) {
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return ImportResult{}, err
	}
	job := importJob{client.ClusterID(topology.ClusterId).String(), fmt.Sprintf("%016x", checksum),
		fmt.Sprintf("%s --start-line=%d", options.FormatFlags(), options.StartLine)}
	statePath, saved := path+stateSuffix, state[importJob, int64]{stateVersion, job, options.StartLine}
	isResumed, err := saved.load(statePath)
	if err != nil {
		return ImportResult{}, err
	}
	if isResumed && options.OnNotice != nil {
		options.OnNotice(fmt.Sprintf("continuing at line %d, as saved in %s", saved.Progress, statePath))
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
