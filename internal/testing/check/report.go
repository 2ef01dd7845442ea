package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
)

const maxListedViolations = 5

// Status is the result for one promise.
type Status string

// The statuses. Only StatusHolds and StatusSkipped pass.
const (
	StatusHolds    Status = "holds"
	StatusViolated Status = "violated"
	// StatusUnchecked means that the run should have exercised the promise and did not.
	StatusUnchecked Status = "unchecked"
	// StatusSkipped means that the configuration of an external cluster rules the check out.
	StatusSkipped Status = "skipped"
)

// Verdict is the result of one validator.
type Verdict struct {
	Promise        string   `json:"promise"`
	Status         Status   `json:"status"`
	CheckedCount   int      `json:"checked_count"`
	ViolationCount int      `json:"violation_count"`
	Violations     []string `json:"violations,omitempty"`
	Summary        string   `json:"summary"`
}

func (v *Verdict) addViolation(format string, arguments ...any) {
	v.ViolationCount++
	if len(v.Violations) < maxListedViolations {
		v.Violations = append(v.Violations, fmt.Sprintf(format, arguments...))
	}
}

// Report is the result of a run.
type Report struct {
	Passed          bool      `json:"passed"`
	Seed            uint64    `json:"seed"`
	DurationSeconds float64   `json:"duration_seconds"`
	Verdicts        []Verdict `json:"verdicts"`
	// WriteCounts is indexed by outcome, and FaultCounts by kind.
	WriteCounts map[Outcome]int `json:"write_counts"`
	FaultCounts map[string]int  `json:"fault_counts"`
	// HostStalls has the times at which the checker did not run, since the start of the run.
	HostStalls HostStalls `json:"-"`
	// UncoveredFaults lists the kinds that the run did not inject.
	UncoveredFaults []string `json:"uncovered_faults"`
	// FailureDirectory holds the history and the node logs of a run that did not pass.
	FailureDirectory string `json:"failure_directory,omitempty"`
}

var validators = []struct {
	promise  string
	validate func(*model, *Verdict)
}{
	{"linearizable", validateLinearizability},
	{"writes_durable", validateDurability},
	{"writes_apply_once", validateSingleApplication},
	{"issue_order", validateIssueOrder},
	{"repeats_idempotent", validateIdempotency},
	{"no_op_keeps_position", validateNoOpWrites},
	{"proofs_valid", validateProofs},
	{"scans_exact", validateScans},
	{"reads_available", validateAvailability},
	{"times_exact", validateTimeReads},
	{"expiry_exact", validateExpiries},
	{"doorbell_order", validateDoorbellOrder},
	{"roots_committed", validateRoots},
	{"convergence", validateConvergence},
	{"staleness_reported", validateStaleness},
	{"diffs_exact", validateDiffs},
	{"roots_retained", validateRetention},
	{"roots_expire", validateExpiry},
	{"bad_roots_refused", validateBadRoots},
	{"follow_exactly_once", validateFollowers},
	{"groups_exactly_once", validateGroup},
	{"stored_cursors_converge", validateSharedCopies},
	{"holds_exact", validateHold},
	{"reconciliation_exact", validateReconciliations},
	{"commits_unaffected", validateCommitLatency},
	{"stalled_disconnected", validateDisconnects},
	{"write_loops_end", validateWriteBacks},
	{"cluster_recovers", validateRecovery},
}

// Validate checks history against every promise.
func Validate(history *History) *Report {
	report := &Report{
		Passed: true, Seed: history.Seed, DurationSeconds: history.Duration.Seconds(), Verdicts: make([]Verdict, len(validators)),
		WriteCounts: map[Outcome]int{}, FaultCounts: map[string]int{}, HostStalls: history.HostStalls,
	}
	m := buildModel(history)
	var workers sync.WaitGroup
	for index, validator := range validators {
		verdict := &report.Verdicts[index]
		verdict.Promise, verdict.Status = validator.promise, StatusHolds
		workers.Go(func() { validator.validate(m, verdict) })
	}
	workers.Wait()
	for index := range report.Verdicts {
		verdict := &report.Verdicts[index]
		if verdict.ViolationCount > 0 {
			verdict.Status = StatusViolated
		} else if verdict.CheckedCount == 0 && verdict.Status != StatusSkipped {
			verdict.Status = StatusUnchecked
		}
		report.Passed = report.Passed && (verdict.Status == StatusHolds || verdict.Status == StatusSkipped)
	}
	for _, write := range history.Writes {
		report.WriteCounts[write.Outcome]++
	}
	for _, fault := range history.Faults {
		report.FaultCounts[fault.Kind]++
	}
	if count := len(history.HostStalls); count > 0 {
		report.FaultCounts["host_stall"] = count
	}
	report.UncoveredFaults = slices.DeleteFunc(ListFaults(), func(kind string) bool { return report.FaultCounts[kind] > 0 })
	return report
}

func formatCounts[Key ~string](counts map[Key]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", key, counts[key]))
	}
	return formatList(parts)
}

func formatList(items []string) string {
	if len(items) == 0 {
		return "none"
	}
	return strings.Join(items, ", ")
}

// WriteText prints one line per promise, and the faults that the run covered.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	for _, verdict := range r.Verdicts {
		fmt.Fprintf(&text, "%-21s %-9s %s\n", verdict.Promise, verdict.Status, verdict.Summary)
		for _, violation := range verdict.Violations {
			fmt.Fprintf(&text, "    %s\n", violation)
		}
		if count := verdict.ViolationCount - len(verdict.Violations); count > 0 {
			fmt.Fprintf(&text, "    and %d more\n", count)
		}
	}
	fmt.Fprintf(&text, "\nwrites: %s\nfaults: %s\nfaults not injected: %s\n", formatCounts(r.WriteCounts), formatCounts(r.FaultCounts), formatList(r.UncoveredFaults))
	if r.FailureDirectory != "" {
		fmt.Fprintf(&text, "history and logs: %s\n", r.FailureDirectory)
	}
	result := "FAILED"
	if r.Passed {
		result = "PASSED"
	}
	fmt.Fprintf(&text, "%s: seed %d, %.0f s\n", result, r.Seed, r.DurationSeconds)
	_, err := io.WriteString(output, text.String())
	return err
}
