package transfer

import (
	"bytes"
	"context"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
)

// changeTracker finds the keys of one shard that have changed since a root, including those that have changed
// back, which a condition on the value cannot detect.
type changeTracker struct {
	store       *client.Client
	options     client.DiffOptions
	changedKeys map[string]bool
}

// newChangeTracker tracks the changes to the keys of diff after its shard's entry in roots.
func newChangeTracker(store *client.Client, diff client.DiffOptions, roots []ShardCursor, tracksRevertedKeys bool) *changeTracker {
	options := client.DiffOptions{Shard: diff.Shard, Prefixes: diff.Prefixes, KeysOnly: true, RevertedKeys: tracksRevertedKeys, ReuseBytes: true}
	options.From = findShardCursor(roots, diff.Shard)
	return &changeTracker{store, options, map[string]bool{}}
}

// removeChanged returns operations without those whose keys have changed. Keys must ascend, also across calls.
func (t *changeTracker) removeChanged(ctx context.Context, operations []client.Operation) ([]client.Operation, error) {
	err := t.store.Diff(ctx, t.options, func(page client.Page) error {
		for index := range page.Changes {
			key := page.Changes[index].Key
			if bytes.Compare(key, operations[0].Key) >= 0 {
				t.changedKeys[string(key)] = true
			}
		}
		t.options.From = page.Cursor
		return nil
	})
	return slices.DeleteFunc(operations, func(operation client.Operation) bool { return t.changedKeys[string(operation.Key)] }), err
}
