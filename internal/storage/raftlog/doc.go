// Package raftlog is a node's write-ahead log, shared by all its Raft groups.
//
// A caller collects changes in a [Batch] and passes it to [Log.Append]. The
// changes are visible through [Group] when Append returns, and durable when the
// callback runs. All batches queued during one fsync are written as one frame
// with the next, so a crash leaves a prefix of the batches, each complete.
//
// The caller's obligations, in order:
//
//  1. If Open returns [ErrDamaged], discard the directory with all state derived
//     from it, and start as an empty node.
//  2. If [Log.GetDiskState] is [PossiblyOld], write an unproven flag for every
//     group, wait until that is durable, then call [Log.EnableMarker].
//  3. Send no message that depends on a batch before its callback reports success.
//  4. Stop the node when a callback reports an error. The failure is permanent.
//  5. Truncate the groups named by [Log.ListPinningGroups].
//
// docs/log-format.md describes the files and the recovery rules.
package raftlog
