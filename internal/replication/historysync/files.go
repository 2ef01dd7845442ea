package historysync

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// ErrNoIntactPeer means that no reachable peer has all history without known damage.
var ErrNoIntactPeer = errors.New("no other replica offers intact files")

func parseFile(message *peerpb.HistoryFile) history.FileInfo {
	return history.FileInfo{Name: message.GetName(), Bytes: message.GetBytes(), Checksum: message.GetChecksum()}
}

func formatFiles(files []history.FileInfo) (messages []*peerpb.HistoryFile) {
	for _, file := range files {
		messages = append(messages, &peerpb.HistoryFile{Name: file.Name, Bytes: file.Bytes, Checksum: file.Checksum})
	}
	return messages
}

// CopyFiles makes directory a copy of one peer's last flush, with all history.
func (f *Fetcher) CopyFiles(ctx context.Context, environment *history.Environment, directory string) error {
	_, err := f.copyListedFiles(ctx, environment, directory, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_FILES})
	return err
}

// CopyStateFiles makes directory a copy of one peer's last flush at or before target, which may lack old history.
// partialSince is then the generation of its oldest root, and otherwise 0.
func (f *Fetcher) CopyStateFiles(ctx context.Context, environment *history.Environment, directory string, target wire.Root) (partialSince uint64, err error) {
	listing, err := f.copyListedFiles(ctx, environment, directory, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_STATE_FILES, To: target.ToProto()})
	if err != nil {
		return 0, err
	}
	return listing.PartialSince, environment.CompleteStateFiles(directory)
}

// copyListedFiles keeps the files that directory has already, and selects the peer that has the most bytes in common with them.
func (f *Fetcher) copyListedFiles(ctx context.Context, environment *history.Environment, directory string, query *peerpb.HistoryQuery) (listing *peerpb.HistoryAnswer, _ error) {
	isPresent, err := environment.ListImportedFiles(directory)
	if err != nil {
		return nil, err
	}
	var selected Source
	selectedBytes := int64(-1)
	for _, source := range f.listSources() {
		answer, err := f.querySource(ctx, source, query)
		var commonBytes int64
		for _, file := range answer.GetFiles() {
			if isPresent[parseFile(file)] {
				commonBytes += file.Bytes
			}
		}
		if err == nil && commonBytes > selectedBytes {
			selected, listing, selectedBytes = source, answer, commonBytes
		}
	}
	if selected == nil {
		return nil, errors.Join(ErrNoIntactPeer, ctx.Err())
	}
	// An open stream would keep a peer from deleting files for as long as the copy lasts.
	for _, source := range f.listSources() {
		if source != selected && source != Source(f.Local) {
			source.Close()
		}
	}
	var keptNames []string
	for _, file := range listing.Files {
		if isPresent[parseFile(file)] {
			keptNames = append(keptNames, file.Name)
		}
	}
	if err := environment.KeepImportedFiles(directory, keptNames); err != nil {
		return nil, err
	}
	for _, file := range listing.Files {
		if isPresent[parseFile(file)] {
			continue
		}
		if err := environment.ImportFile(directory, file.Bytes, func(output io.Writer) error { return f.copyFile(ctx, selected, file, output) }); err != nil {
			return nil, fmt.Errorf("copy file %s: %w", file.Name, err)
		}
	}
	return listing, nil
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
