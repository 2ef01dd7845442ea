// Package election decides when a replica that is not the leader campaigns. It replaces Raft's own election timer, which
// is never ticked on a follower. It has no I/O and no clock: the replica passes each Event to Machine.Step, and carries
// out the Action.
//
// Followers campaign in the order of their rank, timing.RankDelayTicks apart, so votes rarely split and leaders spread
// as placement prefers. Safety depends on nothing here.
package election
