// Package client is the Go client of rootdiff. It routes requests to shard replicas, batches them,
// and retries them across failovers without applying a write twice.
//
// Writers use [Client.Put], [Client.Delete], [Client.Batch] and their asynchronous forms. Consumers
// normally use [Client.Follow], which is built on doorbells ([Client.Watch]) and diffs between roots
// ([Client.Diff]). Failures match the Err constants through [errors.Is].
//
// A Client is safe for concurrent use, and one per process is enough.
package client
