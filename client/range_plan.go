package client

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	defaultReadAheadBytes = 128 << 20
	// The bounds of rangePlan.window.
	minRangeWindow = 2
	maxRangeWindow = 32
)

// rangePlan reads one long diff from all replicas at once. A replica that cuts a page short also divides the
// rest into key ranges of about one page. The first page of each of the next ranges is requested ahead of time,
// and the diffReader still takes one page after the other, so order, cursors and retries are those of a
// sequential diff.
//
// A prefetched page is used only if it starts exactly where the previous page ended. The ranges are therefore
// hints, and neither a bad estimate nor a node that ignores end_key can make a diff wrong.
//
// The plan belongs to the goroutine that owns its diffReader. The zero value has no ranges.
type rangePlan struct {
	// ranges is empty, or divides all keys after the reader's last key.
	ranges []plannedRange
	// window is the number of ranges after the first to request. It grows while pages arrive later than
	// the consumer needs them, and shrinks while they wait for it.
	window int32
	// avoidedNodeID is the last replica that failed to answer a prefetch.
	avoidedNodeID uint32
}

type plannedRange struct {
	KeyRange
	prefetch *pagePrefetch
}

// pagePrefetch is a page request that no caller waits for yet.
type pagePrefetch struct {
	call   *readCall
	nodeID uint32
	// releaseBytes returns its share of Config.ReadAheadBytes. It also runs when the call's context ends.
	releaseBytes func()
	// Whoever sets the second of the state's bits completes successor.
	state     atomic.Uint32
	successor *readCall
}

const (
	prefetchDone = 1 << iota
	prefetchAdopted
)

func (p *pagePrefetch) isDone() bool { return p.state.Load()&prefetchDone != 0 }

func (p *pagePrefetch) handleCallDone() {
	if p.state.Or(prefetchDone)&prefetchAdopted != 0 {
		p.completeSuccessor()
	}
}

// adopt makes call, which has not been sent, end with the result of p, or send its own request if p fails.
func (p *pagePrefetch) adopt(call *readCall) {
	p.releaseBytes()
	p.successor = call
	if p.state.Or(prefetchAdopted)&prefetchDone != 0 {
		go p.completeSuccessor()
	}
}

func (p *pagePrefetch) completeSuccessor() {
	if p.call.err != nil {
		p.successor.sendAttempt()
		return
	}
	p.successor.buffer, p.successor.encoded, p.successor.changes = p.call.buffer, p.call.encoded, p.call.changes
	p.successor.finish(p.call.result, nil)
}

// reserveReadAhead takes one range's share of Config.ReadAheadBytes until ctx ends or release is called.
// It returns nil unless it can leave as much as the diff holds already in heldCount ranges, so that diffs whose
// consumers have stopped cannot use it all up.
func (c *Client) reserveReadAhead(ctx context.Context, heldCount int) (release func()) {
	returnBytes := func() { c.readAheadBytes.Add(-wire.MaxPageBytes) }
	if c.readAheadBytes.Add(wire.MaxPageBytes)+int64(heldCount)*wire.MaxPageBytes > cmp.Or(c.config.ReadAheadBytes, defaultReadAheadBytes) {
		returnBytes()
		return nil
	}
	stop := context.AfterFunc(ctx, returnBytes)
	return func() {
		if stop() {
			returnBytes()
		}
	}
}

func (r *plannedRange) dropPrefetch() {
	if r.prefetch != nil {
		r.prefetch.releaseBytes()
		r.prefetch = nil
	}
}

func (p *rangePlan) reset() {
	for index := range p.ranges {
		p.ranges[index].dropPrefetch()
	}
	*p = rangePlan{}
}

// advanceTo removes the keys up to lastKey, and divides the first remaining range at splitKeys. It retains lastKey.
func (p *rangePlan) advanceTo(lastKey []byte, splitKeys [][]byte) {
	if len(p.ranges) == 0 {
		if len(splitKeys) == 0 {
			return
		}
		p.ranges, p.window = []plannedRange{{}}, minRangeWindow
	}
	for !p.ranges[0].HasKeyAfter(lastKey) {
		p.ranges[0].dropPrefetch()
		p.ranges = p.ranges[1:]
	}
	rest := &p.ranges[0]
	var parts []plannedRange
	for _, key := range splitKeys {
		if bytes.Compare(key, lastKey) > 0 && rest.HasKeyAfter(key) {
			parts = append(parts, plannedRange{KeyRange: KeyRange{AfterKey: lastKey, EndKey: bytes.Clone(key)}})
			lastKey = parts[len(parts)-1].EndKey
		}
	}
	if !bytes.Equal(rest.AfterKey, lastKey) {
		rest.dropPrefetch()
		rest.AfterKey = lastKey
	}
	p.ranges = slices.Insert(p.ranges, 0, parts...)
}

// startPlannedPage is startPage for a reader whose plan has ranges.
func (r *diffReader) startPlannedPage(call *readCall) *readCall {
	plan := &r.plan
	request, first := r.newPageRequest(call, plan.ranges[0].KeyRange, r.cluster.bulkQueue.copyWindow().getRangePageBytes(), 0), plan.ranges[0].prefetch
	if first == nil {
		// This takes pageLane, where it does not queue behind the prefetches of later pages.
		call.rangeStart = request.AfterKey
		call.start(request)
	} else {
		plan.adjustWindow()
		plan.ranges[0].prefetch = nil
		call.setRequest(request)
		first.adopt(call)
	}
	for index := 1; index < min(len(plan.ranges), 1+int(plan.window)); index++ {
		if plan.ranges[index].prefetch == nil && !r.startPrefetch(call.ctx, index) {
			break
		}
	}
	return call
}

// adjustWindow requires that the first range has a prefetch.
func (p *rangePlan) adjustWindow() {
	isPending := func(planned plannedRange) bool { return planned.prefetch != nil && !planned.prefetch.isDone() }
	if isPending(p.ranges[0]) {
		p.window = min(p.window+1, maxRangeWindow)
	} else if !slices.ContainsFunc(p.ranges[:min(len(p.ranges), int(p.window))], isPending) {
		p.window = max(p.window-1, minRangeWindow)
	}
}

// startPrefetch requests the range at index. It returns false if the client's bulk window or read-ahead memory is used up.
func (r *diffReader) startPrefetch(ctx context.Context, index int) bool {
	if !r.cluster.bulkQueue.copyWindow().hasRoom() {
		return false
	}
	planned, releaseBytes := &r.plan.ranges[index], r.cluster.client.reserveReadAhead(ctx, index-1)
	if releaseBytes == nil {
		return false
	}
	call := r.cluster.newRead(ctx, r.shard, pagesField)
	nodeID := r.plan.selectReplica(r.cluster, r.shard, planned.AfterKey)
	planned.prefetch = &pagePrefetch{call: call, nodeID: nodeID, releaseBytes: releaseBytes}
	call.prefetchNodeID, call.isSinglePass, call.decodesAhead, call.onDone = nodeID, true, r.decodesAhead, planned.prefetch.handleCallDone
	call.start(r.newPageRequest(call, planned.KeyRange, wire.MaxPageBytes, 0))
	return true
}

// selectReplica is selectIdlestReplica for a prefetch. It avoids the last replica that failed one.
func (p *rangePlan) selectReplica(cluster *cluster, shard uint32, afterKey []byte) (nodeID uint32) {
	for _, planned := range p.ranges[:min(len(p.ranges), 1+maxRangeWindow)] {
		if started := planned.prefetch; started != nil && started.isDone() && started.call.nodeID != started.nodeID {
			p.avoidedNodeID = started.nodeID
		}
	}
	return cluster.selectIdlestReplica(shard, afterKey, p.avoidedNodeID)
}
