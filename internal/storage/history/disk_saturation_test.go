package history

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// delayingFS takes writeDuration for each write-back, however many run at once.
type delayingFS struct {
	vfs.FS
	writeDuration atomic.Int64
	// onWrite runs at the end of each write-back.
	onWrite func()

	mutex                       sync.Mutex
	queuedCount, maxQueuedCount int
}

type delayingFile struct {
	vfs.File
	disk *delayingFS
}

func (d *delayingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return &delayingFile{file, d}, err
}

func (d *delayingFS) addQueuedCount(count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.queuedCount += count
	d.maxQueuedCount = max(d.maxQueuedCount, d.queuedCount)
}

func (f *delayingFile) Write(data []byte) (int, error) { return len(data), nil }

func (f *delayingFile) SyncTo(int64) (bool, error) {
	f.disk.addQueuedCount(1)
	defer f.disk.addQueuedCount(-1)
	time.Sleep(time.Duration(f.disk.writeDuration.Load()))
	f.disk.onWrite()
	return true, nil
}

func TestBackgroundWritesYieldASaturatedDisk(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		disk, data := &delayingFS{FS: vfs.NewMem()}, make([]byte, writeSampleCount*writebackBytes)
		environment := newTestEnvironment(t, Config{FS: disk}, defaultPolicy)
		// observeSyncs reports log syncs that overlap no background operation.
		observeSyncs := func(duration time.Duration) {
			for range 4 * writeSampleCount {
				time.Sleep(duration)
				environment.ObserveLogSync(duration)
			}
		}
		setContendedSync := func(duration time.Duration) { disk.onWrite = func() { environment.ObserveLogSync(duration) } }
		observeSyncs(9 * time.Millisecond)
		setContendedSync(24 * time.Millisecond)
		writeFiles := func(category vfs.DiskWriteCategory) {
			var writers sync.WaitGroup
			for index := range 2 * maxWritebackCount {
				file, err := environment.createWritebackFile(fmt.Sprint(index), category)
				require.NoError(t, err)
				writers.Go(func() {
					_, err := file.Write(data)
					assert.NoError(t, err)
					assert.NoError(t, file.Close())
				})
			}
			writers.Wait()
		}
		// measureQueues returns the most concurrent writes of flushes and of merges, once the mean has followed writeDuration.
		measureQueues := func(writeDuration time.Duration) (counts []int) {
			disk.writeDuration.Store(int64(writeDuration))
			writeFiles(RequiredCategory)
			for _, category := range []vfs.DiskWriteCategory{RequiredCategory, MergeCategory, ExpiryCategory} {
				disk.maxQueuedCount = 0
				writeFiles(category)
				counts = append(counts, disk.maxQueuedCount)
			}
			return counts
		}
		require.Equal(t, []int{4, 4, 4}, measureQueues(5*time.Millisecond), "a distant disk is not saturated")
		require.Equal(t, []int{2, 1, 1}, measureQueues(20*time.Millisecond))

		environment.sealedBytes.Add(environment.config.UnflushedBytes)
		require.Equal(t, []int{4, 1, 1}, measureQueues(20*time.Millisecond), "the flushes are behind")
		environment.sealedBytes.Add(-environment.config.UnflushedBytes)

		environment.mergeBacklogBytes.Add(1)
		require.Equal(t, []int{4, 4, 4}, measureQueues(20*time.Millisecond), "the merges are behind")
		environment.mergeBacklogBytes.Add(-1)

		require.Equal(t, []int{4, 4, 4}, measureQueues(5*time.Millisecond), "the disk has recovered")

		disk.onWrite = func() {}
		time.Sleep(logIdleTimeout)
		require.Equal(t, []int{4, 4, 4}, measureQueues(20*time.Millisecond), "the log is idle")

		setContendedSync(9 * time.Millisecond)
		require.Equal(t, []int{4, 4, 4}, measureQueues(20*time.Millisecond), "the log's syncs are as fast as without background writes")

		observeSyncs(24 * time.Millisecond)
		setContendedSync(24 * time.Millisecond)
		require.Equal(t, []int{4, 4, 4}, measureQueues(20*time.Millisecond), "the log's syncs have become slow without background writes too")
	})
}
