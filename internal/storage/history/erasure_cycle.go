package history

import "math"

// An erasure rewrites the live data of a store. Stores whose garbage is equally old would all reach their deadline
// together, and their merges would saturate the disk. So each store divides its shard clock into cycles with a random phase.
// A store that is written ends each cycle with a checkpoint, and a snapshot of that replaces the history before it
// when it expires. The deadline of AdvanceErasure then finds nothing to do. Its own erasure copies each value three times.

// cyclePercent is the length of a cycle relative to the lag of the erasure. The rest allows for a late checkpoint.
const cyclePercent = 90

// erasureCycles maps the shard clock to cycles. The zero value has a single one.
type erasureCycles struct{ lengthMs, phaseMs uint64 }

func (s *Store) getErasureCycles() erasureCycles {
	lengthMs := ErasureLagPeriods * s.erasure.periodMs.Load() * cyclePercent / 100
	return erasureCycles{lengthMs, uint64(float64(lengthMs) * s.drawJitter(math.MaxInt32))}
}

// hasBoundary reports whether a cycle ends after startMs, and at or before endMs.
func (c erasureCycles) hasBoundary(startMs, endMs uint64) bool {
	return c.lengthMs > 0 && (startMs+c.phaseMs)/c.lengthMs < (endMs+c.phaseMs)/c.lengthMs
}

// isCheckpointDueForErasure belongs to the writer.
func (s *Store) isCheckpointDueForErasure() bool {
	return s.interval.changeCount > 0 && s.getErasureCycles().hasBoundary(s.interval.startMs, s.active.ClockMs)
}

// getBaseClockMs returns the shard clock up to which the base run has replaced the history.
func (p *mergePlanner) getBaseClockMs() uint64 {
	if p.baseIndex < 0 {
		return 0
	}
	return p.runs[p.baseIndex].End.ClockMs
}

// endsCycle reports whether a snapshot at last would erase the end of a cycle.
func (p *mergePlanner) endsCycle(last *boundary) bool {
	return p.cycles.hasBoundary(p.getBaseClockMs(), last.ClockMs) && !p.holds.startsBefore(last.Root.Generation)
}

// isCycleEndNear reports whether a checkpoint that ends a cycle follows last by less than half of the history that a
// snapshot at last would replace. That snapshot would soon be written again.
func (p *mergePlanner) isCycleEndNear(last *boundary) bool {
	limitMs := last.ClockMs + (last.ClockMs-min(last.ClockMs, p.getBaseClockMs()))/2
	for _, file := range p.files[p.findFileIndex(last.Number+1):] {
		if file.End.ClockMs >= limitMs {
			break
		}
		if file.End.IsCheckpoint && p.cycles.hasBoundary(last.ClockMs, file.End.ClockMs) {
			return true
		}
	}
	return false
}
