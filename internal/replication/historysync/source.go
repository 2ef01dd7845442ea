package historysync

import (
	"cmp"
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
	// recordPagesPerQuery is how many pages one source sends before the fastest is chosen again.
	recordPagesPerQuery = failpoint.SelectLimit(8, 3)
)

// Source answers queries about one frozen store, one query at a time.
type Source interface {
	// Query calls receive with each answer. The part of a file is valid only during the call. An error that does not come from
	// receive means that the source is unreachable.
	Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error
	// GetCopyPermits returns the semaphore of the copies of state files from the source's node, or nil for no limit.
	GetCopyPermits() chan struct{}
	// EstimateCost returns the seconds per byte that a further query can expect.
	EstimateCost() float64
	Close()
}

// LocalSource is the Source of a replica on this node.
type LocalSource struct {
	*history.Frozen
	// PartialSince is the generation of the oldest root if the store may lack older history, and else 0.
	PartialSince uint64
	IsDamaged    bool
	// ReadIdempotencyKeys answers the payload of a query of that kind.
	ReadIdempotencyKeys func(payload []byte) ([]byte, error)
	// Fallbacks are other stores of the shard on this node. They supply the roots, versions and records that this one cannot.
	Fallbacks []*LocalSource
}

// Close implements Source.
func (s *LocalSource) Close() {
	s.Frozen.Close()
	for _, fallback := range s.Fallbacks {
		fallback.Close()
	}
}

// readWithFallbacks fills answer from the first store for which read succeeds.
func (s *LocalSource) readWithFallbacks(answer *peerpb.HistoryAnswer, read func(*LocalSource) error) error {
	var errs []error
	for _, store := range slices.Concat([]*LocalSource{s}, s.Fallbacks) {
		answer.Reset()
		err := read(store)
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// GetCopyPermits implements Source.
func (s *LocalSource) GetCopyPermits() chan struct{} { return nil }

// EstimateCost implements Source.
func (s *LocalSource) EstimateCost() float64 { return 0 }

// Query implements Source. Its pages are not compressed.
func (s *LocalSource) Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	answer := &peerpb.HistoryAnswer{}
	var err error
	switch query.Kind {
	case peerpb.HistoryQuery_KIND_FIRST_ROOT:
		err = s.readWithFallbacks(answer, func(store *LocalSource) error { return store.findFirstRoot(answer) })
	case peerpb.HistoryQuery_KIND_ROOTS:
		err = s.readWithFallbacks(answer, func(store *LocalSource) error { return store.listRoots(query, answer) })
	case peerpb.HistoryQuery_KIND_VERSIONS:
		err = s.readWithFallbacks(answer, func(store *LocalSource) error { return store.readVersions(query, answer) })
	case peerpb.HistoryQuery_KIND_IDEMPOTENCY_KEYS:
		err = s.readWithFallbacks(answer, func(store *LocalSource) (err error) {
			answer.Data, err = store.ReadIdempotencyKeys(query.Payload)
			return err
		})
	case peerpb.HistoryQuery_KIND_RECORDS:
		return s.sendRecords(query, receive)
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
		for _, root := range roots {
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

// listRootsFrom returns at least from.
func (s *LocalSource) listRootsFrom(from wire.Root, maxCount int) ([]history.RootRecord, error) {
	roots, err := s.ListRoots(from.Position, maxCount)
	if len(roots) == 0 && err != nil {
		return nil, err
	}
	if roots[0].Root != from {
		return nil, fmt.Errorf("%w: %s", history.ErrRootNotRetained, from)
	}
	return roots, nil
}

// newLastRootError answers a query for the roots after the store's last. Its text is part of the protocol; see isLastRoot.
func newLastRootError(root wire.Root) error {
	return fmt.Errorf("the replica lists no root after %s", root.Position)
}

func (s *LocalSource) listRoots(query *peerpb.HistoryQuery, answer *peerpb.HistoryAnswer) error {
	from, err := wire.ParseRoot(query.From)
	if err != nil {
		return err
	}
	roots, err := s.listRootsFrom(from, rootsPerPage)
	if len(roots) == 1 {
		// A damaged root table also ends the list.
		_, err := s.ListRoots(from.Position, 2)
		return cmp.Or(err, newLastRootError(from))
	}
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
	if _, err := s.listRootsFrom(from, 2); err != nil {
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

// sendRecords answers with several pages, so that the source reads one while the earlier ones travel.
func (s *LocalSource) sendRecords(query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	to, err := wire.ParseRoot(query.To)
	for afterKey, pageCount := query.AfterKey, 1; ; pageCount++ {
		answer := &peerpb.HistoryAnswer{}
		if err == nil {
			err = s.readWithFallbacks(answer, func(store *LocalSource) error { return store.readRecords(to, afterKey, answer) })
		}
		if err != nil {
			return receive(&peerpb.HistoryAnswer{Error: err.Error()})
		}
		isLast := answer.IsDone || pageCount == recordPagesPerQuery
		afterKey, answer.HasContinuation = answer.LastKey, !isLast
		if err := receive(answer); err != nil || isLast {
			return err
		}
	}
}

// readRecords shortens a page until it ends before the damage.
func (s *LocalSource) readRecords(to wire.Root, afterKey []byte, answer *peerpb.HistoryAnswer) error {
	for maxBytes := pageBytes; ; maxBytes /= 8 {
		page, err := s.ReadDiffPage(history.DiffRequest{To: to, AfterKey: afterKey, MaxBytes: max(maxBytes, 1)})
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
	files := s.ListRunFiles()
	if len(files) == 0 {
		answer.Files = formatFiles(s.ListFiles())
		return nil
	}
	root, _, err := s.ReadDurableState()
	answer.Files, answer.Data = formatFiles(files), appendRoot(nil, history.RootRecord{Root: root})
	return err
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
