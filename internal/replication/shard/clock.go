package shard

import (
	"math"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxCountedCommitDelay bounds how much shard time passes between stamping an entry and committing
	// it. The root that the entry supersedes can be delivered until then, so the horizon allows for it.
	maxCountedCommitDelay = 500 * time.Millisecond
	// stampReserve is the last part of maxCountedCommitDelay. The clock gets a millisecond of it for each
	// uncommitted entry, because roots with equal stamps can only expire together.
	stampReserve = 100 * time.Millisecond
	// samplesPerMargin is the number of commit samples per retention margin, which keeps about 200 in all.
	samplesPerMargin = 10
)

// commitSample states that every root with a superseding stamp below clock was superseded by committedAt.
type commitSample struct {
	clock       time.Duration
	committedAt time.Time
}

// leaderClock derives the shard clock and the expiry horizon from the monotonic time of one leader term.
//
// A later leader knows the stamps but not when their entries committed, so the shard clock must lose
// the time by which a commit is late. This leader does know, and its horizon makes up for that loss.
type leaderClock struct {
	// value is the shard clock at updatedAt. It never runs faster than real time.
	value     time.Duration
	updatedAt time.Time
	// samples is in commit order. The last one was appended at sampledAt, and is overwritten for a while.
	samples   []commitSample
	sampledAt time.Time
}

// advanceTo adds the time since updatedAt, as far as the oldest of uncommitted permits.
func (c *leaderClock) advanceTo(now time.Time, uncommitted []*proposal) {
	if !now.After(c.updatedAt) {
		return
	}
	value := c.value + now.Sub(c.updatedAt)
	if len(uncommitted) > 0 {
		unusedReserve := max(0, stampReserve-time.Duration(len(uncommitted))*time.Millisecond)
		value = min(value, uncommitted[0].stamp+maxCountedCommitDelay-unusedReserve)
	}
	c.value, c.updatedAt = max(c.value, value), now
}

// recordPublishPoint notes that a publish point has committed by now, and that only uncommitted follow it.
func (c *leaderClock) recordPublishPoint(now time.Time, uncommitted []*proposal, retention time.Duration) {
	sample := commitSample{clock: c.value, committedAt: now}
	if len(uncommitted) > 0 {
		sample.clock = uncommitted[0].stamp
	}
	if len(c.samples) > 0 && now.Sub(c.sampledAt) < wire.GetRetentionMargin(retention)/samplesPerMargin {
		c.samples[len(c.samples)-1] = sample
	} else {
		c.samples, c.sampledAt = append(c.samples, sample), now
	}
}

// getExpiryAge returns how long before now a root must have been superseded to have outlived period when policy was confirmed.
func getExpiryAge(period time.Duration, now time.Time, policy wire.RetentionPolicy) time.Duration {
	if policy.IsSuspended {
		return math.MaxInt64
	}
	return period + wire.GetRetentionMargin(policy.Period) + maxCountedCommitDelay + max(now.Sub(policy.ConfirmedAt), 0)
}

// advanceHorizon returns the horizon for the next entry, and drops the samples that it covers. It may be
// below an earlier result; replicas keep the highest.
//
// The horizon is the one that held at policy.ConfirmedAt, since the retention may have been raised after
// that. It therefore stands still on a node that is cut off from the metadata group. A lease would not
// do: for its duration, a short retention would still expire roots that were delivered after the change.
func (c *leaderClock) advanceHorizon(now time.Time, policy wire.RetentionPolicy) (horizonMs uint64) {
	if policy.Period <= 0 || policy.ConfirmedAt.IsZero() {
		return 0
	}
	expiryAge := getExpiryAge(policy.Period, now, policy)
	horizon := c.value - expiryAge
	if failpoint.IsActive("early_expiry") {
		horizon += expiryAge / 3
	}
	for ; len(c.samples) > 0 && now.Sub(c.samples[0].committedAt) >= expiryAge; c.samples = c.samples[1:] {
		horizon = max(horizon, c.samples[0].clock)
	}
	if horizon < 0 || failpoint.IsActive("no_expiry") {
		return 0
	}
	return uint64(horizon.Milliseconds())
}

// GetRetention returns the node's copy of the retention settings.
func (r *Replica) GetRetention() wire.RetentionPolicy { return r.manager.config.GetRetention() }
