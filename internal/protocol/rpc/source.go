package rpc

import "time"

// Source is one rank of a list of sources. Its owner asks the first rank, and each further one for as long as all
// before it are late. The better ranks are still asked meanwhile, and the others are dropped once one of them
// confirms again. So a false alarm costs one more request, and never a gap. It reads no clock.
type Source struct {
	// RequestedAt is zero while the rank is not asked.
	RequestedAt, ConfirmedAt time.Time
	// IsRefused is true if the source has failed or declined since its last confirmation.
	IsRefused bool
}

// GetHedgeTime returns when the source becomes late without a further confirmation.
func (s *Source) GetHedgeTime(hedgeDelay time.Duration) time.Time {
	if s.ConfirmedAt.After(s.RequestedAt) {
		return s.ConfirmedAt.Add(hedgeDelay)
	}
	return s.RequestedAt.Add(hedgeDelay)
}

// IsLate reports whether the next rank must be asked too.
func (s *Source) IsLate(now time.Time, hedgeDelay time.Duration) bool {
	return s.IsRefused || now.After(s.GetHedgeTime(hedgeDelay))
}
