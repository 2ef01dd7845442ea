// Package timing declares the timeouts of elections and leadership transfers. They derive from four parameters, and are
// counted in ticks that a worker has run, so a paused process does not count its pause against its peers.
package timing

import "time"

// The parameters.
const (
	// TickInterval is the unit of every other value.
	TickInterval = 50 * time.Millisecond
	// HeartbeatTicks is the interval between a leader's heartbeats.
	HeartbeatTicks = 2
	// LeaseTicks is the silence after which a follower votes for another candidate, and a leader treats a peer as down.
	LeaseTicks = 10
	// ProgressTicks is the time within which a working quorum is expected to store an entry.
	ProgressTicks = 40
)

// Elections.
const (
	// RankDelayTicks separates the followers' campaigns, so that votes do not split. Their timers differ by up to HeartbeatTicks.
	RankDelayTicks = HeartbeatTicks + 1
	// ElectionTimeoutTicks is the silence after which the first-ranked follower campaigns.
	ElectionTimeoutTicks = LeaseTicks + RankDelayTicks
	// BusyLeaderTimeoutTicks replaces it while the leader's node is heard in other groups.
	BusyLeaderTimeoutTicks = ProgressTicks
	// PreVoteRetryTicks is the least delay between pre-votes. They change no state, so they need no backoff.
	PreVoteRetryTicks = 2 * HeartbeatTicks
	// VoteTimeoutTicks is the least duration of the first term without a leader.
	VoteTimeoutTicks = 2 * PreVoteRetryTicks
	// ImpairedDelayTicks delays the campaign of a replica that would transfer the leadership at once.
	ImpairedDelayTicks = 2 * LeaseTicks
	// BootstrapTimeoutTicks leaves the first election to the preferred leader.
	BootstrapTimeoutTicks = 3 * ImpairedDelayTicks
)

// Stalls of a node.
const (
	// StallTicks is the least duration of a pause of the process, or of a write to the log, that is a stall.
	StallTicks = LeaseTicks / 2
	// SlowDiskTicks is the age of a write from which a disk is slow.
	SlowDiskTicks = LeaseTicks
	// StalledDiskTicks is the age of a write at which replicas stop campaigning.
	StalledDiskTicks = 3 * LeaseTicks
	// StallMemoryTicks is how long a node reports a stall or a slow disk after its end.
	StallMemoryTicks = 10 * LeaseTicks
	// ReportDelayTicks is the time within which the peers that share a leader's fault have reported it.
	ReportDelayTicks = 2 * HeartbeatTicks
)

// Leadership transfers.
const (
	// TransferTimeoutTicks bounds the pause in proposals that a failed transfer causes.
	TransferTimeoutTicks = LeaseTicks
	// TransferRetryTicks separates transfers that are not urgent.
	TransferRetryTicks = 5 * ProgressTicks
	// ProbeRetryTicks separates the attempts of a probe or a link check.
	ProbeRetryTicks = LeaseTicks
	// ProbeTimeoutTicks covers the two syncs of a probe. After it only an impaired leader goes on probing.
	ProbeTimeoutTicks = 2 * ProgressTicks
	// LinkCheckTicks is the interval between a leader's link checks, and LinkTimeoutTicks the time after which one has failed.
	LinkCheckTicks   = 2 * ProgressTicks
	LinkTimeoutTicks = ProgressTicks + 2*ProbeRetryTicks
	// SlowCommitTicks replaces ProgressTicks while the network is delivering the entries. A successor would probably be no faster.
	SlowCommitTicks = 5 * ProgressTicks
	// CommitFailureMemoryTicks is how long a replica reports that it could not commit as the leader. It exceeds the transport's
	// longest timeout, so on a network that is slow for all, the last leader's entry arrives.
	CommitFailureMemoryTicks = 30 * ProgressTicks
)

// These relations fail the build if they do not hold.
const (
	_ = uint(LeaseTicks - 3*HeartbeatTicks)                       // Two lost heartbeats end no lease.
	_ = uint(ProgressTicks - StalledDiskTicks - ReportDelayTicks) // A stalled disk is reported before it can count as a commit failure.
	_ = uint(BusyLeaderTimeoutTicks - ElectionTimeoutTicks)
)
