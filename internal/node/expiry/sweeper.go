// Package expiry deletes the records whose deadlines have passed, in the shards that a node leads.
//
// It keeps no index and no replicated state. A leader reads the records under each rule's prefix, page by page and each page
// at the current root, and proposes ordinary deletes with the condition that the key still has the value that was read.
package expiry

import (
	"context"
	"iter"
	"maps"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
)

const (
	// The sweep works for one part in coreShareDivisor of the time.
	coreShareDivisor = 20
	// minPacingDelay keeps short steps from waking the goroutine often.
	minPacingDelay = 20 * time.Millisecond
	// The intervals between the rounds of a node that has deletes waiting for their rate, has other rules, or has none.
	deleteInterval = 50 * time.Millisecond
	idleInterval   = 500 * time.Millisecond
	ruleInterval   = time.Second
)

// Config holds the dependencies of a Sweeper. None of the functions but Yield may block.
type Config struct {
	GetPolicy    func() wire.ExpiryPolicy
	ListReplicas func() iter.Seq2[uint32, *shard.Replica]
	// CanWrite is false while a shard refuses writes for lack of space.
	CanWrite func(shard uint32) bool
	// Yield follows a step that took worked, and sleeps while the node is loaded.
	Yield func(ctx context.Context, worked time.Duration)
}

// taskID ends with a leader term and with each change of the rule.
type taskID struct {
	shard       uint32
	term        uint64
	prefix      string
	addedUnixMs int64
}

// Sweeper runs the rules on one goroutine.
type Sweeper struct {
	config Config
	tasks  map[taskID]*task
	pacer  wait.Pacer

	statuses     atomic.Pointer[[]*rootdiffv1.ExpiryStatus]
	expiredCount atomic.Uint64
}

// NewSweeper returns a Sweeper that waits for Run.
func NewSweeper(config Config) *Sweeper {
	s := &Sweeper{config: config, tasks: map[taskID]*task{}}
	s.statuses.Store(new([]*rootdiffv1.ExpiryStatus))
	return s
}

// ListStatuses describes each rule in the shards that this node leads. The caller must not modify the result.
func (s *Sweeper) ListStatuses() []*rootdiffv1.ExpiryStatus { return *s.statuses.Load() }

// GetExpiredCount returns the number of records that this node has deleted as a leader.
func (s *Sweeper) GetExpiredCount() uint64 { return s.expiredCount.Load() }

// Run sweeps until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	for wait.Sleep(ctx, s.runRound(ctx)) {
	}
}

// runRound gives each task one step, and returns the delay until the next round.
func (s *Sweeper) runRound(ctx context.Context) (delay time.Duration) {
	policy, delay := s.config.GetPolicy(), ruleInterval
	var statuses []*rootdiffv1.ExpiryStatus
	for _, t := range s.tasks {
		t.isCurrent = false
	}
	for _, rule := range policy.Rules {
		status := &rootdiffv1.ExpiryStatus{Rule: rule}
		onlyShard, isOneShard := keyspace.LocatePrefix(rule.Prefix, policy.ShardCount)
		rate := float64(rule.Rate)
		if !isOneShard {
			rate /= float64(policy.ShardCount)
		}
		for shardIndex, replica := range s.config.ListReplicas() {
			replicaStatus := replica.GetStatus()
			if !replicaStatus.IsLeader || isOneShard && shardIndex != onlyShard || ctx.Err() != nil {
				continue
			}
			id := taskID{shardIndex, replicaStatus.Term, string(rule.Prefix), rule.AddedUnixMs}
			t := s.tasks[id]
			if t == nil || t.replica != replica {
				t = newTask(s, shardIndex, replica, rule, rate)
				s.tasks[id] = t
			}
			startedAt := time.Now()
			t.isCurrent, delay = true, min(delay, t.runStep(startedAt))
			t.addStatus(status, startedAt)
			s.paceWork(ctx, time.Since(startedAt))
		}
		statuses = append(statuses, status)
	}
	maps.DeleteFunc(s.tasks, func(_ taskID, t *task) bool { return !t.isCurrent })
	s.statuses.Store(&statuses)
	return delay
}

// paceWork counts the time of a step as CPU time, which it cannot be below.
func (s *Sweeper) paceWork(ctx context.Context, worked time.Duration) {
	// A step that waited for a stalled disk used no core meanwhile.
	const maxCountedWork = 250 * time.Millisecond
	cost := min(worked, maxCountedWork) * coreShareDivisor
	if delay := s.pacer.AddCost(time.Now(), cost, worked); delay >= minPacingDelay {
		wait.Sleep(ctx, delay)
		s.config.Yield(ctx, delay/coreShareDivisor)
	}
}
