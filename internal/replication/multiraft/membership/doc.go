// Package membership decides how a Raft group gets from its configuration to its desired nodes. It has no I/O and no
// clock: the leader passes a View to its Machine, and carries out the returned Step.
//
// # Invariants
//
//   - No configuration between two sets of voters fails on a loss that both sets survive. A vote therefore passes from one
//     replica to another in a joint configuration, and an odd number of voters never becomes even, unless one of them has
//     lost its log or the desired number is even.
//   - Only the vote of a failed or wiped voter passes before the others. No zone or machine then gets a greater share of the
//     votes than it has before or after the move.
//   - A working voter keeps its vote until every desired node is current and has all history.
//   - A replica that exists leaves in two steps: it becomes a learner, and a later entry removes it. A replica applies a
//     configuration once it knows it to be committed, so it may need the former voter's vote until then.
//   - A former voter is removed only when every desired node votes and has all history.
//   - A learner on a standby node is neither promoted nor removed, and no step waits for it.
//
// The move of a sole voter is the exception to the first rule. Its joint configuration would need both replicas too, so it
// passes through two voters, of which the first may continue alone. See journal/joint-consensus.md.
package membership
