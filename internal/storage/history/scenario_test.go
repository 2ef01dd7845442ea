package history

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// operationHook lets a test intercept the operations of a filesystem.
type operationHook struct {
	current atomic.Pointer[errorfs.InjectorFunc]
}

func (o *operationHook) set(hook errorfs.InjectorFunc) { o.current.Store(&hook) }

func (o *operationHook) wrap(filesystem vfs.FS) vfs.FS {
	return errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if hook := o.current.Load(); hook != nil && *hook != nil {
			return (*hook)(op)
		}
		return nil
	}))
}

func (h *harness) requireCompaction() {
	previousCount := h.environment.Stats().CompactionCount
	require.NoError(h.t, h.store.compact())
	require.Greater(h.t, h.environment.Stats().CompactionCount, previousCount)
}

// flipByte inverts one byte of file. A negative offset counts from the end.
func (h *harness) flipByte(filesystem *vfs.MemFS, file *segmentFile, offset int) {
	data, err := filesystem.UnsafeGetFileDataBuffer(file.GetPath())
	require.NoError(h.t, err)
	data[(offset+len(data))%len(data)] ^= 0xff
}

func TestScenarioExpiryDuringDiff(t *testing.T) {
	for _, test := range []struct {
		name                  string
		originExpires, inPage bool
	}{{"retained/between-pages", false, false}, {"retained/within-page", false, true}, {"expired/between-pages", true, false}, {"expired/within-page", true, true}} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, 1, Config{FS: vfs.NewMem(), MaxOpenFiles: 1}, smallPolicy)
			h.writeSegments(40)
			releaseMemtables(h.store)
			const fromIndex = 151
			expire := func() {
				if h.expireBefore(fromIndex); test.originExpires {
					h.expireBefore(len(h.roots) - 2)
				}
				h.requireCompaction()
			}
			request := DiffRequest{From: &h.roots[fromIndex].Root, To: h.getLatest().Root, OldValues: true, MaxChanges: 40}
			expected := computeDiff(h.roots[fromIndex].contents, h.contents, request)

			var actual []testChange
			var err error
			if test.inPage {
				// The page is admitted on the old view, and loses that view's files before it reads them.
				var expireOnce sync.Once
				request.MaxChanges = 0
				err = h.store.read(func(r *reader) error {
					builder := pageBuilder{reader: r, request: request}
					builder.request.MaxBytes, builder.request.MaxChanges = defaultPageBytes, len(expected)
					if _, err := builder.addSources(); err != nil {
						return err
					}
					expireOnce.Do(expire)
					if _, err := builder.selectChanges(); err != nil {
						return err
					}
					changes, _, err := builder.encodeChanges()
					actual = decodeChanges(nil, changes)
					return err
				})
			} else {
				actual, err = readDiff(h.store, request, func(DiffPage) {
					if h.horizonMs == 0 {
						expire()
					}
				})
			}
			if test.originExpires {
				require.ErrorIs(t, err, ErrRootNotRetained)
				expected = expected[:len(actual)]
			} else {
				require.NoError(t, err)
			}
			require.True(t, slices.Equal(expected, actual))
		})
	}
}

// TestScenarioGCRacesWrites compacts continuously while writes recreate earlier contents and readers
// diff. It then restarts from crashes taken in the middle of compactions.
func TestScenarioGCRacesWrites(t *testing.T) {
	var hook operationHook
	memory := vfs.NewCrashableMem()
	h := newHarness(t, 2, Config{FS: hook.wrap(memory), TreeBytes: 8 << 10, MaxOpenFiles: 4}, smallPolicy)
	h.keyCount = 300
	h.writeSegments(2)

	var published atomic.Pointer[[]modelRoot]
	shareRoots := func() { published.Store(new(slices.Clip(h.roots))) }
	shareRoots()
	var stop atomic.Bool
	var group sync.WaitGroup
	store := h.store
	runUntilStopped := func(step func() error) {
		group.Go(func() {
			for !stop.Load() {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	runUntilStopped(store.compact)
	runUntilStopped(func() error {
		if _, err := copyFiles(store, vfs.NewMem()); err != nil {
			return err
		}
		_, _, _, _, err := store.GetWithProof([]byte("parcel/30"))
		return err
	})
	random := rand.New(rand.NewPCG(2, 2))
	runUntilStopped(func() error {
		roots, request := *published.Load(), drawRequest(random)
		from, to := roots[max(0, len(roots)-1-random.IntN(25))], roots[len(roots)-1]
		request.From, request.To = &from.Root, to.Root
		actual, err := readDiff(store, request, nil)
		if err == nil && !slices.Equal(actual, computeDiff(from.contents, to.contents, request)) {
			return fmt.Errorf("wrong diff from %s to %s", from.Root, to.Root)
		}
		if errors.Is(err, ErrRootNotRetained) {
			return nil
		}
		return err
	})
	for range 80 {
		h.revertTo(h.roots[h.random.IntN(len(h.roots))])
		h.writeSegments(1)
		h.checkGet(h.drawKey())
		shareRoots()
		releaseMemtables(store)
		h.expireBefore(max(0, len(h.roots)-20))
	}
	stop.Store(true)
	group.Wait()
	h.checkRetainedRoots()

	h.writeSegments(12)
	h.expireBefore(len(h.roots) - 10)
	var crashes []*vfs.MemFS
	hook.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemove || op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})
	h.requireCompaction()
	hook.set(nil)
	require.Greater(t, len(crashes), 10)
	for _, crashed := range crashes {
		h.restart(crashed)
		h.checkDiff(len(h.roots)-10, len(h.roots)-1, DiffRequest{OldValues: true})
		require.NoError(t, h.store.compact())
		h.checkDiff(-1, len(h.roots)-10, DiffRequest{})
	}
	h.checkRetainedRoots()
}

func TestScenarioUnreadableNode(t *testing.T) {
	memory := vfs.NewMem()
	limits := smallPolicy
	limits.maxIntervalSegments, limits.minNodeFileBytes = 1, math.MaxInt
	h := newHarness(t, 3, Config{FS: memory}, limits)
	h.keyCount = 5000
	h.writeSegments(1)
	fromIndex := len(h.roots) - 1
	// Without values, the second segment consists of nodes, followed by a change index that this diff does not need.
	for index := range 4000 {
		h.put(fmt.Sprintf("sensor/%04d", index), "")
	}
	h.publish()
	h.flush()
	releaseMemtables(h.store)
	file := h.store.view.Load().files[1]
	h.flipByte(memory, file, int(file.fileBytes/4))

	request := DiffRequest{From: &h.roots[fromIndex].Root, To: h.getLatest().Root, MaxChanges: 100}
	expected := computeDiff(h.roots[fromIndex].contents, h.contents, request)
	actual, err := readDiff(h.store, request, nil)
	require.ErrorIs(t, err, ErrCorrupt)
	require.NotEmpty(t, actual)
	require.Equal(t, expected[:len(actual)], actual)
	_, err = copyFiles(h.store, vfs.NewMem())
	require.ErrorIs(t, err, ErrCorrupt)

	h.flipByte(memory, file, int(file.fileBytes/4))
	h.checkDiff(fromIndex, len(h.roots)-1, DiffRequest{MaxChanges: 100})
}

func TestScenarioPruneAfterReplay(t *testing.T) {
	memory := vfs.NewCrashableMem()
	h := newHarness(t, 4, Config{FS: memory}, smallPolicy)
	h.writeSegments(10)
	first := h.getLatest()
	h.writeSegments(10)
	h.revertTo(first)
	h.writeRandomKeys(20)
	h.publish()

	// The crash loses the recurrence of the first root. The replay publishes the same roots again.
	lostRoots := slices.Clone(h.roots[h.durableCount:])
	h.restart(memory.CrashClone(vfs.CrashCloneCfg{}))
	for _, lost := range lostRoots {
		h.setContents(lost.contents)
		root, _, err := h.store.Publish(lost.Position, lost.clockMs)
		require.NoError(t, err)
		require.Equal(t, lost.Root, root)
		lost.changedKeys = h.takeChangedKeys()
		h.roots = append(h.roots, lost)
	}
	recurrenceIndex := len(h.roots) - 2
	h.writeSegments(4)
	h.expireBefore(recurrenceIndex)
	h.requireCompaction()
	h.restart(h.config.FS)

	found, err := h.store.FindRoot(first.Hash, h.getLatest().Position)
	require.NoError(t, err)
	require.Equal(t, h.roots[recurrenceIndex].Root, found)
	_, err = h.store.FindRoot(first.Hash, h.roots[recurrenceIndex-1].Position)
	require.ErrorIs(t, err, ErrRootNotRetained)
	h.checkRetainedRoots()
}

// TestEveryFailedOperationIsReported fails each write operation of a flush and of a compaction in
// startSlot, as a full disk or a failed fsync would.
func TestEveryFailedOperationIsReported(t *testing.T) {
	var hook operationHook
	memory := vfs.NewCrashableMem()
	h := newHarness(t, 5, Config{FS: hook.wrap(memory)}, smallPolicy)
	h.keyCount = 60
	for _, name := range []string{"flush", "compaction"} {
		for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
			h.writeSegments(4)
			if name == "flush" {
				h.writeRandomKeys(20)
				h.publish()
			}
			hasFailed = false
			operationCount := 0
			hook.set(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpRename {
					operationCount++
					if operationCount == failedIndex+1 {
						hasFailed = true
						return syscall.ENOSPC
					}
				}
				return nil
			})
			var err error
			if name == "flush" {
				err = <-h.startFlush()
			} else {
				h.expireBefore(len(h.roots) - 3)
				err = h.store.compact()
			}
			hook.set(nil)
			require.Equal(t, hasFailed, errors.Is(err, syscall.ENOSPC), "%s, operation %d: %v", name, failedIndex, err)
			require.True(t, hasFailed || failedIndex >= 5, "%s has only %d operations", name, failedIndex)
			h.checkDiff(len(h.roots)-3, len(h.roots)-1, DiffRequest{OldValues: true})

			if failedIndex%2 == 0 {
				h.flush()
			}
			memory = memory.CrashClone(vfs.CrashCloneCfg{})
			h.restart(hook.wrap(memory))
			h.checkDiff(-1, len(h.roots)-1, DiffRequest{})
		}
	}
}

// TestDamageIsDetected flips bytes throughout the files, and removes and truncates files.
func TestDamageIsDetected(t *testing.T) {
	memory := vfs.NewCrashableMem()
	h := newHarness(t, 6, Config{FS: memory}, smallPolicy)
	h.writeSegments(5)
	files := h.store.view.Load().files
	check := func(damaged *vfs.MemFS) {
		environment := NewEnvironment(Config{FS: damaged})
		defer environment.Close()
		store, _, err := environment.Open(testDirectory)
		if err == nil {
			request := DiffRequest{From: &h.roots[2].Root, To: h.getLatest().Root, OldValues: true}
			if actual, err := readDiff(store, request, nil); err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
			} else {
				require.True(t, slices.Equal(computeDiff(h.roots[2].contents, h.contents, request), actual))
			}
			_, err = copyFiles(store, vfs.NewMem())
		}
		require.ErrorIs(t, err, ErrCorrupt)
	}
	for index, file := range files {
		for _, offset := range []int{0, h.random.IntN(int(file.fileBytes)), h.random.IntN(int(file.fileBytes)), -180, -100, -24, -12, -1} {
			damaged := memory.CrashClone(vfs.CrashCloneCfg{})
			h.flipByte(damaged, file, offset)
			check(damaged)
		}
		damaged := memory.CrashClone(vfs.CrashCloneCfg{})
		emptied, err := damaged.Create(file.GetPath(), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, emptied.Close())
		check(damaged)
		// Without its last file, a store is an older one. The caller sees that in the state.
		if index < len(files)-1 {
			require.NoError(t, damaged.Remove(file.GetPath()))
			check(damaged)
		}
	}
}

func TestDamageFoundByCompactionIsRecorded(t *testing.T) {
	memory := vfs.NewMem()
	h := newHarness(t, 7, Config{FS: memory}, smallPolicy)
	h.put("only in the first segment", strings.Repeat("live", 10))
	h.publish()
	h.writeSegments(20)
	h.flipByte(memory, h.store.view.Load().files[0], 0)
	h.expireBefore(len(h.roots) - 1)
	require.ErrorIs(t, h.store.compact(), ErrCorrupt)
	require.ErrorIs(t, h.store.GetDamage(), ErrCorrupt)
}

func (h *harness) readFirstFile() []byte {
	frozen := h.store.Freeze()
	defer frozen.Close()
	var data bytes.Buffer
	require.NoError(h.t, frozen.CopyFile(&data, frozen.ListFiles()[0]))
	return data.Bytes()
}

func importFile(environment *Environment, directory string, data []byte, fileBytes int) error {
	return errors.Join(environment.config.FS.MkdirAll(directory, 0o700), environment.ImportFile(directory, int64(fileBytes), func(output io.Writer) error {
		_, err := output.Write(bytes.Clone(data))
		return err
	}))
}

func TestImportRefusesDamagedAndTruncatedFiles(t *testing.T) {
	const directory = "/data/import"
	h := newHarness(t, 8, Config{FS: vfs.NewMem()}, smallPolicy)
	h.writeSegments(3)
	data := h.readFirstFile()
	for _, offset := range []int{0, 4, 8, 12, 20, len(data) / 3, len(data) / 2, len(data) - 9, len(data) - 1} {
		flipped := bytes.Clone(data)
		flipped[offset] ^= 0xff
		for _, bad := range [][]byte{flipped, data[:offset]} {
			require.Error(t, importFile(h.environment, directory, bad, len(data)), "offset %d", offset)
			_, err := h.config.FS.Stat(directory + "/" + h.config.FS.PathBase(h.store.view.Load().files[0].GetPath()))
			require.Error(t, err)
		}
	}
	require.NoError(t, importFile(h.environment, directory, data, len(data)))
	h.checkRetainedRoots()
}
