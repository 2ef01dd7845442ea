package bench

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

const (
	// minSlowestDoorbellUs is the latency from which every doorbell is timed. Below it, the maximum is that of the sample.
	minSlowestDoorbellUs = 500_000
	// overdueLeadUs covers the age of the overdue generations when a watcher reads them.
	overdueLeadUs = int64(2 * collectInterval / time.Microsecond)
	// acknowledgementHistoryUs bounds the latency that is measured exactly. A longer one is reported as at least this.
	acknowledgementHistoryUs = 120_000_000
)

// slowestDoorbells finds the slowest doorbell of any consumer on any shard. Timing each of millions a second would take
// several cores, so a watcher only compares a shard's previous generation with the overdue one, and reports the few
// doorbells that may be the slowest so far. Except for overdueGenerations and candidates, the recorder's mutex guards it.
type slowestDoorbells struct {
	// overdueGenerations has, by shard, the last change whose doorbell would be among the slowest if it came now.
	overdueGenerations atomic.Pointer[[]uint64]
	candidates         queue[lateDoorbell]
	// acknowledgements has, by shard, the first acknowledgement of each generation, in ascending order.
	acknowledgements [][]timelineEntry
}

// lateDoorbell took a watcher from priorGeneration to generation at timeUs.
type lateDoorbell struct {
	shard                       uint32
	priorGeneration, generation uint64
	timeUs                      int64
}

func newSlowestDoorbells(shardCount int) *slowestDoorbells {
	s := &slowestDoorbells{acknowledgements: make([][]timelineEntry, shardCount)}
	s.overdueGenerations.Store(new(make([]uint64, shardCount)))
	return s
}

// addWrite leaves out a write that is acknowledged after one of a later generation, which is therefore overdue first.
func (s *slowestDoorbells) addWrite(shard int, write *outcome) {
	entries := s.acknowledgements[shard]
	switch last := len(entries) - 1; {
	case write.phase == 0:
	case last < 0 || write.generation > entries[last].generation:
		s.acknowledgements[shard] = append(entries, timelineEntry{generation: write.generation, startUs: write.endUs, phase: write.phase})
	case write.generation == entries[last].generation:
		entries[last].startUs = min(entries[last].startUs, write.endUs)
	}
}

// collect times the candidates, and sets the next overdue generations.
func (s *slowestDoorbells) collect(phases []*phaseLatencies, nowUs int64) {
	for _, late := range s.candidates.takeAll() {
		entries := s.acknowledgements[late.shard]
		first := sort.Search(len(entries), func(index int) bool { return entries[index].generation > late.priorGeneration })
		for _, entry := range entries[first:] {
			if entry.generation > late.generation {
				break
			}
			if latencyUs := late.timeUs - entry.startUs; latencyUs >= minSlowestDoorbellUs {
				phases[entry.phase].slowestDoorbellUs = max(phases[entry.phase].slowestDoorbellUs, latencyUs)
			}
		}
	}
	limitUs := int64(minSlowestDoorbellUs)
	if current := phases[len(phases)-1]; current != nil {
		limitUs = max(limitUs, current.slowestDoorbellUs)
	}
	overdueGenerations := make([]uint64, len(s.acknowledgements))
	for shard, entries := range s.acknowledgements {
		for index := len(entries) - 1; index >= 0 && overdueGenerations[shard] == 0; index-- {
			if entries[index].startUs <= nowUs+overdueLeadUs-limitUs {
				overdueGenerations[shard] = entries[index].generation
			}
		}
		// The last entry that is older than the history stays, as the lower bound.
		recent := slices.IndexFunc(entries, func(entry timelineEntry) bool { return entry.startUs > nowUs-acknowledgementHistoryUs })
		s.acknowledgements[shard] = entries[max(recent-1, 0):]
	}
	s.overdueGenerations.Store(&overdueGenerations)
}
