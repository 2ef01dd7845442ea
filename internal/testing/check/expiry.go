package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// expiringShard is the only one with expiries, after which a shard's diffs compare no trees.
const expiringShard = 0

// runExpiringWriter gives one key a deadline, and rewrites it without one before or after that.
func (r *run) runExpiringWriter(ctx context.Context) {
	key := r.keyPrefix + "expiring" + r.tags[expiringShard]
	err := r.cluster.callAdmin(ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.AddExpiryRule(ctx, &rootdiffv1.AddExpiryRuleRequest{Rule: &rootdiffv1.ExpiryRule{Prefix: []byte(key), Field: "until"}})
		return err
	})
	if err != nil && ctx.Err() == nil {
		r.recordFailure("adding an expiry rule: %v", err)
	}
	random := r.newRandom("expiring writer", 0)
	for round := 0; err == nil && wait.Sleep(ctx, r.scaleInterval(drawDuration(random, 0, 500*time.Millisecond))); round++ {
		// Every second round leaves the sweep enough time, and the others race with it.
		lifetime := []time.Duration{10 * time.Second, drawDuration(random, 0, 3*time.Second)}[round%2]
		err = r.runExpiryRound(ctx, random, key, lifetime)
	}
}

// runExpiryRound records the expiry as a write that is in flight until the rewrite has told its outcome. It fails if that stays unknown.
func (r *run) runExpiryRound(ctx context.Context, random *rand.Rand, key string, lifetime time.Duration) error {
	expiry := Expiry{Key: key, Deadline: r.getTime() + drawDuration(random, 0, time.Second)}
	put := &request{Write: &Write{Shard: expiringShard}}
	deadlineText := r.startTime.Add(expiry.Deadline).Format(time.RFC3339Nano)
	expiry.Value = put.addOperation(Operation{Key: key}, fmt.Appendf(nil, `{"until":%q,"number":%d}`, deadlineText, r.valueCount.Add(1)))
	if !r.beginWrite(put.Write) {
		return nil
	}
	deletion := &Write{Shard: expiringShard, IsExpiry: true, Operations: []Operation{{Key: key, IfValue: &expiry.Value}}}
	r.beginDependentWrite(deletion)
	defer r.inFlightCount.Add(-1)
	outcome := r.sendRequest(ctx, put)
	if outcome == OutcomeChanged {
		r.awaitAbsence(ctx, key, lifetime)
		outcome = OutcomeRefused
		for attempt := 0; outcome == OutcomeRefused && wait.Sleep(ctx, min(time.Duration(attempt), 10)*pollInterval); attempt++ {
			rewrite := &request{Write: &Write{Shard: expiringShard}}
			rewrite.addOperation(Operation{Key: key, IfValue: &expiry.Value}, r.newValue(random, 0))
			r.beginDependentWrite(rewrite.Write)
			outcome = r.sendRequest(ctx, rewrite)
		}
	}
	if outcome == OutcomeUnknown || ctx.Err() != nil {
		return errors.New("the outcome of the expiry is unknown")
	}
	r.record(func(h *History) {
		if deletion.Return = r.getTime(); outcome == OutcomeConditionFailed {
			deletion.ReceiptReadAt, expiry.MissedAt = deletion.Return, deletion.Return
			h.Expiries = append(h.Expiries, expiry)
		} else {
			deletion.Outcome = OutcomeRefused
		}
	})
	return nil
}

func (r *run) sendRequest(ctx context.Context, q *request) Outcome {
	result, err := sendOperations(ctx, r.clients[0], q.operations)
	r.endWrite(q.Write, result, err)
	return classifyResult(result, err)
}

// awaitAbsence returns once key is absent, after timeout, or at a pause.
func (r *run) awaitAbsence(ctx context.Context, key string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !r.isPaused.Load() && wait.Sleep(ctx, 5*pollInterval) {
		attemptContext, cancelAttempt := context.WithTimeout(ctx, 10*pollInterval)
		_, err := r.clients[0].Get(attemptContext, []byte(key))
		if cancelAttempt(); errors.Is(err, client.ErrNotFound) {
			return
		}
	}
}

// validateExpiries checks that no record went before its deadline while at most one clock was wrong. The expiry of
// a rewritten value shows as a root that the writes do not allow.
func validateExpiries(m *model, verdict *Verdict) {
	for _, expiry := range m.Expiries {
		if !isBeforeEvent(expiry.MissedAt, m.SecondClockJumpedAt) {
			continue
		}
		verdict.CheckedCount++
		s, missedAt := m.shards[expiringShard], expiry.MissedAt
		versions := s.versions[expiry.Key]
		if index := slices.IndexFunc(versions, func(version keyVersion) bool { return version.value == expiry.Value }); index >= 0 && index+1 < len(versions) {
			missedAt = min(missedAt, s.roots[versions[index+1].rootIndex].firstSeenAt)
		}
		if missedAt < expiry.Deadline-maxTimeError {
			verdict.addViolation("key %s: value %s was gone at %s, before its deadline at %s", expiry.Key, expiry.Value, missedAt, expiry.Deadline)
		}
	}
	verdict.Summary = fmt.Sprintf("%d expired records", verdict.CheckedCount)
	if m.IsExternal {
		verdict.Status, verdict.Summary = StatusSkipped, "a rule needs the admin right"
	}
}
