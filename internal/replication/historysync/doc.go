// Package historysync builds a replica's store from the stores of the other replicas.
//
// Replicas flush and merge at different points, so their files differ, and a block of one cannot replace a block
// of another. What they share is logical: the same roots, and the same versions between them. A [Source] offers
// those from one frozen store, local or remote. A [Fetcher] reads each page from whichever source can read it, and
// a [Builder] replays the pages through the ordinary writer of a new store. It compares the hash of every root, so
// nothing that a source got wrong is ever installed. None of this depends on the file format.
//
// Old history, and the state of a small shard, are copied as the files of one intact source. A store that does not
// begin at the empty root is seeded with the records at its first root; see [history.Seed].
package historysync
