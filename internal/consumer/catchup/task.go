package catchup

import (
	"cmp"
	"errors"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

const (
	// maxLiveAgeMs is how long ago the from root of a live request may have been superseded.
	maxLiveAgeMs = 2000
	// The age is looked up only for a from root that is between these numbers of log entries behind. The
	// distance alone does not tell, because an entry holds anything from one write to thousands.
	nearDistance = 8
	farDistance  = 8192
	// A replica that lacks a request's target waits targetTimeout for it, and then confirmationTimeout
	// to learn whether it exists. The leader has every delivered root, so the client gets its page sooner
	// from another replica than from one that is catching up.
	targetTimeout       = 150 * time.Millisecond
	confirmationTimeout = 100 * time.Millisecond
)

// task is one request. One goroutine owns it at a time.
type task struct {
	consumer    *Consumer
	request     *rootdiffv1.PageRead
	weightBytes int
	receivedAt  time.Time
	shard       Shard
	query       pageQuery
	class       class
	// current is the replica's root. isConfirmed is true if it came from ReadCurrentRoot.
	current     wire.Root
	isConfirmed bool
	// isToEarlier is true if the target is that of another consumer's diff, before current.
	isToEarlier bool
	// isRetained is true once the request's older root is known to be retained.
	isRetained bool
	// isRunning is true while the task counts in Consumer.runningCount.
	isRunning bool
}

func (t *task) parseRequest() (err error) {
	request, diff := t.request, &t.query.diff
	err = cmp.Or(wire.ValidatePrefixes(request.Prefixes), wire.CheckSize("after_key size in bytes", len(request.AfterKey), wire.MaxKeyBytes),
		wire.CheckSize("end_key size in bytes", len(request.EndKey), wire.MaxKeyBytes))
	if err != nil {
		return err
	}
	*diff = history.DiffRequest{
		AfterKey: request.AfterKey, EndKey: request.EndKey, Prefixes: request.Prefixes, KeysOnly: request.KeysOnly, OldValues: request.OldValues,
		MaxBytes: int(min(cmp.Or(request.MaxBytes, wire.RangeBytes), wire.MaxPageBytes)), MaxChanges: int(request.MaxChanges),
		IncludesRevertedKeys: request.IncludesRevertedKeys,
	}
	if prefixes := request.Prefixes; len(prefixes) > 1 || len(prefixes) == 1 && len(prefixes[0]) == 0 {
		diff.Prefixes = keyspace.NormalizePrefixes(prefixes)
	}
	t.query.hashRatio, t.query.isOutline, t.query.tailKeyCount = int(request.HashRatio), request.IsOutline, int(request.TailKeyCount)
	t.query.ranges, err = parseRanges(request)
	if err != nil {
		return err
	}
	if request.From != nil {
		from, err := wire.ParseRoot(request.From)
		if err != nil {
			return err
		}
		diff.From = &from
	}
	if request.To != nil {
		diff.To, err = wire.ParseRoot(request.To)
		if err != nil {
			return err
		}
	}
	if t.hasExactFrom() && t.hasExactTo() && diff.From.Compare(diff.To.Position) > 0 {
		return t.newBackwardsError()
	}
	t.shard, err = t.consumer.service.config.GetShard(request.Shard)
	if err != nil {
		return err
	}
	t.query.shard, t.query.store = request.Shard, t.shard.GetStore()
	t.current = t.query.store.GetCurrentRoot()
	if !t.isLive() {
		// A live page is neither compressed nor split, which would cost more CPU than it saves time.
		t.class = bulk
		t.query.isCompressed, t.query.splitBytes = request.AcceptsCompression, int(min(request.SplitBytes, wire.MaxPageBytes))
	}
	return nil
}

func (t *task) hasExactFrom() bool { return t.request.From != nil && !t.request.FromIsBare }
func (t *task) hasExactTo() bool   { return t.request.To != nil && !t.request.ToIsBare }

func (t *task) acceptsEarlierTarget() bool {
	return t.request.AcceptsEarlierTo && t.class == bulk && t.request.To == nil && t.hasExactFrom()
}

// hasTarget reports whether the request names its target and the replica has reached it.
func (t *task) hasTarget() bool {
	return t.hasExactTo() && t.query.diff.To.Compare(t.current.Position) <= 0
}

func (t *task) isLive() bool {
	if !t.hasExactFrom() {
		return false
	}
	from := t.query.diff.From
	distance := t.current.Generation - min(from.Generation, t.current.Generation)
	if distance > farDistance {
		return false
	}
	if distance == 0 || distance <= nearDistance && len(t.request.AfterKey) == 0 {
		return true
	}
	// A failure recurs, and is handled, when the task runs.
	page, err := t.readEmptyDiff()
	t.isRetained = err == nil
	return t.isRetained && t.getFromAgeMs(&page) <= maxLiveAgeMs
}

// readEmptyDiff checks that the older of the task's roots is retained, and reports its age.
func (t *task) readEmptyDiff() (history.DiffPage, error) {
	root := cmp.Or(t.query.diff.From, &t.query.diff.To)
	return t.query.store.ReadDiffPage(history.DiffRequest{From: root, To: *root})
}

func (t *task) getFromAgeMs(page *history.DiffPage) uint64 {
	if supersededMs := page.FromSupersededClockMs; supersededMs != 0 {
		return max(t.shard.GetClockMs(), supersededMs) - supersededMs
	}
	return 0
}

// awaitTarget enqueues t once the replica has its target.
func (t *task) awaitTarget() {
	if !t.hasExactTo() {
		t.confirmReplica()
		return
	}
	t.shard.AwaitPosition(t.query.diff.To.Position, targetTimeout, func(lagErr error) {
		if lagErr == nil {
			t.current = t.query.diff.To
			t.enqueue()
			return
		}
		timer := time.AfterFunc(confirmationTimeout, func() { t.fail(lagErr) })
		t.shard.ReadCurrentRoot(func(current wire.Root, err error) {
			if timer.Stop() {
				t.handleConfirmation(current, err)
			}
		})
	})
}

// confirmReplica enqueues t once the replica has confirmed that it is current.
func (t *task) confirmReplica() { t.shard.ReadCurrentRoot(t.handleConfirmation) }

// handleConfirmation takes the result of ReadCurrentRoot. A root that is past current was never published.
func (t *task) handleConfirmation(current wire.Root, err error) {
	if err != nil {
		t.fail(err)
		return
	}
	diff := &t.query.diff
	t.current, t.isConfirmed = current, true
	if t.request.To == nil {
		diff.To = current
	}
	switch {
	case t.hasExactFrom() && diff.From.Compare(current.Position) > 0:
		t.failWithResnapshot("from root %s is past the current root %s", diff.From, current)
	case t.hasExactTo() && !t.hasTarget():
		t.failWithResnapshot("to root %s is past the current root %s", diff.To, current)
	default:
		t.enqueue()
	}
}

// enqueue requires that the replica has the target. A bare or an earlier target is at most the current root.
func (t *task) enqueue() {
	s := t.consumer.service
	if !t.request.IsStandbyOnly {
		s.enqueue(t)
		return
	}
	generation := t.current.Generation
	if t.hasExactTo() {
		generation = t.query.diff.To.Generation
	}
	s.config.Standby.AwaitGeneration(t.request.Shard, generation, func(err error) {
		if err != nil {
			t.fail(err)
		} else {
			s.enqueue(t)
		}
	})
}

// getLossGeneration returns the generation of the last recovery that may have lost a root which the caller has read, or 0.
func (t *task) getLossGeneration() uint64 {
	generation := t.shard.GetRecoveryGeneration()
	if t.request.IsStandbyOnly && generation > 0 {
		return t.consumer.service.config.Standby.GetLossGeneration(t.request.Shard, generation)
	}
	return generation
}

// resolveBareRoots replaces bare hashes with their latest occurrences. It may read the disk.
func (t *task) resolveBareRoots() error {
	store, diff := t.query.store, &t.query.diff
	if t.request.To != nil && t.request.ToIsBare {
		to, err := store.FindRoot(diff.To.Hash, t.current.Position)
		if err != nil {
			return err
		}
		diff.To = to
	}
	if t.request.From != nil && t.request.FromIsBare {
		from, err := store.FindRoot(diff.From.Hash, diff.To.Position)
		// A later occurrence proves that the request is reversed only if no earlier one can have expired.
		if errors.Is(err, history.ErrRootNotRetained) && t.isConfirmed && store.RetainsAllRoots() {
			from, err = store.FindRoot(diff.From.Hash, t.current.Position)
		}
		if err != nil {
			return err
		}
		diff.From = &from
	}
	if diff.From != nil && diff.From.Compare(diff.To.Position) > 0 {
		return t.newBackwardsError()
	}
	// Such a caller may have keys from any root after its cursor, and those of a lost root are in no diff.
	if diff.IncludesRevertedKeys && diff.From != nil && diff.From.Generation < t.getLossGeneration() {
		return apierror.New(apierror.Resnapshot, "shard %d was recovered from a lost quorum after %s, so the copy may have lost writes that its stored cursor does not show",
			t.query.shard, diff.From.Position)
	}
	return nil
}

func (t *task) newBackwardsError() error {
	return apierror.New(apierror.InvalidArgument, "shard %d: from root %s is after to root %s", t.request.Shard, t.query.diff.From, t.query.diff.To)
}

// complete answers t with the outcome of its read.
func (t *task) complete(entry *cacheEntry, err error) {
	if err != nil {
		t.handleReadError(err)
		return
	}
	page := &entry.page
	result := &rootdiffv1.PageReadResult{Changes: page.Changes, ChangeCount: uint32(page.ChangeCount), Done: page.Done, IsToEarlier: t.isToEarlier,
		IsCompressed: page.isCompressed, IsBundle: page.IsBundle, SplitKeys: page.splitKeys}
	if failpoint.IsActive("malformed_page") {
		result.ChangeCount = min(result.ChangeCount, 100)
	}
	if !page.Done {
		result.LastKey = page.LastKey
	}
	if t.request.From != nil && !t.hasExactFrom() {
		result.From = t.query.diff.From.ToProto()
	}
	if !t.hasExactTo() {
		result.To = t.query.diff.To.ToProto()
		if page.ChangeCount == 0 && t.query.diff.From != nil {
			result.Depth = uint32(t.consumer.service.config.GetMinimumDepth(t.request.Shard, t.query.diff.From.Generation))
		}
	}
	if page.FromSupersededClockMs != 0 {
		ageMs, isKnown := t.shard.GetAgeMs(page.FromSupersededClockMs)
		result.FromAgeMs, result.IsFromAgeUnknown = max(t.getFromAgeMs(&page.DiffPage), ageMs), !isKnown
	}
	if t.class == bulk {
		result.BulkServiceUs = uint64(max(time.Since(t.receivedAt).Microseconds(), 1))
	}
	t.finish(result)
}

func (t *task) handleReadError(err error) {
	s := t.consumer.service
	_, isClassified := errors.AsType[*apierror.Error](err)
	switch {
	case isClassified:
		t.fail(err)
	case errors.Is(err, history.ErrRootNotRetained) && t.isConfirmed:
		t.failWithResnapshot("the root is expired or unknown (%v)", err)
	case errors.Is(err, history.ErrRootNotRetained):
		s.mutex.Lock()
		s.stopRunning(t)
		s.mutex.Unlock()
		t.confirmReplica()
	case errors.Is(err, history.ErrReversedRoots):
		t.fail(t.newBackwardsError())
	case errors.Is(err, history.ErrClosed):
		t.fail(apierror.New(apierror.Unavailable, "shard %d: the replica is closed", t.request.Shard))
	default:
		s.mutex.Lock()
		s.stats.ReadErrorCount++
		s.mutex.Unlock()
		s.config.Logger.Warn("diff page read failed", "shard", t.request.Shard, "error", err)
		t.shard.ReportReadError(err)
		t.fail(apierror.New(apierror.Unavailable, "shard %d: this replica failed to read the diff: %v", t.request.Shard, err))
	}
}

func (t *task) failWithResnapshot(format string, arguments ...any) {
	t.fail(apierror.New(apierror.Resnapshot, "shard %d: "+format+"; start from a snapshot", append([]any{t.request.Shard}, arguments...)...))
}

func (t *task) fail(err error) {
	t.finish(&rootdiffv1.PageReadResult{Error: apierror.ToProto(err)})
}

// finish delivers the task's only result.
func (t *task) finish(result Result) {
	c := t.consumer
	s := c.service
	s.mutex.Lock()
	c.pendingBytes -= t.weightBytes
	isClosed := c.isClosed
	if !isClosed {
		c.undeliveredBytes += len(result.Changes)
		s.stats.UndeliveredBytes += int64(len(result.Changes))
		s.stats.BytesServed += uint64(len(result.Changes))
	}
	switch {
	case result.Error.GetCode() == string(apierror.Resnapshot):
		s.stats.ResnapshotCount++
	case result.Error != nil:
	case t.class == live:
		s.stats.LivePages++
	default:
		s.stats.BulkPages++
	}
	s.stopRunning(t)
	s.mutex.Unlock()
	if !isClosed {
		result.Id = t.request.Id
		c.deliver(result.Id, result)
	}
}
