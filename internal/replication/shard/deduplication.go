package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/idempotency"
)

// These constants decide replicated state, so changing one needs a new entry version.
const (
	sessionLifetimeMs = uint64(wire.SessionLifetime / 1e6)
	sweepIntervalMs   = 60_000
	// maxRecordCount bounds a shard's sessions, and in version 1 separately its idempotency keys.
	maxRecordCount = 100_000
	// maxResultBytes bounds the unacknowledged results of all sessions, which every flush stores.
	maxResultBytes      = 64 << 20
	resultOverheadBytes = 40
	// discardIntervalMs bounds how often discardOutcomes sorts the sessions.
	discardIntervalMs = 250
)

// admitCommand returns the session in which command is the next to execute. Otherwise it returns a
// nil session and either the result of the command's first execution or a refusal.
func (s *state) admitCommand(command *Command) (*session, Result, *apierror.Error) {
	current := s.sessions.find(&command.Session)
	if current == nil {
		// A session opens at an index above its KnownIndex, so an expired one always fails this test.
		if command.KnownIndex < s.expiredOpenIndex {
			refusal := apierror.New(apierror.SessionExpired, "session %x may have expired", command.Session)
			refusal.KnownIndex = s.appliedIndex
			return nil, Result{}, refusal
		}
		if s.sessions.getCount() >= maxRecordCount {
			return nil, Result{}, apierror.New(apierror.Overloaded, "the shard has %d sessions, which is the limit; reuse clients", s.sessions.getCount())
		}
		current = s.sessions.insert(command.Session, s.appliedIndex)
	}
	current.usedClockMs = s.clockMs
	unacknowledgedCount := current.lastSequence - min(command.AcknowledgedSequence, current.lastSequence)
	if uint64(current.resultCount) > unacknowledgedCount {
		s.resultBytes -= current.dropResults(current.resultCount - uint32(unacknowledgedCount))
	}
	switch {
	case command.Sequence > command.AcknowledgedSequence && command.AcknowledgedSequence > current.lastSequence:
		// Only a restore from disk images loses acknowledged writes. The gap would never close.
		refusal := apierror.New(apierror.SessionExpired, "session %x ends at sequence %d, but sequence %d was acknowledged",
			command.Session, current.lastSequence, command.AcknowledgedSequence)
		refusal.KnownIndex = s.appliedIndex
		return nil, Result{}, refusal
	case command.Sequence <= current.lastSequence:
		for index, result := range current.listResults {
			if current.lastSequence-command.Sequence == uint64(int(current.resultCount)-1-index) {
				return nil, result, nil
			}
		}
		return nil, Result{}, apierror.New(apierror.OutcomeUnknown, "the result of sequence %d was already acknowledged", command.Sequence)
	case command.Sequence != current.lastSequence+1 || current.resultCount >= wire.MaxUnacknowledgedWrites:
		return nil, Result{}, apierror.New(apierror.SequenceGap, "expected sequence %d, actual %d, with %d unacknowledged results",
			current.lastSequence+1, command.Sequence, current.resultCount)
	case s.resultBytes >= maxResultBytes:
		return nil, Result{}, apierror.New(apierror.Overloaded, "the shard holds %d bytes of unacknowledged results, limit is %d", s.resultBytes, maxResultBytes)
	case len(command.IdempotencyKey) > 0 && s.version == wire.FormatVersion1 && s.keys.GetMemtableCount() >= maxRecordCount:
		// Version 1 has no runs, so Find cannot fail.
		if _, found, _ := s.keys.Find(idempotency.ComputeFingerprint(command.IdempotencyKey)); !found {
			return nil, Result{}, apierror.New(apierror.Overloaded, "the shard holds %d idempotency keys, which is the limit until every node is upgraded", maxRecordCount)
		}
	}
	return current, Result{}, nil
}

// executeOnce runs execute unless command repeats an earlier one. A failure of execute is returned
// as err and leaves the state unusable. The result is valid until the next call.
func (s *state) executeOnce(command *Command, execute func() (Result, error)) (result Result, refusal *apierror.Error, err error) {
	current, result, refusal := s.admitCommand(command)
	if current == nil {
		if failpoint.IsActive("retry_applied_twice") && refusal == nil {
			result, err = execute()
		}
		return result, refusal, err
	}
	result, err = execute()
	current.lastSequence++
	s.resultBytes += current.addResult(&result)
	return result, nil, err
}

// discardOutcomes empties the results of the least recently used sessions, until all hold half of maxResultBytes. A closed
// client never acknowledges its last results. The sessions keep their sequences, so a retry is not executed again: it gets
// a result without outcomes, which a client reports as outcome_unknown and accepts for its fence.
func (s *state) discardOutcomes() {
	sessions := s.sessions.list()
	slices.SortFunc(sessions, func(first, second *session) int {
		return cmp.Or(cmp.Compare(first.usedClockMs, second.usedClockMs), bytes.Compare(first.id[:], second.id[:]))
	})
	for _, session := range sessions {
		if s.resultBytes <= maxResultBytes/2 {
			return
		}
		s.resultBytes -= session.discardOutcomes()
	}
}

// advanceClock sets the shard clock and expires the records that have outlived wire.SessionLifetime.
func (s *state) advanceClock(clockMs uint64) {
	previousMs := s.clockMs
	s.clockMs = max(previousMs, clockMs)
	if s.version >= wire.FormatVersion3 && s.resultBytes > maxResultBytes/4*3 && s.clockMs/discardIntervalMs != previousMs/discardIntervalMs {
		s.discardOutcomes()
	}
	if s.clockMs/sweepIntervalMs == previousMs/sweepIntervalMs {
		return
	}
	kept := slices.DeleteFunc(s.sessions.list(), func(session *session) bool {
		isExpired := s.clockMs-session.usedClockMs > sessionLifetimeMs
		if isExpired {
			s.expiredOpenIndex = max(s.expiredOpenIndex, session.openIndex)
			s.resultBytes -= int(session.resultBytes)
		}
		return isExpired
	})
	if len(kept) < s.sessions.getCount() {
		s.sessions.replaceAll(kept)
	}
	s.keys.Expire(s.clockMs - min(s.clockMs, sessionLifetimeMs))
}

// executeKeyed runs execute, which executes the packed operations of one transaction, unless key was
// used before. It returns the outcome and position of the first execution.
func (s *state) executeKeyed(key, operations []byte, execute func() (wire.Outcome, error)) (wire.Outcome, wire.Position, error) {
	fingerprint, transaction := idempotency.ComputeFingerprint(key), idempotency.ComputeFingerprint(operations)
	first, found, err := s.keys.Find(fingerprint)
	switch {
	case err != nil:
		return 0, s.position, err
	case !found:
		outcome, err := execute()
		s.keys.Insert(fingerprint, idempotency.Record{Transaction: transaction, ClockMs: s.clockMs, Position: s.position, Outcome: outcome})
		return outcome, s.position, err
	case first.Transaction != transaction:
		return wire.OutcomeIdempotencyMismatch, s.position, nil
	}
	return first.Outcome, first.Position, nil
}
