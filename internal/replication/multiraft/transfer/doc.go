// Package transfer decides when a leader transfers its leadership, and to whom. It has no I/O and no clock: the leader
// passes each Event to Machine.Step, and carries out the Output.
//
// # Rule
//
// The leadership goes to the least impaired voter that is less impaired than the leader, once a probe has shown that
// the voter can win an election and replicate. Among unimpaired replicas, placement's preferred one is the better.
// It also is if all have stalled, since a restarted node would otherwise never lead again on overloaded hosts.
//
// Impairments are ordered, so equal faults move nothing. A leader counts only a fault that lasts or repeats, whereas
// a follower reports one early and remembers it, so a fault that all share is in the followers' reports first.
//
// # Probes
//
// A candidate syncs its log, and sends a large packet to every other voter, which syncs its log and returns a large
// packet. The candidate is eligible once that has succeeded with a quorum, for a request that followed the cause of the
// transfer. So a transfer relies on no disk that hangs unnoticed, and on no link that loses large packets.
//
// A leader also exchanges a large packet with each voter every timing.LinkCheckTicks, without a sync. One that cannot
// receive them gets no large write either, so nothing else would show that fault.
//
// # Forced transfers
//
// Entries and heartbeats use different connections, so a leader can keep its followers while it commits nothing. That
// is the worst impairment. Raft's transfer would wait for the missing entries, so the leader asks the voter with the
// longest log to campaign as it is, and the quorum excludes the leader, which denies its vote to a shorter log.
package transfer
