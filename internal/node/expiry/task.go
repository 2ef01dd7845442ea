package expiry

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/deadline"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	maxPageBytes = 1 << 20
	// maxBacklog bounds the due records that a task holds, as the time that their deletes take at its rate.
	maxBacklog = 10 * time.Second
	// minPassInterval is between the starts of two passes, and retryInterval follows a failure.
	minPassInterval = time.Second
	retryInterval   = time.Second
	// A task starts at one of about startKeyCount keys of a shard, if its records have about typicalRecordBytes.
	startKeyCount      = 64
	typicalRecordBytes = 256
)

var maxPageRecords = failpoint.SelectLimit(4096, 16)

// pass is one reading of a rule's records in a shard.
type pass struct {
	startedAt time.Time
	// position is that of the shard at the start. It is the zero value if the pass may have missed a record.
	position wire.Position
	afterKey []byte
	// nextDeadline is the earliest that was not due, or the zero time.
	nextDeadline time.Time
	invalidCount uint64
	duration     time.Duration
}

type deleteResult struct {
	deletedCount int
	refusal      *apierror.Error
}

// task sweeps one shard for one rule.
type task struct {
	sweeper   *Sweeper
	shard     uint32
	replica   *shard.Replica
	rule      *rootdiffv1.ExpiryRule
	isCurrent bool

	// running is nil between two passes, and finished before the end of the first.
	running, finished *pass
	pageRecords       int
	retryAt           time.Time
	isSuspended       bool
	expiredCount      uint64

	// backlog has the records that were due at backlogTime.
	backlog     []wire.Operation
	backlogTime time.Time
	limiter     *rate.Limiter
	session     shard.ExpirySession
	// result is nil unless deletes are proposed.
	result chan deleteResult
}

func newTask(sweeper *Sweeper, shardIndex uint32, replica *shard.Replica, rule *rootdiffv1.ExpiryRule, deletesPerSecond float64) *task {
	limiter := rate.NewLimiter(rate.Limit(deletesPerSecond), min(max(int(deletesPerSecond), 1), maxPageRecords))
	// With a full bucket, a rate below one delete per shard would be exceeded after each election.
	limiter.ReserveN(time.Now(), 1)
	return &task{sweeper: sweeper, shard: shardIndex, replica: replica, rule: rule, pageRecords: maxPageRecords, limiter: limiter}
}

// runStep proposes deletes or reads one page, and returns the delay until it has more to do.
func (t *task) runStep(now time.Time) time.Duration {
	if !t.collectResult(now) {
		return deleteInterval
	}
	clock, err := t.replica.ReadExpiryClock(t.getNextDeadline())
	if err != nil {
		return idleInterval
	}
	t.isSuspended = clock.IsSuspended(time.UnixMilli(t.rule.AddedUnixMs))
	switch {
	case t.isSuspended, now.Before(t.retryAt), !t.sweeper.config.GetPolicy().IsInForce(t.rule, now), !t.sweeper.config.CanWrite(t.shard):
		return idleInterval
	case len(t.backlog) > 0 && clock.Time.Before(t.backlogTime): // The time has been set back.
		t.dropBacklog()
	case len(t.backlog) > 0:
		t.proposeDeletes(now)
		return deleteInterval
	case t.running == nil && !t.isPassDue(clock.Time, now):
		return idleInterval
	}
	if err := t.readPage(clock.Time, now); err != nil {
		t.replica.ReportReadError(err)
		t.retryAt = now.Add(retryInterval)
	}
	return 0
}

// collectResult returns false while deletes are proposed.
func (t *task) collectResult(now time.Time) bool {
	if t.result == nil {
		return true
	}
	select {
	case result := <-t.result:
		t.result, t.expiredCount = nil, t.expiredCount+uint64(result.deletedCount)
		if result.refusal != nil {
			t.session, t.retryAt = shard.ExpirySession{}, now.Add(retryInterval)
			t.dropBacklog()
		}
		return true
	default:
		return false
	}
}

// dropBacklog leaves the due records to another pass.
func (t *task) dropBacklog() {
	t.backlog = nil
	for _, p := range []*pass{t.running, t.finished} {
		if p != nil {
			p.position = wire.Position{}
		}
	}
}

// getNextDeadline returns the zero time if no record is known to wait for the shard's time.
func (t *task) getNextDeadline() (next time.Time) {
	for _, p := range []*pass{t.running, t.finished} {
		if p != nil && !t.isSuspended {
			next = selectEarlier(next, p.nextDeadline)
		}
	}
	return next
}

// selectEarlier takes the zero time for never.
func selectEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func (t *task) isPassDue(shardTime, now time.Time) bool {
	last := t.finished
	if last == nil {
		return true
	}
	hasDueRecord := !last.nextDeadline.IsZero() && !last.nextDeadline.After(shardTime)
	return now.Sub(last.startedAt) >= minPassInterval && (hasDueRecord || last.position != t.replica.GetStore().GetCurrentRoot().Position)
}

func (t *task) proposeDeletes(now time.Time) {
	count := min(len(t.backlog), int(t.limiter.TokensAt(now)))
	if count < min(len(t.backlog), (t.limiter.Burst()+3)/4) || !t.limiter.AllowN(now, count) { // Each entry costs more than a delete.
		return
	}
	result := make(chan deleteResult, 1)
	t.replica.ProposeExpiry(&t.session, t.backlog[:count], func(deletedCount int, refusal *apierror.Error) {
		t.sweeper.expiredCount.Add(uint64(deletedCount))
		result <- deleteResult{deletedCount, refusal}
	})
	if t.result, t.backlog = result, t.backlog[count:]; len(t.backlog) == 0 {
		t.backlog = nil
	}
}

// startPass begins a term's first pass at a random key, so that frequent elections starve no range.
func (t *task) startPass(request history.DiffRequest, now time.Time) error {
	started, store := &pass{startedAt: now, position: request.To.Position}, t.replica.GetStore()
	if keyCount := int(store.Stats().KeyCount); t.finished == nil && keyCount > maxPageRecords {
		keys, err := store.SplitDiff(request, max(keyCount/startKeyCount, maxPageRecords)*typicalRecordBytes, 4*startKeyCount)
		if err != nil {
			return err
		}
		if index := rand.IntN(len(keys) + 1); index < len(keys) {
			started.afterKey, started.position = bytes.Clone(keys[index]), wire.Position{}
		}
	}
	t.running = started
	return nil
}

func (t *task) readPage(shardTime, now time.Time) error {
	store := t.replica.GetStore()
	request := history.DiffRequest{To: store.GetCurrentRoot(), Prefixes: [][]byte{t.rule.Prefix}, MaxBytes: maxPageBytes, MaxChanges: t.pageRecords}
	if t.running == nil {
		if err := t.startPass(request, now); err != nil {
			return err
		}
	}
	current := t.running
	request.AfterKey = current.afterKey
	page, err := store.ReadDiffPage(request)
	if err != nil {
		return err
	}
	t.backlogTime, t.pageRecords, current.afterKey = shardTime, min(2*t.pageRecords, maxPageRecords), page.LastKey
	maxBacklogLength := max(int(float64(t.limiter.Limit())*maxBacklog.Seconds()), 1)
	reader, readCount := wire.NewChangeReader(page.Changes), 0
	for record := (wire.Change{}); reader.Next(&record); {
		readCount++
		switch status, at := deadline.Evaluate(record.Value, t.rule.Field, shardTime); status {
		case deadline.None:
		case deadline.Invalid:
			current.invalidCount++
		case deadline.Pending:
			current.nextDeadline = selectEarlier(current.nextDeadline, at)
		case deadline.Due:
			t.backlog = append(t.backlog, wire.Operation{Key: bytes.Clone(record.Key), ValueHash: tree.HashValue(record.Value)})
		}
		if len(t.backlog) == maxBacklogLength && reader.Len() > 0 {
			current.afterKey, t.pageRecords = slices.Clone(record.Key), readCount
			return nil
		}
	}
	if page.Done {
		current.duration = now.Sub(current.startedAt)
		t.running, t.finished = nil, current
	}
	return reader.Err()
}

func (t *task) addStatus(status *rootdiffv1.ExpiryStatus, now time.Time) {
	status.ShardCount++
	status.ExpiredCount += t.expiredCount
	if t.isSuspended {
		status.SuspendedShardCount++
	}
	if t.finished != nil {
		status.InvalidCount += t.finished.invalidCount
		status.PassMs = max(status.PassMs, uint64(t.finished.duration.Milliseconds()))
	}
	if t.running != nil {
		status.PassMs = max(status.PassMs, uint64(now.Sub(t.running.startedAt).Milliseconds()))
	}
}
