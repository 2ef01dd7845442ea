package history

import (
	"bytes"
	"math"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// splitSampleChanges is the number of changes from which SplitDiff estimates their density.
const splitSampleChanges = 512

// SplitDiff returns up to maxCount ascending keys between request.AfterKey and request.EndKey that match
// its prefixes. Each ends a range with about rangeBytes of changes. With fewer than maxCount keys, the
// rest of the diff is one more range.
//
// It selects the first changes of the diff, reads no values, and assumes that the other changes are
// as dense among the keys of the last checkpoint.
func (s *Store) SplitDiff(request DiffRequest, rangeBytes, maxCount int) (endKeys [][]byte, err error) {
	if err := request.validatePrefixes(); err != nil {
		return nil, err
	}
	request.MaxBytes, request.MaxChanges = rangeBytes, splitSampleChanges
	err = s.read(func(r *reader) error {
		b := pageBuilderPool.Get().(*pageBuilder)
		defer b.release()
		b.reader, b.request, b.lastKey, endKeys = r, request, request.AfterKey, nil
		if _, err := b.addSources(); err != nil {
			return err
		}
		done, err := b.selectChanges()
		if done || err != nil || len(b.changes) == 0 || maxCount <= 0 {
			return err
		}
		checkpoint, sample := r.view.findCheckpointBefore(r.view.active.Number), tree.Range{Start: b.changes[0].key, End: b.lastKey}
		endKeys, err = b.findSplitKeys(checkpoint.getTreeRef(), sample, math.Max(float64(rangeBytes)/float64(b.pageBytes), 1), maxCount)
		return err
	})
	if err != nil {
		return nil, err
	}
	return endKeys, nil
}

// findSplitKeys is tree.FindSplitKeys without the keys that the request does not cover. Split keys
// reach the client, which may have no right to read others.
func (b *pageBuilder) findSplitKeys(root tree.Ref, sample tree.Range, scale float64, count int) ([][]byte, error) {
	keys, err := tree.FindSplitKeys(b.reader, root, sample, scale, count)
	return slices.DeleteFunc(keys, func(key []byte) bool {
		return !keyspace.MatchesKey(b.request.Prefixes, key) || len(b.request.EndKey) > 0 && bytes.Compare(key, b.request.EndKey) >= 0
	}), classifyTreeError(err)
}
