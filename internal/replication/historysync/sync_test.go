package historysync

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

func init() { pageBytes, rootsPerPage = 4<<10, 16 }

// shardFixture has replicas that apply the same writes and flush at different points.
type shardFixture struct {
	*testing.T
	random      *rand.Rand
	fs          *vfs.MemFS
	environment *history.Environment
	stores      []*history.Store
	roots       []wire.Root
	// allowsMerges is false until a test sets it, because a merge replaces the files that openSource has listed.
	allowsMerges atomic.Bool
}

// mergeBlockingFS reports no space for a merge unless allowsMerges is set.
type mergeBlockingFS struct {
	vfs.FS
	allowsMerges *atomic.Bool
}

func (f mergeBlockingFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.allowsMerges.Load() {
		return f.FS.GetDiskUsage(path)
	}
	return vfs.DiskUsage{}, nil
}

func newShardFixture(t *testing.T, seed uint64, rootCount int) *shardFixture {
	f := &shardFixture{T: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewMem()}
	f.environment = history.NewEnvironment(history.Config{FS: mergeBlockingFS{f.fs, &f.allowsMerges}})
	t.Cleanup(func() { require.NoError(t, f.environment.Close()) })
	for index := range 2 {
		store, _, err := f.environment.Open(fmt.Sprint("/replica", index))
		require.NoError(t, err)
		f.stores = append(f.stores, store)
	}
	f.roots = []wire.Root{f.stores[0].GetCurrentRoot()}
	for len(f.roots) <= rootCount {
		f.publishRandomWrites()
		for _, store := range f.stores {
			if f.random.IntN(12) == 0 || len(f.roots) > rootCount {
				done := make(chan error)
				store.Flush([]byte("state"), func(err error) { done <- err })
				require.NoError(t, <-done)
			}
		}
	}
	return f
}

func (f *shardFixture) publishRandomWrites() {
	for range 1 + f.random.IntN(20) {
		key, depth, isDelete := fmt.Append(nil, "parcel/", f.random.IntN(300)), uint8(f.random.IntN(3)), f.random.IntN(6) == 0
		value := make([]byte, f.random.IntN(400))
		for index := range value {
			value[index] = byte(f.random.Uint32())
		}
		for _, store := range f.stores {
			var err error
			if isDelete {
				_, err = store.Delete(key, depth)
			} else {
				_, err = store.Put(key, value, depth)
			}
			require.NoError(f, err)
		}
	}
	var root wire.Root
	for _, store := range f.stores {
		var err error
		root, _, err = store.Publish(wire.Position{Epoch: 1 + uint64(len(f.roots))/50, Generation: 3 * uint64(len(f.roots))}, 10*uint64(len(f.roots)))
		require.NoError(f, err)
	}
	f.roots = append(f.roots, root)
}

// openSource reads only the files of a replica, and none of its memory.
func (f *shardFixture) openSource(directory string) *LocalSource {
	frozen, err := f.environment.OpenFrozen(directory)
	require.NoError(f, err)
	f.Cleanup(frozen.Close)
	return &LocalSource{Frozen: frozen}
}

// flipBit damages a block of the file at a fraction of the replica's history.
func (f *shardFixture) flipBit(directory string, fraction float64) {
	files := f.openSource(directory).ListFiles()
	data, err := f.fs.UnsafeGetFileDataBuffer(f.fs.PathJoin(directory, files[int(fraction*float64(len(files)))].Name))
	require.NoError(f, err)
	data[f.random.IntN(len(data)*2/3)] ^= 1
}

func (f *shardFixture) buildStore(directory string, fetcher *Fetcher, start wire.Root) (err error) {
	fetcher.SpanBytes = 16 << 10
	builder, err := OpenBuilder(f.environment, directory)
	require.NoError(f, err)
	defer func() { require.NoError(f, builder.Close()) }()
	if _, found := builder.GetRoot(); !found {
		builder.StartAt(start)
	}
	if err := builder.Advance(f.Context(), fetcher, f.roots[len(f.roots)-1]); err != nil {
		return err
	}
	return builder.Finish([]byte("state"))
}

// readHistory returns the roots, clocks, versions and depths from a root on.
func (f *shardFixture) readHistory(source *LocalSource, from wire.Root) string {
	var text strings.Builder
	roots, err := source.ListRoots(from.Position, math.MaxInt)
	require.NoError(f, err)
	fmt.Fprintln(&text, roots)
	require.NoError(f, source.ScanVersions(from, f.roots[len(f.roots)-1], history.VersionID{}, func(version *history.Version) bool {
		text.Write(appendVersion(nil, version))
		return true
	}))
	page, err := source.ReadDiffPage(history.DiffRequest{To: from, MaxBytes: 1 << 30})
	require.NoError(f, err)
	return text.String() + string(page.Changes)
}

// meteredSource is a peer that counts the bytes that it sends, and becomes unreachable after a number of queries.
type meteredSource struct {
	*LocalSource
	sentBytes, remainingQueries int
}

func (s *meteredSource) Close() {}

func (s *meteredSource) Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	if s.remainingQueries == 0 {
		return errors.New("connection refused")
	}
	s.remainingQueries--
	return s.LocalSource.Query(ctx, query, func(answer *peerpb.HistoryAnswer) error {
		s.sentBytes += len(answer.Data)
		return receive(answer)
	})
}

func (f *shardFixture) openPeer(directory string) *meteredSource {
	return &meteredSource{LocalSource: f.openSource(directory), remainingQueries: math.MaxInt}
}

func TestTwoDamagedSourcesYieldTheWholeHistory(t *testing.T) {
	for seed := range uint64(20) {
		f := newShardFixture(t, seed, 120)
		start := f.roots[seed%2*10]
		expected := f.readHistory(f.openSource("/replica0"), start)
		f.flipBit("/replica0", 0.1)
		f.flipBit("/replica1", 0.8)
		peer := f.openPeer("/replica1")
		require.NoError(t, f.buildStore("/repaired", &Fetcher{Local: f.openSource("/replica0"), Peers: []Source{peer}}, start), "seed %d", seed)
		require.True(t, expected == f.readHistory(f.openSource("/repaired"), start), "seed %d", seed)
		require.Less(t, peer.sentBytes, len(expected)/2, "seed %d: mostly intact parts have travelled", seed)
	}
}

func TestBuilderResumesAfterEveryInterruption(t *testing.T) {
	f := newShardFixture(t, 1, 120)
	start, peer := f.roots[60], f.openPeer("/replica0")
	require.NoError(t, f.buildStore("/uninterrupted", &Fetcher{Peers: []Source{peer}}, start))
	uninterruptedBytes, attemptCount := peer.sentBytes, 0
	peer.sentBytes = 0
	for err := ErrUnreadable; err != nil; attemptCount++ {
		require.ErrorIs(t, err, ErrUnreadable)
		require.Less(t, attemptCount, 50)
		peer.remainingQueries = 14
		err = f.buildStore("/resumed", &Fetcher{Peers: []Source{peer}}, start)
	}
	require.Greater(t, attemptCount, 2)
	require.Less(t, peer.sentBytes, 2*uninterruptedBytes)
	require.True(t, f.readHistory(f.openSource("/replica1"), start) == f.readHistory(f.openSource("/resumed"), start))
}

func TestSeededStoreOffersOnlyItsRealRoots(t *testing.T) {
	f := newShardFixture(t, 2, 60)
	require.NoError(t, f.buildStore("/seeded", &Fetcher{Peers: []Source{f.openPeer("/replica0")}}, f.roots[30]))
	seeded := f.openPeer("/seeded")
	fetcher := &Fetcher{Peers: []Source{seeded}}
	first, err := fetcher.FindFirstRoot(t.Context())
	require.NoError(t, err)
	require.Equal(t, f.roots[30], first)
	require.ErrorIs(t, f.buildStore("/from-empty", fetcher, f.roots[0]), ErrUnreadable)

	seeded.PartialSince = first.Generation
	_, err = fetcher.FindFirstRoot(t.Context())
	require.ErrorIs(t, err, ErrUnreadable)
	require.ErrorIs(t, fetcher.CopyFiles(t.Context(), f.environment, "/copy"), ErrNoIntactPeer)
}

func TestVersionsOfAnotherHistoryAreRefused(t *testing.T) {
	f, other := newShardFixture(t, 3, 20), newShardFixture(t, 4, 20)
	builder, err := OpenBuilder(f.environment, "/built")
	require.NoError(t, err)
	defer builder.Close()
	builder.StartAt(f.roots[0])
	require.Error(t, builder.Advance(t.Context(), &Fetcher{Peers: []Source{other.openPeer("/replica0")}}, f.roots[20]))
}

func TestCopyContinuesWithTheSamePeer(t *testing.T) {
	f := newShardFixture(t, 5, 120)
	first, second := f.openPeer("/replica0"), f.openPeer("/replica1")
	first.remainingQueries = 4
	require.Error(t, (&Fetcher{Peers: []Source{first}}).CopyFiles(t.Context(), f.environment, "/copy"))
	first.remainingQueries = math.MaxInt
	require.NoError(t, (&Fetcher{Peers: []Source{first, second}}).CopyFiles(t.Context(), f.environment, "/copy"))
	require.EqualValues(t, f.stores[0].Stats().DiskBytes, first.sentBytes)
	require.Zero(t, second.sentBytes)

	// The files of another peer replace them.
	require.NoError(t, (&Fetcher{Peers: []Source{second}}).CopyFiles(t.Context(), f.environment, "/copy"))
	require.Equal(t, second.ListFiles(), f.openSource("/copy").ListFiles())
	require.True(t, f.readHistory(first.LocalSource, f.roots[0]) == f.readHistory(f.openSource("/copy"), f.roots[0]))
}

// busySource is a peer whose permits are all taken.
type busySource struct{ *meteredSource }

func (busySource) GetCopyPermits() chan struct{} { return make(chan struct{}) }

func TestStateIsCopiedFromThePeerThatIsFree(t *testing.T) {
	f := newShardFixture(t, 6, 30)
	busy, free := f.openPeer("/replica0"), f.openPeer("/replica1")
	for index, peers := range [][]Source{{busySource{busy}, free}, {free, busySource{busy}}} {
		_, err := (&Fetcher{Peers: peers}).CopyStateFiles(t.Context(), f.environment, fmt.Sprint("/copy", index), f.roots[30], math.MaxInt64)
		require.NoError(t, err)
		require.Zero(t, busy.sentBytes)
	}
	_, err := (&Fetcher{Peers: []Source{free}}).CopyStateFiles(t.Context(), f.environment, "/too-early", f.roots[29], math.MaxInt64)
	require.ErrorIs(t, err, ErrNoIntactPeer)
	_, err = (&Fetcher{Peers: []Source{free}}).CopyStateFiles(t.Context(), f.environment, "/too-large", f.roots[30], 1000)
	require.ErrorIs(t, err, ErrStateTooLarge)
}

// gapSource is a replica that has dropped the roots between two generations.
type gapSource struct {
	*meteredSource
	after, before uint64
}

func (s gapSource) Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	isDropped := func(generation uint64) bool { return s.after < generation && generation < s.before }
	if query.Kind == peerpb.HistoryQuery_KIND_ROOTS || isDropped(query.From.GetGeneration()) || isDropped(query.To.GetGeneration()) {
		return receive(&peerpb.HistoryAnswer{Error: "root is not retained"})
	}
	return s.meteredSource.Query(ctx, query, receive)
}

// The damage lies among expired roots that only the damaged replica still lists.
func TestRepairSkipsExpiredRootsAfterAHeldOne(t *testing.T) {
	f := newShardFixture(t, 7, 120)
	held, oldestRetained := f.roots[5], f.roots[100]
	f.stores[0].SetHolds([]history.Hold{{FromGeneration: held.Generation, ToGeneration: held.Generation}})
	f.stores[0].SetHorizon(10*100 + 1)
	f.flipBit("/replica0", 0.3)
	local := &LocalSource{Frozen: f.stores[0].Freeze()}
	defer local.Close()
	peer := gapSource{f.openPeer("/replica1"), held.Generation, oldestRetained.Generation}
	require.NoError(t, f.buildStore("/repaired", &Fetcher{Local: local, Peers: []Source{peer}}, held))
	require.Positive(t, peer.sentBytes)
	request := history.DiffRequest{From: &held, To: f.roots[120], OldValues: true}
	expected, err := peer.ReadDiffPage(request)
	require.NoError(t, err)
	actual, err := f.openSource("/repaired").ReadDiffPage(request)
	require.NoError(t, err)
	require.Equal(t, expected.Changes, actual.Changes)
	require.True(t, local.HasExpired(f.roots[50]))
	require.False(t, local.HasExpired(held))
}

func TestPartialStoreServesNoDiffAcrossItsSeed(t *testing.T) {
	f := newShardFixture(t, 2, 60)
	first, last := f.roots[30], f.roots[60]
	require.NoError(t, f.buildStore("/seeded", &Fetcher{Peers: []Source{f.openPeer("/replica0")}}, first))
	store, _, err := f.environment.Open("/seeded")
	require.NoError(t, err)
	store.MarkPartial()
	for _, from := range []wire.Root{f.roots[0], {Position: wire.Position{Generation: 1}}, f.roots[29]} {
		_, err = store.ReadDiffPage(history.DiffRequest{From: &from, To: last, IncludesRevertedKeys: true})
		require.ErrorIs(t, err, apierror.Unavailable, "from %s", from.Position)
	}
	_, err = store.ReadDiffPage(history.DiffRequest{From: &first, To: last})
	require.NoError(t, err)
}

func TestSourcesWithDamagedTrailersYieldTheWholeHistory(t *testing.T) {
	f := newShardFixture(t, 8, 120)
	expected := f.readHistory(f.openSource("/replica0"), f.roots[0])
	for directory, fraction := range map[string]float64{"/replica0": 0.1, "/replica1": 0.8} {
		files := f.openSource(directory).ListFiles()
		data, err := f.fs.UnsafeGetFileDataBuffer(f.fs.PathJoin(directory, files[int(fraction*float64(len(files)))].Name))
		require.NoError(t, err)
		data[len(data)-1] ^= 1
		require.NoError(t, f.fs.RemoveAll(f.fs.PathJoin(directory, "catalog")))
	}
	require.NoError(t, f.buildStore("/repaired", &Fetcher{Local: f.openSource("/replica0"), Peers: []Source{f.openPeer("/replica1")}}, f.roots[0]))
	require.True(t, expected == f.readHistory(f.openSource("/repaired"), f.roots[0]))
}

func TestHeldGapIsReplayedInBoundedSteps(t *testing.T) {
	f := newShardFixture(t, 9, 200)
	held, last := f.roots[5], f.roots[200]
	// The hold also covers the generations of the first steps.
	holds := []history.Hold{{FromGeneration: held.Generation, ToGeneration: held.Generation + 2}}
	f.stores[0].SetHolds(holds)
	f.stores[0].SetHorizon(10*190 + 1)
	peer := &meteredSource{LocalSource: &LocalSource{Frozen: f.stores[0].Freeze()}, remainingQueries: math.MaxInt}
	defer peer.LocalSource.Close()
	fetcher := &Fetcher{Peers: []Source{peer}, SpanBytes: 16 << 10}
	require.NoError(t, fetcher.fetchSpans(t.Context(), held, last, func(next *span) error {
		byteCount := 0
		for _, write := range next.changes[0].writes {
			byteCount += len(write.Value)
		}
		require.Less(t, byteCount, 6*fetcher.getSpanBytes())
		return nil
	}))

	// The first attempt ends within the gap.
	peer.remainingQueries = 70
	require.ErrorIs(t, f.buildStore("/repaired", fetcher, held), ErrUnreadable)
	interrupted, err := OpenBuilder(f.environment, "/repaired")
	require.NoError(t, err)
	require.Equal(t, &held, interrupted.stepOrigin)
	require.NoError(t, interrupted.Close())
	peer.remainingQueries = math.MaxInt
	require.NoError(t, f.buildStore("/repaired", fetcher, held))
	repaired := f.openSource("/repaired")
	roots, err := repaired.ListRoots(held.Position, 2)
	require.NoError(t, err)
	require.Equal(t, []wire.Root{held, f.roots[190]}, []wire.Root{roots[0].Root, roots[1].Root})
	request := history.DiffRequest{From: &held, To: last, OldValues: true}
	expected, err := peer.ReadDiffPage(request)
	require.NoError(t, err)
	actual, err := repaired.ReadDiffPage(request)
	require.NoError(t, err)
	require.Equal(t, expected.ChangeCount, actual.ChangeCount)
	require.True(t, f.readHistory(peer.LocalSource, f.roots[190]) == f.readHistory(repaired, f.roots[190]))
	request.From = &wire.Root{Position: wire.Position{Epoch: held.Epoch, Generation: held.Generation + 1}}
	_, err = repaired.ReadDiffPage(request)
	require.ErrorIs(t, err, history.ErrRootNotRetained)
}

// A hold that widens later serves such roots again, and a copy must agree with its source on that.
func TestCopyOfRunsKeepsTheExpiredRootsOfItsSource(t *testing.T) {
	f := newShardFixture(t, 10, 300)
	f.allowsMerges.Store(true)
	require.Eventually(t, func() bool { return f.stores[0].Stats().RunCount > 0 }, time.Minute, 10*time.Millisecond)
	peer := &meteredSource{LocalSource: &LocalSource{Frozen: f.stores[0].Freeze()}, remainingQueries: math.MaxInt}
	defer peer.LocalSource.Close()
	require.NotEmpty(t, peer.ListRunFiles())
	expected := f.readHistory(peer.LocalSource, f.roots[0])
	f.stores[0].SetHorizon(10*300 + 1)
	require.NoError(t, (&Fetcher{Peers: []Source{peer}}).CopyFiles(t.Context(), f.environment, "/copy"))
	require.True(t, expected == f.readHistory(f.openSource("/copy"), f.roots[0]))
}
