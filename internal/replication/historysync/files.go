package historysync

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// ErrNoIntactPeer means that no reachable peer has all history without known damage.
var ErrNoIntactPeer = errors.New("no other replica offers intact files")

func parseFile(message *peerpb.HistoryFile) history.FileInfo {
	return history.FileInfo{Name: message.GetName(), Bytes: message.GetBytes(), Checksum: message.GetChecksum()}
}

// CopyFiles makes directory a copy of one peer's last flush. It keeps the files that an earlier attempt has
// completed, and selects the peer that has the most bytes in common with them.
func (f *Fetcher) CopyFiles(ctx context.Context, environment *history.Environment, directory string) error {
	isPresent, err := environment.ListImportedFiles(directory)
	if err != nil {
		return err
	}
	var selected Source
	var selectedFiles []*peerpb.HistoryFile
	selectedBytes := int64(-1)
	for _, source := range f.listSources() {
		answer, err := f.querySource(ctx, source, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_FILES})
		var commonBytes int64
		for _, file := range answer.GetFiles() {
			if isPresent[parseFile(file)] {
				commonBytes += file.Bytes
			}
		}
		if err == nil && commonBytes > selectedBytes {
			selected, selectedFiles, selectedBytes = source, answer.Files, commonBytes
		}
	}
	if selected == nil {
		return errors.Join(ErrNoIntactPeer, ctx.Err())
	}
	// An open stream would keep a peer from deleting files for as long as the copy lasts.
	for _, source := range f.listSources() {
		if source != selected && source != Source(f.Local) {
			source.Close()
		}
	}
	var keptNames []string
	for _, file := range selectedFiles {
		if isPresent[parseFile(file)] {
			keptNames = append(keptNames, file.Name)
		}
	}
	if err := environment.KeepImportedFiles(directory, keptNames); err != nil {
		return err
	}
	for _, file := range selectedFiles {
		if isPresent[parseFile(file)] {
			continue
		}
		if err := environment.ImportFile(directory, file.Bytes, func(output io.Writer) error { return f.copyFile(ctx, selected, file, output) }); err != nil {
			return fmt.Errorf("copy file %s: %w", file.Name, err)
		}
	}
	return nil
}

func (f *Fetcher) copyFile(ctx context.Context, source Source, file *peerpb.HistoryFile, output io.Writer) error {
	return source.Query(ctx, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_FILE_CONTENTS, File: file}, func(answer *peerpb.HistoryAnswer) error {
		if answer.Error != "" {
			return errors.New(answer.Error)
		}
		if _, err := output.Write(answer.Data); err != nil {
			return err
		}
		return f.paceBytes(ctx, len(answer.Data))
	})
}
