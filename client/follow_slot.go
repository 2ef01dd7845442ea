package client

import (
	"cmp"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Each shard of a named consumer is read under a slot: that of its stored cursor, or else a new one. The cursors of its batches name
// the slot, so a restart continues it, and a process with other cursors has another. The functions require follower.mutex.

// shardSlot is the part of a followedShard that its reports describe.
type shardSlot struct {
	// slot is zero for a consumer without a name. The reader takes it over with its next request.
	slot SlotID
	// openingGeneration is that of the oldest root that the consumer needs if it has stored none of this run's cursors.
	openingGeneration uint64
}

type slotFlags struct {
	// needsClaim is true from the loading of slot until a report has taken it from the run that stored the cursor.
	needsClaim bool
	// hasKnownAge is true once a page has dated the cursor, or a diff has replaced it.
	hasKnownAge bool
}

// adoptSlot continues shard under the slot of a loaded cursor, if that is this consumer's.
func (f *follower) adoptSlot(shard *followedShard, cursor Cursor) {
	if f.options.ConsumerName == "" {
		return
	}
	info, _ := ParseCursor(cursor) // Any other cursor has no slot.
	isOwn := info.Slot.NameHash == wire.HashConsumerName(f.options.ConsumerName) && !info.Slot.IsGroup() && info.hasFilter(&shard.reader.selection.cursorFilter)
	if isOwn && info.Slot != shard.slot {
		shard.slot, shard.needsClaim = info.Slot, true
		wait.Notify(f.reportDue)
	}
}

// completeSlots follows the first resetShard of every shard. A shard without a slot shares that of the others, since an
// earlier run of that slot may have stopped before it had stored a cursor of every shard.
func (f *follower) completeSlots(selection *diffSelection) {
	var common SlotID
	for index := range f.shards {
		common = cmp.Or(common, f.shards[index].slot)
	}
	switch {
	case f.options.Group != "":
		common = wire.NewGroupSlotID(f.options.Group, wire.DescribeInstance(wire.GroupInstancePrefix, selection.prefixes))
	case f.options.ConsumerName == "":
		return
	case common == SlotID{}:
		common = wire.DrawSlotID(f.options.ConsumerName)
	}
	for index := range f.shards {
		shard := f.shards[index]
		shard.slot, shard.needsClaim, shard.openingGeneration = cmp.Or(shard.slot, common), true, getOldestGeneration(shard.cursor)
	}
}

// replaceFencedSlots continues shards, whose slot another run has claimed, under a new one.
func (f *follower) replaceFencedSlots(shards []*followedShard) {
	slot := wire.DrawSlotID(f.options.ConsumerName)
	for _, shard := range shards {
		shard.slot = slot
		f.stopPushes(shard)
		f.enqueueShard(shard)
	}
	wait.Notify(f.subscription.wake)
	wait.Notify(f.reportDue)
}

// updateReaderSlot precedes each request. A new slot gets a batch even on an idle shard, so that the consumer stores it.
func (s *followedShard) updateReaderSlot() {
	if s.reader.slot != s.slot {
		s.reader.slot, s.needsCurrentRoot = s.slot, true
	}
	if s.reconciler != nil {
		s.reconciler.slot = s.slot
	}
}
