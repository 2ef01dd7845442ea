package historysync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	initialSpanRoots = 256
	maxSpanGrowth    = 8
	// versionOverheadBytes is the memory of a version apart from its encoding.
	versionOverheadBytes = 144
	defaultSpanBytes     = 16 << 20
)

// ErrUnreadable is wrapped by the error of a query that no source could answer.
var ErrUnreadable = errors.New("no replica can read this part of the history")

// Fetcher reads each page from the first source that can read it. One goroutine at a time may use it.
type Fetcher struct {
	// Local may be nil. It goes first, so only what it cannot read travels.
	Local *LocalSource
	// Peers are asked in order of their cost, and equals take turns. An unreachable one leaves the list, and is asked only if the others fail.
	Peers []Source
	// SpanBytes sizes the spans of roots whose versions are held in memory, since those arrive in key order and are
	// replayed in root order. Two spans exist at a time, each of up to twice this size. A source reads a whole run
	// for each span within it, so larger spans cost it less. Default: 16 MiB.
	SpanBytes int
	// Pace is called with the size of each page before the next is read. It may be nil.
	Pace func(ctx context.Context, byteCount int) error
	// FormerMemberID is that of each query.
	FormerMemberID uint32

	// keepsExpiredRoots suits a single source, which can supply every root that it lists.
	keepsExpiredRoots bool
	unreachablePeers  []Source
}

// Close closes the peers' sources.
func (f *Fetcher) Close() {
	for _, source := range slices.Concat(f.Peers, f.unreachablePeers) {
		source.Close()
	}
}

func (f *Fetcher) getSpanBytes() int {
	return failpoint.SelectLimit(cmp.Or(f.SpanBytes, defaultSpanBytes), 32<<10)
}

func (f *Fetcher) listSources() []Source {
	if len(f.Peers) > 1 {
		costs := map[Source]float64{}
		for _, peer := range f.Peers {
			costs[peer] = peer.EstimateCost()
		}
		f.Peers = slices.Concat(f.Peers[1:], f.Peers[:1])
		slices.SortStableFunc(f.Peers, func(a, b Source) int { return cmp.Compare(costs[a], costs[b]) })
	}
	sources := slices.Concat(f.Peers, f.unreachablePeers)
	if f.Local != nil {
		sources = slices.Insert(sources, 0, Source(f.Local))
	}
	return sources
}

// querySource returns the only answer to query.
func (f *Fetcher) querySource(ctx context.Context, source Source, query *peerpb.HistoryQuery) (answer *peerpb.HistoryAnswer, err error) {
	err = f.streamAnswers(ctx, source, query, func(received *peerpb.HistoryAnswer) error {
		answer = received
		return nil
	})
	return answer, err
}

// streamAnswers is Source.Query, and also returns the error in the last answer. It records whether source is reachable.
func (f *Fetcher) streamAnswers(ctx context.Context, source Source, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	var refusal string
	query.FormerMemberId = f.FormerMemberID
	err := source.Query(ctx, query, func(answer *peerpb.HistoryAnswer) error {
		refusal = answer.Error
		return receive(answer)
	})
	if index := slices.Index(f.Peers, source); err != nil && index >= 0 {
		f.Peers, f.unreachablePeers = slices.Delete(f.Peers, index, index+1), append(f.unreachablePeers, source)
	} else if index := slices.Index(f.unreachablePeers, source); err == nil && index >= 0 {
		f.Peers, f.unreachablePeers = append(f.Peers, source), slices.Delete(f.unreachablePeers, index, index+1)
	}
	if err == nil && refusal != "" {
		err = errors.New(refusal)
	}
	return err
}

func (f *Fetcher) fetchPage(ctx context.Context, query *peerpb.HistoryQuery) (*peerpb.HistoryAnswer, error) {
	return f.fetchPageFrom(ctx, f.listSources(), query, nil)
}

// fetchPageFrom returns the first answer that has no error and that check, unless it is nil, accepts.
func (f *Fetcher) fetchPageFrom(ctx context.Context, sources []Source, query *peerpb.HistoryQuery, check func(*peerpb.HistoryAnswer) error) (*peerpb.HistoryAnswer, error) {
	errs := []error{ErrUnreadable}
	for _, source := range sources {
		answer, err := f.querySource(ctx, source, query)
		if err == nil && check != nil {
			err = check(answer)
		}
		if err == nil {
			return answer, f.paceBytes(ctx, len(answer.Data))
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

func (f *Fetcher) paceBytes(ctx context.Context, byteCount int) error {
	if f.Pace == nil {
		return nil
	}
	return f.Pace(ctx, byteCount)
}

// FindFirstRoot returns the latest root before which, by any source's word, all roots have expired. Expiry is
// replicated and final, so the word of one suffices. That of a partial source counts only if all are partial.
func (f *Fetcher) FindFirstRoot(ctx context.Context) (wire.Root, error) {
	errs := []error{ErrUnreadable}
	var completeRoots, partialRoots []history.RootRecord
	for _, source := range f.listSources() {
		if isRemote(source) && len(completeRoots) > 0 {
			continue
		}
		answer, err := f.querySource(ctx, source, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_FIRST_ROOT})
		var roots []history.RootRecord
		if err == nil {
			roots, err = decodeRoots(answer.Data)
		}
		switch {
		case err != nil:
			errs = append(errs, err)
		case answer.IsDone:
			completeRoots = append(completeRoots, roots...)
		default:
			partialRoots = append(partialRoots, roots...)
		}
	}
	if len(completeRoots) == 0 && len(f.unreachablePeers) == 0 {
		completeRoots = partialRoots
	}
	if len(completeRoots) == 0 {
		return wire.Root{}, errors.Join(errs...)
	}
	return slices.MaxFunc(completeRoots, func(a, b history.RootRecord) int { return a.Compare(b.Position) }).Root, nil
}

// fetchRoots returns from and at least one of its successors, none of them past target. It omits expired roots, which
// lie between held ones: each replica has dropped different ones, so the others could not supply a span that ends there.
// Peers go first, because a local store that is not open cannot tell which roots have expired.
func (f *Fetcher) fetchRoots(ctx context.Context, from, target wire.Root) (roots []history.RootRecord, err error) {
	for len(roots) < 2 {
		var page []history.RootRecord
		sources := f.listSources()
		if f.Local != nil {
			sources = append(sources[1:], f.Local)
		}
		_, err = f.fetchPageFrom(ctx, sources, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_ROOTS, From: from.ToProto()}, func(answer *peerpb.HistoryAnswer) (err error) {
			page, err = decodeRoots(answer.Data)
			page = page[:sort.Search(len(page), func(index int) bool { return page[index].Compare(target.Position) > 0 })]
			if err == nil && len(page) < 2 {
				err = fmt.Errorf("the replica lists no root after %s and up to %s", from.Position, target.Position)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		if roots == nil {
			roots = []history.RootRecord{page[0]}
		}
		from = page[len(page)-1].Root
		roots = append(roots, slices.DeleteFunc(page[1:], func(root history.RootRecord) bool {
			return root.IsExpired && !f.keepsExpiredRoots && root.Root != target
		})...)
	}
	return roots, nil
}

// span is a sequence of change sets: changes[i] leads from roots[i] to roots[i+1].
type span struct {
	roots     []history.RootRecord
	changes   []changeSet
	byteCount int
	// isIncomplete marks a span with the first keys of one change set. The next span has the same roots.
	isIncomplete bool
}

type changeSet struct {
	writes []history.Write
	depths []uint8
}

// halve drops the later change sets. It copies the others, whose versions would keep every page in memory.
func (s *span) halve() {
	count := len(s.changes) / 2
	clear(s.changes[count:])
	s.roots, s.changes, s.byteCount = s.roots[:count+1], s.changes[:count], 0
	for _, set := range s.changes {
		for index := range set.writes {
			write := &set.writes[index]
			write.Key, write.Value = bytes.Clone(write.Key), bytes.Clone(write.Value)
			s.byteCount += len(write.Key) + len(write.Value) + versionOverheadBytes
		}
	}
}

// takeCompleteKeys removes and returns the keys of the only change set except its last, of which more versions may follow.
func (s *span) takeCompleteKeys() *span {
	set := s.changes[0]
	last := len(set.writes) - 1
	count := sort.Search(last, func(index int) bool { return bytes.Equal(set.writes[index].Key, set.writes[last].Key) })
	s.changes[0], s.byteCount = changeSet{slices.Clone(set.writes[last:]), slices.Clone(set.depths[last:])}, 0
	return &span{roots: s.roots, changes: []changeSet{{set.writes[:count], set.depths[:count]}}, isIncomplete: true}
}

// addVersions distributes a page to the change sets, and moves query past it.
func (s *span) addVersions(data []byte, query *peerpb.HistoryQuery) error {
	s.byteCount += len(data)
	decoder := wire.NewDecoder(data)
	for decoder.Len() > 0 {
		version := readVersion(&decoder)
		index := sort.Search(len(s.changes), func(index int) bool { return s.roots[index+1].Generation >= version.Generation })
		if index == len(s.changes) {
			return fmt.Errorf("expected a version up to generation %d, actual %d", s.roots[index].Generation, version.Generation)
		}
		set := &s.changes[index]
		set.writes = append(set.writes, history.Write{Key: version.Key, Value: version.Value, IsDelete: version.IsDelete})
		set.depths, s.byteCount = append(set.depths, version.Depth), s.byteCount+versionOverheadBytes
		query.AfterKey, query.AfterGeneration = version.Key, version.Generation
	}
	return decoder.Err()
}

// fetchSpan returns the change sets between the first roots, at least one. It also shortens a span that no source can
// continue, because each source may need a damaged block only for a different part of it.
//
// One change set can exceed SpanBytes: that of a gap after a held root may have every key. Its first keys go to emit.
func (f *Fetcher) fetchSpan(ctx context.Context, roots []history.RootRecord, emit func(*span) error) (*span, error) {
	result := &span{roots: roots, changes: make([]changeSet, len(roots)-1)}
	query := &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_VERSIONS, From: roots[0].ToProto()}
	for {
		query.To = result.roots[len(result.changes)].ToProto()
		answer, err := f.fetchPage(ctx, query)
		if errors.Is(err, ErrUnreadable) && len(result.changes) > 1 {
			result.halve()
			continue
		}
		if err == nil {
			err = result.addVersions(answer.Data, query)
		}
		if err != nil || answer.IsDone {
			return result, err
		}
		switch {
		case result.byteCount <= 2*f.getSpanBytes():
		case len(result.changes) > 1:
			result.halve()
		case len(result.changes[0].writes) > 0:
			if err := emit(result.takeCompleteKeys()); err != nil {
				return nil, err
			}
		}
	}
}

// fetchSpans passes on the change sets from one root to another, in order.
func (f *Fetcher) fetchSpans(ctx context.Context, from, target wire.Root, emit func(*span) error) error {
	var roots []history.RootRecord
	for spanRoots := initialSpanRoots; from != target; {
		var err error
		if len(roots) < 2 {
			roots, err = f.fetchRoots(ctx, from, target)
			if err != nil {
				return fmt.Errorf("roots after %s: %w", from.Position, err)
			}
		}
		next, err := f.fetchSpan(ctx, roots[:min(len(roots), spanRoots+1)], emit)
		if err != nil {
			return fmt.Errorf("versions after %s: %w", from.Position, err)
		}
		count := len(next.changes)
		roots, from = roots[count:], roots[count].Root
		spanRoots = min(max(count*f.getSpanBytes()/max(next.byteCount, 1), 1), spanRoots*maxSpanGrowth, rootsPerPage)
		if err := emit(next); err != nil {
			return err
		}
	}
	return nil
}

// fetchRecords passes on the records at root that follow afterKey, in pages of packed changes.
func (f *Fetcher) fetchRecords(ctx context.Context, root wire.Root, afterKey []byte, emit func(changes []byte) error) error {
	var isDone bool
	var emitErr error
	receive := func(answer *peerpb.HistoryAnswer) error {
		if answer.Error != "" {
			return nil
		}
		afterKey, isDone = answer.LastKey, answer.IsDone
		emitErr = cmp.Or(f.paceBytes(ctx, len(answer.Data)), emit(answer.Data))
		return emitErr
	}
	for !isDone {
		errs, startKey := []error{ErrUnreadable}, afterKey
		for _, source := range f.listSources() {
			query := &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_RECORDS, To: root.ToProto(), AfterKey: afterKey}
			errs = append(errs, f.streamAnswers(ctx, source, query, receive))
			if err := cmp.Or(emitErr, context.Cause(ctx)); err != nil {
				return err
			}
			if isDone || !bytes.Equal(afterKey, startKey) {
				errs = nil
				break
			}
		}
		if errs != nil {
			return fmt.Errorf("records at %s: %w", root.Position, errors.Join(errs...))
		}
	}
	return nil
}

// FetchIdempotencyKeys returns the first result of a source's ReadIdempotencyKeys that is no error.
func (f *Fetcher) FetchIdempotencyKeys(ctx context.Context, payload []byte) ([]byte, error) {
	answer, err := f.fetchPage(ctx, &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_IDEMPOTENCY_KEYS, Payload: payload})
	return answer.GetData(), err
}

// IsRootUnknown reports whether every source is reachable, and none lists a root between from and target.
func (f *Fetcher) IsRootUnknown(ctx context.Context, from, target wire.Root) bool {
	if from == target {
		return false
	}
	_, err := f.fetchRoots(ctx, from, target)
	return errors.Is(err, ErrUnreadable) && len(f.unreachablePeers) == 0
}
