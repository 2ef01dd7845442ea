package catchup

import (
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Reconciliation reads the records of a snapshot in a list of key ranges, or hashes in their place. Both come from
// the snapshot's own pages, so they exist for every retained root and depend on no key outside the filter.

const (
	// hashOverheadBytes is the size of a packed hash without its key.
	hashOverheadBytes = wire.RangeHashBytes + 4
	// compressionSampleBytes is the part of a page from which its compressed size is estimated.
	compressionSampleBytes = 64 << 10
)

// parseRanges returns the ranges of request, or nil if it asks for an ordinary page.
func parseRanges(request *rootdiffv1.PageRead) (ranges []wire.KeyRange, err error) {
	bounds := request.RangeBounds
	switch {
	case len(bounds) == 0 && request.HashRatio == 0:
		return nil, nil
	case request.From != nil || request.KeysOnly || request.MaxChanges > 0:
		return nil, apierror.New(apierror.InvalidArgument, "range_bounds and hash_ratio exclude from, keys_only and max_changes")
	case len(bounds)%2 != 0 || len(bounds) > 2*wire.MaxPageRangeCount:
		return nil, apierror.New(apierror.InvalidArgument, "range_bounds has %d keys, expected up to %d pairs", len(bounds), wire.MaxPageRangeCount)
	case len(bounds) == 0:
		return []wire.KeyRange{{}}, nil
	}
	for pair := range slices.Chunk(bounds, 2) {
		ranges = append(ranges, wire.KeyRange{AfterKey: pair[0], EndKey: pair[1]})
	}
	return ranges, wire.ValidateKeyRanges(ranges)
}

// rangePart is the part of a page that lies in one range: recordCount records, which cover the keys up to endKey.
type rangePart struct {
	recordCount int
	endKey      []byte
}

// readRanges is history.Store.ReadDiffPage for a query with ranges. It returns Changes from recycle.TakeBuffer.
func (q *pageQuery) readRanges() (page history.DiffPage, err error) {
	var parts []rangePart
	request := q.diff
	request.Allocate, page.Done = recycle.TakeBuffer, true
	for _, keys := range q.ranges {
		keys = keys.Intersect(wire.KeyRange{AfterKey: q.diff.AfterKey, EndKey: q.diff.EndKey})
		if keys.IsEmpty() {
			continue
		}
		if len(page.Changes) >= q.diff.MaxBytes {
			page.Done = false
			break
		}
		request.AfterKey, request.EndKey, request.MaxBytes = keys.AfterKey, keys.EndKey, q.diff.MaxBytes-len(page.Changes)
		part, err := q.store.ReadDiffPage(request)
		if err != nil {
			return history.DiffPage{}, err
		}
		// Only the first change of a page may exceed its size.
		if len(page.Changes) > 0 && len(part.Changes) > request.MaxBytes {
			recycle.RecycleBuffer(part.Changes)
			page.Done = false
			break
		}
		if failpoint.IsActive("later_ranges_empty") && q.hashRatio == 0 && len(parts) > 0 {
			part.Changes, part.ChangeCount = nil, 0
		}
		appendPart(&page, &part)
		if part.Done {
			part.LastKey = keys.EndKey
		}
		parts, page.LastKey, page.Done = append(parts, rangePart{part.ChangeCount, part.LastKey}), slices.Clone(part.LastKey), part.Done
		if !part.Done {
			break
		}
	}
	if q.hashRatio > 0 {
		err = q.replaceByHashes(&page, parts)
	}
	return page, err
}

func appendPart(page, part *history.DiffPage) {
	if page.Changes == nil {
		page.Changes = part.Changes
	} else {
		page.Changes = append(page.Changes, part.Changes...)
		recycle.RecycleBuffer(part.Changes)
	}
	page.ChangeCount, page.NodesRead = page.ChangeCount+part.ChangeCount, page.NodesRead+part.NodesRead
	page.ChangeEntriesRead, page.BytesRead = page.ChangeEntriesRead+part.ChangeEntriesRead, page.BytesRead+part.BytesRead
}

// replaceByHashes divides each part into ranges whose records would take q.hashRatio times the bytes of their
// hash to send. That bounds what comparing adds to a snapshot, whatever the sizes of keys and values.
func (q *pageQuery) replaceByHashes(page *history.DiffPage, parts []rangePart) error {
	records := page.Changes
	defer recycle.RecycleBuffer(records)
	compressionRatio, err := estimateCompressionRatio(records)
	if err != nil {
		return err
	}
	page.Changes, page.ChangeCount = nil, 0
	hasher, reader, valueHashes := wire.NewRangeHasher(q.diff.To.Hash), wire.NewChangeReader(records), hashValues(records, parts)
	finishRange := func(endKey []byte) {
		hash := hasher.FinishRange()
		page.Changes = wire.AppendChange(page.Changes, wire.Change{Kind: wire.ChangeAdd, Key: endKey, Value: hash[:]})
		page.ChangeCount++
	}
	var record wire.Change
	for _, part := range parts {
		rangeBytes := 0
		for index := range part.recordCount {
			reader.Next(&record)
			hasher.AddRecord(record.Key, &valueHashes[index])
			rangeBytes += len(record.Key) + len(record.Value)
			if index+1 < part.recordCount && float64(rangeBytes) >= compressionRatio*float64(q.hashRatio*(len(record.Key)+hashOverheadBytes)) {
				finishRange(record.Key)
				rangeBytes = 0
			}
		}
		valueHashes = valueHashes[part.recordCount:]
		finishRange(part.endKey)
	}
	return reader.Err()
}

func hashValues(records []byte, parts []rangePart) []tree.Hash {
	recordCount := 0
	for _, part := range parts {
		recordCount += part.recordCount
	}
	var hasher tree.ValueHasher
	var record wire.Change
	hashes, reader := make([]tree.Hash, recordCount), wire.NewChangeReader(records)
	for index := 0; reader.Next(&record); index++ {
		hasher.Add(record.Value, &hashes[index])
	}
	hasher.Finish()
	return hashes
}

func estimateCompressionRatio(records []byte) (float64, error) {
	if len(records) < minCompressedBytes {
		return 1, nil
	}
	sample := records[:min(len(records), compressionSampleBytes)]
	scratch := recycle.TakeBuffer(wire.GetMaxCompressedBytes(len(sample)))
	defer recycle.RecycleBuffer(scratch)
	compressed, err := wire.CompressChanges(scratch, sample)
	return float64(len(sample)) / float64(len(compressed)), err
}
