package check

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

const millisecond = time.Millisecond

func hashText(text string) Hash { return hashValue([]byte(text)) }

// sample is a valid history of one shard that gives every validator something to check.
type sample struct {
	*History
	// roots and contents are indexed by generation.
	roots    []Root
	contents []map[string]Hash
}

func newSample() *sample {
	s := &sample{History: &History{Version: historyVersion, ShardCount: 1, WatcherCount: 1, Retention: 8 * time.Second, Duration: time.Minute}}
	a1, a2, b1, x1, x2, x3, receipt := hashText("a1"), hashText("a2"), hashText("b1"), hashText("x1"), hashText("x2"), hashText("x3"), hashText("applied")
	s.contents = []map[string]Hash{
		{},
		{"p/a": a1, "p/b": b1},
		{"p/a": a2, "p/b": b1},
		{"p/a": a2, "x": x1, "y": x1},
		{"p/a": a2, "x": x3, "y": x1, "receipt/1": receipt},
	}
	for generation, contents := range s.contents {
		s.roots = append(s.roots, Root{Position{uint64(min(generation, 1)), uint64(generation)}, computeContentsRoot(contents)})
	}
	addWrite := func(isPipelined bool, callMs int, outcome Outcome, generation int, operations ...Operation) *Write {
		s.Writes = append(s.Writes, &Write{
			ID: len(s.Writes), IsPipelined: isPipelined, Operations: operations, Outcome: outcome,
			Call: time.Duration(callMs) * millisecond, Return: time.Duration(callMs+5) * millisecond, Position: s.roots[generation].Position,
		})
		return s.Writes[len(s.Writes)-1]
	}
	addWrite(true, 10, OutcomeChanged, 1, Operation{Key: "p/a", Value: a1}, Operation{Key: "p/b", Value: b1})
	addWrite(true, 12, OutcomeChanged, 2, Operation{Key: "p/a", Value: a2, IfValue: &a1})
	addWrite(true, 30, OutcomeRefused, 0, Operation{Key: "p/a", Value: hashText("refused")})
	addWrite(true, 100, OutcomeChanged, 3, Operation{Key: "p/b"})
	// Writes 4 and 5 share a position and apply against their issue order.
	addWrite(false, 100, OutcomeChanged, 3, Operation{Key: "x", Value: x1}, Operation{Key: "y", Value: x1})
	addWrite(false, 101, OutcomeChanged, 3, Operation{Key: "x", Value: x2})
	addWrite(false, 200, OutcomeConditionFailed, 0, Operation{Key: "x", IfValue: &x2})
	// Write 7 never applies, and write 8 applies after its timeout.
	addWrite(false, 300, OutcomeUnknown, 0, Operation{Key: "y"}, Operation{Key: "receipt/0", Value: receipt}).Receipt = "receipt/0"
	addWrite(false, 310, OutcomeUnknown, 0, Operation{Key: "x", Value: x3}, Operation{Key: "receipt/1", Value: receipt}).Receipt = "receipt/1"
	s.Reads = []Read{{0, "x", x1, 150 * millisecond, 151 * millisecond}, {0, "y", x1, 152 * millisecond, 153 * millisecond},
		{0, "x", x1, 350 * millisecond, 351 * millisecond}, {0, "x", x3, 500 * millisecond, 501 * millisecond}}
	s.Initial, s.Final = []Snapshot{{s.roots[0], s.contents[0]}}, []Snapshot{{s.roots[4], maps.Clone(s.contents[4])}}
	s.RootReads = []RootRead{{0, s.roots[3], 120 * millisecond, 121 * millisecond}}
	s.Expiries = []Expiry{{Key: "p/b", Value: b1, Deadline: 90 * millisecond, MissedAt: 2 * time.Second}}
	s.TimeReads = []TimeRead{
		{At: -750 * millisecond, Root: s.roots[0], Key: "p/a", Call: time.Second, Return: time.Second},
		{At: 250 * millisecond, Root: s.roots[3], Key: "p/b", Call: time.Second, Return: time.Second},
	}
	s.Repeats = []Repeat{
		{WriteID: 5, UsesHTTP: true, Outcome: OutcomeChanged, Position: s.roots[3].Position, At: time.Second},
		{WriteID: 5, IsDifferent: true, Outcome: OutcomeRefused, At: time.Second},
	}
	s.NoOpWrites = []NoOpWrite{{Before: s.roots[4], After: s.roots[4], Position: s.roots[4].Position}}
	s.WriteBackChains = []WriteBackChain{{Length: 32}}
	proof := slices.Concat([]byte("\x01\x00\x02\x00\x03p/a\x00\x03p/b"), a1[:], b1[:])
	s.ProofReads = []ProofRead{
		{Key: "p/b", Value: b1, Root: s.roots[1], Proof: proof, Call: 16 * millisecond, Return: 17 * millisecond},
		{Key: "p/aa", Root: s.roots[1], Proof: proof, Call: 16 * millisecond, Return: 17 * millisecond},
	}
	var prior Hash
	for generation, atMs := range []time.Duration{1, 16, 20, 110, 450} {
		s.Doorbells = append(s.Doorbells, Doorbell{0, 0, prior, s.roots[generation], atMs * millisecond})
		prior = s.roots[generation].Hash
	}
	s.Doorbells = append(s.Doorbells, Doorbell{1, 0, Hash{}, s.roots[0], millisecond}, Doorbell{1, 0, s.roots[0].Hash, s.roots[1], 16 * millisecond})
	s.FreshnessClaims = []FreshnessClaim{{"watcher", 0, s.roots[2].Position, 3600 * millisecond, Filter{}}, {"follower", 0, s.roots[3].Position, time.Minute, Filter{}},
		{"follower without changes", 0, s.roots[2].Position, time.Minute, Filter{Prefixes: []string{"unwritten"}}}}
	s.Scans = []*Scan{
		{Prefix: "p/", UsesHTTP: true, Records: []ScanRecord{{"p/a", a1}, {"p/b", b1}}, Call: 16 * millisecond, Return: 20 * millisecond},
		{Prefix: "p/", Limit: 1, KeysOnly: true, Records: []ScanRecord{{Key: "p/a"}}, Call: 50 * millisecond, Return: 60 * millisecond},
		{Prefix: "p/", AfterKey: "p/a", Call: 90 * millisecond, Return: 101 * millisecond},
		{Prefix: "p/", Error: "unavailable", Call: 300 * millisecond, Return: 310 * millisecond},
	}
	s.ReconciledCopies = []*ReconciledCopy{
		{Filter: Filter{Prefixes: []string{"p/"}}, Target: s.roots[1], Records: []Change{{Kind: "add", Key: "p/a", Value: a1}, {Kind: "add", Key: "p/b", Value: b1}}, At: time.Second},
		{Filter: Filter{Prefixes: []string{"p/"}}, Target: s.roots[3], Records: []Change{{Kind: "add", Key: "p/a", Value: a2}}, IsContinued: true, At: time.Second},
	}
	s.Diffs = []*Diff{
		{From: &s.roots[1], Targets: s.roots[3:4], Filter: Filter{Prefixes: []string{"p/"}, OldValues: true}, IsDone: true, ResumeCount: 1, UsesHTTP: true,
			Changes: []Change{{"update", "p/a", a2, a1}, {"delete", "p/b", Hash{}, b1}}, Call: time.Second, Return: time.Second},
		{From: &s.roots[1], IsRefused: true, Call: 30 * time.Second, Return: 30 * time.Second},
		{From: &Root{Hash: hashText("invented")}, IsFromInvalid: true, IsRefused: true},
		{From: &Root{Hash: hashText("foreign")}, IsFromInvalid: true, IsFailed: true, Error: "invalid_argument: cursor belongs to another shard"},
	}
	s.Followers = []*Follower{{IsFinal: true, Filter: Filter{Prefixes: []string{"p/"}}, Batches: []Batch{
		{Cursor: "1", SnapshotBegin: true, Target: s.roots[1], Changes: []Change{{Kind: "add", Key: "p/a", Value: a1}}, At: time.Second},
		{PreviousCursor: "1", Cursor: "2", SnapshotEnd: true, IsDone: true, IsAfterCrash: true, Target: s.roots[1], Changes: []Change{{Kind: "add", Key: "p/b", Value: b1}}, At: time.Second},
		{PreviousCursor: "2", Cursor: "3", IsDone: true, Target: s.roots[4], Changes: []Change{{Kind: "update", Key: "p/a", Value: a2}, {Kind: "delete", Key: "p/b"}}, At: 2 * time.Second},
	}}}
	s.Followers = append(s.Followers, &Follower{Initial: []StoredCursor{{"2", s.roots[1]}}, UsesHTTP: true, Filter: s.Followers[0].Filter, Batches: slices.Clone(s.Followers[0].Batches[2:])})
	s.Group = &Group{Storage: *s.Followers[0], Takeovers: []Takeover{{0, 8 * time.Second}, {10 * time.Second, 12 * time.Second}}}
	s.Group.Storage.Batches = slices.Clone(s.Group.Storage.Batches)
	s.SharedCopies = []*SharedCopy{{Contents: []map[string]Hash{maps.Clone(s.Final[0].Contents)}, BatchCount: 1}}
	heldDiff := *s.Diffs[0]
	heldDiff.IsHeld, heldDiff.Changes, heldDiff.Call, heldDiff.Return = true, slices.Clone(heldDiff.Changes), 11*time.Second, 11*time.Second
	s.Hold, s.Diffs = &Hold{}, append(s.Diffs, &heldDiff)
	s.Faults = []Fault{{Kind: "kill", Start: 250 * millisecond, End: 400 * millisecond, RecoveredAt: time.Second}}
	s.Pauses = []Pause{{"kill", 400 * millisecond, 10 * time.Second}}
	s.Arrivals = []*Arrivals{{Protocol: "HTTP", Cause: "kill", HealedAt: 400 * millisecond, Expected: make([]Position, 2), Times: []time.Duration{time.Second, 2400 * millisecond}}}
	s.Stall = Stall{0, 50 * millisecond, 200 * millisecond, []StalledSubscriber{{"node1", "slow_subscriber"}}}
	return s
}

func getStatus(report *Report, promise string) Status {
	return report.Verdicts[slices.IndexFunc(report.Verdicts, func(verdict Verdict) bool { return verdict.Promise == promise })].Status
}

func TestValidHistoryPasses(t *testing.T) {
	report := Validate(newSample().History)
	for _, verdict := range report.Verdicts {
		assert.Equal(t, StatusHolds, verdict.Status, "%+v", verdict)
	}
	require.True(t, report.Passed)
}

func TestLateBatchOfAnAbortedRunResolvesNoWrite(t *testing.T) {
	s := newSample()
	s.Final = nil
	s.Followers = append(s.Followers, &Follower{Batches: []Batch{{Cursor: "1", SnapshotBegin: true, SnapshotEnd: true, IsDone: true, Target: s.roots[0], At: 20 * time.Second}}})
	for _, promise := range []string{"linearizable", "roots_committed"} {
		s.Writes[8].ReceiptMissedAt = 0
		assert.Equal(t, StatusHolds, getStatus(Validate(s.History), promise), promise)
		s.Writes[8].ReceiptMissedAt = 400 * millisecond
		assert.Equal(t, StatusViolated, getStatus(Validate(s.History), promise), promise)
	}
}

func TestReadAfterAnUnknownWriteShowsALostWrite(t *testing.T) {
	for value, expected := range map[string]Status{"a1": StatusViolated, "a2": StatusUnchecked, "unknown": StatusUnchecked, "later": StatusViolated} {
		s := newSample()
		s.Final = nil
		for index, text := range []string{"unknown", "later"} {
			s.Writes = append(s.Writes, &Write{
				ID: len(s.Writes), IsPipelined: true, Operations: []Operation{{Key: "p/a", Value: hashText(text)}},
				Outcome: OutcomeUnknown, Call: time.Duration(1+2*index) * time.Second, Return: time.Minute,
			})
		}
		s.ProofReads = append(s.ProofReads, ProofRead{Key: "p/a", Value: hashText(value), Call: 2 * time.Second, Return: 2 * time.Second})
		assert.Equal(t, expected, getStatus(Validate(s.History), "writes_durable"), value)
	}
}

func TestRootIsExplainedByOneWriteAmongManyUnknownPipelinedWrites(t *testing.T) {
	s := newSample()
	for _, index := range []int{9, 8} {
		for range 20 {
			s.Writes = slices.Insert(s.Writes, index, &Write{
				IsPipelined: true, Operations: []Operation{{Key: "p/c", Value: hashText("unsent")}},
				Outcome: OutcomeUnknown, Call: 310 * millisecond, Return: 315 * millisecond,
			})
		}
	}
	for index, write := range s.Writes {
		write.ID = index
	}
	require.Equal(t, StatusHolds, getStatus(Validate(s.History), "roots_committed"))
}

// In the valid history, the put and its expiry are issued before an unknown write that applies earlier.
func TestExpiryExplainsOnlyTheDeletionOfItsValue(t *testing.T) {
	expiring, rewritten := hashText("expiring"), hashText("rewritten")
	for expected, values := range map[Status][]Hash{StatusHolds: {expiring}, StatusViolated: {expiring, rewritten}} {
		s, putIndex := newSample(), 7+len(values)
		s.Writes = slices.Insert(s.Writes, putIndex, &Write{IsExpiry: true, Operations: []Operation{{Key: "e", IfValue: &expiring}}, Outcome: OutcomeUnknown, Call: 310 * millisecond})
		for index, value := range values {
			contents, position := maps.Clone(s.contents[4]), Position{1, uint64(5 + index)}
			contents["e"] = value
			s.Writes = slices.Insert(s.Writes, putIndex+2*index, &Write{
				Operations: []Operation{{Key: "e", Value: value}}, Outcome: OutcomeChanged, Position: position, Call: 310 * millisecond, Return: time.Second,
			})
			s.RootReads = append(s.RootReads, RootRead{0, Root{position, computeContentsRoot(contents)}, time.Second, time.Second})
		}
		for index, write := range s.Writes {
			write.ID = index
		}
		s.Final[0].Root.Position.Generation = 7
		assert.Equal(t, expected, getStatus(Validate(s.History), "roots_committed"))
	}
}

func TestEmptyHistoryChecksNothing(t *testing.T) {
	report := Validate(&History{ShardCount: 1, WatcherCount: 1, Initial: newSample().Initial})
	for _, verdict := range report.Verdicts {
		assert.Equal(t, StatusUnchecked, verdict.Status, verdict.Promise)
	}
	require.False(t, report.Passed)
}

// replaceRoot makes the cluster announce other contents at a generation, consistently.
func (s *sample) replaceRoot(generation int, key string, value Hash) {
	s.contents[generation][key] = value
	maps.DeleteFunc(s.contents[generation], func(_ string, value Hash) bool { return value == Hash{} })
	s.Doorbells[generation].Root.Hash = computeContentsRoot(s.contents[generation])
	s.RootReads, s.TimeReads, s.Diffs, s.Followers = nil, nil, nil, nil
}

var invalidHistories = map[string]map[string]func(*sample){
	"linearizable": {
		"stale read":                          func(s *sample) { s.Reads[0].Value = Hash{} },
		"half of a batch":                     func(s *sample) { s.Reads[1].Value = Hash{} },
		"reads disagree":                      func(s *sample) { s.Reads[0].Value = hashText("x2") },
		"false condition passed":              func(s *sample) { s.Writes[6].Outcome = OutcomeChanged },
		"true condition failed":               func(s *sample) { s.Writes[6].Operations[0].IfValue = &s.Reads[0].Value },
		"refused write is read":               func(s *sample) { s.Writes[8].Outcome = OutcomeRefused },
		"read misses a write that a root had": func(s *sample) { s.Reads[3].Value = hashText("x1") },
		"unknown write applied twice": func(s *sample) {
			s.Writes = append(s.Writes, &Write{ID: 9, Operations: []Operation{{Key: "x"}}, Outcome: OutcomeChanged, Call: time.Second, Return: time.Second})
			s.Reads = append(s.Reads, Read{0, "x", hashText("x3"), 2 * time.Second, 2 * time.Second})
		},
	},
	"writes_durable": {
		"lost put":             func(s *sample) { s.Final[0].Contents["p/a"] = hashText("a1") },
		"lost delete":          func(s *sample) { s.Final[0].Contents["p/b"] = hashText("b1") },
		"lost before an abort": func(s *sample) { s.Final, s.ProofReads[0].Value = nil, Hash{} },
		"lost after a read":    func(s *sample) { s.Writes[7].ReceiptReadAt = time.Second },
		"old current root":     func(s *sample) { s.RootReads[0].Root = s.roots[2] },
		"position used again":  func(s *sample) { s.Writes[4].Position = s.roots[2].Position },
		"refused write stored": func(s *sample) { s.Final[0].Contents["p/a"] = hashText("refused") },
	},
	"reconciliation_exact": {
		"stale value":     func(s *sample) { s.ReconciledCopies[1].Records[0].Value = hashText("a1") },
		"deleted key":     func(s *sample) { s.ReconciledCopies[0].Target = s.roots[3] },
		"missing key":     func(s *sample) { s.ReconciledCopies[0].Records = s.ReconciledCopies[0].Records[:1] },
		"needless change": func(s *sample) { s.ReconciledCopies[0].Errors = []string{"the change does not change the copy"} },
	},
	"writes_apply_once": {
		"retry failed its own condition": func(s *sample) { s.Writes[1].Outcome = OutcomeConditionFailed },
		"retry changed nothing":          func(s *sample) { s.Writes[3].Outcome = OutcomeUnchanged },
		"refused write applied":          func(s *sample) { s.Writes[8].Outcome = OutcomeRefused },
	},
	"issue_order": {
		"applied after a later write": func(s *sample) {
			for _, write := range s.Writes {
				write.ReceiptMissedAt = time.Second
			}
		},
		"reordered": func(s *sample) {
			s.Writes[0].Position, s.Writes[1].Position = s.Writes[1].Position, s.Writes[0].Position
		},
	},
	"repeats_idempotent": {
		"applied again":           func(s *sample) { s.Repeats[0].Position = s.roots[4].Position },
		"evaluated again":         func(s *sample) { s.Repeats[0].Outcome = OutcomeUnchanged },
		"different write applied": func(s *sample) { s.Repeats[1].Outcome = OutcomeChanged },
		"own retry refused":       func(s *sample) { s.Repeats[1].WriteID = 2 },
	},
	"no_op_keeps_position": {
		"position advanced":    func(s *sample) { s.NoOpWrites[0].After.Position.Generation++ },
		"other position":       func(s *sample) { s.NoOpWrites[0].Position.Generation++ },
		"reported as a change": func(s *sample) { s.NoOpWrites[0].IsChanged = true },
	},
	"proofs_valid": {
		"other root":            func(s *sample) { s.ProofReads[0].Root = s.roots[2] },
		"false absence":         func(s *sample) { s.ProofReads[0].Value = Hash{} },
		"truncated":             func(s *sample) { s.ProofReads[0].Proof = s.ProofReads[0].Proof[:20] },
		"trailing byte":         func(s *sample) { s.ProofReads[0].Proof = slices.Concat(s.ProofReads[0].Proof, []byte{0}) },
		"old contents":          func(s *sample) { s.ProofReads[0].Root.Position = s.roots[3].Position },
		"error without a fault": func(s *sample) { s.ProofReads[0].Error = "internal" },
	},
	"scans_exact": {
		"missing key":            func(s *sample) { s.Scans[0].Records = s.Scans[0].Records[:1] },
		"wrong value":            func(s *sample) { s.Scans[0].Records[1].Value = hashText("a1") },
		"out of order":           func(s *sample) { slices.Reverse(s.Scans[0].Records) },
		"invented key":           func(s *sample) { s.Scans[2].Records = []ScanRecord{{"p/c", hashText("b1")}} },
		"old contents":           func(s *sample) { s.Scans[0].Call = 18 * millisecond },
		"future contents":        func(s *sample) { s.Scans[2].Return = 99 * millisecond },
		"two roots of a shard":   func(s *sample) { s.Scans[0].Records, s.Scans[0].Return = s.Scans[0].Records[:1], time.Second },
		"over the limit":         func(s *sample) { s.Scans[1].Records = append(s.Scans[1].Records, ScanRecord{Key: "p/b"}) },
		"skipped under a limit":  func(s *sample) { s.Scans[1].Records[0].Key = "p/b" },
		"ended before the limit": func(s *sample) { s.Scans[1].Limit = 2 },
		"not after the key":      func(s *sample) { s.Scans[2].Records = []ScanRecord{{"p/a", hashText("a2")}} },
		"value with keys only":   func(s *sample) { s.Scans[1].Records[0].Value = hashText("a2") },
		"error without a fault":  func(s *sample) { s.Scans[0].Error = "internal" },
	},
	"reads_available": {
		"late proof": func(s *sample) { s.ProofReads[0].Error = "unavailable: read did not complete" },
		"late scan":  func(s *sample) { s.Scans[0].Error = "Get: context deadline exceeded" },
		"shed diff": func(s *sample) {
			s.Diffs[1].IsRefused, s.Diffs[1].IsFailed, s.Diffs[1].Error = false, true, "overloaded: shed"
		},
	},
	"write_loops_end": {
		"not refused":   func(s *sample) { s.WriteBackChains[0].Length = 33 },
		"refused early": func(s *sample) { s.WriteBackChains[0].Length = 31 },
	},
	"doorbell_order": {
		"duplicate": func(s *sample) {
			s.Doorbells = append(s.Doorbells, Doorbell{0, 0, s.roots[4].Hash, s.roots[4], time.Second})
		},
		"generation reset":              func(s *sample) { s.Doorbells[3].Root.Position.Generation = 0 },
		"wrong prior root through HTTP": func(s *sample) { s.Doorbells[6].PriorRoot = Hash{} },
		"wrong prior root":              func(s *sample) { s.Doorbells[3].PriorRoot = s.roots[1].Hash },
	},
	"roots_committed": {
		"invented root":             func(s *sample) { s.Doorbells[2].Root.Hash = hashText("invented") },
		"two roots at one position": func(s *sample) { s.RootReads[0].Root.Hash = s.roots[2].Hash },
		"dropped delete":            func(s *sample) { s.replaceRoot(3, "p/b", hashText("b1")) },
		"refused write":             func(s *sample) { s.replaceRoot(2, "p/a", hashText("refused")) },
		"half of a batch":           func(s *sample) { s.replaceRoot(3, "y", Hash{}) },
		"write from the future":     func(s *sample) { s.Writes[8].Call = 2 * time.Second },
	},
	"convergence": {
		"late":  func(s *sample) { s.Doorbells[3].At, s.Doorbells[4].At = 2401*millisecond, 2401*millisecond },
		"never": func(s *sample) { s.Doorbells = s.Doorbells[:3] },
		"late in a shard that the run does not write":  func(s *sample) { s.Arrivals[0].Times[1] += millisecond },
		"never in a shard that the run does not write": func(s *sample) { s.Arrivals[0].Times[1] = 0 },
		"silent writer": func(s *sample) {
			s.Doorbells, s.RootReads[0] = s.Doorbells[:4], RootRead{0, s.roots[4], time.Second, time.Second}
		},
		"write in flight": func(s *sample) {
			s.Writes[8].Outcome, s.Writes[8].Position, s.Writes[8].Return = OutcomeChanged, s.roots[4].Position, time.Second
			s.Doorbells[4].At = 3001 * millisecond
		},
	},
	"staleness_reported": {
		"listed too late":               func(s *sample) { s.FreshnessClaims[0].At += 10 * millisecond },
		"with changes under its prefix": func(s *sample) { s.FreshnessClaims[2].Filter.Prefixes = []string{""} },
		"never listed":                  func(s *sample) { s.FreshnessClaims[1].Position = s.roots[2].Position },
	},
	"diffs_exact": {
		"missing key":  func(s *sample) { s.Diffs[0].Changes = s.Diffs[0].Changes[:1] },
		"repeated key": func(s *sample) { s.Diffs[0].Changes = append(s.Diffs[0].Changes, s.Diffs[0].Changes[1]) },
		"outside the prefix": func(s *sample) {
			s.Diffs[0].Changes = append(s.Diffs[0].Changes, Change{Kind: "add", Key: "x", Value: hashText("x1")})
		},
		"unchanged key":         func(s *sample) { s.Diffs[0].From = &s.roots[2] },
		"wrong old value":       func(s *sample) { s.Diffs[0].Changes[0].OldValue = hashText("b1") },
		"wrong kind":            func(s *sample) { s.Diffs[0].Changes[0].Kind = "add" },
		"error without a fault": func(s *sample) { s.Diffs[1].IsRefused, s.Diffs[1].IsFailed = false, true },
		"out of order":          func(s *sample) { slices.Reverse(s.Diffs[0].Changes) },
		"target changed":        func(s *sample) { s.Diffs[0].Targets = s.roots[3:5] },
		"other target":          func(s *sample) { s.Diffs[0].To = &s.roots[4] },
		"backwards":             func(s *sample) { s.Diffs[0].From = &s.roots[4] },
		"wrong partial diff":    func(s *sample) { s.Diffs[0].IsDone, s.Diffs[0].Changes = false, s.Diffs[0].Changes[1:] },
	},
	"roots_retained": {
		"early refusal":    func(s *sample) { s.Diffs[1].Call, s.Diffs[1].Return = 8*time.Second, 8*time.Second },
		"early resnapshot": func(s *sample) { s.Followers[0].Batches[2].SnapshotBegin = true },
	},
	"roots_expire":      {"served": func(s *sample) { s.Diffs[1].IsRefused, s.Diffs[1].Targets = false, s.roots[4:] }},
	"bad_roots_refused": {"served": func(s *sample) { s.Diffs[2].IsRefused, s.Diffs[2].Targets = false, s.roots[4:] }},
	"follow_exactly_once": {
		"repeated after a crash": func(s *sample) {
			batches := s.Followers[0].Batches
			batches[1].Changes = slices.Concat(batches[0].Changes, batches[1].Changes)
		},
		"lost after a crash":     func(s *sample) { s.Followers[0].Batches[1].Changes = nil },
		"wrong previous cursor":  func(s *sample) { s.Followers[0].Batches[2].PreviousCursor = "1" },
		"no snapshot end":        func(s *sample) { s.Followers[0].Batches[1].SnapshotEnd = false },
		"target changed":         func(s *sample) { s.Followers[0].Batches[1].Target = s.roots[2] },
		"diff from another root": func(s *sample) { s.Followers[1].Initial[0].Root = s.roots[2] },
		"diff to another root":   func(s *sample) { s.Followers[1].Batches[0].Target = s.roots[2] },
		"caught up at an old root": func(s *sample) {
			s.Followers[0].Batches[1].IsCaughtUp, s.Followers[0].Batches[1].FollowCall = true, 500*millisecond
		},
		"never caught up": func(s *sample) { s.Followers[0].Batches = s.Followers[0].Batches[:2] },
		"failed":          func(s *sample) { s.Followers[0].Errors = []string{"internal"} },
	},
	"commits_unaffected": {
		"slow":   func(s *sample) { s.Writes[3].Return += 100 * millisecond },
		"failed": func(s *sample) { s.Writes[3].Outcome = OutcomeRefused },
		"one blocked write": func(s *sample) {
			s.Writes[3].Return += 5 * time.Second
			s.Writes[4].IsPipelined, s.Writes[5].IsPipelined = true, true
		},
	},
	"stalled_disconnected": {"still connected": func(s *sample) { s.Stall.Subscribers[0].Error = "" }},
	"groups_exactly_once": {
		"a batch applied twice":    func(s *sample) { s.Group.Storage.Batches = append(s.Group.Storage.Batches, s.Group.Storage.Batches[2]) },
		"a lost change":            func(s *sample) { s.Group.Storage.Batches[2].Changes = nil },
		"a shard is never resumed": func(s *sample) { s.Group.Storage.Batches = s.Group.Storage.Batches[:2] },
		"late takeover":            func(s *sample) { s.Group.Takeovers[1].End = 16 * time.Second },
	},
	"stored_cursors_converge": {
		"a stale value": func(s *sample) { s.SharedCopies[0].Contents[0]["p/a"] = hashText("stale") },
		"a deleted key": func(s *sample) { s.SharedCopies[0].Contents[0]["p/b"] = hashText("stale") },
		"two members":   func(s *sample) { s.SharedCopies[0].Errors = []string{"shard 0 has two members"} },
		"a missing key": func(s *sample) { delete(s.SharedCopies[0].Contents[0], "p/a") },
	},
	"holds_exact": {
		"refused":       func(s *sample) { s.Diffs[len(s.Diffs)-1].IsRefused = true },
		"a lost change": func(s *sample) { s.Diffs[len(s.Diffs)-1].Changes = nil },
		"refused within the target's retention": func(s *sample) {
			refused, _ := s.insertExpiredTarget()
			refused.TargetCall += time.Millisecond
		},
		"refused without a page": func(s *sample) {
			refused, _ := s.insertExpiredTarget()
			refused.Targets = nil
		},
		"the current root is refused": func(s *sample) {
			refused, repeat := s.insertExpiredTarget()
			refused.Targets = repeat.Targets
		},
		"a wrong page before the target expired": func(s *sample) {
			refused, _ := s.insertExpiredTarget()
			refused.Changes = []Change{{Kind: "add", Key: "p/0"}}
		},
		"no repeat": func(s *sample) {
			s.insertExpiredTarget()
			s.Diffs = s.Diffs[:len(s.Diffs)-1]
		},
		"the last repeat failed": func(s *sample) {
			_, repeat := s.insertExpiredTarget()
			repeat.IsDone, repeat.IsFailed = false, true
		},
		"a refused repeat": func(s *sample) {
			_, repeat := s.insertExpiredTarget()
			repeat.IsDone, repeat.IsRefused, repeat.Targets = false, true, nil
		},
		"a wrong repeat": func(s *sample) {
			_, repeat := s.insertExpiredTarget()
			repeat.Changes = nil
		},
	},
	"expiry_exact": {
		"an early failure of the rewrite": func(s *sample) { s.Expiries[0].MissedAt = 50 * millisecond },
		"an early root":                   func(s *sample) { s.Expiries[0].Deadline = time.Second },
	},
	"times_exact": {
		"another value":    func(s *sample) { s.TimeReads[0].Value = hashText("a1") },
		"a later write":    func(s *sample) { s.TimeReads[0].Root, s.TimeReads[0].Key = s.roots[3], "p/b" },
		"a missing write":  func(s *sample) { s.TimeReads[1].At, s.TimeReads[1].Root = time.Second, s.roots[0] },
		"a changed answer": func(s *sample) { s.ClockJumpedAt, s.TimeReads[1].At = millisecond, s.TimeReads[0].At },
	},
	"cluster_recovers": {"crash": func(s *sample) { s.Failures = []string{"node1 exited"} }},
}

func TestInvalidHistoriesAreRejected(t *testing.T) {
	for _, validator := range validators {
		require.NotEmpty(t, invalidHistories[validator.promise], validator.promise)
		for name, corrupt := range invalidHistories[validator.promise] {
			t.Run(validator.promise+"/"+name, func(t *testing.T) {
				s := newSample()
				corrupt(s)
				report := Validate(s.History)
				require.Equal(t, StatusViolated, getStatus(report, validator.promise))
				require.False(t, report.Passed)
			})
		}
	}
}

// insertExpiredTarget makes the held diff the repeat of one that was refused at the end of its target's retention period.
func (s *sample) insertExpiredTarget() (refused, repeat *Diff) {
	repeat = s.Diffs[len(s.Diffs)-1]
	refused = &Diff{From: repeat.From, Targets: s.roots[2:3], Filter: repeat.Filter, IsHeld: true, IsRefused: true,
		Call: repeat.Call - s.Retention - time.Second, TargetCall: repeat.Call - s.Retention, Return: repeat.Call}
	s.Diffs = slices.Insert(s.Diffs, len(s.Diffs)-1, refused)
	return refused, repeat
}

func TestHeldDiffMayOutlastItsTarget(t *testing.T) {
	s := newSample()
	s.insertExpiredTarget()
	require.Equal(t, StatusHolds, getStatus(Validate(s.History), "holds_exact"))
}

func TestFaultsDoNotCountTowardExpiry(t *testing.T) {
	s := newSample()
	s.Diffs[1].IsRefused, s.Diffs[1].Targets = false, s.roots[4:]
	s.Faults[0].RecoveredAt = 25 * time.Second
	require.Equal(t, StatusUnchecked, getStatus(Validate(s.History), "roots_expire"))
}

func TestSharedClusterStillChecksDiffs(t *testing.T) {
	s := newSample()
	s.IsShared, s.IsExternal = true, true
	s.Doorbells[2].Root.Hash = hashText("a root that covers other clients' keys")
	s.Doorbells[3].PriorRoot = s.Doorbells[2].Root.Hash
	report := Validate(s.History)
	require.True(t, report.Passed)
	require.Equal(t, StatusSkipped, getStatus(report, "roots_committed"))
	s.Diffs[0].Changes = nil
	require.Equal(t, StatusViolated, getStatus(Validate(s.History), "diffs_exact"))
}

func TestSavedHistoryKeepsItsVerdicts(t *testing.T) {
	s, path := newSample(), filepath.Join(t.TempDir(), "history.json.gz")
	s.Writes[0].Operations[0].IfValue = &Hash{}
	require.NoError(t, s.Save(path))
	loaded, err := LoadHistory(path)
	require.NoError(t, err)
	require.Equal(t, s.History, loaded)

	s.Version++
	require.NoError(t, s.Save(path))
	_, err = LoadHistory(path)
	require.ErrorContains(t, err, "expected history version 4, actual 5")
}

func TestInvalidOptionsAreRefused(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"duration is 1s":           func(o *Options) { o.Duration = time.Second },
		"more nodes than replicas": func(o *Options) { o.NodeCount = 3 },
		"needs endpoints":          func(o *Options) { o.IsShared = true },
		`unknown fault "flood"`:    func(o *Options) { o.Faults = []string{"flood"} },
		"with fault hooks":         func(o *Options) { o.Faults = []string{"power_loss"} },
	} {
		options := Options{Duration: time.Minute, Directory: t.TempDir(), ShardCount: 8, WriteRate: 2000, NodeCount: 4, ReplicaCount: 3}
		change(&options)
		_, err := Run(t.Context(), options)
		assert.ErrorIs(t, err, client.ErrInvalidArgument)
		assert.ErrorContains(t, err, expected)
		entries, _ := os.ReadDir(options.Directory)
		assert.Empty(t, entries)
	}
}
