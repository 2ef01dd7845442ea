//go:build cluster

package operations

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

// benchmarkMember is a member with its own client.
type benchmarkMember struct {
	groupIndex int
	cancel     context.CancelFunc
	isKilled   atomic.Bool

	mutex sync.Mutex
	// isCaughtUp has the member's shards.
	isCaughtUp                  map[uint32]bool
	assignmentCount, batchCount int
}

// kill ends the member without telling the coordinator.
func (m *benchmarkMember) kill() {
	m.isKilled.Store(true)
	m.cancel()
}

func (m *benchmarkMember) run(ctx context.Context, b *testing.B, endpoints []string) {
	dropWhenKilled := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if m.isKilled.Load() && method == v1.RoutedGroups_RenewMembership_FullMethodName {
			return client.ErrInvalidArgument // It is not retried.
		}
		return invoke(ctx, method, request, response, connection, options...)
	}
	store, err := client.New(client.Config{Endpoints: endpoints, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(dropWhenKilled)}})
	if !assert.NoError(b, err) {
		return
	}
	defer store.Close()
	err = store.Follow(ctx, client.FollowOptions{Group: fmt.Sprint("fleet", m.groupIndex), StoreCursors: true, FencedSink: true, OnError: func(error) {}, OnAssign: func(shards []uint32) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.assignmentCount++
		wasCaughtUp := m.isCaughtUp
		m.isCaughtUp = map[uint32]bool{}
		for _, shard := range shards {
			m.isCaughtUp[shard] = wasCaughtUp[shard]
		}
	}}, func(_ context.Context, batch *client.Batch) error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.batchCount++
		m.isCaughtUp[batch.Shard] = batch.CaughtUp
		return nil
	})
	assert.True(b, m.isKilled.Load(), err)
}

// isSettled reports whether every member has its share of the shards, and has caught up on each.
func isSettled(groups [][]*benchmarkMember, shardCount int) bool {
	for _, members := range groups {
		readShards := map[uint32]bool{}
		for _, m := range members {
			m.mutex.Lock()
			hasShare := m.isCaughtUp != nil && len(m.isCaughtUp) >= shardCount/len(members) && len(m.isCaughtUp) <= (shardCount-1)/len(members)+1
			for shard, isCaughtUp := range m.isCaughtUp {
				hasShare = hasShare && isCaughtUp && !readShards[shard]
				readShards[shard] = true
			}
			m.mutex.Unlock()
			if !hasShare {
				return false
			}
		}
		if len(readShards) < shardCount {
			return false
		}
	}
	return true
}

// BenchmarkGroups measures how long 3,000 members take to settle after all were killed and restarted at once, and
// after one member of each group was killed. It needs 20,000 descriptors, and reports the worst iteration.
func BenchmarkGroups(b *testing.B) {
	const memberCount, shardCount = 3000, 512
	for _, groupCount := range []int{1, 100} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			c := clustertest.Start(b, localcluster.Config{NodeCount: 5, ShardCount: shardCount})
			groups := make([][]*benchmarkMember, groupCount)
			var processes sync.WaitGroup
			restartMembers := func(count int) {
				for _, m := range slices.Concat(groups...) {
					m.kill()
				}
				processes.Wait()
				clear(groups)
				for index := range count {
					ctx, cancel := context.WithCancel(b.Context())
					m := &benchmarkMember{groupIndex: index % groupCount, cancel: cancel}
					groups[m.groupIndex] = append(groups[m.groupIndex], m)
					processes.Go(func() { m.run(ctx, b, c.Endpoints()) })
				}
			}
			defer restartMembers(0)
			measureSettling := func(action func()) float64 {
				startedAt := time.Now()
				action()
				require.Eventually(b, func() bool { return isSettled(groups, shardCount) }, waitTimeout, 20*time.Millisecond)
				return time.Since(startedAt).Seconds()
			}
			measureSettling(func() { restartMembers(memberCount) })
			var rejoinSeconds, takeoverSeconds float64
			var assignmentCount, batchCount int
			for b.Loop() {
				rejoinSeconds = max(rejoinSeconds, measureSettling(func() { restartMembers(memberCount) }))
				for _, m := range slices.Concat(groups...) {
					m.mutex.Lock()
					assignmentCount, batchCount = assignmentCount+m.assignmentCount, batchCount+m.batchCount
					m.mutex.Unlock()
				}
				takeoverSeconds = max(takeoverSeconds, measureSettling(func() {
					for index, members := range groups {
						victimIndex := slices.IndexFunc(members, func(m *benchmarkMember) bool {
							m.mutex.Lock()
							defer m.mutex.Unlock()
							return len(m.isCaughtUp) > 0
						})
						members[victimIndex].kill()
						groups[index] = slices.Delete(members, victimIndex, victimIndex+1)
					}
				}))
			}
			b.ReportMetric(rejoinSeconds, "rejoin-s")
			b.ReportMetric(float64(assignmentCount)/float64(b.N*memberCount), "assignments/member")
			b.ReportMetric(float64(batchCount)/float64(b.N*groupCount*shardCount), "reads/shard")
			b.ReportMetric(takeoverSeconds, "takeover-s")
		})
	}
}
