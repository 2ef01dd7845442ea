package history

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const testCatalogPath = testDirectory + "/" + catalogFileName

// restartAndCountOpenings returns how often the restart opens a segment file. It checks diffs afterwards.
func (h *harness) restartAndCountOpenings(filesystem vfs.FS) int {
	var hook operationHook
	var count atomic.Int32
	hook.set(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, segmentSuffix) {
			count.Add(1)
		}
		return nil
	})
	h.restart(hook.wrap(filesystem))
	hook.set(nil)
	for index := len(h.roots) - 2; index >= 0 && h.isRetained(index); index -= 37 {
		h.checkDiff(index, len(h.roots)-1, DiffRequest{OldValues: true})
	}
	return int(count.Load())
}

func newCatalogHarness(t *testing.T, seed uint64, filesystem vfs.FS, segmentCount int) *harness {
	h := newHarness(t, seed, Config{FS: filesystem}, smallPolicy)
	h.keyCount = 20
	h.writeSegments(segmentCount)
	return h
}

func getCatalogBuffer(t *testing.T, memory *vfs.MemFS) []byte {
	data, err := memory.UnsafeGetFileDataBuffer(testCatalogPath)
	require.NoError(t, err)
	return data
}

func TestRestartOpensOnlyRecentFiles(t *testing.T) {
	memory := vfs.NewMem()
	h := newCatalogHarness(t, 1, memory, 0)
	for range 6 {
		h.writeSegments(50)
		h.expireBefore(len(h.roots) - 5*40)
		h.requireCompaction()
		require.Less(t, h.restartAndCountOpenings(memory), 15)
		require.LessOrEqual(t, len(getCatalogBuffer(t, memory)), 200*catalogRecordBytes)
	}
}

func TestUnusableCatalogIsIgnoredAndReplaced(t *testing.T) {
	const segmentCount = 60
	readOtherCatalog := func(seed uint64, segmentCount int) []byte {
		memory := vfs.NewMem()
		newCatalogHarness(t, seed, memory, segmentCount)
		return getCatalogBuffer(t, memory)
	}
	for name, modify := range map[string]func(data []byte) []byte{
		"empty":            func([]byte) []byte { return nil },
		"zeros":            func(data []byte) []byte { return make([]byte, len(data)) },
		"torn":             func(data []byte) []byte { return data[:len(data)/3+1] },
		"flipped byte":     func(data []byte) []byte { data[10*catalogRecordBytes+30] ^= 1; return data },
		"another store's":  func([]byte) []byte { return readOtherCatalog(2, segmentCount) },
		"newer than files": func([]byte) []byte { return readOtherCatalog(1, segmentCount+10) },
		"spliced": func(data []byte) []byte {
			copy(data, readOtherCatalog(2, segmentCount/3))
			return data
		},
	} {
		t.Run(name, func(t *testing.T) {
			memory := vfs.NewMem()
			h := newCatalogHarness(t, 1, memory, segmentCount)
			require.NoError(t, h.store.writeCatalog(modify(bytes.Clone(getCatalogBuffer(t, memory))), 0))
			require.Greater(t, h.restartAndCountOpenings(memory), segmentCount/2)
			h.writeSegments(1)
			require.Less(t, h.restartAndCountOpenings(memory), 15)
		})
	}
}

func TestCatalogErrorsFailNeitherFlushNorRestart(t *testing.T) {
	var hook operationHook
	filesystem := hook.wrap(vfs.NewMem())
	h := newCatalogHarness(t, 1, filesystem, 20)
	hook.set(func(op errorfs.Op) error {
		if op.Path == testCatalogPath {
			return syscall.EIO
		}
		return nil
	})
	h.writeSegments(20)
	require.Greater(t, h.restartAndCountOpenings(filesystem), 40)
	hook.set(nil)
	h.writeSegments(1)
	require.Less(t, h.restartAndCountOpenings(filesystem), 15)
}

// Two replicas have the same roots in different segments. Their last files are equal, so Open accepts either catalog.
func TestReadRefusesFileThatDiffersFromCatalog(t *testing.T) {
	writeReplica := func(memory *vfs.MemFS, rootCounts ...int) *harness {
		limits := defaultPolicy
		limits.catalogBatchFiles, limits.maintenanceInterval = len(rootCounts), time.Hour
		h := newHarness(t, 1, Config{FS: memory}, limits)
		for _, rootCount := range rootCounts {
			for range rootCount {
				h.writeRandomKeys(1)
				h.publish()
			}
			h.flush()
		}
		return h
	}
	memory, otherMemory := vfs.NewMem(), vfs.NewMem()
	h := writeReplica(memory, 2, 4, 3, 3000, 0)
	writeReplica(otherMemory, 4, 2, 3, 3000, 0)
	require.NoError(t, h.store.writeCatalog(getCatalogBuffer(t, otherMemory), 0))
	h.restart(memory)
	require.Positive(t, h.store.catalogEnd.recordCount)
	_, err := h.store.ReadDiffPage(DiffRequest{From: &h.roots[1].Root, To: h.getLatest().Root})
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestDamagedFooterIsFoundWithoutARead(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		memory := vfs.NewMem()
		h := newCatalogHarness(t, 1, memory, 20)
		file := h.store.view.Load().files[2]
		h.flipByte(memory, file, int(file.fileBytes)-1)
		h.restart(memory)
		time.Sleep(smallPolicy.maintenanceInterval)
		require.ErrorIs(t, h.store.GetDamage(), ErrCorrupt)
	})
}

func TestFooterVerificationSkipsCompactedFiles(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		memory := vfs.NewMem()
		h := newCatalogHarness(t, 1, memory, 20)
		h.restart(memory)
		h.expireBefore(len(h.roots) - 1)
		h.requireCompaction()
		time.Sleep(smallPolicy.maintenanceInterval)
		require.NoError(t, h.store.GetDamage())
		h.writeSegments(1)
	})
}
