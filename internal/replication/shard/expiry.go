package shard

import (
	"bytes"
	"crypto/rand"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// This file is what the sweep of an expiry rule needs of a shard's leader.

const (
	// timeTickInterval bounds the time that an idle shard loses in an election, which must not look like a jump of the clocks.
	timeTickInterval = 10 * time.Minute
	// maxExpirySessionIdleTime is far below wire.SessionLifetime.
	maxExpirySessionIdleTime = time.Minute
)

// ExpiryClock is the time by which records expire.
type ExpiryClock struct {
	// Time has been reached by the clocks of a quorum and by an applied entry, so lastJump has every jump up to it.
	Time     time.Time
	lastJump timeJump
}

// IsSuspended reports whether the time has jumped ahead by over an hour since addedAt.
func (c ExpiryClock) IsSuspended(addedAt time.Time) bool {
	return int64(c.lastJump.toMs)-max(int64(c.lastJump.fromMs), addedAt.UnixMilli()) > minTimeJumpMs
}

// ReadExpiryClock fails unless the replica leads. On an idle shard it requests an entry once the present has reached
// nextDeadline, unless that is zero, and every timeTickInterval.
func (r *Replica) ReadExpiryClock(nextDeadline time.Time) (ExpiryClock, error) {
	present, quorumTime, err := r.proposer.requestTime(0)
	if err != nil {
		return ExpiryClock{}, err
	}
	applied := r.appliedTime.Load()
	clock, second := ExpiryClock{Time: time.UnixMilli(int64(applied.timeMs)), lastJump: applied.lastJump}, present.Truncate(time.Second)
	isAwaited := nextDeadline.After(clock.Time) && !nextDeadline.After(second)
	if lag := present.Sub(clock.Time); isAwaited || lag >= timeTickInterval || lag < -maxTimeLead {
		_, _, err = r.proposer.requestTime(uint64(max(second.UnixMilli(), 1)))
	}
	// The present can rest on fewer clocks while voters are silent, which does not justify a delete.
	if quorumTime.Before(clock.Time) {
		clock.Time = quorumTime
	}
	return clock, err
}

// ExpirySession numbers the deletes of one sweep. It has one proposal at a time. The zero value is ready for use.
type ExpirySession struct {
	id       SessionID
	sequence uint64
	usedAt   time.Time
}

// ProposeExpiry deletes each key of operations that still has its ValueHash. done must not block. After a refusal the
// deletes may still apply, and the next call needs a new session.
func (r *Replica) ProposeExpiry(session *ExpirySession, operations []wire.Operation, done func(deletedCount int, refusal *apierror.Error)) {
	if session.sequence == 0 || time.Since(session.usedAt) > maxExpirySessionIdleTime {
		*session = ExpirySession{}
		rand.Read(session.id[:])
	}
	session.sequence, session.usedAt = session.sequence+1, time.Now()
	command := Command{Session: session.id, Sequence: session.sequence, AcknowledgedSequence: session.sequence - 1, KnownIndex: r.GetStatus().AppliedIndex}
	for _, operation := range operations {
		operation.Kind, operation.Condition = wire.OperationDelete, wire.ConditionValueHash
		command.Transactions = wire.AppendTransaction(command.Transactions, wire.ExpiryDepth, []wire.Operation{operation})
	}
	r.Propose(&Write{Command: command, TransactionCount: len(operations), IsWriteBack: true, Receiver: expiryReceiver(done)}, session.usedAt)
}

// expiryReceiver is the ResultReceiver of ProposeExpiry.
type expiryReceiver func(deletedCount int, refusal *apierror.Error)

func (done expiryReceiver) AddResult(_ uint64, result Result, refusal *apierror.Error) {
	done(bytes.Count(result.Outcomes, []byte{wire.OutcomeChanged}), refusal)
}

func (expiryReceiver) Prefetch() {}
