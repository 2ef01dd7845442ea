package history

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// queueingFS models a disk on which SyncTo waits for a file's queued bytes, and then queues its further ones.
type queueingFS struct {
	vfs.FS
	queuedBytes, maxQueuedBytes atomic.Int64
}

type queueingFile struct {
	vfs.File
	disk                    *queueingFS
	doneOffset, queueOffset int64
}

func (d *queueingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &queueingFile{File: file, disk: d}, err
}

func (f *queueingFile) SyncTo(offset int64) (bool, error) {
	time.Sleep(time.Duration(f.queueOffset - f.doneOffset))
	queuedBytes := f.disk.queuedBytes.Add(offset - f.queueOffset - (f.queueOffset - f.doneOffset))
	for previous := f.disk.maxQueuedBytes.Load(); queuedBytes > previous && !f.disk.maxQueuedBytes.CompareAndSwap(previous, queuedBytes); {
		previous = f.disk.maxQueuedBytes.Load()
	}
	f.doneOffset, f.queueOffset = f.queueOffset, offset
	return false, nil
}

func TestBackgroundFilesQueueABoundedAmountAtTheDisk(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		disk := &queueingFS{FS: vfs.NewMem()}
		environment := newTestEnvironment(t, Config{FS: disk}, defaultPolicy)
		var writers sync.WaitGroup
		for index := range 20 {
			file, err := environment.createWritebackFile(fmt.Sprint(index), RequiredCategory)
			require.NoError(t, err)
			writers.Go(func() {
				_, err := file.Write(make([]byte, 4*writebackBytes+index))
				assert.NoError(t, err)
				assert.NoError(t, file.Close())
			})
		}
		writers.Wait()
		require.EqualValues(t, maxWritebackCount*writebackBytes, disk.maxQueuedBytes.Load())
		require.Zero(t, disk.queuedBytes.Load())
	})
}

func TestFlushesOverlapTheirSyncs(t *testing.T) {
	const storeCount, syncDuration = 200, 100 * time.Millisecond
	virtualtime.RunTest(t, func(t *testing.T) {
		var isSlow atomic.Bool
		environment := newTestEnvironment(t, Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isSlow.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
				time.Sleep(syncDuration)
			}
			return nil
		}))}, defaultPolicy)
		var workloads []*workload
		for index := range storeCount {
			workloads = append(workloads, newWorkload(t, environment, fmt.Sprint("/", index), 10))
			workloads[index].write(10)
		}
		isSlow.Store(true)
		var flushes sync.WaitGroup
		startedAt := time.Now()
		for _, w := range workloads {
			flushes.Go(w.flush)
		}
		flushes.Wait()
		require.GreaterOrEqual(t, time.Since(startedAt), syncDuration)
		require.Less(t, time.Since(startedAt), storeCount*syncDuration/16)
	})
}

// The disk is fast by itself, but serves one request at a time. A sync of the log would wait for all that are queued.
func TestFlushesAndDeletionsQueueFewOperationsAtAFastDisk(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var mutex sync.Mutex
		var queuedCount, maxQueuedCount int
		var isCounting atomic.Bool
		environment := newTestEnvironment(t, Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if kind := operation.Kind; isCounting.Load() && (kind == errorfs.OpFileSync || kind == errorfs.OpFileSyncData || kind == errorfs.OpRemove) {
				mutex.Lock()
				queuedCount++
				maxQueuedCount = max(maxQueuedCount, queuedCount)
				delay := time.Duration(queuedCount*queuedCount) * fastSyncDuration
				mutex.Unlock()
				time.Sleep(delay)
				mutex.Lock()
				queuedCount--
				mutex.Unlock()
			}
			return nil
		}))}, smallPolicy)
		var workloads []*workload
		for index := range 40 {
			workloads = append(workloads, newWorkload(t, environment, fmt.Sprint("/", index), 10))
		}
		workloads[0].flush()
		isCounting.Store(true)
		var writers sync.WaitGroup
		for _, w := range workloads {
			writers.Go(func() {
				for range 6 {
					w.put(0)
					w.publishWithoutFlush()
					w.flush()
				}
				assert.NoError(t, w.store.compact())
			})
		}
		writers.Wait()
		require.Positive(t, environment.Stats().MergeCount)
		require.Equal(t, maxWritebackCount, maxQueuedCount)
	})
}
