package check

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// maxRepeatAge keeps repeats well within the 10 minutes for which an idempotency key is remembered.
const maxRepeatAge = 8 * time.Minute

// idempotentWriter writes two keys of a shard, and later repeats its writes. Each attempt goes through
// any of the Go clients or any node's HTTP API.
type idempotentWriter struct {
	*run
	random *rand.Rand
	// answered holds the writes with a definite outcome, oldest first.
	answered []*request
	// contents is the result of the acknowledged writes.
	contents map[string]Hash
}

// addBatchOperation makes q a batch, with any condition on the second key.
func (w *idempotentWriter) addBatchOperation(q *request) {
	operation := Operation{Key: w.keyPrefix + "idempotent/batch" + w.tags[q.Shard]}
	switch current := w.contents[operation.Key]; w.random.IntN(5) {
	case 0, 1:
		operation.IfValue, operation.IsCheck = &current, w.random.IntN(2) == 0
	case 2:
		operation.IfValue = &Hash{1}
	case 3:
		operation.IfPresent = true
	}
	var value []byte
	if w.random.IntN(3) > 0 {
		value = w.newValue(w.random, 0)
	}
	q.addOperation(operation, value)
}

func (w *idempotentWriter) sendAttempt(ctx context.Context, write *Write, operations []client.Operation) (_ client.WriteResult, usesHTTP bool, _ error) {
	timeout := drawDuration(w.random, 100*time.Millisecond, time.Second)
	if w.random.IntN(4) == 0 {
		timeout = drawDuration(w.random, 0, 3*time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	idempotencyKey := fmt.Sprintf("%s%d", w.keyPrefix, write.ID)
	if w.random.IntN(2) == 0 {
		result, err := w.writeThroughHTTP(ctx, w.drawHTTPAddress(w.random), operations, idempotencyKey)
		return result, true, err
	}
	result, err := sendOperations(ctx, w.clients[w.random.IntN(clientCount)], operations, client.WithIdempotencyKey(idempotencyKey))
	return result, false, err
}

// isAnswer reports whether err is a result that the shard computed, so that no retry can change it.
func isAnswer(err error) bool {
	return err == nil || errors.Is(err, client.ErrConditionFailed) || errors.Is(err, client.ErrInvalidArgument)
}

// sendNewWrite records all attempts as one write, so the other validators reject a second application.
func (w *idempotentWriter) sendNewWrite(ctx context.Context, shard uint32) {
	q := &request{Write: &Write{Shard: shard}}
	operation, value := Operation{Key: w.keyPrefix + "idempotent" + w.tags[shard]}, w.newValue(w.random, 0)
	switch w.random.IntN(5) {
	case 0:
		operation.IfValue = &Hash{}
	case 1, 2:
		value = nil
	}
	q.addOperation(operation, value)
	if w.random.IntN(3) == 0 {
		w.addBatchOperation(q)
	}
	if !w.beginWrite(q.Write) {
		return
	}
	for {
		result, _, err := w.sendAttempt(ctx, q.Write, q.operations)
		if isAnswer(err) {
			w.endWrite(q.Write, result, err)
			w.answered = append(w.answered, q)
			if err == nil {
				applyWrite(w.contents, q.Write)
			}
			return
		}
		if !wait.Sleep(ctx, pollInterval) {
			w.endWrite(q.Write, result, client.ErrOutcomeUnknown)
			return
		}
	}
}

func (w *idempotentWriter) repeatWrite(ctx context.Context) {
	q := w.answered[w.random.IntN(len(w.answered))]
	repeat, operations := Repeat{WriteID: q.ID, IsDifferent: w.random.IntN(5) == 0}, slices.Clone(q.operations)
	if repeat.IsDifferent {
		operations[0].Kind, operations[0].Value = client.OperationPut, w.newValue(w.random, 0)
	}
	result, usesHTTP, err := w.sendAttempt(ctx, q.Write, operations)
	if isAnswer(err) {
		repeat.Outcome, repeat.UsesHTTP, repeat.At = classifyResult(result, err), usesHTTP, w.getTime()
		if err == nil {
			repeat.Position = Position(result.Position)
		}
		w.record(func(h *History) { h.Repeats = append(h.Repeats, repeat) })
	}
}

func (r *run) runIdempotentWriter(ctx context.Context, shard uint32) {
	w := &idempotentWriter{run: r, random: r.newRandom("idempotent writer", int(shard)), contents: map[string]Hash{}}
	for wait.Sleep(ctx, w.scaleInterval(drawDuration(w.random, 0, 200*time.Millisecond))) {
		for len(w.answered) > 0 && r.getTime()-w.answered[0].Call > maxRepeatAge {
			w.answered = w.answered[1:]
		}
		if len(w.answered) > 0 && !r.isPaused.Load() {
			w.repeatWrite(ctx)
		}
		w.sendNewWrite(ctx, shard)
	}
}

func validateIdempotency(m *model, verdict *Verdict) {
	httpCount, afterFaultCount := 0, 0
	for _, repeat := range m.Repeats {
		first := m.Writes[repeat.WriteID]
		verdict.CheckedCount++
		if repeat.UsesHTTP {
			httpCount++
		}
		if m.measureFaultFreeTime(first.Return, repeat.At) < repeat.At-first.Return {
			afterFaultCount++
		}
		switch {
		case first.Outcome == OutcomeRefused:
			verdict.addViolation("%s was refused with its own idempotency key: %s", first, first.Error)
		case repeat.IsDifferent && repeat.Outcome != OutcomeRefused:
			verdict.addViolation("%s: a different write with its idempotency key at %s: expected a refusal, actual %s", first, repeat.At, repeat.Outcome)
		case !repeat.IsDifferent && (repeat.Outcome != first.Outcome || repeat.Position != first.Position):
			verdict.addViolation("%s: its repeat at %s returned %s, position %s", first, repeat.At, repeat.Outcome, repeat.Position)
		}
	}
	verdict.Summary = fmt.Sprintf("%d repeated writes; %d through HTTP, %d after a fault", verdict.CheckedCount, httpCount, afterFaultCount)
	if httpCount == 0 {
		verdict.Status = StatusUnchecked
	}
}
