package main

import (
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/tools/transfer"
)

// revertedProgress invalidates the progress records of the command that an undo reverts, so that a repetition of that command writes the reverted keys again.
type revertedProgress struct {
	// importStatesByPath has the inputs of resumable imports, each with its state once that is removed.
	importStatesByPath map[string][]byte
	undoLogsByPath     map[string]*transfer.UndoLog
	stderr             io.Writer
	warningOnce        sync.Once
}

// newRevertedProgress takes the runs of the undo file at undoPath.
func newRevertedProgress(runs []*transfer.UndoRun, undoPath string, stderr io.Writer) *revertedProgress {
	p := &revertedProgress{importStatesByPath: map[string][]byte{}, undoLogsByPath: map[string]*transfer.UndoLog{}, stderr: stderr}
	for _, run := range runs {
		switch {
		case run.ResumedPath != "":
			p.importStatesByPath[run.ResumedPath] = nil
		case run.RevertedPath != "":
			// The input of run may have been moved together with its undo file.
			for _, path := range []string{run.RevertedPath, filepath.Join(filepath.Dir(undoPath), filepath.Base(run.RevertedPath))} {
				if log := transfer.FindUndoLog(path, run); log != nil {
					p.undoLogsByPath[path] = log
				}
			}
		}
	}
	return p
}

// removeImportStates must precede the undo's first write, or an import would skip reverted lines after a kill of the undo.
func (p *revertedProgress) removeImportStates() (err error) {
	for path := range p.importStatesByPath {
		p.importStatesByPath[path], err = transfer.TakeImportState(path)
		if err != nil {
			return fmt.Errorf("remove the progress of the reverted command: %w", err)
		}
	}
	return nil
}

// restoreImportStates reverts removeImportStates after an undo that has changed no key.
func (p *revertedProgress) restoreImportStates() error {
	for path, data := range p.importStatesByPath {
		if err := transfer.RestoreImportState(path, data); err != nil {
			return fmt.Errorf("restore the progress of the import of %s: %w", path, err)
		}
	}
	return nil
}

// recordRestoredKeys is safe for concurrent use.
func (p *revertedProgress) recordRestoredKeys(keys [][]byte) {
	for path, log := range p.undoLogsByPath {
		if err := log.RecordRestoredKeys(keys); err != nil {
			p.warningOnce.Do(func() {
				fmt.Fprintf(p.stderr, "rootdiff: %v; another undo of %s would skip the restored keys\n", err, path)
			})
		}
	}
}
