// Package operation holds the rules of bulk writes: imports, prefix deletions and undos. It has no I/O and no clock.
//
// A [Table] is the replicated state of one shard. It admits the commands of each run at most once, and records which
// generations each operation wrote. A [Window] combines those records with a key's versions, and decides whether
// an undo or a prefix deletion changes that key.
//
// # Invariants
//
//   - Every change of a key leaves a version in the next root, even if the net change is empty.
//   - A root holds the writes of one step of one operation, or of none. So each version has one author.
//   - A step applies only if its sender has learnt the shard's fence, which every Begin advances. A process that died
//     before a Begin therefore changes no key after it.
//   - A record and its spans outlast every retained root that precedes one of its steps, except that an operation which
//     can no longer be reverted counts as an outside writer, unless it is an undo.
package operation
