// Package historysync builds a replica's store from the stores of the other replicas.
//
// Replicas flush and merge at different points, so their files differ, and a block of one cannot replace a block
// of another. What they share is logical: the same roots, and the same versions between them. A [Source] offers
// those from one frozen store, local or remote. A [Fetcher] reads each page from whichever source can read it, and
// a [Builder] replays the pages through the ordinary writer of a new store. It compares the hash of every root, so
// nothing that a source got wrong is ever installed. None of this depends on the file format.
//
// Old history, and the state of a small shard, are copied as the files of one intact source, which needs no hashing.
//
// A store that does not begin at the empty root is seeded: its first root is loaded in steps, each of which
// publishes a seed root. Those have epoch 0, which no real root but the empty one has, and no source offers them.
package historysync
