package registry

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// saveInterval is how old a replicated report may get while a newer one exists. A metadata failover can overstate an
	// offline consumer's lag by this much.
	saveInterval = 2 * wire.ConsumerReportInterval
	// minSilenceLimit lets two reports fail before a slot closes.
	minSilenceLimit = 3 * wire.ConsumerReportInterval
	// An offline consumer without a hold stays listed for this long after its cursors may have expired.
	expiredListingDuration = 24 * time.Hour
	// maxStoppedRecordCount bounds the records of one instance, for a consumer that starts without cursors each time.
	maxStoppedRecordCount = 16
)

// getSilenceLimit returns the time without a report after which a held slot closes. Its range keeps that much history.
func getSilenceLimit(state *peerpb.ClusterState) time.Duration {
	return max(minSilenceLimit, getRetention(state)/100)
}

// runRound makes the changes that time and the shards' reports call for. What does not fit in the entry waits for the next round.
func (t *transaction) runRound() {
	t.reopenGroups()
	t.closeSlots()
	t.joinStoppedRecords()
	forgetHorizonUnixMs := t.leader.clock.GetHorizon(t.now, getRetention(t.state)) - expiredListingDuration.Milliseconds()
	for key, r := range t.getNewest() {
		saved := t.leader.table.findRecord(key)
		switch {
		case t.isFull():
			return
		case r.ReportedUnixMs < forgetHorizonUnixMs && findHold(t.holds, key.name) == nil:
			t.replaceRecord(key, nil)
		case r != saved && t.nowUnixMs-saved.GetReportedUnixMs() > saveInterval.Milliseconds():
			t.putRecord(r)
		}
	}
}

// appliedSlots is a shard's ReplicaReport.slot_version and slot_generation.
type appliedSlots struct{ version, generation uint64 }

// listAppliedSlots returns the newest report of each shard. Even that of a deposed leader is true.
func listAppliedSlots(leader metadata.Leader) []appliedSlots {
	applied := make([]appliedSlots, len(leader.GetState().GetShards()))
	for _, report := range leader.ListNodeReports() {
		for _, replica := range report.Replicas {
			if int64(replica.Group) < int64(len(applied)) && replica.SlotVersion > applied[replica.Group].version {
				applied[replica.Group] = appliedSlots{replica.SlotVersion, replica.SlotGeneration}
			}
		}
	}
	return applied
}

// closeSlots moves the silent held slots from open to closing, and from there to closed on the shards that have applied that.
func (t *transaction) closeSlots() {
	applied, closingVersions := listAppliedSlots(t.leader.metadata), map[recordKey]uint64{}
	silenceHorizonUnixMs := t.leader.clock.GetHorizon(t.now, getSilenceLimit(t.state))
	for _, r := range t.listHeldRecords(t.getNewest()) {
		key, hold := getKey(r), findHold(t.holds, r.Report.Name)
		if hold == nil {
			continue
		}
		// The committed holds lack every slot that is closing, and so do all later ones until its record changes.
		version := cmp.Or(t.leader.closingVersions[key], t.state.Holds.Version)
		getNext := func(index int, state shardState) (shardState, uint64) {
			shard := applied[r.Report.Shards[index]]
			if state == stateOpen && r.ActiveUnixMs < silenceHorizonUnixMs || state == stateClosing && shard.version >= version {
				return state + 1, shard.generation
			}
			return state, 0
		}
		isDue := false
		for index := range r.Report.Shards {
			state := getShardState(r, index, hold)
			next, _ := getNext(index, state)
			isDue = isDue || next != state
			if state == stateClosing {
				closingVersions[key] = version
			}
		}
		if isDue && !t.isFull() {
			t.putRecord(changeShardStates(r, hold, getNext))
		}
	}
	t.leader.closingVersions = closingVersions
}

// joinStoppedRecords joins the oldest stopped records of each instance beyond maxStoppedRecordCount.
func (t *transaction) joinStoppedRecords() {
	stopped := map[instanceKey][]*record{}
	for key, r := range t.getNewest() {
		// A shard may still serve a held slot that is not closed.
		hold := findHold(t.holds, key.name)
		if !isOnline(r, t.nowUnixMs) && (hold == nil || !hasShardInState(r, hold, stateOpen) && !hasShardInState(r, hold, stateClosing)) {
			stopped[getInstanceKey(r)] = append(stopped[getInstanceKey(r)], r)
		}
	}
	for key, records := range stopped {
		if len(records) <= maxStoppedRecordCount || t.isFull() {
			continue
		}
		slices.SortFunc(records, func(a, b *record) int { return cmp.Compare(a.ReportedUnixMs, b.ReportedUnixMs) })
		oldest := records[:len(records)-maxStoppedRecordCount+1]
		for _, r := range oldest {
			t.replaceRecord(getKey(r), nil)
		}
		t.putRecord(joinRecords(oldest, findHold(t.holds, key.name)))
	}
}

// joinRecords returns a record without an owner whose ranges cover those of records, which are in the order of their last reports.
func joinRecords(records []*record, hold *peerpb.HoldRecord) *record {
	byShard, joined := map[uint32]*peerpb.HeldRange{}, copyRecord(records[len(records)-1])
	for _, r := range records {
		joined.CreatedUnixMs, joined.CurrentUnixMs = min(joined.CreatedUnixMs, r.CreatedUnixMs), min(joined.CurrentUnixMs, r.CurrentUnixMs)
		for index, shard := range r.Report.Shards {
			held := cmp.Or(byShard[shard], &peerpb.HeldRange{Shard: shard, FromGeneration: openEnd})
			held.FromGeneration, byShard[shard] = min(held.FromGeneration, r.Report.Generations[index]), held
			if getShardState(r, index, hold) == stateClosed {
				held.ToGeneration = max(held.ToGeneration, r.EndGenerations[index], r.Report.Generations[index])
			} else {
				held.ToGeneration = openEnd
			}
		}
	}
	last := joined.Report
	joined.Report = &rootdiffv1.ConsumerReport{
		Name: last.Name, Instance: last.Instance, ReporterId: rand.Uint64(), ShardCount: last.ShardCount, IsLagUnknown: last.IsLagUnknown, IsFinal: true,
	}
	setOwnerlessRanges(joined, slices.SortedFunc(maps.Values(byShard), func(a, b *peerpb.HeldRange) int { return cmp.Compare(a.Shard, b.Shard) }))
	return joined
}

// setOwnerlessRanges gives r, whose report has no shards yet, ranges of ascending shards. No run can resume r, so any later one replaces it in the list.
func setOwnerlessRanges(r *record, ranges []*peerpb.HeldRange) {
	r.Report.IsTransient, r.States, r.EndGenerations = true, nil, nil
	for _, held := range ranges {
		state, endGeneration := stateClosed, held.ToGeneration
		if endGeneration == openEnd {
			state, endGeneration = stateClosing, 0
		}
		r.Report.Shards, r.Report.Generations = append(r.Report.Shards, held.Shard), append(r.Report.Generations, held.FromGeneration)
		r.States, r.EndGenerations = append(r.States, byte(state)), append(r.EndGenerations, endGeneration)
	}
}
