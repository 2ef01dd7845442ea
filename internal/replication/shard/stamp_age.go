package shard

import (
	"sort"
	"time"
)

const (
	// clockLossStep is the resolution of clockLosses, which has at most maxClockLossCount marks.
	clockLossStep     = 100 * time.Millisecond
	maxClockLossCount = 1024
)

// clockLoss states that the shard clock had reached clockMs by origin + clockMs.
type clockLoss struct {
	clockMs uint64
	origin  time.Time
}

// clockLosses records where the shard clock fell behind real time, as it does during a slow commit and without a leader. Both
// fields increase. It covers only the entries that this process has applied.
type clockLosses []clockLoss

func (l clockLosses) addSample(clockMs uint64, appliedAt time.Time) clockLosses {
	origin := appliedAt.Add(-time.Duration(clockMs) * time.Millisecond)
	if len(l) > 0 { // The origins are rounded up, to whole steps from each other.
		last := l[len(l)-1].origin
		origin = last.Add((origin.Sub(last) + clockLossStep/2).Round(clockLossStep))
	}
	for len(l) > 0 && !l[len(l)-1].origin.Before(origin) {
		l = l[:len(l)-1]
	}
	if len(l) >= maxClockLossCount {
		l = l[1:]
	}
	return append(l, clockLoss{clockMs, origin})
}

// getAge returns a lower bound of the real time since the shard clock was at stampMs.
func (l clockLosses) getAge(stampMs uint64, now time.Time) time.Duration {
	index := sort.Search(len(l), func(index int) bool { return l[index].clockMs >= stampMs })
	if index == len(l) {
		return 0
	}
	return max(0, now.Sub(l[index].origin)-time.Duration(stampMs)*time.Millisecond)
}

// GetAgeMs returns a lower bound of the real time since the shard clock was at stampMs. isKnown is false if the stamp
// precedes the start of this replica, which cannot tell for how long the shard clock stood still until then.
func (r *Replica) GetAgeMs(stampMs uint64) (ageMs uint64, isKnown bool) {
	r.view.mutex.Lock()
	defer r.view.mutex.Unlock()
	return uint64(r.view.losses.getAge(stampMs, time.Now()).Milliseconds()), stampMs > r.view.undatedClockMs
}
