package wire

import "time"

// RetentionPolicy is a node's copy of the settings that decide which roots expire.
type RetentionPolicy struct {
	// Period is 0 while it is unknown.
	Period time.Duration
	// ConfirmedAt is the latest time at which the metadata group had committed no newer settings, or the
	// zero time. A root may expire only if the policy had made it expirable by then.
	ConfirmedAt time.Time
	// RaisedAt is when the node last learned that Period had been shorter, or may have been.
	RaisedAt time.Time
	Holds    HoldTable
	// IsSuspended is true while a recovery may have lost a hold or a longer Period. No root expires then.
	IsSuspended bool
}

// GetMargin returns how long after confirmedAt a root that was current then may be delivered. Before RaisedAt,
// a shorter period may have expired the root, so only the margin that every period has applies.
func (p *RetentionPolicy) GetMargin(confirmedAt time.Time) time.Duration {
	if confirmedAt.Before(p.RaisedAt) {
		return GetRetentionMargin(0)
	}
	return GetRetentionMargin(p.Period)
}

// HoldTable is immutable. Of two tables, that with the higher Version is newer; 0 means that there has been no hold.
type HoldTable struct {
	Version uint64
	ByShard map[uint32][]Hold
	// A shard serves a slot with one of NameHashes only if that is in OpenSlots for it. Both are sorted.
	NameHashes []uint64
	OpenSlots  []OpenSlot
}

// Hold extends the retention period to Limit for the roots with generations in a closed range.
type Hold struct {
	FromGeneration, ToGeneration uint64
	Limit                        time.Duration
}

// GetRetentionMargin returns how much longer than retention a superseded root is kept. A root whose
// last quorum confirmation is older than the margin must not be delivered.
func GetRetentionMargin(retention time.Duration) time.Duration {
	return max(retention/20, 2*time.Second)
}
