package shard

import (
	"bytes"
	"cmp"
	"maps"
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

// Result is the result of a Command. It is immutable.
type Result struct {
	// Position is the shard's position after the command.
	Position wire.Position
	// Outcomes has one element per transaction.
	Outcomes []wire.Outcome
	// OwnPositions is a list of wire.AppendOwnPosition.
	OwnPositions []byte
}

type session struct {
	openIndex, usedClockMs, lastSequence uint64
	// results belong to the last len(results) sequence numbers.
	results []Result
	// firstResult backs results while there is at most one, which saves a cache miss in most commands.
	firstResult [1]Result
}

// prefetchSessions reads the sessions of commands in one loop, in which their cache misses overlap.
func (s *state) prefetchSessions(commands []Command) {
	for index := range commands {
		if current := s.sessions[commands[index].Session]; current != nil {
			s.prefetchSum += current.lastSequence + uint64(len(current.firstResult[0].OwnPositions))
		}
	}
}

func sumResultBytes(results ...Result) (byteCount int) {
	for _, result := range results {
		byteCount += resultOverheadBytes + len(result.Outcomes) + len(result.OwnPositions)
	}
	return byteCount
}

// hasSession may run beside the application of entries.
func (s *state) hasSession(id SessionID) bool {
	s.sessionsMutex.Lock()
	defer s.sessionsMutex.Unlock()
	return s.sessions[id] != nil
}

// admitCommand returns the session in which command is the next to execute. Otherwise it returns a
// nil session and either the result of the command's first execution or a refusal.
func (s *state) admitCommand(command *Command) (*session, Result, *apierror.Error) {
	current := s.sessions[command.Session]
	if current == nil {
		// A session opens at an index above its KnownIndex, so an expired one always fails this test.
		if command.KnownIndex < s.expiredOpenIndex {
			refusal := apierror.New(apierror.SessionExpired, "session %x may have expired", command.Session)
			refusal.KnownIndex = s.appliedIndex
			return nil, Result{}, refusal
		}
		if len(s.sessions) >= maxRecordCount {
			return nil, Result{}, apierror.New(apierror.Overloaded, "the shard has %d sessions, which is the limit; reuse clients", len(s.sessions))
		}
		current = &session{openIndex: s.appliedIndex}
		s.sessionsMutex.Lock()
		s.sessions[command.Session] = current
		s.sessionsMutex.Unlock()
	}
	current.usedClockMs = s.clockMs
	unacknowledgedCount := current.lastSequence - min(command.AcknowledgedSequence, current.lastSequence)
	if resultCount := uint64(len(current.results)); resultCount > unacknowledgedCount {
		acknowledgedCount := int(resultCount - unacknowledgedCount)
		s.resultBytes -= sumResultBytes(current.results[:acknowledgedCount]...)
		current.results = slices.Delete(current.results, 0, acknowledgedCount)
	}
	switch {
	case command.Sequence > command.AcknowledgedSequence && command.AcknowledgedSequence > current.lastSequence:
		// Only a restore from disk images loses acknowledged writes. The gap would never close.
		refusal := apierror.New(apierror.SessionExpired, "session %x ends at sequence %d, but sequence %d was acknowledged",
			command.Session, current.lastSequence, command.AcknowledgedSequence)
		refusal.KnownIndex = s.appliedIndex
		return nil, Result{}, refusal
	case command.Sequence <= current.lastSequence:
		if age := current.lastSequence - command.Sequence; age < uint64(len(current.results)) {
			return nil, current.results[len(current.results)-1-int(age)], nil
		}
		return nil, Result{}, apierror.New(apierror.OutcomeUnknown, "the result of sequence %d was already acknowledged", command.Sequence)
	case command.Sequence != current.lastSequence+1 || len(current.results) >= wire.MaxUnacknowledgedWrites:
		return nil, Result{}, apierror.New(apierror.SequenceGap, "expected sequence %d, actual %d, with %d unacknowledged results",
			current.lastSequence+1, command.Sequence, len(current.results))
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
// as err and leaves the state unusable.
func (s *state) executeOnce(command *Command, execute func(transactions []byte) (Result, error)) (result Result, refusal *apierror.Error, err error) {
	current, result, refusal := s.admitCommand(command)
	if current == nil {
		if failpoint.IsActive("retry_applied_twice") && refusal == nil {
			result, err = execute(command.Transactions)
		}
		return result, refusal, err
	}
	result, err = execute(command.Transactions)
	current.lastSequence++
	if len(current.results) == 0 && cap(current.results) <= 4 {
		current.results = current.firstResult[:0]
	}
	current.results = append(current.results, result)
	s.resultBytes += sumResultBytes(result)
	return result, nil, err
}

// discardOutcomes empties the results of the least recently used sessions, until all hold half of maxResultBytes. A closed
// client never acknowledges its last results. The sessions keep their sequences, so a retry is not executed again: it gets
// a result without outcomes, which a client reports as outcome_unknown and accepts for its fence.
func (s *state) discardOutcomes() {
	ids := slices.SortedFunc(maps.Keys(s.sessions), func(first, second SessionID) int {
		return cmp.Or(cmp.Compare(s.sessions[first].usedClockMs, s.sessions[second].usedClockMs), bytes.Compare(first[:], second[:]))
	})
	for _, id := range ids {
		if s.resultBytes <= maxResultBytes/2 {
			return
		}
		results := s.sessions[id].results
		for index, result := range results {
			s.resultBytes -= len(result.Outcomes) + len(result.OwnPositions)
			results[index] = Result{Position: result.Position}
		}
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
	for id, session := range s.sessions {
		if s.clockMs-session.usedClockMs > sessionLifetimeMs {
			s.expiredOpenIndex = max(s.expiredOpenIndex, session.openIndex)
			s.resultBytes -= sumResultBytes(session.results...)
			s.sessionsMutex.Lock()
			delete(s.sessions, id)
			s.sessionsMutex.Unlock()
		}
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
