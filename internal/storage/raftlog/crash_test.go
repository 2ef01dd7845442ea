package raftlog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// TestCrashSchedules stops the log at a random filesystem operation, also during
// recovery. It then simulates a process kill (unsynced data stays readable), a
// power loss (a random subset of it survives), or a reboot (the marker is lost too).
func TestCrashSchedules(t *testing.T) {
	var total Stats
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runCrashSchedule(t, seed, &total) })
	}
	require.Positive(t, total.RecycledFiles)
	require.Positive(t, total.RewrittenBytes)
	require.Positive(t, total.DiskReadCount)
}

func runCrashSchedule(t *testing.T, seed uint64, total *Stats) {
	random := rand.New(rand.NewPCG(seed, 0))
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	// candidates[0] is the last acknowledged state; the others follow it.
	candidates := []model{{}}
	markerValid := false

	for range 30 {
		remainingOperations := random.IntN(1 << random.IntN(11))
		injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				remainingOperations--
				if remainingOperations < 0 {
					return errorfs.ErrInjected
				}
			}
			return nil
		})
		log, err := Open(newTestConfig(errorfs.Wrap(fs, injector), errorfs.Wrap(markerFS, injector)))
		if err != nil {
			require.ErrorIs(t, err, errorfs.ErrInjected)
		} else {
			actual := readModel(t, log)
			require.True(t, slices.ContainsFunc(candidates, actual.isEqual), "the recovered state is not an unacknowledged successor of the acknowledged one")
			candidates = []model{actual}
			if markerValid {
				require.Equal(t, Current, log.GetDiskState())
			}
			for err = log.EnableMarker(); err == nil; err = log.Sync() {
				for range 1 + random.IntN(3) {
					batch, next := candidates[len(candidates)-1].generateBatch(random)
					candidates = append(candidates, next)
					log.Append(batch, func(err error) {
						if err == nil {
							candidates, markerValid = candidates[1:], true
						}
					})
				}
				if random.IntN(20) == 0 {
					require.True(t, readModel(t, log).isEqual(candidates[len(candidates)-1]))
				}
			}
			require.ErrorIs(t, err, errorfs.ErrInjected)
			stats := log.Stats()
			total.RecycledFiles += stats.RecycledFiles
			total.RewrittenBytes += stats.RewrittenBytes
			total.DiskReadCount += stats.DiskReadCount
			require.Error(t, log.Close())
		}

		if failure := random.IntN(4); failure > 0 {
			// CrashClone draws in map order, so it must not share the schedule's generator.
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})
			if failure == 1 {
				markerFS, markerValid = vfs.NewMem(), false
			}
		}
	}
}

// injectWhen fails the matching operations with cause while enabled is true.
func injectWhen(enabled *atomic.Bool, cause error, matches func(errorfs.Op) bool) errorfs.Injector {
	return errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if enabled.Load() && matches(operation) {
			return cause
		}
		return nil
	})
}

func isSync(operation errorfs.Op) bool  { return operation.Kind == errorfs.OpFileSyncData }
func isWrite(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileWriteAt }

func TestScenarioFailedFsync(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	var failing atomic.Bool
	config := newTestConfig(errorfs.Wrap(fs, injectWhen(&failing, syscall.EIO, isSync)), markerFS)
	config.ManualSync = false
	log := openLog(t, config)
	acknowledged := writeRandomBatches(t, log, model{}, 1, 2)

	failing.Store(true)
	results := make(chan error)
	for range 3 {
		var batch Batch
		batch.SetNodeMetadata([]byte("unacknowledged"))
		log.Append(&batch, func(err error) { results <- err })
		require.ErrorIs(t, <-results, syscall.EIO)
		failing.Store(false)
	}
	require.ErrorIs(t, log.Close(), syscall.EIO)

	log = openLog(t, newTestConfig(cloneSyncedData(fs), markerFS))
	require.Equal(t, Current, log.GetDiskState())
	require.True(t, readModel(t, log).isEqual(acknowledged))
}

// After a failed fsync on Linux, the data is readable but a second fsync does not
// write it. MemFS does not model that, so the test checks the operations.
func TestRecoveryRewritesLastFrameBeforeMarker(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var failing atomic.Bool
	log := openLog(t, newTestConfig(errorfs.Wrap(fs, injectWhen(&failing, syscall.EIO, isSync)), fs))
	writeEntries(t, log, 1, 1)
	failing.Store(true)
	var batch Batch
	batch.SetNodeMetadata([]byte("unsynced"))
	require.Error(t, log.Write(&batch))
	require.Error(t, log.Close())

	var operations []string
	recordingFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isWrite(operation) || isSync(operation) {
			operations = append(operations, fmt.Sprint(fs.PathBase(operation.Path), " sync=", isSync(operation)))
		}
		return nil
	}))
	require.Equal(t, "unsynced", string(openLog(t, newTestConfig(recordingFS, recordingFS)).GetNodeMetadata()))
	durableWrite := []string{"0000000000000001.log sync=false", "0000000000000001.log sync=true"}
	// The first write is the last frame; the second erases what follows it.
	require.Equal(t, slices.Concat(durableWrite, durableWrite, []string{"marker sync=false"}), operations)
}

func TestScenarioDiskFull(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	var creationFails, writesFail atomic.Bool
	isCreation := func(operation errorfs.Op) bool {
		return isWrite(operation) && strings.HasSuffix(operation.Path, "2"+freeSuffix)
	}
	config := newTestConfig(errorfs.Wrap(errorfs.Wrap(fs, injectWhen(&creationFails, syscall.ENOSPC, isCreation)), injectWhen(&writesFail, syscall.ENOSPC, isWrite)), markerFS)
	log := openLog(t, config)

	creationFails.Store(true)
	expected := writeRandomBatches(t, log, model{}, 1, 100)
	require.Equal(t, 1, log.Stats().FileCount)
	creationFails.Store(false)
	expected = writeRandomBatches(t, log, expected, 2, 20)
	require.Greater(t, log.Stats().FileCount, 1)

	writesFail.Store(true)
	batch, _ := expected.generateBatch(rand.New(rand.NewPCG(3, 0)))
	require.ErrorIs(t, log.Write(batch), syscall.ENOSPC)
	require.ErrorIs(t, log.Close(), syscall.ENOSPC)
	_, err := Open(config)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NotErrorIs(t, err, ErrDamaged)

	writesFail.Store(false)
	log = openLog(t, config)
	require.Equal(t, Current, log.GetDiskState())
	require.True(t, readModel(t, log).isEqual(expected))
	writeRandomBatches(t, log, expected, 4, 20)
}

func TestMarkerFailureStopsAcknowledgements(t *testing.T) {
	var failing atomic.Bool
	log := openLog(t, newTestConfig(vfs.NewMem(), errorfs.Wrap(vfs.NewMem(), injectWhen(&failing, syscall.ENOSPC, isWrite))))
	failing.Store(true)
	var batch Batch
	batch.Remove(1)
	require.ErrorContains(t, log.Write(&batch), "write sync marker")
}

func TestInterruptedDirectoryCreationIsCompletedDurably(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	require.NoError(t, fs.MkdirAll(fs.PathDir(testDirectory), 0o700))
	writeEntries(t, openLog(t, newTestConfig(fs, markerFS)), 1, 1)
	requireDiskState(t, Current, cloneSyncedData(fs), markerFS, nil)
}

// Two frames at one offset begin with the same salt and sequence number. If those
// bytes end a disk block, a torn write of the second could complete the first.
func TestDiscardedFrameIsNeverRecoveredLater(t *testing.T) {
	fs := vfs.NewMem()
	var offset int64
	requireDiskState(t, Empty, fs, vfs.NewMem(), func(log *Log) {
		writeEntries(t, log, 1, 2)
		offset = log.lastFrame.offset
		_ = log.recordFailure(errorfs.ErrInjected)
		require.Error(t, log.Close())
	})
	sharedBytes := getFileData(t, fs, listLogFiles(t, fs)[0])[offset:][:16]
	original := slices.Clone(sharedBytes)
	requireOneEntry := func(log *Log) { require.Len(t, readModel(t, log).groups[1].entries, 1) }

	clear(sharedBytes)
	requireDiskState(t, PossiblyOld, fs, vfs.NewMem(), requireOneEntry)
	copy(sharedBytes, original)
	requireDiskState(t, PossiblyOld, fs, vfs.NewMem(), requireOneEntry)
}
