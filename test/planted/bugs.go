package planted

// Bug is a defect, the faults that expose it, and the promises that the check must then report violated.
type Bug struct {
	Patches []Patch
	// Faults is empty if the defect shows in the fault-free start of a run.
	Faults   []string
	Promises []string
	// ViolationPatterns is indexed like Promises. Each must match a violation, where a timeout alone could cause another.
	ViolationPatterns []string
}

const wrongDiffPattern = `change \d+: expected|done after`

// Bugs holds the planted bugs by name.
var Bugs = map[string]Bug{
	"acknowledge_before_fsync": {
		Patches: []Patch{
			{"internal/storage/raftlog/sync.go", "if err := writeDurably(file.handle, frame.buffer, offset); err != nil {",
				"defer func() { go file.handle.SyncData() }()\n\tif _, err := file.handle.WriteAt(frame.buffer, offset); err != nil {"},
		},
		Faults: []string{"cluster_power_loss"}, Promises: []string{"writes_durable", "roots_committed"},
	},
	"generation_reset": {
		Patches: []Patch{
			{"internal/replication/shard/apply.go", "\tterm             uint64\n", "\tterm, termStartIndex uint64\n"},
			{"internal/replication/shard/apply.go", "\tr.term, r.appliedIndex = entry.Term, entry.Index\n",
				"\tif entry.Term != r.term {\n\t\tr.termStartIndex = entry.Index - 1\n\t}\n\tr.term, r.appliedIndex = entry.Term, entry.Index\n"},
			{"internal/replication/shard/apply.go", "wire.Position{Epoch: r.term, Generation: r.appliedIndex}", "wire.Position{Epoch: 1, Generation: r.appliedIndex - r.termStartIndex}"},
			// The store refuses a position that descends, which would stop the node before clients see it.
			{"internal/storage/history/publish.go", "position.Compare(active.Root.Position) <= 0", "position == active.Root.Position"},
		},
		Faults: []string{"pause"}, Promises: []string{"issue_order", "writes_durable"},
	},
	"dropped_delete": {
		Patches: []Patch{
			{"internal/storage/history/diff.go", "\tif isEqual {\n", "\tif isEqual || len(b.changes) == 40 && !next.after.isPresent() {\n"},
		},
		Faults: []string{"kill"}, Promises: []string{"diffs_exact", "follow_exactly_once"}, ViolationPatterns: []string{wrongDiffPattern},
	},
	"early_expiry": {
		Patches: []Patch{{"internal/replication/shard/clock.go", "c.value - expiryAge\n", "c.value - expiryAge*2/3\n"}},
		Faults:  []string{"kill"}, Promises: []string{"roots_retained"},
	},
	"malformed_page": {
		Patches: []Patch{{"internal/consumer/catchup/task.go", "uint32(page.ChangeCount)", "uint32(min(page.ChangeCount, 100))"}},
		Faults:  []string{"kill"}, Promises: []string{"diffs_exact"}, ViolationPatterns: []string{"malformed"},
	},
	"no_expiry": {
		Patches: []Patch{{"internal/replication/shard/clock.go", "uint64(horizon.Milliseconds())\n", "0\n"}},
		Faults:  []string{"kill"}, Promises: []string{"roots_expire"},
	},
	"vote_from_old_disk": {
		Patches: []Patch{{"internal/replication/multiraft/host.go", "err = h.markUnproven(records)", "err = log.EnableMarker()"}},
		Faults:  []string{"old_disk_election"}, Promises: []string{"writes_durable", "roots_committed"},
	},
	"retry_applied_twice": {
		Patches: []Patch{
			{"internal/replication/shard/deduplication.go", "\tif current == nil {\n\t\treturn result, refusal, nil\n",
				"\tif current == nil {\n\t\tif refusal == nil {\n\t\t\tresult, err = execute(command.Transactions)\n\t\t}\n\t\treturn result, refusal, err\n"},
		},
		Faults: []string{"client_partition"}, Promises: []string{"writes_apply_once"},
	},
	"stale_read": {
		Patches: []Patch{{"internal/replication/multiraft/group.go", "func (g *Group) ReadIndex(done func(error)) {\n",
			"func (g *Group) ReadIndex(done func(error)) {\n\tif g.id != MetadataGroup {\n\t\tgo done(nil)\n\t\treturn\n\t}\n"}},
		Faults: []string{"partition"}, Promises: []string{"linearizable"}, ViolationPatterns: []string{"no linearization includes"},
	},
	// Each page of a scan is read at the current root. Small, slow pages make nearly every scan span several writes.
	"scan_mixes_roots": {
		Patches: []Patch{
			{"client/scan.go", "\t\"math\"\n", "\t\"math\"\n\t\"time\"\n"},
			{"client/scan.go", "startPage() {\n", "startPage() {\n\ts.reader.toKind, s.pageChanges = rootUnset, 4\n\ttime.Sleep(2 * time.Millisecond)\n"},
		},
		Promises: []string{"scans_exact"}, ViolationPatterns: []string{"match no contents"},
	},
	// Three defects share a run, since each has its own verdict.
	"http_drops_events": {
		Patches: []Patch{
			{"internal/node/gateway/http_streams.go", "range page.Changes {", "range len(page.Changes) - 1 {"},
			{"internal/node/gateway/http_streams.go", "batch *client.Batch) []byte {\n", "batch *client.Batch) []byte {\n\tbatch.Changes = batch.Changes[len(batch.Changes)/2:]\n"},
			{"internal/node/gateway/http_streams.go", "range doorbells {\n", "range doorbells {\n\tif doorbells[index].Root[0] < 32 {\n\t\tcontinue\n\t}\n"},
		},
		Promises:          []string{"diffs_exact", "follow_exactly_once", "doorbell_order"},
		ViolationPatterns: []string{wrongDiffPattern, wrongDiffPattern, "expected prior root"},
	},
	"http_ignores_idempotency_key": {
		Patches:  []Patch{{"internal/node/gateway/http_records.go", `{IdempotencyKey: e.request.Header.Get("Idempotency-Key")}`, "{}"}},
		Promises: []string{"repeats_idempotent"},
	},
	// For 6 s of every 8 the relays withhold the doorbells of shard 0, and do not list it as stale.
	"unreported_staleness": {
		Patches:  []Patch{{"internal/consumer/doorbell/table.go", "\treturn entry.confirmedAt.After(", "\treturn (entry != &t.entries[0] || now.Unix()%8 < 2) && entry.confirmedAt.After("}},
		Promises: []string{"staleness_reported"}, ViolationPatterns: []string{"omits shard 0"},
	},
}
