// Package observer defines what a multiraft.Host tells its node about its delays, and what it learns in return.
package observer

import "time"

// Stage is a part of a host's work whose duration it reports.
type Stage uint8

const (
	// RoundStage is one round of a worker, or the time by which it starts late.
	RoundStage Stage = iota
	// LogStage lasts from an append to the log until it is durable.
	LogStage
	// ApplyStage lasts from an entry's commit until it is applied.
	ApplyStage
	// CommitStage lasts from proposing an entry until it is applied, on the leader.
	CommitStage
)

// Load sets the batch window from the queueing delays. Its methods are safe for concurrent use, and never block.
type Load interface {
	// ObserveQueueing reports by how much one pass through stage, which is not RoundStage, has exceeded its recent best.
	ObserveQueueing(now time.Time, stage Stage, delay time.Duration)
	// GetRoundInterval returns the time that should follow a round of proposals, which has cost as much as messageCount messages.
	GetRoundInterval(now time.Time, messageCount int) time.Duration
}

// Health compares the node's delays with those of its peers. Its methods are safe for concurrent use, never block,
// and never get CommitStage.
type Health interface {
	// BeginStage starts a pass through stage. The host passes token to EndStage once.
	BeginStage(stage Stage, now time.Time) (token int)
	EndStage(stage Stage, token int, duration time.Duration)
	// ObserveLateness reports the time by which a round has started late.
	ObserveLateness(lateness time.Duration)
	// IsOutlier reports whether one delay of stage is far above what the peers report.
	IsOutlier(stage Stage, delay time.Duration) bool
	// Update is called at each tick of each worker.
	Update(now time.Time)
	// GetProblem returns why the node is unhealthy, or "".
	GetProblem() string
	// CreateProbe returns the payload that accompanies a heartbeat to node, or nil if it got one less than minInterval ago.
	CreateProbe(node uint32, now time.Time, minInterval time.Duration) []byte
	// HandleProbe takes a result of CreateProbe or HandleProbe from node, and returns the reply, or nil.
	HandleProbe(node uint32, now time.Time, payload []byte) []byte
}
