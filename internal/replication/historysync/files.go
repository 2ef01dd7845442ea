package historysync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxCopiesPerPeer is enough to fill a link. Further shards wait for whichever of their peers is free first, so a
	// fast link takes more of them than a slow one, and the first replicas vote long before the last.
	maxCopiesPerPeer   = 2
	permitPollInterval = 20 * time.Millisecond
)

// ErrNoIntactPeer means that no reachable peer has all history without known damage.
var ErrNoIntactPeer = errors.New("no other replica offers intact files")

// ErrStateTooLarge is returned by CopyStateFiles.
var ErrStateTooLarge = errors.New("the files of the state exceed the limit")

func parseFile(message *peerpb.HistoryFile) history.FileInfo {
	return history.FileInfo{Name: message.GetName(), Bytes: message.GetBytes(), Checksum: message.GetChecksum()}
}

func formatFiles(files []history.FileInfo) (messages []*peerpb.HistoryFile) {
	for _, file := range files {
		messages = append(messages, &peerpb.HistoryFile{Name: file.Name, Bytes: file.Bytes, Checksum: file.Checksum})
	}
	return messages
}

// fileOffer is the list of files of one source.
type fileOffer struct {
	source Source
	*peerpb.HistoryAnswer
}

// CopyFiles makes directory a store at one peer's last flush, with all history. It keeps the files that directory has
// already. If the peer has runs only those travel, and the tree and the last change sets are computed.
func (f *Fetcher) CopyFiles(ctx context.Context, environment *history.Environment, directory string) error {
	isPresent, err := environment.ListImportedFiles(directory)
	if err != nil {
		return err
	}
	offers, err := f.listBestOffers(ctx, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_FILES}, isPresent)
	if err != nil {
		return err
	}
	offer := offers[0]
	lastFlush, err := decodeRoots(offer.Data)
	if err == nil {
		err = f.copyOffer(ctx, environment, directory, offer, isPresent)
	}
	if err != nil || len(lastFlush) == 0 {
		return err
	}
	if err := environment.RebuildTree(ctx, directory, encodeProgress(nil)); err != nil {
		return err
	}
	builder, err := OpenBuilder(environment, directory)
	if err != nil {
		return err
	}
	// The root at the end of the runs may have expired, so only the store that is still frozen is sure to have it.
	err = builder.Advance(ctx, &Fetcher{Peers: []Source{offer.source}, SpanBytes: f.SpanBytes, Pace: f.Pace, keepsExpiredRoots: true}, lastFlush[0].Root)
	return errors.Join(err, builder.Close())
}

// CopyStateFiles copies the files of a flush at or before target, and may omit old history. partialSince is then the
// generation of the oldest root, and otherwise 0. It returns ErrStateTooLarge if every peer's files exceed maxBytes.
func (f *Fetcher) CopyStateFiles(ctx context.Context, environment *history.Environment, directory string, target wire.Root, maxBytes int64) (partialSince uint64, err error) {
	isPresent, err := environment.ListImportedFiles(directory)
	if err != nil {
		return 0, err
	}
	offers, err := f.listBestOffers(ctx, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_STATE_FILES, To: target.ToProto()}, isPresent)
	if err != nil {
		return 0, err
	}
	offers = slices.DeleteFunc(offers, func(offer fileOffer) bool {
		var byteCount int64
		for _, file := range offer.Files {
			byteCount += file.Bytes
		}
		return byteCount > maxBytes
	})
	if len(offers) == 0 {
		return 0, ErrStateTooLarge
	}
	offer, release, err := acquireFirstPermit(ctx, offers)
	if err != nil {
		return 0, err
	}
	defer release()
	if err := f.copyOffer(ctx, environment, directory, offer, isPresent); err != nil {
		return 0, err
	}
	return offer.PartialSince, environment.CompleteStateFiles(directory)
}

// listBestOffers returns the offers that have the most bytes in common with the present files, at least one. It asks another
// site only if this one has no offer.
func (f *Fetcher) listBestOffers(ctx context.Context, query *peerpb.HistoryQuery, isPresent map[history.FileInfo]bool) (best []fileOffer, _ error) {
	var bestBytes int64
	for _, source := range f.listSources() {
		if isRemote(source) && len(best) > 0 && !isRemote(best[0].source) {
			continue
		}
		answer, err := f.querySource(ctx, source, query)
		var commonBytes int64
		for _, file := range answer.GetFiles() {
			if isPresent[parseFile(file)] {
				commonBytes += file.Bytes
			}
		}
		if err == nil && commonBytes > bestBytes {
			best, bestBytes = nil, commonBytes
		}
		if err == nil && commonBytes == bestBytes {
			best = append(best, fileOffer{source, answer})
		}
	}
	if len(best) == 0 {
		return nil, errors.Join(ErrNoIntactPeer, ctx.Err())
	}
	return best, nil
}

func acquireFirstPermit(ctx context.Context, offers []fileOffer) (_ fileOffer, release func(), _ error) {
	for {
		for _, offer := range offers {
			permits := offer.source.GetCopyPermits()
			if permits == nil {
				return offer, func() {}, nil
			}
			select {
			case permits <- struct{}{}:
				return offer, func() { <-permits }, nil
			default:
			}
		}
		if err := wait.SleepOrError(ctx, permitPollInterval); err != nil {
			return fileOffer{}, nil, err
		}
	}
}

// closeSourcesExcept precedes a long read of kept. An open stream would keep a peer from deleting files meanwhile.
func (f *Fetcher) closeSourcesExcept(kept Source) {
	for _, source := range slices.Concat(f.Peers, f.unreachablePeers) {
		if source != kept {
			source.Close()
		}
	}
}

func (f *Fetcher) copyOffer(ctx context.Context, environment *history.Environment, directory string, offer fileOffer, isPresent map[history.FileInfo]bool) error {
	f.closeSourcesExcept(offer.source)
	var keptNames []string
	for _, file := range offer.Files {
		if isPresent[parseFile(file)] {
			keptNames = append(keptNames, file.Name)
		}
	}
	if err := environment.KeepImportedFiles(directory, keptNames); err != nil {
		return err
	}
	for _, file := range offer.Files {
		if isPresent[parseFile(file)] {
			continue
		}
		if err := environment.ImportFile(directory, file.Bytes, func(output io.Writer) error { return f.copyFile(ctx, offer.source, file, output) }); err != nil {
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
