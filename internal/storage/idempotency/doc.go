// Package idempotency stores the results of one shard's writes by idempotency key.
//
// A shard that takes 40,000 keys a second has 26 million unexpired ones, which fit neither in memory nor
// in the state that every flush stores. So a Table is a small log-structured merge tree. The newest
// records are in a memtable, which is part of the shard's state. A background merge moves them to an
// immutable file in key order, a run, which the state only names. A run covers a few minutes and is
// deleted whole. In memory it has a Bloom filter, within a budget for the node; without one, a lookup
// reads a block of the file.
//
// What Find returns depends only on the calls of Insert and Expire, so it is the same on every replica.
// The division into runs is local.
//
// A run is durable before any state names it, and is deleted only after a state without it is durable.
// docs/storage-format.md has the formats.
package idempotency
