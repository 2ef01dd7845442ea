package interfaces

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// damagedFraction is the share of the records that the reconciled copy has wrong.
const damagedFraction = 0.001

// measureReconciliation times a copy in memory, in which damagedFraction of the value hashes are wrong.
func (r *bulkRun) measureReconciliation(ctx context.Context) error {
	if !r.isSelected("reconcile") {
		return nil
	}
	records, random, damagedCount := make([]client.Record, r.RecordCount), rand.New(rand.NewPCG(2, 0)), 0
	var value []byte
	for number, version := range r.versions {
		value = r.data.AppendValue(value[:0], uint32(number), version)
		records[number] = client.Record{Key: r.data.AppendKey(nil, uint32(number)), ValueHash: tree.HashValue(value)}
		if random.Float64() < damagedFraction {
			records[number].ValueHash[0]++
			damagedCount++
		}
	}
	slices.SortFunc(records, func(a, b client.Record) int { return bytes.Compare(a.Key, b.Key) })
	for index := range records {
		records[index].Key = bytes.Clone(records[index].Key) // An index would hold them in order too.
	}
	readCopy := func(_ context.Context, _ uint32, keys client.KeyRange) iter.Seq2[client.Record, error] {
		return func(yield func(client.Record, error) bool) {
			index := sort.Search(len(records), func(index int) bool { return bytes.Compare(records[index].Key, keys.AfterKey) > 0 })
			for index < len(records) && keys.Contains(records[index].Key) && yield(records[index], nil) {
				index++
			}
		}
	}
	return r.measureCalls("reconcile", "client", r.RecordCount, func() (int, error) {
		changeCount := 0
		err := r.store.Reconcile(ctx, client.ReconcileOptions{ReadCopy: readCopy}, func(_ context.Context, batch *client.Batch) error {
			changeCount += len(batch.Changes)
			return nil
		})
		if err == nil && changeCount != damagedCount {
			err = fmt.Errorf("expected %d changes, actual %d", damagedCount, changeCount)
		}
		return r.RecordCount, err
	})
}
