package registry

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const maxHoldCount = 32

func getRetention(state *peerpb.ClusterState) time.Duration {
	return time.Duration(state.GetConfig().GetRetentionMs()) * time.Millisecond
}

// getExpiryHorizon returns the time before which a superseded root without a hold may have expired.
func getExpiryHorizon(state *peerpb.ClusterState, nowUnixMs int64) int64 {
	return max(nowUnixMs-getRetention(state).Milliseconds(), state.GetHolds().GetExpiredBeforeUnixMs())
}

// placeHold adds a hold or changes its limit. No shard has enforced the slots of a new one, so they all start open.
func (t *transaction) placeHold(name string, limitMs uint64) error {
	t.needsQuorum = true
	hold := &peerpb.HoldRecord{Name: name, LimitMs: limitMs, EffectiveUnixMs: getExpiryHorizon(t.state, t.nowUnixMs), Id: t.state.Version + 1}
	index, found := searchHold(t.holds, name)
	switch {
	case limitMs <= t.state.Config.RetentionMs || limitMs > uint64(MaxDuration.Milliseconds()):
		return apierror.New(apierror.InvalidArgument, "the limit is %d ms, expected more than the retention of %s and at most %s", limitMs, getRetention(t.state),
			MaxDuration)
	case found:
		old := t.holds[index]
		hold.Id, hold.EffectiveUnixMs = old.Id, min(hold.EffectiveUnixMs, max(old.EffectiveUnixMs, t.nowUnixMs-int64(old.LimitMs)))
		t.holds[index] = hold
	case !t.hasConsumer(name) && !t.state.GetIsUnconfirmed():
		return apierror.New(apierror.NotFound, `consumer %q has never reported; see "rootdiff consumer list"`, name)
	case len(t.holds) >= maxHoldCount:
		return apierror.New(apierror.TooLarge, "the cluster has its limit of %d holds", maxHoldCount)
	default:
		t.holds = slices.Insert(t.holds, index, hold)
		// A routine report moves no range, but the hold should start at the latest.
		for key, r := range t.getNewest() {
			if key.name == name && r != t.leader.table.findRecord(key) && !t.isFull() {
				t.putRecord(r)
			}
		}
		if t.state.GetIsUnconfirmed() {
			t.putRecord(newLostSlotRecord(name, t.state.Config.ShardCount))
		}
	}
	return nil
}

func (t *transaction) hasConsumer(name string) bool {
	for key := range t.getNewest() {
		if key.name == name {
			return true
		}
	}
	return slices.ContainsFunc(t.leader.groups.ListSlots(), func(slot group.Slot) bool { return slot.Name == name })
}

func (t *transaction) releaseHold(name string) error {
	t.needsQuorum = true
	index, found := searchHold(t.holds, name)
	if !found {
		return apierror.New(apierror.NotFound, "consumer %q has no hold", name)
	}
	t.holds = slices.Delete(t.holds, index, index+1)
	return nil
}

// listHeldRecords returns those of records and of the groups whose slots a shard tests. Besides the records of the held names,
// those are the ones that share a name hash with them, because a token without the right to a name reports under another.
func (t *transaction) listHeldRecords(records map[recordKey]*record) []*record {
	if len(t.holds) == 0 {
		return nil
	}
	all := t.appendGroupRecords(slices.DeleteFunc(slices.Collect(maps.Values(records)), isGroup), records)
	isHeldHash := map[uint64]bool{}
	for _, hold := range t.holds {
		isHeldHash[wire.HashConsumerName(hold.Name)] = true
	}
	for _, r := range all {
		if hasOwner(r) && findHold(t.holds, r.Report.Name) != nil {
			isHeldHash[r.Report.SlotNameHash] = true
		}
	}
	return slices.DeleteFunc(all, func(r *record) bool {
		return !isHeldHash[r.Report.SlotNameHash] && findHold(t.holds, r.Report.Name) == nil
	})
}

// refreshHolds returns the holds that follow from the table with the changes, and whether they must replace the committed ones.
// Narrowing can wait, since it frees nothing until the retention has passed, and each change is sent to every node.
func (t *transaction) refreshHolds() (holds []*peerpb.HoldRecord, isDue bool) {
	committed := t.state.GetHolds().GetRecords()
	if len(t.holds) == 0 {
		return nil, len(committed) > 0
	}
	records := t.listHeldRecords(applyChanges(t.leader.table.copyRecords(), t.changes))
	mayNarrow := t.now.Sub(t.leader.holdsChangedAt) >= getRetention(t.state)/100
	isDue = len(committed) != len(t.holds)
	for _, settings := range t.holds {
		hold, old := buildHold(settings, records, t.holds, t.state.Config.ShardCount), findHold(committed, settings.Name)
		holds = append(holds, hold)
		isDue = isDue || old != settings || !slices.Equal(old.NameHashes, hold.NameHashes) || !areEqual(old.OpenSlots, hold.OpenSlots) ||
			!coversRanges(old.Ranges, hold.Ranges) || mayNarrow && !areEqual(old.Ranges, hold.Ranges)
	}
	return holds, isDue
}

func areEqual[Message proto.Message](first, second []Message) bool {
	return slices.EqualFunc(first, second, func(a, b Message) bool { return proto.Equal(a, b) })
}

// buildHold returns settings with the ranges and the slots that follow from records.
func buildHold(settings *peerpb.HoldRecord, records []*record, holds []*peerpb.HoldRecord, shardCount uint32) *peerpb.HoldRecord {
	hold := &peerpb.HoldRecord{Name: settings.Name, LimitMs: settings.LimitMs, EffectiveUnixMs: settings.EffectiveUnixMs, Id: settings.Id}
	own := slices.DeleteFunc(slices.Clone(records), func(r *record) bool { return r.Report.Name != hold.Name })
	hold.Ranges, hold.NameHashes = listHeldRanges(own, hold, shardCount), []uint64{wire.HashConsumerName(hold.Name)}
	for _, r := range own {
		if hasOwner(r) && !slices.Contains(hold.NameHashes, r.Report.SlotNameHash) {
			hold.NameHashes = append(hold.NameHashes, r.Report.SlotNameHash)
		}
	}
	slices.Sort(hold.NameHashes)
	openShards := map[wire.SlotID]wire.ShardBitmap{}
	for _, r := range records {
		if slices.Contains(hold.NameHashes, r.Report.SlotNameHash) {
			addOpenShards(openShards, r, findHold(holds, r.Report.Name))
		}
	}
	for _, slot := range slices.SortedFunc(maps.Keys(openShards), wire.SlotID.Compare) {
		hold.OpenSlots = append(hold.OpenSlots, &peerpb.OpenSlot{NameHash: slot.NameHash, Number: slot.Number, Shards: openShards[slot]})
	}
	return hold
}

func addOpenShards(openShards map[wire.SlotID]wire.ShardBitmap, r *record, hold *peerpb.HoldRecord) {
	for index := 0; index < len(r.Report.Shards); {
		// The shards of one slot are mostly adjacent, which saves lookups.
		slot := getSlot(r, index)
		shards := openShards[slot]
		for ; index < len(r.Report.Shards) && getSlot(r, index) == slot; index++ {
			if getShardState(r, index, hold) == stateOpen {
				shards = shards.AddShard(r.Report.Shards[index])
			}
		}
		if len(shards) > 0 {
			openShards[slot] = shards
		}
	}
}
