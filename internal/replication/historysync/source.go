package historysync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

var (
	pageBytes    = failpoint.SelectLimit(2<<20, 4<<10)
	rootsPerPage = failpoint.SelectLimit(16<<10, 64)
)

// Source answers queries about one frozen store, one query at a time.
type Source interface {
	// Query calls receive with each answer, which is valid during the call. An error that does not come from
	// receive means that the source is unreachable.
	Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error
	// GetCopyPermits returns the semaphore of the copies of state files from the source's node, or nil for no limit.
	GetCopyPermits() chan struct{}
	Close()
}

// LocalSource is the Source of a replica on this node.
type LocalSource struct {
	*history.Frozen
	// PartialSince is the generation of the oldest root if the store may lack older history, and else 0.
	PartialSince uint64
	IsDamaged    bool
}

// GetCopyPermits implements Source.
func (s *LocalSource) GetCopyPermits() chan struct{} { return nil }

// Query implements Source. Its pages are not compressed.
func (s *LocalSource) Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	answer := &peerpb.HistoryAnswer{}
	var err error
	switch query.Kind {
	case peerpb.HistoryQuery_KIND_FIRST_ROOT:
		err = s.findFirstRoot(answer)
	case peerpb.HistoryQuery_KIND_ROOTS:
		err = s.listRoots(query, answer)
	case peerpb.HistoryQuery_KIND_VERSIONS:
		err = s.readVersions(query, answer)
	case peerpb.HistoryQuery_KIND_RECORDS:
		err = s.readRecords(query, answer)
	case peerpb.HistoryQuery_KIND_FILES:
		err = s.listFiles(answer)
	case peerpb.HistoryQuery_KIND_STATE_FILES:
		err = s.listStateFiles(query, answer)
	case peerpb.HistoryQuery_KIND_FILE_CONTENTS:
		writer := &answerWriter{receive: receive}
		err = s.copyFile(query.File, writer)
		if writer.err != nil {
			return writer.err
		}
	default:
		err = fmt.Errorf("unknown query kind %d", query.Kind)
	}
	if err != nil {
		answer = &peerpb.HistoryAnswer{Error: err.Error()}
	}
	return receive(answer)
}

// findFirstRoot answers with a root before which all have expired. At a damaged root table that is the last readable one.
// A partial store answers once its oldest root has expired, and without IsDone: a hold may still cover an older one.
func (s *LocalSource) findFirstRoot(answer *peerpb.HistoryAnswer) error {
	answer.IsDone = s.PartialSince == 0
	for position := (wire.Position{}); ; {
		roots, err := s.ListRoots(position, rootsPerPage)
		for index, root := range roots {
			precedesSeed := root.Position == wire.Position{} && index+1 < len(roots) && isSeedRoot(roots[index+1].Position)
			if precedesSeed || isSeedRoot(root.Position) {
				continue
			}
			if root.Generation <= s.PartialSince && !answer.IsDone && !root.IsExpired {
				return errors.New("the replica's history is partial")
			}
			answer.Data = appendRoot(answer.Data[:0], root)
			if !root.IsExpired {
				return nil
			}
		}
		if err != nil && len(answer.Data) > 0 {
			return nil
		} else if err != nil {
			return err
		}
		position = roots[len(roots)-1].Position
	}
}

// HasExpired reports whether the store knows that root, which must not be past its own, has expired.
func (s *LocalSource) HasExpired(root wire.Root) bool {
	roots, _ := s.ListRoots(root.Position, 1)
	return len(roots) > 0 && root.Generation >= s.PartialSince && (roots[0].IsExpired || roots[0].Root != root)
}

// listRealRoots returns at least from, and no seed root.
func (s *LocalSource) listRealRoots(from wire.Root, maxCount int) ([]history.RootRecord, error) {
	roots, err := s.ListRoots(from.Position, maxCount)
	if len(roots) == 0 && err != nil {
		return nil, err
	}
	if roots[0].Root != from || slices.ContainsFunc(roots, func(root history.RootRecord) bool { return isSeedRoot(root.Position) }) {
		return nil, fmt.Errorf("%w: %s", history.ErrRootNotRetained, from)
	}
	return roots, nil
}

func (s *LocalSource) listRoots(query *peerpb.HistoryQuery, answer *peerpb.HistoryAnswer) error {
	from, err := wire.ParseRoot(query.From)
	if err != nil {
		return err
	}
	roots, err := s.listRealRoots(from, rootsPerPage)
	for _, root := range roots {
		answer.Data = appendRoot(answer.Data, root)
	}
	return err
}

func (s *LocalSource) readVersions(query *peerpb.HistoryQuery, answer *peerpb.HistoryAnswer) error {
	from, fromErr := wire.ParseRoot(query.From)
	to, toErr := wire.ParseRoot(query.To)
	if err := errors.Join(fromErr, toErr); err != nil {
		return err
	}
	if _, err := s.listRealRoots(from, 2); err != nil {
		return err
	}
	err := s.ScanVersions(from, to, history.VersionID{Key: query.AfterKey, Generation: query.AfterGeneration}, func(version *history.Version) bool {
		answer.Data = appendVersion(answer.Data, version)
		return len(answer.Data) < pageBytes
	})
	answer.IsDone = err == nil && len(answer.Data) < pageBytes
	if len(answer.Data) > 0 {
		return nil
	}
	return err
}

// readRecords shortens a page until it ends before the damage.
func (s *LocalSource) readRecords(query *peerpb.HistoryQuery, answer *peerpb.HistoryAnswer) error {
	to, err := wire.ParseRoot(query.To)
	if err != nil {
		return err
	}
	for maxBytes := pageBytes; ; maxBytes /= 8 {
		page, err := s.ReadDiffPage(history.DiffRequest{To: to, AfterKey: query.AfterKey, MaxBytes: max(maxBytes, 1)})
		if maxBytes == 0 || !errors.Is(err, history.ErrCorrupt) {
			answer.Data, answer.LastKey, answer.IsDone = page.Changes, page.LastKey, page.Done
			return err
		}
	}
}

func (s *LocalSource) listFiles(answer *peerpb.HistoryAnswer) error {
	if s.PartialSince > 0 || s.IsDamaged {
		return errors.New("the replica's history is partial or damaged")
	}
	answer.Files = formatFiles(s.ListFiles())
	return nil
}

func (s *LocalSource) listStateFiles(query *peerpb.HistoryQuery, answer *peerpb.HistoryAnswer) error {
	root, _, err := s.ReadDurableState()
	if err != nil {
		return err
	}
	if s.IsDamaged || root.Generation > query.To.GetGeneration() {
		return fmt.Errorf("the replica is damaged, or its last flush at %s is too late", root.Position)
	}
	files, partialSince := s.ListStateFiles()
	answer.Files, answer.PartialSince = formatFiles(files), max(partialSince, s.PartialSince)
	return nil
}

func (s *LocalSource) copyFile(requested *peerpb.HistoryFile, writer *answerWriter) error {
	file := parseFile(requested)
	if !slices.Contains(s.ListFiles(), file) {
		return fmt.Errorf("the store has no file %q of %d bytes", file.Name, file.Bytes)
	}
	return s.CopyFile(writer, file)
}

// answerWriter passes each write on as an answer with a continuation.
type answerWriter struct {
	receive func(*peerpb.HistoryAnswer) error
	err     error
}

func (w *answerWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, pageBytes) {
		w.err = w.receive(&peerpb.HistoryAnswer{Data: part, HasContinuation: true})
		if w.err != nil {
			return 0, w.err
		}
	}
	return len(data), nil
}
