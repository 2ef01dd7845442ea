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

// PinHistory keeps the roots that are retained now readable through Freeze, until release is called or the disk is
// low. They still expire for every other reader. One pin may exist at a time.
func (s *Store) PinHistory() (release func()) {
	s.pinnedHorizonMs.Store(new(s.horizonMs.Load()))
	return func() { s.pinnedHorizonMs.Store(nil) }
}

// getStoredRetention is getRetention for the merges and compactions, which discard what has expired.
func (s *Store) getStoredRetention() (horizonMs uint64, holds holdList) {
	horizonMs, holds = s.getRetention()
	if pinned := s.pinnedHorizonMs.Load(); pinned != nil && !s.environment.config.IsDiskLow() {
		horizonMs = min(horizonMs, *pinned)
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

// selectCovering returns the holds that may cover a root before end: those that start before it, and whose limit has not passed it.
func (l holdList) selectCovering(end *boundary) holdList {
	return slices.DeleteFunc(slices.Clone(l), func(hold Hold) bool {
		return hold.FromGeneration >= end.Root.Generation || hold.HorizonMs > end.ClockMs
	})
}

// GetHeldBytes returns the size of the expired files that hold may need. Holds share those files. Until
// the expiry of a file has run, it also has the versions of other roots.
func (s *Store) GetHeldBytes(hold Hold) (byteCount int64) {
	horizonMs, current := s.horizonMs.Load(), s.view.Load()
	isHeld := func(end *boundary) bool { return end.ClockMs < horizonMs && end.Root.Generation > hold.FromGeneration }
	for _, run := range current.runs {
		if run.RootCount > 0 && isHeld(&run.End) {
			byteCount += run.fileBytes
		}
	}
	for _, file := range current.getRetainedFiles() {
		if isHeld(&file.End) {
			byteCount += file.fileBytes
		}
	}
	return byteCount
}
