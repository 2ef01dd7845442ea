package registry

import (
	"slices"
	"strings"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// applyReport makes the report the record of its run, which thereby releases any slot that it no longer names.
func (t *transaction) applyReport(request *peerpb.SlotRequest) *rootdiffv1.ReportConsumerResponse {
	reported := &record{
		Report: copyReport(request.Report), Filter: request.Filter, Credential: request.Credential,
		CreatedUnixMs: t.nowUnixMs, ReportedUnixMs: t.nowUnixMs, ActiveUnixMs: t.nowUnixMs,
	}
	old := t.findRecord(getKey(reported))
	switch {
	case old != nil && old.Report.Sequence > reported.Report.Sequence:
		return &rootdiffv1.ReportConsumerResponse{Problem: "a later report of the run has arrived"}
	case old != nil && t.isRoutine(old, reported):
		dateRecord(reported, []*record{old})
		t.deferRecord(reported)
		return &rootdiffv1.ReportConsumerResponse{}
	}
	if err := t.admitRecord(reported, old); err != nil {
		t.leader.refusedCount++
		return &rootdiffv1.ReportConsumerResponse{Problem: err.Error()}
	}
	predecessors, fencedShards := t.takeShards(reported, slices.Sorted(slices.Values(request.Report.ClaimedShards)))
	if old != nil {
		predecessors = append(predecessors, old)
	}
	dateRecord(reported, predecessors)
	if len(fencedShards) == 0 {
		t.putRecord(reported)
	} else {
		t.putRemainingShards(reported, func(index int) bool { return containsShard(fencedShards, reported.Report.Shards[index]) })
	}
	return &rootdiffv1.ReportConsumerResponse{FencedShards: fencedShards}
}

func containsShard(sortedShards []uint32, shard uint32) bool {
	_, found := slices.BinarySearch(sortedShards, shard)
	return found
}

// isRoutine reports whether the loss of reported, which follows old, would only leave a range wider and a lag older.
func (t *transaction) isRoutine(old, reported *record) bool {
	before, after := old.Report, reported.Report
	if after.IsFinal || before.SlotNameHash != after.SlotNameHash || !slices.Equal(before.Shards, after.Shards) ||
		!slices.Equal(before.SlotNumbers, after.SlotNumbers) || !slices.Equal(before.SlotIndexes, after.SlotIndexes) {
		return false
	}
	hold := findHold(t.holds, after.Name)
	for index, generation := range after.Generations {
		if generation < before.Generations[index] || hasOwner(old) && getShardState(old, index, hold) != stateOpen {
			return false
		}
	}
	return true
}

// takeShards takes the claimed shards of reported from the other runs that own them, and returns those runs. They keep
// the shards that are not claimed, for which the run of reported is fenced. Both lists of shards are sorted.
func (t *transaction) takeShards(reported *record, claimedShards []uint32) (predecessors []*record, fencedShards []uint32) {
	for key, other := range t.getNewest() {
		if key.name != reported.Report.Name || key == getKey(reported) || other.Filter != reported.Filter || !sharesSlot(other, reported) {
			continue
		}
		isTaken := make([]bool, len(other.Report.Shards))
		for index, shard := range other.Report.Shards {
			_, isShared := findSlotShard(reported, getSlot(other, index), shard)
			isTaken[index] = isShared && containsShard(claimedShards, shard)
			if isShared && !isTaken[index] {
				fencedShards = append(fencedShards, shard)
			}
		}
		if slices.Contains(isTaken, true) {
			predecessors = append(predecessors, other)
			t.putRemainingShards(other, func(index int) bool { return isTaken[index] })
		}
	}
	slices.Sort(fencedShards)
	return predecessors, fencedShards
}

func sharesSlot(first, second *record) bool {
	return slices.ContainsFunc(first.Report.SlotNumbers, func(number uint64) bool { return slices.Contains(second.Report.SlotNumbers, number) })
}

// putRemainingShards stores r without the dropped shards, or removes it if none remains.
func (t *transaction) putRemainingShards(r *record, isDropped func(index int) bool) {
	remaining := dropShards(r, isDropped)
	if len(remaining.Report.Shards) == 0 {
		remaining = nil
	}
	t.replaceRecord(getKey(r), remaining)
}

// dateRecord completes the times of reported from the earlier records of its slots.
func dateRecord(reported *record, predecessors []*record) {
	reported.CurrentUnixMs = reported.ReportedUnixMs - int64(reported.Report.LagMs)
	if reported.Report.IsAgeUnknown && len(predecessors) == 0 {
		reported.CurrentUnixMs = 0
	}
	for _, predecessor := range predecessors {
		reported.CreatedUnixMs = min(reported.CreatedUnixMs, predecessor.CreatedUnixMs)
		if reported.Report.IsAgeUnknown {
			reported.CurrentUnixMs = min(reported.CurrentUnixMs, predecessor.CurrentUnixMs)
		}
	}
}

// reopenSlot opens one shard of a slot, and reports whether the slot exists and credential may use it. It leaves the start
// of the range and the lag, since the reader may store no cursor.
func (t *transaction) reopenSlot(request *rootdiffv1.ReopenSlotRequest, credential string) (isOpen bool) {
	t.needsQuorum = true
	slot := wire.SlotID{NameHash: request.SlotNameHash, Number: request.SlotNumber}
	for _, r := range t.listHeldRecords(t.getNewest()) {
		openedIndex, found := findSlotShard(r, slot, request.Shard)
		if !found || !hasOwner(r) || !mayUseName(t.state, credential, r.Report.Name) {
			continue
		}
		opened := changeShardStates(r, findHold(t.holds, r.Report.Name), func(index int, state shardState) (shardState, uint64) {
			if index == openedIndex {
				return stateOpen, 0
			}
			return state, 0
		})
		opened.ActiveUnixMs, isOpen = t.nowUnixMs, true
		t.putRecord(opened)
	}
	return isOpen
}

// mayUseName reports whether the reports of credential, a result of auth.GetQuotaName, can be listed under name.
func mayUseName(state *peerpb.ClusterState, credential, name string) bool {
	principal := auth.Principal{Name: credential}
	for _, token := range state.GetTokens().GetRecords() {
		if token.Token.Name == credential {
			principal.Consumers = token.Token.Consumers
		}
	}
	return credential == "" || principal.QualifyConsumerName(name) == name || strings.HasPrefix(name, credential+"/")
}
