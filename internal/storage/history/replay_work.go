package history

import "time"

// A restart applies the writes of the active memtables again, from the log. Its time follows their number, which
// the limits in bytes do not bound if the writes are small. The work is counted in changes.

// replayWorkPerRoot is the cost of a publish.
const replayWorkPerRoot = 4

// addReplayWork records a publish of changeCount changes.
func (s *Store) addReplayWork(changeCount int) {
	work := int64(changeCount + replayWorkPerRoot)
	if s.replayWork.Load() == 0 {
		s.replayWorkStartedAt.Store(new(time.Now()))
	}
	s.replayWork.Add(work)
	s.environment.replayWork.Add(work)
	s.environment.changeCount.Add(int64(changeCount))
}

func (s *Store) clearReplayWork() { s.environment.replayWork.Add(-s.replayWork.Swap(0)) }

// HasExcessReplayWork reports whether ShouldFlush will ask for a flush that shortens a restart, even without further writes.
func (s *Store) HasExcessReplayWork() bool {
	environment, limits := s.environment, &s.environment.policy
	return environment.replayWork.Load() > limits.maxReplayWork &&
		s.replayWork.Load() > limits.maxReplayWork/max(environment.storeCount.Load(), 1) &&
		time.Since(*s.replayWorkStartedAt.Load()) >= limits.minReplayWorkAge
}
