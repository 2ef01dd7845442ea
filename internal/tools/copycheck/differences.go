package copycheck

import (
	"bytes"
	"context"
	"iter"
	"sort"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Difference is a key in which a copy differs from a root.
type Difference struct {
	Key []byte
	// Kind is "missing" or "extra" for a key that only the root or only the copy has, and otherwise "different".
	Kind string
}

var differenceKinds = map[client.ChangeKind]string{client.ChangeAdd: "missing", client.ChangeUpdate: "different", client.ChangeDelete: "extra"}

// FindDifferences compares the keys with prefixes in one shard of c with a root that the cluster retains. It
// returns the first maxCount that differ, and how many do. ComputeStates must have covered the shard.
func (c *Copy) FindDifferences(ctx context.Context, store *client.Client, shard uint32, root tree.Hash, prefixes [][]byte, maxCount int) (first []Difference, count int, err error) {
	options := client.ReconcileOptions{Shard: shard, To: client.NewRootCursor(root), Prefixes: prefixes, ReadCopy: c.readRecords}
	err = store.Reconcile(ctx, options, func(_ context.Context, batch *client.Batch) error {
		count += len(batch.Changes)
		for _, change := range batch.Changes[:min(len(batch.Changes), maxCount-len(first))] {
			first = append(first, Difference{bytes.Clone(change.Key), differenceKinds[change.Kind]})
		}
		return nil
	})
	return first, count, err
}

func (c *Copy) readRecords(_ context.Context, shard uint32, keys client.KeyRange) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		edits := c.edits[shard]
		start := sort.Search(len(edits), func(index int) bool { return bytes.Compare(edits[index].key, keys.AfterKey) > 0 })
		for index := start; index < len(edits) && keys.Contains(edits[index].key); index++ {
			if c.isInEffect(shard, index) && !yield(client.Record{Key: edits[index].key, ValueHash: edits[index].valueHash}, nil) {
				return
			}
		}
	}
}
