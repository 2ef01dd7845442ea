package shard

import (
	"encoding/binary"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// holdSet is the exceptions to the expiry horizon. Every entry repeats it, so no horizon is ever applied
// without the holds that its leader knew. version is that of the wire.HoldTable.
type holdSet struct {
	version uint64
	holds   []history.Hold
	// slots is nil before format version 4, and in an entry that leaves the slots unchanged.
	slots *slotSet
}

// getMaxSize leaves out the content of slots, which few entries have.
func (s *holdSet) getMaxSize() int { return (3 + 3*len(s.holds)) * binary.MaxVarintLen64 }

// appendTo appends nothing for version 0, which keeps the encodings of format version 1.
func (s *holdSet) appendTo(buffer []byte, formatVersion uint8) []byte {
	if s.version == 0 {
		return buffer
	}
	buffer = wire.AppendUvarints(buffer, s.version, uint64(len(s.holds)))
	for _, hold := range s.holds {
		// The end of an open range wraps to 0.
		buffer = wire.AppendUvarints(buffer, hold.FromGeneration, hold.ToGeneration+1, hold.HorizonMs)
	}
	if formatVersion >= wire.FormatVersion4 {
		buffer = s.slots.appendTo(buffer)
	}
	return buffer
}

// readHoldSet reads no holds for version 0, which has none.
func readHoldSet(decoder *wire.Decoder, formatVersion uint8) holdSet {
	set := holdSet{version: decoder.ReadUvarint()}
	for count := decoder.ReadUvarint(); count > 0 && set.version > 0 && decoder.Err() == nil; count-- {
		set.holds = append(set.holds, history.Hold{FromGeneration: decoder.ReadUvarint(), ToGeneration: decoder.ReadUvarint() - 1, HorizonMs: decoder.ReadUvarint()})
	}
	if set.version > 0 && formatVersion >= wire.FormatVersion4 {
		set.slots = readSlotSet(decoder)
	}
	return set
}

// buildHoldSet returns the holds for the next entry of shard. Like the horizon, their limits are those at
// policy.ConfirmedAt. An unconfirmed policy gives version 0, so that it ends no hold.
func (c *leaderClock) buildHoldSet(shard uint32, now time.Time, policy wire.RetentionPolicy) holdSet {
	if policy.ConfirmedAt.IsZero() {
		return holdSet{}
	}
	set := holdSet{version: policy.Holds.Version}
	for _, hold := range policy.Holds.ByShard[shard] {
		horizon := max(c.value-getExpiryAge(hold.Limit, now, policy), 0)
		set.holds = append(set.holds, history.Hold{FromGeneration: hold.FromGeneration, ToGeneration: hold.ToGeneration, HorizonMs: uint64(horizon.Milliseconds())})
	}
	return set
}

// applyRetention adopts the holds and the horizon of an entry. It ignores both if an earlier leader knew newer holds.
func (r *Replica) applyRetention(header *entryHeader) {
	if header.holds.version < r.holdSet.version {
		return
	}
	r.holdSet.version, r.holdSet.holds = header.holds.version, header.holds.holds
	if header.holds.slots.getVersion() > r.holdSet.slots.getVersion() {
		r.holdSet.slots = header.holds.slots
		r.publishSlots()
	}
	r.horizonMs = max(r.horizonMs, header.horizonMs)
	r.passRetentionToStore()
}

func (r *Replica) passRetentionToStore() {
	r.SetStoreRetention(Retention{r.appliedIndex, r.horizonMs, r.holdSet.holds})
}
