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
	// importPaths has the inputs of resumable imports.
	importPaths    []string
	undoLogsByPath map[string]*transfer.UndoLog
	stderr         io.Writer
	warningOnce    sync.Once
}

// newRevertedProgress takes the runs of the undo file at undoPath.
func newRevertedProgress(runs []*transfer.UndoRun, undoPath string, stderr io.Writer) *revertedProgress {
	p := &revertedProgress{undoLogsByPath: map[string]*transfer.UndoLog{}, stderr: stderr}
	for _, run := range runs {
		switch {
		case run.ResumedPath != "":
			p.importPaths = append(p.importPaths, run.ResumedPath)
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
func (p *revertedProgress) removeImportStates() error {
	for _, path := range p.importPaths {
		if err := transfer.RemoveImportState(path); err != nil {
			return fmt.Errorf("remove the progress of the reverted command: %w", err)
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
