package planted

// Bug is a defect, the faults that expose it, and the promises that the check must then report violated.
type Bug struct {
	// Faults is empty if the defect shows in the fault-free start of a run.
	Faults   []string
	Promises []string
	// ViolationPatterns is indexed like Promises. Each must match a violation, where a timeout alone could cause another.
	ViolationPatterns []string
}

const wrongDiffPattern = `change \d+: expected|done after`

// Bugs holds the planted bugs by the name of their failpoint.
var Bugs = map[string]Bug{
	"acknowledge_before_fsync": {
		Faults: []string{"cluster_power_loss"}, Promises: []string{"writes_durable", "roots_committed"},
	},
	"generation_reset": {
		Faults: []string{"pause"}, Promises: []string{"issue_order", "writes_durable"},
	},
	"dropped_delete": {
		Faults: []string{"kill"}, Promises: []string{"diffs_exact", "follow_exactly_once"}, ViolationPatterns: []string{wrongDiffPattern},
	},
	"early_expiry": {
		Faults: []string{"kill"}, Promises: []string{"roots_retained"},
	},
	"malformed_page": {
		Faults: []string{"kill"}, Promises: []string{"diffs_exact"}, ViolationPatterns: []string{"malformed"},
	},
	"no_expiry": {
		Faults: []string{"kill"}, Promises: []string{"roots_expire"},
	},
	"group_lease_never_expires": {
		Promises: []string{"groups_exactly_once"}, ViolationPatterns: []string{"had no other member"},
	},
	"group_takes_over_exclusive_lease": {
		Promises: []string{"stored_cursors_converge"}, ViolationPatterns: []string{"has two members"},
	},
	// A consumer's last cursors are later than those that it reported.
	"hold_keeps_only_reported_root": {
		Faults: []string{"kill"}, Promises: []string{"holds_exact"}, ViolationPatterns: []string{"was refused"},
	},
	"vote_from_old_disk": {
		Faults: []string{"old_disk_election"}, Promises: []string{"writes_durable", "roots_committed"},
	},
	"leftover_marker_trusted": {
		Faults: []string{"leftover_marker"}, Promises: []string{"writes_durable", "roots_committed"},
	},
	"retry_applied_twice": {
		Faults: []string{"client_partition"}, Promises: []string{"writes_apply_once"},
	},
	"stale_read": {
		Faults: []string{"partition"}, Promises: []string{"linearizable"}, ViolationPatterns: []string{"no linearization includes"},
	},
	// Each page of a scan is read at the current root. Small, slow pages make nearly every scan span several writes.
	"scan_mixes_roots": {
		Promises: []string{"scans_exact"}, ViolationPatterns: []string{"match no contents"},
	},
	// A page of several key ranges has the records of the first only.
	"later_ranges_empty": {
		Promises: []string{"reconciliation_exact"}, ViolationPatterns: []string{wrongDiffPattern},
	},
	// Three defects share a run, since each has its own verdict.
	"http_drops_events": {
		Promises:          []string{"diffs_exact", "follow_exactly_once", "doorbell_order"},
		ViolationPatterns: []string{wrongDiffPattern, wrongDiffPattern, "expected prior root"},
	},
	"http_ignores_idempotency_key": {
		Promises: []string{"repeats_idempotent"},
	},
	// For 6 s of every 8 the relays withhold the doorbells of shard 0, and do not list it as stale.
	"unreported_staleness": {
		Promises: []string{"staleness_reported"}, ViolationPatterns: []string{"omits shard 0"},
	},
}
