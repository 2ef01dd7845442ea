package history

import "slices"

// Hold keeps the roots with generations from FromGeneration to ToGeneration diffable past the store's
// horizon, until they were superseded before HorizonMs.
type Hold struct{ FromGeneration, ToGeneration, HorizonMs uint64 }

// holdList is immutable.
type holdList []Hold

// SetHolds replaces the holds. They are not stored: set them after Open, before SetHorizon. A hold
// does not guarantee a root that had already expired.
func (s *Store) SetHolds(holds []Hold) {
	list := holdList(slices.Clone(holds))
	s.holds.Store(&list)
}

// getRetention reads the horizon first, so the holds include every one that was set before it.
func (s *Store) getRetention() (horizonMs uint64, holds holdList) {
	horizonMs = s.horizonMs.Load()
	if list := s.holds.Load(); list != nil {
		holds = *list
	}
	return horizonMs, holds
}

func (l holdList) containsRoot(generation, supersededMs uint64) bool {
	return slices.ContainsFunc(l, func(hold Hold) bool {
		return hold.FromGeneration <= generation && generation <= hold.ToGeneration && supersededMs >= hold.HorizonMs
	})
}

// startsBefore reports whether a hold may cover a root that precedes generation.
func (l holdList) startsBefore(generation uint64) bool {
	return slices.ContainsFunc(l, func(hold Hold) bool { return hold.FromGeneration < generation })
}

// GetHeldBytes returns the approximate disk space that expiry would free without the holds, or 0 if
// hold covers no expired root. Holds share that space.
func (s *Store) GetHeldBytes(hold Hold) (byteCount int64) {
	horizonMs := s.horizonMs.Load()
	for _, file := range s.view.Load().getRetainedFiles() {
		if file.End.ClockMs < horizonMs && file.End.Root.Generation > hold.FromGeneration {
			byteCount += file.fileBytes
		}
	}
	return byteCount
}
