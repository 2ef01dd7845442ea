package check

import (
	"fmt"
	"slices"
	"time"
)

const (
	convergenceLimit = 2 * time.Second
	// While subscribers stall, no write may take maxStalledLatency, and the median may not exceed
	// stalledMedianFactor times the earlier median plus stalledMedianSlack.
	maxStalledLatency   = 2 * time.Second
	stalledMedianFactor = 4
	stalledMedianSlack  = 10 * time.Millisecond
)

type subscription struct {
	watcher int
	shard   uint32
}

func validateDoorbellOrder(m *model, verdict *Verdict) {
	latest := map[subscription]Root{}
	epochChangeCount, httpCount := 0, 0
	for _, doorbell := range m.Doorbells {
		key := subscription{doorbell.Watcher, doorbell.Shard}
		previous, found := latest[key]
		if found {
			verdict.CheckedCount++
			if doorbell.Watcher == m.WatcherCount {
				httpCount++
			}
			if doorbell.Root.Position.Epoch != previous.Position.Epoch {
				epochChangeCount++
			}
			if doorbell.Root.Position.compare(previous.Position) <= 0 {
				verdict.addViolation("watcher %d, shard %d, at %s: position %s follows %s", key.watcher, key.shard, doorbell.At, doorbell.Root.Position, previous.Position)
			}
		}
		if doorbell.PriorRoot != previous.Hash {
			verdict.addViolation("watcher %d, shard %d, at %s: expected prior root %s, actual %s", key.watcher, key.shard, doorbell.At, previous.Hash, doorbell.PriorRoot)
		}
		latest[key] = doorbell.Root
	}
	verdict.Summary = fmt.Sprintf("%d doorbells; %d in a new epoch, %d through HTTP", verdict.CheckedCount, epochChangeCount, httpCount)
	if httpCount == 0 {
		verdict.Status = StatusUnchecked
	}
}

func validateRoots(m *model, verdict *Verdict) {
	for _, s := range m.shards {
		verdict.CheckedCount += len(s.roots) - 1
		for _, root := range s.roots {
			if root.conflict != nil {
				verdict.addViolation("shard %d: position %s has the roots %s and %s", s.shard, root.Position, root.Hash, *root.conflict)
			} else if !root.isExplained {
				verdict.addViolation("shard %d: root %s, first seen at %s, matches no contents that the writes allow", s.shard, root.Root, root.firstSeenAt)
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d roots recomputed from the writes", verdict.CheckedCount)
	if m.IsShared {
		verdict.Status, verdict.Summary = StatusSkipped, fmt.Sprintf("the cluster is shared; %d positions were only checked to have one root each", verdict.CheckedCount)
	}
}

// validateConvergence requires two things of each watcher and shard in each pause. What was acknowledged
// before the healing arrives within the limit of the healing. Writes that were in flight then, and roots
// read afterwards, arrive within the limit of the last of their responses.
func validateConvergence(m *model, verdict *Verdict) {
	doorbells := map[subscription][]Doorbell{}
	for _, doorbell := range m.Doorbells {
		key := subscription{doorbell.Watcher, doorbell.Shard}
		doorbells[key] = append(doorbells[key], doorbell)
	}
	var slowestDelay time.Duration
	slowestCause := "none"
	requireArrival := func(pause Pause, shard uint32, position Position, start time.Duration) {
		for watcher := range m.WatcherCount {
			received := doorbells[subscription{watcher, shard}]
			index, _ := slices.BinarySearchFunc(received, position, func(d Doorbell, p Position) int { return d.Root.Position.compare(p) })
			if index == len(received) {
				verdict.addViolation("after %s: watcher %d never received position %s of shard %d", pause.Cause, watcher, position, shard)
				continue
			}
			delay := m.HostStalls.MeasureDelay(start, received[index].At, convergenceLimit)
			if delay > convergenceLimit {
				verdict.addViolation("after %s: watcher %d received position %s of shard %d %s after %s, limit %s", pause.Cause, watcher, position, shard, delay, start, convergenceLimit)
			}
			if delay > slowestDelay {
				slowestDelay, slowestCause = delay, pause.Cause
			}
		}
	}
	for _, s := range m.shards {
		getAcknowledged := s.newAcknowledgedPositionLookup()
		for _, pause := range m.Pauses {
			verdict.CheckedCount += m.WatcherCount
			requireArrival(pause, s.shard, getAcknowledged(pause.HealedAt), pause.HealedAt)
			var lastReturn time.Duration
			for _, write := range s.writes {
				if write.isAcknowledged() && write.Return >= pause.HealedAt && write.Return < pause.End {
					lastReturn = max(lastReturn, write.Return)
				}
			}
			if lastReturn != 0 {
				requireArrival(pause, s.shard, getAcknowledged(pause.End), lastReturn)
			}
			for _, read := range m.RootReads {
				if read.Shard == s.shard && read.Call >= pause.HealedAt && read.Return <= pause.End {
					requireArrival(pause, s.shard, read.Root.Position, read.Return)
				}
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d pauses of all writes; slowest doorbell %.2f s (%s)%s", len(m.Pauses), slowestDelay.Seconds(), slowestCause, validateArrivals(m, verdict))
}

// validateArrivals applies the limit to every shard of the cluster and every protocol, and returns a part of the summary.
func validateArrivals(m *model, verdict *Verdict) (summary string) {
	slowestDelay := time.Duration(-1)
	for _, a := range m.Arrivals {
		subscriber := "the connected subscriber through " + a.Protocol
		if a.IsNew {
			subscriber = "a new subscriber through " + a.Protocol
		}
		for shard, at := range a.Times {
			verdict.CheckedCount++
			delay := m.HostStalls.MeasureDelay(a.HealedAt, at, convergenceLimit)
			if at == 0 {
				verdict.addViolation("after %s at %s: %s never received position %s of shard %d", a.Cause, a.HealedAt, subscriber, a.Expected[shard], shard)
			} else if delay > convergenceLimit {
				verdict.addViolation("after %s at %s: %s received position %s of shard %d %s later, limit %s", a.Cause, a.HealedAt, subscriber, a.Expected[shard], shard, delay, convergenceLimit)
			}
			if delay > slowestDelay {
				slowestDelay = delay
				summary = fmt.Sprintf("; all %d shards within %.2f s (%s, %s)", len(a.Times), delay.Seconds(), a.Cause, subscriber)
			}
		}
	}
	return summary
}

func validateCommitLatency(m *model, verdict *Verdict) {
	var before, during []time.Duration
	for _, write := range m.Writes {
		switch {
		case !write.IsPipelined || write.Call < m.Stall.BaselineStart || write.Call >= m.Stall.End:
		case write.isAcknowledged() && m.HostStalls.measureOverlap(write.Call, write.Return) > 0 &&
			m.HostStalls.MeasureDelay(write.Call, write.Return, maxStalledLatency) < maxStalledLatency:
		case write.Call < m.Stall.Start:
			before = append(before, write.Return-write.Call)
		case write.Outcome == OutcomeRefused || write.Outcome == OutcomeUnknown:
			verdict.addViolation("%s failed while subscribers stalled: %s", write, write.Error)
		default:
			during = append(during, write.Return-write.Call)
		}
	}
	if len(before) == 0 || len(during) == 0 || len(m.Stall.Subscribers) == 0 {
		return
	}
	slices.Sort(before)
	slices.Sort(during)
	baseline, median, slowest := before[len(before)/2], during[len(during)/2], during[len(during)-1]
	if limit := stalledMedianFactor*baseline + stalledMedianSlack; median > limit {
		verdict.addViolation("median write latency %s, limit %s", median, limit)
	}
	if slowest >= maxStalledLatency {
		verdict.addViolation("slowest write %s, limit %s", slowest, maxStalledLatency)
	}
	verdict.CheckedCount = len(during)
	verdict.Summary = fmt.Sprintf("median write %s before the stall, %s during it; slowest %s",
		baseline.Round(time.Microsecond), median.Round(time.Microsecond), slowest.Round(time.Millisecond))
}

func validateDisconnects(m *model, verdict *Verdict) {
	duration := (m.Stall.End - m.Stall.Start).Round(100 * time.Millisecond)
	for _, subscriber := range m.Stall.Subscribers {
		verdict.CheckedCount++
		if subscriber.Error == "" {
			verdict.addViolation("the subscriber at %s was still connected after not reading for %s", subscriber.Endpoint, duration)
		}
	}
	verdict.Summary = fmt.Sprintf("%d subscribers that did not read for %s", verdict.CheckedCount, duration)
}
