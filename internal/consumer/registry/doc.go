// Package registry records the reports of named consumers, and derives the holds from them. It does no I/O of its own: the
// metadata leader runs one Leader per term, and replicates its decisions through metadata.Leader.
//
// A slot is one store of cursors, whose ID the cursors carry. Each shard of a slot is owned by the run that last loaded its
// cursor, and only that run's reports move the start of its range. A run that has lost a shard continues it under a new slot.
//
// For a held name, a shard serves a root only to an open slot, whose range has no end. After a silence the leader takes the
// slot out of the open set, and ends its range at a generation that the shard reports after it has applied that set. So every
// delivered cursor lies in a range, whichever reports are lost. Ranges and open slots derive from committed records only, and
// change in the same log entry as those. The shards' clocks enforce a hold's limit, so no wall clock can end it.
package registry
