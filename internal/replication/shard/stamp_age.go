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

// lossOrigin is the reference time of clockLoss.offset.
var lossOrigin = time.Now()

// clockLoss states that the shard clock had reached clockMs by lossOrigin + offset + clockMs.
type clockLoss struct {
	clockMs uint64
	offset  time.Duration
}

// clockLosses records where the shard clock fell behind real time, as it does during a slow commit and without a leader. Both
// fields increase. It covers only the entries that this process has applied.
type clockLosses []clockLoss

func (l clockLosses) addSample(clockMs uint64, appliedAt time.Time) clockLosses {
	offset := (appliedAt.Sub(lossOrigin) - time.Duration(clockMs)*time.Millisecond).Truncate(clockLossStep) + clockLossStep
	for len(l) > 0 && l[len(l)-1].offset >= offset {
		l = l[:len(l)-1]
	}
	if len(l) >= maxClockLossCount {
		l = l[1:]
	}
	return append(l, clockLoss{clockMs, offset})
}

// getAge returns a lower bound of the real time since the shard clock was at stampMs.
func (l clockLosses) getAge(stampMs uint64, now time.Time) time.Duration {
	index := sort.Search(len(l), func(index int) bool { return l[index].clockMs >= stampMs })
	if index == len(l) {
		return 0
	}
	return max(0, now.Sub(lossOrigin)-l[index].offset-time.Duration(stampMs)*time.Millisecond)
}

// GetAgeMs returns a lower bound of the real time since the shard clock was at stampMs, or 0.
func (r *Replica) GetAgeMs(stampMs uint64) uint64 {
	r.view.mutex.Lock()
	defer r.view.mutex.Unlock()
	return uint64(r.view.losses.getAge(stampMs, time.Now()).Milliseconds())
}
