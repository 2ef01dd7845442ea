package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// gatedQuota refuses page requests while it is exhausted, and counts them.
type gatedQuota struct {
	strictQuota
	mutex        sync.Mutex
	isExhausted  bool
	refusalCount int
	wake         chan struct{}
}

func (q *gatedQuota) RequestPage(_ bool, _ int, wake chan struct{}) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.wake = wake; q.isExhausted {
		q.refusalCount++
	}
	return !q.isExhausted
}

func (q *gatedQuota) setExhausted(isExhausted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isExhausted = isExhausted
	wait.Notify(q.wake)
}

func (q *gatedQuota) getRefusalCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.refusalCount
}

// valueLog records the values that a Follow delivers, and its last heartbeat.
type valueLog struct {
	mutex       sync.Mutex
	values      []string
	staleShards []uint32
}

func (l *valueLog) recordBatch(_ context.Context, batch *Batch) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, change := range batch.Changes {
		l.values = append(l.values, string(change.Value))
	}
	return nil
}

func (l *valueLog) recordHeartbeat(staleShards []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.staleShards = staleShards
}

func (l *valueLog) requireState(t *testing.T, expectedValues []string, expectedStaleShards []uint32) {
	t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	require.Equal(t, expectedValues, l.values)
	require.Equal(t, expectedStaleShards, l.staleShards)
}

func putSpacedValues(t *testing.T, client *Client, name string, count int) {
	for index := range count {
		putValue(t, client, "key", fmt.Sprint(name, index))
		time.Sleep(200 * time.Millisecond)
	}
}

// startFollowerWithBacklog returns a follower whose only shard has waited for a page for longer than staleLag.
func startFollowerWithBacklog(t *testing.T, client *Client, log *valueLog, options FollowOptions) *gatedQuota {
	quota := new(gatedQuota)
	runInBackground(t, func(ctx context.Context) error {
		return client.Follow(rpc.WithPageQuota(ctx, quota), options, log.recordBatch)
	})
	time.Sleep(time.Second)
	quota.setExhausted(true)
	putSpacedValues(t, client, "early", 10)
	return quota
}

// overload-4
func TestDoorbellsDoNotWakeAFollowerThatWaitsForAPage(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		client, log := fake.newClient(t, Config{}), new(valueLog)
		quota := startFollowerWithBacklog(t, client, log, FollowOptions{})
		refusalCount := quota.getRefusalCount()
		putSpacedValues(t, client, "late", 5)
		require.Equal(t, refusalCount, quota.getRefusalCount())
		quota.setExhausted(false)
		time.Sleep(200 * time.Millisecond)
		log.requireState(t, []string{"late4"}, nil)
		putSpacedValues(t, client, "resumed", 2)
		log.requireState(t, []string{"late4", "resumed0", "resumed1"}, nil)
	})
}

func TestShardWithSuspendedDoorbellsIsStaleUntilItsPage(t *testing.T) {
	runVirtualCluster(t, 1, func(t *testing.T, fake *fakeCluster) {
		client, log := fake.newClient(t, Config{}), new(valueLog)
		quota := startFollowerWithBacklog(t, client, log, FollowOptions{OnHeartbeat: log.recordHeartbeat})
		log.requireState(t, nil, []uint32{0})
		quota.setExhausted(false)
		time.Sleep(500 * time.Millisecond)
		log.requireState(t, []string{"early9"}, nil)
	})
}

// overload-4
func TestFollowedShardFitsItsReservation(t *testing.T) {
	// The allocator has a size class of 512 bytes, and up to that the classes of a cursor are 16 bytes apart.
	const structBytes, sizeClassBytes = 512, 16
	require.LessOrEqual(t, int(unsafe.Sizeof(followedShard{})), structBytes)
	selection, err := newDiffSelection(nil, false, false)
	require.NoError(t, err)
	reader := diffReader{cluster: new(cluster), selection: selection, shard: 511, fromKind: rootExact, from: buildRootAt(1 << 30)}
	cursorBytes := (len(reader.getCursor()) + sizeClassBytes - 1) / sizeClassBytes * sizeClassBytes
	listBytes := int(unsafe.Sizeof(&reader) + unsafe.Sizeof(reader.shard) + unsafe.Sizeof(queuedShard{}))
	require.LessOrEqual(t, structBytes+cursorBytes+listBytes, rpc.FollowedShardBytes)
}
