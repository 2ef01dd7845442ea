package wire

import "time"

// GetRetentionMargin returns how much longer than retention a superseded root is kept. A root whose
// last quorum confirmation is older than the margin must not be delivered.
func GetRetentionMargin(retention time.Duration) time.Duration {
	return max(retention/20, 2*time.Second)
}
