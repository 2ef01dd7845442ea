package shard

import (
	"encoding/binary"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// slotSet says which slots the shard serves: all whose name hash is not held, and the open ones. It is immutable.
// It can be large, so an entry has it only until the shard has applied its version.
type slotSet struct {
	// version is that of the wire.HoldTable. Both lists are sorted.
	version    uint64
	nameHashes []uint64
	openSlots  []wire.SlotID
}

// appliedSlots is what readers know of the slotSet. The applier stores it before it publishes a root of its entry or a later one.
// So if a reader has a published root and then finds its slot open, the entry that closes the slot is after that root.
type appliedSlots struct {
	slotSet
	// generation is at or after every root that was published before the entry of the set.
	generation uint64
}

func buildSlotSet(shard uint32, table *wire.HoldTable) *slotSet {
	set := &slotSet{version: table.Version, nameHashes: table.NameHashes}
	for _, slot := range table.OpenSlots {
		if slot.Shards.HasShard(shard) {
			set.openSlots = append(set.openSlots, slot.ID)
		}
	}
	return set
}

func (s *slotSet) getVersion() uint64 {
	if s == nil {
		return 0
	}
	return s.version
}

// appendTo encodes nil as version 0.
func (s *slotSet) appendTo(buffer []byte) []byte {
	if s == nil {
		return append(buffer, 0)
	}
	buffer = wire.AppendUvarints(buffer, s.version, uint64(len(s.nameHashes)), uint64(len(s.openSlots)))
	for _, nameHash := range s.nameHashes {
		buffer = binary.AppendUvarint(buffer, nameHash)
	}
	for _, slot := range s.openSlots {
		buffer = wire.AppendUvarints(buffer, slot.NameHash, slot.Number)
	}
	return buffer
}

func readSlotSet(decoder *wire.Decoder) *slotSet {
	version := decoder.ReadUvarint()
	if version == 0 {
		return nil
	}
	set, nameCount, slotCount := &slotSet{version: version}, decoder.ReadUvarint(), decoder.ReadUvarint()
	for ; nameCount > 0 && decoder.Err() == nil; nameCount-- {
		set.nameHashes = append(set.nameHashes, decoder.ReadUvarint())
	}
	for ; slotCount > 0 && decoder.Err() == nil; slotCount-- {
		set.openSlots = append(set.openSlots, wire.SlotID{NameHash: decoder.ReadUvarint(), Number: decoder.ReadUvarint()})
	}
	return set
}

// publishSlots shows the applier's slotSet to readers.
func (r *Replica) publishSlots() {
	if r.holdSet.slots != nil {
		r.view.slots.Store(&appliedSlots{slotSet: *r.holdSet.slots, generation: r.position.Generation})
	}
}

// GetSlotVersion returns the version of the applied slots, or 0, and a generation that is at or after every root that
// any replica serves to a slot that this version has closed.
func (r *Replica) GetSlotVersion() (version, generation uint64) {
	if applied := r.view.slots.Load(); applied != nil {
		return applied.version, applied.generation
	}
	return 0, 0
}

// isSlotSetDue reports whether the next entry must carry the slots of policy.
func (r *Replica) isSlotSetDue(policy *wire.RetentionPolicy) bool {
	appliedVersion, _ := r.GetSlotVersion()
	return policy.Holds.Version > appliedVersion && !policy.ConfirmedAt.IsZero()
}

// CheckSlot returns slot_closed unless slot may get the roots that the replica had published before the call.
func (r *Replica) CheckSlot(slot wire.SlotID) error {
	applied := r.view.slots.Load()
	if applied == nil {
		return nil
	}
	if _, isHeld := slices.BinarySearch(applied.nameHashes, slot.NameHash); !isHeld {
		return nil
	}
	if _, isOpen := slices.BinarySearchFunc(applied.openSlots, slot, wire.SlotID.Compare); isOpen {
		return nil
	}
	return apierror.New(apierror.SlotClosed, "shard %d: the consumer has a hold, and its slot %s is not open until the metadata leader has its report", r.shard,
		slot)
}
