// Package tree implements the hash tree whose root identifies the contents of a shard.
//
// It is a prolly tree: a B+ tree whose node boundaries are a function of the keys. The root hash
// therefore depends on the keys and value hashes only, not on the order or batching of the edits.
// docs/tree-format.md specifies the hashes, the boundaries and the proofs.
//
// The package performs no I/O and reads no clock. Storage is the caller's NodeReader and NodeWriter.
//
//   - Builder computes a root from sorted entries, and VerifyProof checks one key against a root.
//     A consumer needs nothing else to verify its copy.
//   - Tree is the mutable tree. It has one user at a time and loads nodes on demand.
//   - Diff and Walk read flushed trees. They share no mutable state with a Tree, so they may run
//     concurrently with it.
package tree
