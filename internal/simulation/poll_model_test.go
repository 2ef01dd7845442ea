//go:build simulation

package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// unreliablePoller changes nodes, loses responses and delays requests.
type unreliablePoller struct {
	poller
	// One in nodeChangeDivisor polls draws nodeIndex anew.
	nodeIndex, nodeChangeDivisor int
	// background runs the delayed requests.
	background *sync.WaitGroup
}

// pollUnreliably returns the response if it was applied, or nil.
func (p *unreliablePoller) pollUnreliably() *rootdiffv1.PollResponse {
	time.Sleep([]time.Duration{0, 0, 0, 30 * time.Millisecond, 200 * time.Millisecond, 700 * time.Millisecond}[rand.IntN(6)])
	if rand.IntN(p.nodeChangeDivisor) == 0 {
		p.nodeIndex = rand.IntN(len(p.cluster.stores))
	}
	request := p.buildRequest([]time.Duration{0, 0, 50 * time.Millisecond, 500 * time.Millisecond}[rand.IntN(4)])
	if p.continuation != "" && rand.IntN(2) == 0 {
		request.Continuation, request.Follow.Cursors = p.continuation, nil
	}
	if nodeIndex := p.nodeIndex; rand.IntN(20) == 0 {
		p.background.Go(func() {
			time.Sleep(rand.N(time.Second))
			_, _ = p.sendRequest(nodeIndex, request) // The consumer has abandoned it.
		})
		return nil
	}
	response, err := p.sendRequest(p.nodeIndex, request)
	if err != nil {
		expectedCodes := []apierror.Code{apierror.Unavailable, apierror.Overloaded, apierror.NotFound, apierror.ConditionFailed}
		assert.Contains(p.cluster.t, expectedCodes, apierror.Convert(err).Code, "%v", err)
		p.continuation = ""
	}
	if err != nil || rand.IntN(8) == 0 || !p.applyResponse(response) {
		return nil
	}
	return response
}

// Each round ends without writes and faults. Every caught_up must then be right, while the polls stay unreliable.
func TestPolledCopiesEqualTheWrites(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		var pollers []*unreliablePoller
		var background sync.WaitGroup
		defer background.Wait()
		for _, follow := range []*rootdiffv1.FollowRequest{{}, {Group: "own"}, {Group: "exclusive", StoreCursors: true}, {Group: "fenced", FencedSink: true},
			{Group: "exclusive-pair", StoreCursors: true}, {Group: "own-pair"}, {Group: "fenced-pair", FencedSink: true}} {
			copied := cluster.newCopy()
			for index := range 1 + strings.Count(follow.Group, "pair") {
				if follow = proto.CloneOf(follow); follow.Group != "" {
					follow.Member = fmt.Sprint(index)
				}
				pollers = append(pollers, &unreliablePoller{poller: poller{polledCopy: copied, cluster: cluster, follow: follow}, background: &background})
			}
		}
		for round := range 12 {
			ctx, stop := context.WithCancel(t.Context())
			var workers sync.WaitGroup
			for _, p := range pollers {
				p.nodeChangeDivisor = 2 << rand.IntN(3)
				workers.Go(func() {
					for ctx.Err() == nil {
						p.pollUnreliably()
					}
				})
			}
			workers.Go(func() {
				// Keys often return to an earlier value, which hides a reordered batch from every later diff.
				values := []string{"", "a", "b", "a", "b", strings.Repeat("c", 40_000)}
				for wait.Sleep(ctx, rand.N([]time.Duration{40, 300, 600}[round%3]*time.Millisecond)) {
					cluster.writeValue(fmt.Sprint("key", rand.IntN(80)), values[rand.IntN(len(values))])
				}
			})
			workers.Go(func() {
				for wait.Sleep(ctx, rand.N(3*time.Second)) {
					cluster.evictSessions(rand.IntN(len(cluster.stores)))
				}
			})
			if round%4 == 3 {
				cluster.InjectFaults(time.Second, "kill", "pause", "partition")
			}
			time.Sleep(rand.N(12 * time.Second))
			stop()
			workers.Wait()
			time.Sleep(2 * time.Second)
			var pendingCount atomic.Int64
			pendingCount.Store(int64(len(pollers)))
			for _, p := range pollers {
				workers.Go(func() {
					p.requireCaughtUp(round)
					// The other member may wait for this one's shards.
					for pendingCount.Add(-1); pendingCount.Load() > 0; {
						p.pollUnreliably()
					}
				})
			}
			workers.Wait()
			require.False(t, t.Failed())
		}
	})
}

// requireCaughtUp polls until a response has caught_up and the whole copy is right.
func (p *unreliablePoller) requireCaughtUp(round int) {
	t, name := p.cluster.t, fmt.Sprintf("round %d, group %q, member %q", round, p.follow.Group, p.follow.Member)
	for deadline := time.Now().Add(50 * time.Second); assert.True(t, time.Now().Before(deadline), "%s: no caught_up with a right copy", name); {
		response := p.pollUnreliably()
		if !response.GetCaughtUp() {
			continue
		}
		shards := p.cluster.listShards()
		if strings.Contains(p.follow.Group, "pair") {
			shards = cmp.Or(response.Assignment, new(rootdiffv1.Assignment)).Shards
		}
		if !assert.Empty(t, p.listWrongShards(shards), "%s: caught_up with wrong shards", name) || len(p.listWrongShards(p.cluster.listShards())) == 0 {
			return
		}
	}
}
