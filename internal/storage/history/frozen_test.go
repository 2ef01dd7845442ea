package history

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// computeVersions returns the versions of the roots after the first.
func computeVersions(roots []modelRoot) (versions []Version) {
	for _, root := range roots[1:] {
		for _, key := range root.changedKeys {
			value, exists := root.contents[key]
			versions = append(versions, Version{VersionID: VersionID{[]byte(key), root.Generation}, Value: []byte(value), IsDelete: !exists})
		}
	}
	slices.SortFunc(versions, func(a, b Version) int { return a.Compare(b.VersionID) })
	return versions
}

// scanVersions resumes the scan after every pageSize versions.
func scanVersions(frozen *Frozen, from, to wire.Root, pageSize int) (versions []Version, err error) {
	for after, count := (VersionID{}), pageSize; count == pageSize && err == nil; {
		count = 0
		err = frozen.ScanVersions(from, to, after, func(next *Version) bool {
			after, count = VersionID{bytes.Clone(next.Key), next.Generation}, count+1
			versions = append(versions, Version{after, append([]byte{}, next.Value...), next.IsDelete, next.Depth})
			return count < pageSize
		})
	}
	return versions, err
}

func TestFrozenMatchesModelAcrossExpiry(t *testing.T) {
	for seed := range uint64(6) {
		h := newHarness(t, seed, Config{FS: vfs.NewMem()}, smallPolicy)
		h.keyCount = 150
		h.writeSegments(20)
		h.expireBefore(50)
		h.requireCompaction()
		h.writeRandomKeys(30)
		h.publish()
		h.expireBefore(60)
		frozen, roots, durableCount := h.store.Freeze(), slices.Clone(h.roots), h.durableCount

		listed, err := frozen.ListRoots(wire.Position{}, math.MaxInt)
		require.NoError(t, err)
		firstIndex := len(roots) - len(listed)
		require.LessOrEqual(t, firstIndex, 60)
		for offset, record := range listed {
			expected := RootRecord{Root: roots[firstIndex+offset].Root, IsExpired: !h.isRetained(firstIndex + offset)}
			if offset < len(listed)-1 {
				expected.SupersededMs = roots[firstIndex+offset+1].clockMs
			}
			require.Equal(t, expected, record)
		}
		part, err := frozen.ListRoots(listed[7].Position, 12)
		require.NoError(t, err)
		require.Equal(t, listed[7:19], part)

		h.writeSegments(10)
		h.expireBefore(len(h.roots) - 1)
		h.requireCompaction()
		durableRoot, state, err := frozen.ReadDurableState()
		require.NoError(t, err)
		require.Equal(t, roots[durableCount-1].Root, durableRoot)
		require.Equal(t, fmt.Sprint(durableCount), string(state))
		for range 12 {
			from := firstIndex + h.random.IntN(len(listed))
			to := min(from+h.random.IntN(len(listed)), len(roots)-1)
			actual, err := scanVersions(frozen, roots[from].Root, roots[to].Root, 1+h.random.IntN(200))
			require.NoError(t, err)
			require.Equal(t, computeVersions(roots[from:to+1]), actual, "seed %d, roots %d to %d", seed, from, to)
			page, err := frozen.ReadDiffPage(DiffRequest{To: roots[from].Root, MaxBytes: 1 << 30})
			require.NoError(t, err)
			require.Equal(t, len(roots[from].contents), page.ChangeCount)
		}
		frozen.Close()
		require.NoError(t, h.store.GetDamage())
	}
}

func TestFrozenFilesAreACopyOfTheStore(t *testing.T) {
	memory, copied := vfs.NewMem(), vfs.NewMem()
	h := newHarness(t, 1, Config{FS: memory}, smallPolicy)
	h.writeSegments(12)
	require.NoError(t, h.store.Close())
	frozen, err := h.environment.OpenFrozen(testDirectory)
	require.NoError(t, err)
	require.NoError(t, copied.MkdirAll(testDirectory, 0o700))
	for _, file := range frozen.ListFiles() {
		output, err := copied.Create(copied.PathJoin(testDirectory, file.Name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, frozen.CopyFile(output, file))
		require.NoError(t, output.Close())
	}
	frozen.Close()
	h.restart(copied)
	h.checkRetainedRoots()
}

func TestScrubFindsDamageWithinItsPeriod(t *testing.T) {
	const period = time.Hour
	for _, kind := range []string{"flipped bit", "unreadable sector", "deleted file"} {
		virtualtime.RunTest(t, func(t *testing.T) {
			memory := vfs.NewMem()
			var hook operationHook
			h := newHarness(t, 1, Config{FS: hook.wrap(memory), ScrubPeriod: period}, smallPolicy)
			h.writeSegments(12)
			require.NoError(t, h.store.compact()) // No later merge replaces the damaged file.
			time.Sleep(period)
			require.NoError(t, h.store.GetDamage())
			require.WithinDuration(t, time.Now(), h.environment.Stats().ScrubbedAsOf, period/2)

			frozen := h.store.Freeze()
			file := frozen.ListFiles()[0]
			frozen.Close()
			switch path := memory.PathJoin(testDirectory, file.Name); kind {
			case "flipped bit":
				data, err := memory.UnsafeGetFileDataBuffer(path)
				require.NoError(t, err)
				// The scrub reads concurrently, so the write takes the file's lock.
				handle, err := memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = handle.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2))
				require.NoError(t, err)
				require.NoError(t, handle.Close())
			case "deleted file":
				require.NoError(t, memory.Remove(path))
			default:
				hook.set(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, file.Name) {
						return syscall.EIO
					}
					return nil
				})
			}
			time.Sleep(period)
			require.ErrorIs(t, h.store.GetDamage(), ErrCorrupt, kind)
			require.EqualValues(t, 1, h.environment.Stats().DamageCount)
			// The store still takes writes.
			for _, key := range slices.Sorted(maps.Keys(h.contents)) {
				h.put(key, "changed")
			}
			h.publish()
		})
	}
}
