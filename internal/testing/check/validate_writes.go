package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"
)

// validateReadsCoverWrites finds lost writes also if later ones replace them, or the final contents cannot be read.
// A loss leaves the writes in flight unknown, so each of those only adds a value that a read may return.
func (s *shardModel) validateReadsCoverWrites(verdict *Verdict) {
	type version struct {
		value Hash
		call  time.Duration
		// appliedAt is the first acknowledgement of this write or of a later one; the maximum if its outcome is unknown.
		appliedAt time.Duration
	}
	versions := map[string][]version{} // The latest comes first.
	acknowledgedAt := time.Duration(math.MaxInt64)
	for _, write := range slices.Backward(s.writes) {
		if !write.IsPipelined || write.Outcome != OutcomeChanged && write.Outcome != OutcomeUnknown {
			continue
		}
		appliedAt := time.Duration(math.MaxInt64)
		if write.Outcome == OutcomeChanged {
			acknowledgedAt = min(acknowledgedAt, write.Return)
			appliedAt = acknowledgedAt
		}
		for _, operation := range write.Operations {
			if !operation.IsCheck {
				versions[operation.Key] = append(versions[operation.Key], version{operation.Value, write.Call, appliedAt})
			}
		}
	}
	for _, read := range s.history.ProofReads {
		if read.Shard != s.shard || read.Error != "" {
			continue
		}
		issued := versions[read.Key]
		issued = issued[sort.Search(len(issued), func(i int) bool { return issued[i].call <= read.Return }):]
		var expected Hash
		if index := slices.IndexFunc(issued, func(v version) bool { return v.value == read.Value || v.appliedAt < read.Call }); index >= 0 {
			expected = issued[index].value
		}
		if read.Value != expected {
			verdict.addViolation("key %s, read at %s: expected the value of the last acknowledged write or of a later one", read.Key, read.Call)
		}
	}
}

// validateDurability compares the final contents with the last writes, and each current root and proof read
// with the writes acknowledged before it was requested.
func validateDurability(m *model, verdict *Verdict) {
	for shard, final := range m.Final {
		s := m.shards[shard]
		var applied []*Write
		possibleValues := map[string][]Hash{}
		for _, write := range s.writes {
			switch {
			case write.Outcome == OutcomeChanged:
				applied = append(applied, write)
			case s.mayHaveApplied(write):
				for _, operation := range write.Operations {
					if !operation.IsCheck {
						possibleValues[operation.Key] = append(possibleValues[operation.Key], operation.Value)
					}
				}
			case write.ReceiptReadAt != 0:
				verdict.addViolation("%s: its receipt was read at %s and is missing at the end", write, write.ReceiptReadAt)
			}
		}
		verdict.CheckedCount += len(applied)
		lastWrites := findLastWrites(applied)
		for _, key := range slices.Sorted(maps.Keys(lastWrites)) {
			actual, last := final.Contents[key], lastWrites[key]
			if !slices.Contains(possibleValues[key], actual) && !slices.ContainsFunc(last, func(w keyWrite) bool { return w.value == actual }) {
				verdict.addViolation("key %s: expected final value %s from %s, actual %s", key, last[0].value, last[0].write, actual)
			}
		}
	}
	for _, s := range m.shards {
		s.validateReadsCoverWrites(verdict)
		getAcknowledged := s.newAcknowledgedPositionLookup()
		for _, read := range m.RootReads {
			if read.Shard != s.shard {
				continue
			}
			if expected := getAcknowledged(read.Call); read.Root.Position.compare(expected) < 0 {
				verdict.addViolation("shard %d: root requested at %s: expected at least the acknowledged position %s, actual %s", s.shard, read.Call, expected, read.Root)
			}
		}
		for _, write := range s.writes {
			if expected := getAcknowledged(write.Call); write.Outcome == OutcomeChanged && write.Position.compare(expected) <= 0 {
				verdict.addViolation("%s: expected a position after %s, which was acknowledged before its call", write, expected)
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d acknowledged writes, %d reads of the current root", verdict.CheckedCount, len(m.RootReads))
}

// validateSingleApplication replays the pipelined writes. They form chains of compare-and-swap, so a
// write that is lost, repeated or applied despite a refusal changes the outcome of a later one.
func validateSingleApplication(m *model, verdict *Verdict) {
	refusedCount := 0
	for _, s := range m.shards {
		contents, isUncertain := map[string]Hash{}, map[string]bool{}
		for _, write := range s.writes {
			if write.Outcome == OutcomeRefused || write.Outcome == OutcomeConditionFailed {
				refusedCount++
				if s.hasReceipt(write) {
					verdict.addViolation("%s was applied: its receipt %s exists", write, write.Receipt)
				}
			}
			if !write.IsPipelined || write.Outcome == OutcomeRefused {
				continue
			}
			hasUncertainKey := slices.ContainsFunc(write.Operations, func(operation Operation) bool { return isUncertain[operation.Key] })
			if write.Outcome != OutcomeUnknown && !hasUncertainKey {
				verdict.CheckedCount++
				if expected := evaluateWrite(contents, write); expected != write.Outcome {
					verdict.addViolation("%s: expected outcome %s", write, expected)
				}
			}
			if write.Outcome == OutcomeConditionFailed {
				continue
			}
			applyWrite(contents, write)
			for _, operation := range write.Operations {
				if !operation.IsCheck {
					isUncertain[operation.Key] = write.Outcome == OutcomeUnknown
				}
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d outcomes of pipelined writes, %d failed writes", verdict.CheckedCount, refusedCount)
}

func validateIssueOrder(m *model, verdict *Verdict) {
	for _, s := range m.shards {
		var previous *Write
		for _, write := range s.writes {
			if write.ReceiptMissedAt != 0 && s.hasReceipt(write) {
				verdict.addViolation("%s was applied after %s, when a later write of its client had been acknowledged", write, write.ReceiptMissedAt)
			}
			if !write.IsPipelined || write.Outcome != OutcomeChanged {
				continue
			}
			if previous != nil && write.Call < previous.Return {
				verdict.CheckedCount++
			}
			if previous != nil && write.Position.compare(previous.Position) < 0 {
				verdict.addViolation("%s was applied before %s", write, previous)
			}
			previous = write
		}
	}
	verdict.Summary = fmt.Sprintf("%d writes issued while the previous one was in flight", verdict.CheckedCount)
}

func validateRecovery(m *model, verdict *Verdict) {
	for _, failure := range m.Failures {
		verdict.addViolation("%s", failure)
	}
	verdict.CheckedCount = len(m.Faults)
	var slowest Fault
	for _, fault := range m.Faults {
		if fault.RecoveredAt-fault.End >= slowest.RecoveredAt-slowest.End {
			slowest = fault
		}
	}
	verdict.Summary = fmt.Sprintf("%d faults; slowest recovery %.1f s (%s)", len(m.Faults), (slowest.RecoveredAt - slowest.End).Seconds(), slowest.Kind)
	if m.IsExternal && len(m.Faults) == 0 {
		verdict.Status, verdict.Summary = StatusSkipped, "the run had no fault window"
	}
}
