package history

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testDirectory = "/data/shards/7"

// smallPolicy makes checkpoints, windows and compacted files small enough for short tests. It
// leaves maintenance to the test.
var smallPolicy = func() policy {
	small := defaultPolicy
	small.maxIntervalSegments, small.checkpointRatio = 3, 20
	small.minGarbageBytes, small.compactedFileBytes, small.compactionWindowBytes = 1<<10, 8<<10, 64<<10
	small.maintenanceInterval = time.Hour
	small.segmentBatchFiles, small.minBaseMergeBytes, small.maxMergedFiles = 2, 32<<10, 8
	small.maxIndexedSegments, small.segmentBatchSpread, small.maxCachedDiffKeys = 4, 0, 300
	small.baseMergeSpread = 0
	small.forwardTier, small.undoTier = tierPolicy{3, 2}, tierPolicy{3, 2}
	small.catalogBatchFiles, small.minCodedBytes = 4, 1<<10
	small.maxDeletedKeys, small.minNodeFileBytes = 2, 4<<10
	return small
}()

// modelRoot is a published root and the contents that it must have.
type modelRoot struct {
	wire.Root
	clockMs  uint64
	contents map[string]string
	// changedKeys holds the keys that have a version in the root.
	changedKeys []string
}

// harness drives a Store and a brute-force model of it.
type harness struct {
	t           testing.TB
	random      *rand.Rand
	config      Config
	policy      policy
	environment *Environment
	store       *Store

	keyCount     int
	contents     map[string]string
	changedKeys  []string // since the last publish
	roots        []modelRoot
	durableCount int // the roots that the last successful flush covers
	horizonMs    uint64
	holds        []Hold
	// areMergesPaused keeps the store without runs, as in format 1.
	areMergesPaused bool
	// valueFormat, unless empty, formats four random numbers as most values.
	valueFormat string
}

func newHarness(t testing.TB, seed uint64, config Config, limits policy) *harness {
	h := &harness{t: t, random: rand.New(rand.NewPCG(seed, 1)), config: config, policy: limits, keyCount: 600, contents: map[string]string{}}
	h.roots, h.durableCount = []modelRoot{{Root: wire.Root{Hash: tree.EmptyRoot()}}}, 1
	t.Cleanup(func() { require.NoError(t, h.environment.Close()) })
	require.Nil(t, h.open())
	return h
}

func (h *harness) open() (state []byte) {
	h.environment = newEnvironment(h.config, h.policy)
	var err error
	h.store, state, err = h.environment.Open(testDirectory)
	require.NoError(h.t, err)
	h.pauseMerges(h.areMergesPaused)
	return state
}

func (h *harness) pauseMerges(isPaused bool) {
	h.areMergesPaused = isPaused
	var retryAt int64
	if isPaused {
		retryAt = math.MaxInt64
	}
	for kind := 1; kind < int(mergeKindCount); kind++ {
		h.store.maintenance.damageRetryAt[kind].Store(retryAt)
	}
}

// copyFiles copies the last durable flush of store to testDirectory of target, and returns its state.
func copyFiles(store *Store, target vfs.FS) (state []byte, err error) {
	frozen, receiver := store.Freeze(), NewEnvironment(Config{FS: target})
	defer frozen.Close()
	defer receiver.Close()
	err = fsync.CreateDirectory(target, testDirectory)
	for _, file := range frozen.ListFiles() {
		err = errors.Join(err, receiver.ImportFile(testDirectory, file.Bytes, func(output io.Writer) error { return frozen.CopyFile(output, file) }))
	}
	if err := errors.Join(err, fsync.SyncDirectory(target, testDirectory)); err != nil {
		return nil, err
	}
	_, state, err = frozen.ReadDurableState()
	return state, err
}

// restart continues on filesystem, which must be at a flush no older than the last successful one.
func (h *harness) restart(filesystem vfs.FS) {
	require.NoError(h.t, h.environment.Close())
	require.Zero(h.t, h.environment.Stats().MemoryBytes)
	require.Zero(h.t, h.environment.Stats().OpenFileCount)
	h.config.FS = filesystem
	rootCount := 1
	if state := h.open(); state != nil {
		_, err := fmt.Sscan(string(state), &rootCount)
		require.NoError(h.t, err)
	}
	require.GreaterOrEqual(h.t, rootCount, h.durableCount)
	h.roots, h.durableCount = h.roots[:rootCount], rootCount
	h.contents, h.changedKeys = map[string]string{}, nil
	maps.Copy(h.contents, h.getLatest().contents)
	require.Equal(h.t, h.getLatest().Root, h.store.GetCurrentRoot())
	h.store.SetHolds(h.holds)
	h.store.SetHorizon(h.horizonMs)
}

func (h *harness) getLatest() modelRoot { return h.roots[len(h.roots)-1] }

func (h *harness) drawKey() string {
	index := h.random.IntN(1 + h.random.IntN(h.keyCount))
	return fmt.Sprintf("%s/%d", []string{"parcel", "container", "{depot}", "\xff\xff"}[index%4], index/4)
}

// drawValue often repeats a value, so keys revert and writes change nothing.
func (h *harness) drawValue() string {
	switch choice := h.random.IntN(100); {
	case h.valueFormat != "" && choice >= 10 && choice < 99:
		return fmt.Sprintf(h.valueFormat, h.random.Uint64(), h.random.Uint64(), h.random.Uint32(), h.random.Uint64()>>choice)
	case h.valueFormat != "" && choice == 99:
		return strings.Repeat(h.valueFormat, h.random.IntN(100))
	case choice < 40:
		return []string{"", "in transit", "in customs"}[choice%3]
	case choice < 99:
		return fmt.Sprint(h.random.Uint64(), strings.Repeat("x", h.random.IntN(200)))
	}
	value := make([]byte, h.random.IntN(20_000))
	for index := range value {
		value[index] = byte(h.random.Uint32())
	}
	return string(value)
}

func (h *harness) put(key, value string) {
	previous, existed := h.contents[key]
	changed, err := h.store.Put([]byte(key), []byte(value), 0)
	require.NoError(h.t, err)
	require.Equal(h.t, !existed || previous != value, changed)
	h.contents[key] = value
	h.recordChange(key, changed)
}

func (h *harness) delete(key string) {
	_, existed := h.contents[key]
	changed, err := h.store.Delete([]byte(key), 0)
	require.NoError(h.t, err)
	require.Equal(h.t, existed, changed)
	delete(h.contents, key)
	h.recordChange(key, changed)
}

func (h *harness) takeChangedKeys() []string {
	keys := slices.Compact(slices.Sorted(slices.Values(h.changedKeys)))
	h.changedKeys = nil
	return keys
}

func (h *harness) recordChange(key string, isChanged bool) {
	if isChanged {
		h.changedKeys = append(h.changedKeys, key)
	}
}

func (h *harness) writeRandomKeys(count int) {
	for range count {
		if h.random.IntN(6) == 0 {
			h.delete(h.drawKey())
		} else {
			h.put(h.drawKey(), h.drawValue())
		}
	}
}

// publish advances the clock by 10 ms.
func (h *harness) publish() modelRoot {
	latest := h.getLatest()
	position := wire.Position{Epoch: latest.Epoch + uint64(h.random.IntN(20)/19), Generation: latest.Generation + 1 + uint64(h.random.IntN(3))}
	clockMs := max(latest.clockMs, h.horizonMs) + 10
	root, _, err := h.store.Publish(position, clockMs)
	require.NoError(h.t, err)
	require.Equal(h.t, position, root.Position)
	h.roots = append(h.roots, modelRoot{root, clockMs, maps.Clone(h.contents), h.takeChangedKeys()})
	return h.getLatest()
}

func (h *harness) startFlush() <-chan error {
	done := make(chan error, 1)
	h.store.Flush(fmt.Append(nil, len(h.roots)), func(err error) { done <- err })
	return done
}

func (h *harness) flush() {
	require.NoError(h.t, <-h.startFlush())
	h.durableCount = len(h.roots)
}

// writeSegments flushes segmentCount segments of five roots.
func (h *harness) writeSegments(segmentCount int) {
	for range segmentCount {
		for range 5 {
			h.writeRandomKeys(30)
			h.publish()
		}
		h.flush()
	}
}

// expireBefore makes the root with the given index the oldest retained one, at most.
func (h *harness) expireBefore(index int) {
	h.horizonMs = max(h.horizonMs, h.roots[index].clockMs+1)
	h.store.SetHorizon(h.horizonMs)
}

func (h *harness) isRetained(index int) bool {
	return index == len(h.roots)-1 || h.roots[index+1].clockMs >= h.horizonMs ||
		holdList(h.holds).containsRoot(h.roots[index].Generation, h.roots[index+1].clockMs)
}

// holdRoots adds a hold for the roots from firstIndex to lastIndex, which must be retained.
func (h *harness) holdRoots(firstIndex, lastIndex int) {
	h.holds = append(h.holds, Hold{FromGeneration: h.roots[firstIndex].Generation, ToGeneration: h.roots[lastIndex].Generation})
	h.store.SetHolds(h.holds)
}

func releaseMemtables(store *Store) {
	store.updateView(func(next *view) { next.dropMemtables(next.getDurableNumber()) })
}

type testChange struct {
	kind                 wire.ChangeKind
	key, value, oldValue string
}

func computeDiff(from, to map[string]string, request DiffRequest) (changes []testChange) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(from)), maps.Keys(to))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		oldValue, existed := from[key]
		value, exists := to[key]
		matches := slices.ContainsFunc(request.Prefixes, func(prefix []byte) bool { return strings.HasPrefix(key, string(prefix)) })
		if existed == exists && oldValue == value || len(request.Prefixes) > 0 && !matches || len(request.EndKey) > 0 && key > string(request.EndKey) {
			continue
		}
		expected := testChange{kind: wire.ChangeUpdate, key: key}
		if !existed {
			expected.kind = wire.ChangeAdd
		} else if !exists {
			expected.kind = wire.ChangeDelete
		}
		if !request.KeysOnly {
			expected.value = value
			if request.OldValues {
				expected.oldValue = oldValue
			}
		}
		changes = append(changes, expected)
	}
	return changes
}

func decodeChanges(changes []testChange, packed []byte) []testChange {
	reader := wire.NewChangeReader(packed)
	for next := (wire.Change{}); reader.Next(&next); {
		changes = append(changes, testChange{next.Kind, string(next.Key), string(next.Value), string(next.OldValue)})
	}
	return changes
}

// readDiff reads all pages, and returns the changes so far if one fails. afterPage may be nil.
func readDiff(store *Store, request DiffRequest, afterPage func(DiffPage)) (changes []testChange, err error) {
	for {
		page, err := store.ReadDiffPage(request)
		if err != nil {
			return changes, err
		}
		previousCount := len(changes)
		changes = decodeChanges(changes, page.Changes)
		switch count := len(changes) - previousCount; {
		case count != page.ChangeCount:
			return nil, fmt.Errorf("expected %d changes, actual %d", page.ChangeCount, count)
		case request.MaxChanges > 0 && count > request.MaxChanges, request.MaxBytes > 0 && count > 1 && len(page.Changes) > request.MaxBytes:
			return nil, fmt.Errorf("page of %d changes and %d bytes exceeds its limits", count, len(page.Changes))
		case !bytes.Equal(page.LastKey, request.AfterKey) && !keyspace.MatchesKey(request.Prefixes, page.LastKey):
			return nil, fmt.Errorf("expected a last key with one of the prefixes %q, actual %q", request.Prefixes, page.LastKey)
		case !page.Done && bytes.Compare(page.LastKey, request.AfterKey) <= 0:
			return nil, fmt.Errorf("expected a last key after %q, actual %q", request.AfterKey, page.LastKey)
		}
		if afterPage != nil {
			afterPage(page)
		}
		if page.Done {
			return changes, nil
		}
		request.AfterKey = page.LastKey
	}
}

func drawRequest(random *rand.Rand) DiffRequest {
	request := DiffRequest{KeysOnly: random.IntN(5) == 0, OldValues: random.IntN(2) == 0}
	request.MaxBytes, request.MaxChanges = []int{0, 0, 700, 5000}[random.IntN(4)], []int{0, 0, 0, 3, 50}[random.IntN(5)]
	if random.IntN(4) == 0 {
		request.EndKey = []byte([]string{"container/12", "parcel/", "parcel/3", "{depot}/40"}[random.IntN(4)])
	}
	if random.IntN(2) == 0 {
		for _, prefix := range []string{"absent", "container/1", "container/20", "parcel/", "{depot}/3", "{depot}/4", "\xff"} {
			if random.IntN(3) == 0 {
				request.Prefixes = append(request.Prefixes, []byte(prefix))
			}
		}
	}
	return request
}

// checkDiff compares a diff between two root indexes with the model. A negative fromIndex selects a snapshot.
func (h *harness) checkDiff(fromIndex, toIndex int, request DiffRequest) {
	var from modelRoot
	request.To = h.roots[toIndex].Root
	if fromIndex >= 0 {
		from = h.roots[fromIndex]
		request.From = &from.Root
	}
	request.MayBeSplit = (fromIndex+toIndex/2)%2 == 0
	actual, err := readDiff(h.store, request, func(page DiffPage) {
		if fromIndex >= 0 && fromIndex < len(h.roots)-1 && page.FromSupersededClockMs != h.roots[fromIndex+1].clockMs {
			h.t.Fatalf("root %d: expected clock %d, actual %d", fromIndex, h.roots[fromIndex+1].clockMs, page.FromSupersededClockMs)
		}
	})
	if !h.isRetained(toIndex) || fromIndex >= 0 && !h.isRetained(fromIndex) {
		require.ErrorIs(h.t, err, ErrRootNotRetained)
		return
	}
	require.NoError(h.t, err, "diff from root %d to root %d", fromIndex, toIndex)
	if expected := computeDiff(from.contents, h.roots[toIndex].contents, request); !slices.Equal(expected, actual) {
		require.Equal(h.t, expected, actual, "diff from root %d to root %d", fromIndex, toIndex)
	}
	if fromIndex >= 0 && (fromIndex+toIndex)%16 == 0 {
		h.checkRevertedKeys(fromIndex, toIndex, request)
	}
	if fromIndex >= 0 && (fromIndex+toIndex)%4 == 1 {
		h.checkScan(fromIndex, toIndex, request)
	}
}

// checkRetainedRoots diffs every root against the current one, and recomputes some from a snapshot.
func (h *harness) checkRetainedRoots() {
	for index, root := range h.roots {
		h.checkDiff(index, len(h.roots)-1, DiffRequest{OldValues: true})
		if h.isRetained(index) && (index%4 == 0 || index == len(h.roots)-1) {
			snapshot, err := readDiff(h.store, DiffRequest{To: root.Root}, nil)
			require.NoError(h.t, err)
			var builder tree.Builder
			for _, entry := range snapshot {
				require.NoError(h.t, builder.Add([]byte(entry.key), tree.HashValue([]byte(entry.value))))
			}
			require.Equal(h.t, root.Hash, builder.Finish())
		}
	}
}
