package planted

// Bug is a defect, the faults that expose it, and the promises that the check must then report violated.
type Bug struct {
	Patches  []Patch
	Faults   []string
	Promises []string
	// ViolationPattern must match a violation of the first promise, where a timeout alone could violate it too.
	ViolationPattern string
}

// Bugs holds the planted bugs by name.
var Bugs = map[string]Bug{
	"acknowledge_before_fsync": {
		Patches: []Patch{
			{"internal/raftlog/sync.go", "if err := writeDurably(file.handle, frame.buffer, offset); err != nil {",
				"defer func() { go file.handle.SyncData() }()\n\tif _, err := file.handle.WriteAt(frame.buffer, offset); err != nil {"},
		},
		Faults: []string{"cluster_power_loss"}, Promises: []string{"writes_durable", "roots_committed"},
	},
	"generation_reset": {
		Patches: []Patch{
			{"internal/shard/apply.go", "\tterm             uint64\n", "\tterm, termStartIndex uint64\n"},
			{"internal/shard/apply.go", "\tr.term, r.appliedIndex = entry.Term, entry.Index\n",
				"\tif entry.Term != r.term {\n\t\tr.termStartIndex = entry.Index - 1\n\t}\n\tr.term, r.appliedIndex = entry.Term, entry.Index\n"},
			{"internal/shard/apply.go", "wire.Position{Epoch: r.term, Generation: r.appliedIndex}", "wire.Position{Epoch: 1, Generation: r.appliedIndex - r.termStartIndex}"},
			// The store refuses a position that descends, which would stop the node before clients see it.
			{"internal/history/publish.go", "position.Compare(active.Root.Position) <= 0", "position == active.Root.Position"},
		},
		Faults: []string{"pause"}, Promises: []string{"issue_order", "writes_durable"},
	},
	"dropped_delete": {
		Patches: []Patch{
			{"internal/history/diff.go", "\tif isEqual {\n", "\tif isEqual || len(b.changes) == 40 && !next.after.isPresent() {\n"},
		},
		Faults: []string{"kill"}, Promises: []string{"diffs_exact", "follow_exactly_once"}, ViolationPattern: `change \d+: expected|done after`,
	},
	"early_expiry": {
		Patches: []Patch{{"internal/shard/proposer.go", "header.clockMs - retainedMs\n", "header.clockMs - retainedMs*2/3\n"}},
		Faults:  []string{"kill"}, Promises: []string{"roots_retained"},
	},
	"malformed_page": {
		Patches: []Patch{{"internal/catchup/task.go", "uint32(page.ChangeCount)", "uint32(min(page.ChangeCount, 100))"}},
		Faults:  []string{"kill"}, Promises: []string{"diffs_exact"}, ViolationPattern: "malformed",
	},
	"no_expiry": {
		Patches: []Patch{{"internal/shard/proposer.go", "header.clockMs - retainedMs\n", "0\n"}},
		Faults:  []string{"kill"}, Promises: []string{"roots_expire"},
	},
	"vote_from_old_disk": {
		Patches: []Patch{{"internal/multiraft/host.go", "err = h.markUnproven(records)", "err = log.EnableMarker()"}},
		Faults:  []string{"old_disk_election"}, Promises: []string{"writes_durable", "roots_committed"},
	},
	"retry_applied_twice": {
		Patches: []Patch{
			{"internal/shard/deduplication.go", "\tif current == nil {\n\t\treturn result, refusal, nil\n",
				"\tif current == nil {\n\t\tif refusal == nil {\n\t\t\tresult, err = execute(command.Transactions)\n\t\t}\n\t\treturn result, refusal, err\n"},
		},
		Faults: []string{"client_partition"}, Promises: []string{"writes_apply_once"},
	},
	"stale_read": {
		Patches: []Patch{{"internal/multiraft/group.go", "func (g *Group) ReadIndex(done func(error)) {\n",
			"func (g *Group) ReadIndex(done func(error)) {\n\tif g.id != MetadataGroup {\n\t\tgo done(nil)\n\t\treturn\n\t}\n"}},
		Faults: []string{"partition"}, Promises: []string{"linearizable"}, ViolationPattern: "no linearization includes",
	},
}
