package wire

import "time"

// RetentionPolicy is a node's copy of the settings that decide which roots expire.
type RetentionPolicy struct {
	// Period is 0 while it is unknown.
	Period time.Duration
	// ConfirmedAt is the latest time at which the metadata group had committed no newer settings, or the
	// zero time. A root may expire only if the policy had made it expirable by then.
	ConfirmedAt time.Time
}

// GetRetentionMargin returns how much longer than retention a superseded root is kept. A root whose
// last quorum confirmation is older than the margin must not be delivered.
func GetRetentionMargin(retention time.Duration) time.Duration {
	return max(retention/20, 2*time.Second)
}
