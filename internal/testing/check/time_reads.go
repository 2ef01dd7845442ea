package check

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// maxTimeError is how far the time of a write may be from its request while the nodes have the checker's clock.
const maxTimeError = 20 * time.Millisecond

// runTimeReader reads the last few seconds, each several times. A refusal leaves no record, since it is right once clocks have jumped.
func (r *run) runTimeReader(ctx context.Context) {
	random := r.newRandom("time reader", 0)
	for wait.Sleep(ctx, r.scaleInterval(drawDuration(random, 0, 200*time.Millisecond))) {
		age := drawDuration(random, 0, min(r.history.Retention, 6*time.Second))
		at := r.startTime.Add(r.getTime() - age).Truncate(time.Second)
		if r.isPaused.Load() {
			continue
		}
		read := TimeRead{Shard: uint32(random.IntN(len(r.shards))), At: at.Sub(r.startTime), Call: r.getTime()}
		read.Key = r.formatPipelinedKey(read.Shard, "chain", 0)
		store := r.clients[random.IntN(clientCount)]
		attemptContext, cancel := context.WithTimeout(ctx, readTimeout)
		roots, err := store.ListShardsAt(attemptContext, at, read.Shard)
		var record client.Record
		if err == nil {
			record, err = store.GetAt(attemptContext, []byte(read.Key), at)
		}
		cancel()
		if err == nil {
			read.Value = hashValue(record.Value)
		} else if !errors.Is(err, client.ErrNotFound) {
			continue
		}
		read.Root, read.Return = convertRoot(roots[0].Position, roots[0].Root), r.getTime()
		r.record(func(h *History) { h.TimeReads = append(h.TimeReads, read) })
	}
}

// recordClockJump precedes the jump.
func (c *faultyCluster) recordClockJump(index int) {
	c.run.record(func(h *History) {
		if h.ClockJumpedAt == 0 {
			h.ClockJumpedAt, c.firstJumpedNode = c.run.getTime(), index
		} else if h.SecondClockJumpedAt == 0 && index != c.firstJumpedNode {
			h.SecondClockJumpedAt = c.run.getTime()
		}
	})
}

func isBeforeEvent(at, eventAt time.Duration) bool { return eventAt == 0 || at < eventAt }

// validateTimeReads requires one root for each second while at most one clock is wrong. While none is, that root must also
// have the writes that were acknowledged before the second, and none that was sent after it.
func validateTimeReads(m *model, verdict *Verdict) {
	type second struct {
		shard uint32
		at    time.Duration
	}
	answers := map[second]Root{}
	for _, read := range m.TimeReads {
		if !isBeforeEvent(read.Return, m.SecondClockJumpedAt) {
			continue
		}
		verdict.CheckedCount++
		s := m.shards[read.Shard]
		if index, found := s.findRoot(read.Root.Position); found && s.roots[index].isExplained && s.getValue(read.Key, index) != read.Value {
			verdict.addViolation("shard %d: key %q at %s: expected %s, actual %s", read.Shard, read.Key, read.At, s.getValue(read.Key, index), read.Value)
		}
		first, isAnswered := answers[second{read.Shard, read.At}]
		if isAnswered && first != read.Root {
			verdict.addViolation("shard %d: the root at %s was %s, and at %s it was %s", read.Shard, read.At, first, read.Return, read.Root)
		}
		answers[second{read.Shard, read.At}] = read.Root
		if !isAnswered && !m.IsExternal && isBeforeEvent(read.Return, m.ClockJumpedAt) {
			s.validateWriteTimes(&read, verdict)
		}
	}
	verdict.Summary = fmt.Sprintf("%d reads at %d seconds", verdict.CheckedCount, len(answers))
}

func (s *shardModel) validateWriteTimes(read *TimeRead, verdict *Verdict) {
	for _, write := range s.writes {
		isCovered := write.Position.compare(read.Root.Position) <= 0
		if write.Outcome == OutcomeChanged && (isCovered && write.Call > read.At+maxTimeError || !isCovered && write.Return < read.At-maxTimeError) {
			verdict.addViolation("shard %d: the root at %s is %s, which is on the wrong side of %s", read.Shard, read.At, read.Root, write)
			return
		}
	}
}
