package gateway

import (
	"context"
	"encoding/base64"
	"errors"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// What each kind of request reserves of the node's admission.Budget before the embedded client reads for it.
// A follow reserves page by page, through rpc.PageQuota. Encoded responses are charged while they are sent.
const (
	// shortReadBytes covers a usual value with its request.
	shortReadBytes = 8 << 10
	// rootReadBytes covers the request, the result and the encoding of one shard's root.
	rootReadBytes = 4 << 10
	// shortDiffBytes covers a diff that ends with its first page.
	shortDiffBytes = 2 * wire.FirstPageBytes
	// longDiffBytes covers the page that is being sent and the next. Those after it, of all diffs, scans and
	// follows, share the embedded client's Config.ReadAheadBytes, and do without when that is used up.
	longDiffBytes = wire.RangeBytes + wire.MaxPageBytes
	// oneShardScanBytes adds the chunks that are being encoded, and the page that they refer to.
	oneShardScanBytes = 2 * longDiffBytes
	// allShardScanBytes covers two pages of every shard. The pages are smaller if the budget has less room.
	allShardScanBytes = 32 << 20
	// countBytes covers the readers of all shards, and the outlines of those that are being counted.
	countBytes = 2 << 20
	// watchBytesPerShard covers the state of a watch.
	watchBytesPerShard = 384
	// shortFilterBytes is the part of a cursor's prefixes that is charged once per selected shard, and not per cursor.
	shortFilterBytes = 64
	// pollBytesPerShard covers the maps of a pollSession.
	pollBytesPerShard = 64
	// cursorParameterBytes is the size of a usual cursor in a form.
	cursorParameterBytes = 128
	// shortKeyBytes is the part of a key in a cursor that is not charged, so that usual follows reserve nothing while they run.
	shortKeyBytes = 256
	// groupCursorCount is the number of cursors that a group's member keeps per assigned shard.
	groupCursorCount = 3
	// maxEscapeFactor is the size of a control character in JSON.
	maxEscapeFactor = 6

	// maxPendingWriteBytes keeps the writes to unavailable shards, which no eviction ends, from filling the budget.
	maxPendingWriteBytes = 256 << 20

	// A write is refused after waiting for writeReserveTimeout, and a get or scan after readReserveTimeout.
	// Diffs and follows wait as long as their clients do.
	writeReserveTimeout = 750 * time.Millisecond
	readReserveTimeout  = 5 * time.Second
)

// errReservationTooSmall makes readWithinBudget discard a read, and repeat it once it has the memory.
var errReservationTooSmall = errors.New("the reservation is too small")

// readWithinBudget reserves byteCount bytes and calls read. Once read knows its size it calls grow, and returns
// the error of that, which every later call returns too. grow is safe for concurrent use until read returns. The reservation lasts until account closes.
func readWithinBudget(ctx context.Context, account *admission.Account, priority admission.Priority, byteCount int, timeout time.Duration, read func(grow func(totalBytes int) error) error) error {
	for {
		if err := account.Reserve(ctx, priority, byteCount, timeout); err != nil {
			return err
		}
		var (
			mutex         sync.Mutex // Guards the variables of grow.
			refusal       error
			reservedBytes = byteCount
		)
		err := read(func(totalBytes int) error {
			mutex.Lock()
			defer mutex.Unlock()
			if refusal != nil || totalBytes <= reservedBytes {
				return refusal
			}
			priority, byteCount = admission.GetPriority(totalBytes), totalBytes
			if account.TryReserve(priority, totalBytes-reservedBytes) {
				reservedBytes = totalBytes
			} else {
				refusal = errReservationTooSmall
			}
			return refusal
		})
		if !errors.Is(err, errReservationTooSmall) {
			return err
		}
		account.Release(reservedBytes)
	}
}

// getDiffBytes returns the reservation that a diff needs from page on.
func getDiffBytes(page *client.Page) int {
	if page.Done {
		return len(page.Encoded)
	}
	return max(2*len(page.Encoded), longDiffBytes)
}

// pageQuota charges a follow's pages to its account.
type pageQuota struct {
	*admission.Account
	isJSON bool
}

// GetChargeBytes implements rpc.PageQuota. The encoding of a page replaces it without a reservation, so a page of
// control characters counts at their escaped size.
func (q pageQuota) GetChargeBytes(changes []byte) int {
	if !q.isJSON {
		return len(changes)
	}
	return max(len(changes), countEscapedBytes(changes))
}

// estimateEncodedBytes looks for control characters only in the single change that may exceed the size of a page.
func estimateEncodedBytes(changes []client.Change, isJSON bool) int {
	byteCount := bulkencode.EstimateChanges(changes)
	if isJSON && len(changes) == 1 {
		byteCount = max(byteCount, countEscapedBytes(changes[0].Value)+countEscapedBytes(changes[0].OldValue))
	}
	return byteCount
}

func countEscapedBytes(data []byte) (byteCount int) {
	for _, character := range data {
		if character < ' ' {
			byteCount += maxEscapeFactor
		}
	}
	return byteCount
}

// reserveWatch charges the state of a watch.
func (g *Gateway) reserveWatch(ctx context.Context, account *admission.Account, selection wire.ShardSelection) error {
	shards, err := g.selectShards(ctx, selection)
	if err != nil {
		return err
	}
	return account.ReserveResident(admission.StreamOverheadBytes + len(shards)*watchBytesPerShard)
}

// reserveFollow charges the state of a follow, with cursorCount cursors per shard. It returns what each
// further cursor takes for its prefixes.
func (g *Gateway) reserveFollow(ctx context.Context, account *admission.Account, selection wire.ShardSelection, cursorCount int) (cursorBytes int, _ error) {
	shards, err := g.selectShards(ctx, selection)
	if err != nil {
		return 0, err
	}
	for _, evicted := range g.parkedPolls.endEvictionDelays(g.budget.GetResidentBytes(), g.budget.GetLimitBytes()) {
		<-evicted.ended
	}
	prefixBytes := keyspace.SumPrefixBytes(selection.Prefixes)
	filterBytes := min(prefixBytes+len(selection.Prefixes), wire.MaxCursorFilterBytes)
	cursorBytes = base64.RawURLEncoding.EncodedLen(max(filterBytes-shortFilterBytes, 0))
	if err := account.ReserveResident(admission.StreamOverheadBytes + len(shards)*cursorCount*cursorBytes + prefixBytes); err != nil {
		return 0, err
	}
	return cursorBytes, account.ReserveFollowerState(len(shards) * (rpc.FollowedShardBytes + base64.RawURLEncoding.EncodedLen(min(filterBytes, shortFilterBytes))))
}

// reserveRequestCursors charges what reserveFollow does not cover of a follow's request: its former prefixes, and the long cursors of
// earlier releases.
func reserveRequestCursors(account *admission.Account, request *rootdiffv1.FollowRequest) error {
	const shortCursorBytes = 2 * wire.MaxCursorFilterBytes
	byteCount := keyspace.SumPrefixBytes(request.FormerPrefixes)
	for _, cursor := range request.Cursors {
		byteCount += max(len(cursor)-shortCursorBytes, 0)
	}
	return account.ReserveResident(byteCount)
}

// keyCursorCharges holds, by shard, what a follow has reserved for a diff that has paused at a long key.
type keyCursorCharges map[uint32]int

// updateCharge reserves the last key of an unfinished diff, which the follow keeps by itself and in its cursors.
func (c keyCursorCharges) updateCharge(account *admission.Account, batch *client.Batch, cursorCount int) error {
	byteCount := 0
	if !batch.Done && len(batch.Changes) > 0 {
		keyBytes := max(len(batch.Changes[len(batch.Changes)-1].Key)-shortKeyBytes, 0)
		byteCount = keyBytes + cursorCount*base64.RawURLEncoding.EncodedLen(keyBytes)
	}
	deltaBytes := byteCount - c[batch.Shard]
	if deltaBytes == 0 {
		return nil
	}
	c[batch.Shard] = byteCount
	return account.ReserveResident(deltaBytes)
}

// reserveParameters charges what an HTTP request keeps of its headers or form for as long as it runs.
func (e *httpCall) reserveParameters(byteCount int) error {
	if byteCount <= admission.StreamOverheadBytes {
		return nil
	}
	return e.account.ReserveResident(byteCount)
}
