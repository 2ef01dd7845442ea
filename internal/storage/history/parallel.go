package history

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// A page of a long diff is built in parts, which may run in parallel. Its first changes are a
// sample, whose share of the tree predicts how many keys the rest of the page covers. The parts
// depend only on the request and the view, so consumers with the same request get the same pages.
const (
	samplesPerPage = 16
	partsPerPage   = 8
	// pageFillRatio leaves room for errors of the prediction, because a part that does not fit is discarded.
	pageFillRatio = 0.85
)

// runInParallel calls run for each index below count. It overlaps cold reads and spreads
// decompression. Environment.readSlots bounds the additional goroutines of all calls, so many
// concurrent diffs use about one core each.
func (e *Environment) runInParallel(count int, run func(index int)) {
	var group sync.WaitGroup
	var startedCount atomic.Int64
	runRemaining := func() {
		for index := startedCount.Add(1) - 1; index < int64(count); index = startedCount.Add(1) - 1 {
			run(int(index))
		}
	}
	for goroutineCount := 1; goroutineCount < count && e.tryAcquireReadSlot(); goroutineCount++ {
		group.Go(func() {
			runRemaining()
			<-e.readSlots
		})
	}
	runRemaining()
	group.Wait()
}

func (e *Environment) tryAcquireReadSlot() bool {
	select {
	case e.readSlots <- struct{}{}:
		return true
	default:
		return false
	}
}

// getFillRatio returns the used fraction of the page's nearer limit.
func (b *pageBuilder) getFillRatio() float64 {
	return max(float64(b.pageBytes)/float64(b.request.MaxBytes), float64(len(b.changes))/float64(b.request.MaxChanges))
}

// planParts sets b.splitKeys once the selected changes are a sample, if the page has enough work for parts.
func (b *pageBuilder) planParts() (err error) {
	fillRatio := b.getFillRatio()
	if fillRatio*samplesPerPage < 1 {
		return nil
	}
	b.maySplit = false
	if len(b.changes) < b.reader.store.environment.policy.minSampleChanges || fillRatio > pageFillRatio/2 {
		return nil
	}
	sample, scale := tree.Range{Start: b.changes[0].key, End: b.lastKey}, (pageFillRatio/fillRatio-1)/partsPerPage
	b.splitKeys, err = b.findSplitKeys(b.plan.trees.to, sample, scale, partsPerPage)
	if len(b.splitKeys) > 0 && len(b.splitKeys) < partsPerPage {
		b.splitKeys = append(b.splitKeys, b.request.EndKey)
	}
	return err
}

// buildInParts returns the sample and as many of the following parts as fit.
func (b *pageBuilder) buildInParts() (page DiffPage, err error) {
	parts, errs := make([]DiffPage, 1+len(b.splitKeys)), make([]error, 1+len(b.splitKeys))
	store, current := b.reader.store, b.reader.view
	store.environment.runInParallel(len(parts), func(step int) {
		// The sample is the smallest part, so it goes last.
		index := (step + 1) % len(parts)
		if index == 0 {
			parts[0], errs[0] = b.finishPage(false)
			return
		}
		request := b.request
		request.MaxBytes, request.MaxChanges = max(request.MaxBytes/partsPerPage*2, 1), max(request.MaxChanges/partsPerPage*2, 1)
		request.AfterKey, request.EndKey = b.lastKey, b.splitKeys[index-1]
		if index > 1 {
			request.AfterKey = b.splitKeys[index-2]
		}
		r := store.acquireReader(current)
		defer r.release()
		parts[index], errs[index] = buildPage(r, request, false)
	})
	if err := cmp.Or(errs...); err != nil {
		return page, err
	}

	var changes [][]byte
	pageBytes, isContiguous := 0, true
	for index, part := range parts {
		page.NodesRead += part.NodesRead
		page.ChangeEntriesRead += part.ChangeEntriesRead
		page.BytesRead += part.BytesRead
		pageBytes += len(part.Changes)
		if isContiguous = isContiguous && pageBytes <= b.request.MaxBytes && part.ChangeCount <= b.request.MaxChanges-page.ChangeCount; !isContiguous {
			continue
		}
		changes, page.ChangeCount = append(changes, part.Changes), page.ChangeCount+part.ChangeCount
		isContiguous = index == 0 || part.Done
		lastKey := part.LastKey
		if index > 0 && part.Done {
			page.Done = bytes.Equal(b.splitKeys[index-1], b.request.EndKey)
			if !page.Done {
				lastKey = b.splitKeys[index-1]
			}
		}
		page.LastKey = slices.Clone(lastKey)
	}
	page.Changes = bytes.Join(changes, nil)
	return page, nil
}
