// Package operations tests the procedures of docs/operations.md on real clusters. The tests need the
// build tag "cluster", and promtool.
package operations
