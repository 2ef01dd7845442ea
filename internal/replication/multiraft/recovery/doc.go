// Package recovery decides when a replica whose disk may be an old copy can take part in Raft again. It has no I/O and
// no clock: the replica passes each Event to Machine.Step, and carries out the Output.
//
// # Invariant
//
// A replica votes only if its sync marker names the end of its log, all other voters have logged its recovery number,
// or an operator has confirmed the disk while no earlier marker can exist. The caller checks the markers.
//
// # Steps
//
// An old disk can lack votes and acknowledged entries. The replica makes up for them in four steps:
//
//  1. It logs the state Polling and a higher recovery number, so that another restart does not end the recovery.
//  2. It asks the other voters for their terms, logs and configurations, and every voter that an answer names.
//  3. It moves to a term above all of theirs, in which it has voted for itself. That forces an election, which resets
//     the leader's match index for it.
//  4. It neither campaigns nor votes for a shorter log until its own log has the last entry of their best.
//
// # Recovery numbers
//
// A run that cannot reach the marker of the previous one, as in a container, leaves that marker behind, where it would
// prove a restored copy of the disk current. Such a run has no marker of its own, so it recovers.
//
// Every message carries its sender's number. A peer logs a higher number before it answers a poll, and refuses a lower
// one with a Notice, which starts a recovery on the sender. Leaders and answers pass the numbers on to the members that
// have missed the polls. Any quorum with the restored replica includes another, which therefore refuses it. A Raft
// heartbeat also carries the receiver's number, since its commit index relies on what that run has acknowledged.
package recovery
