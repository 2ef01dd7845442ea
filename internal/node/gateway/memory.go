package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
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
	// allShardScanBytes covers two pages of every shard.
	allShardScanBytes = 32 << 20
	// streamBytesPerShard covers the state of a watch or follow.
	streamBytesPerShard = 384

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
// the error of that. The reservation lasts until account closes.
func readWithinBudget(ctx context.Context, account *admission.Account, priority admission.Priority, byteCount int, timeout time.Duration, read func(grow func(totalBytes int) error) error) error {
	for {
		if err := account.Reserve(ctx, priority, byteCount, timeout); err != nil {
			return err
		}
		reservedBytes := byteCount
		err := read(func(totalBytes int) error {
			if totalBytes <= reservedBytes {
				return nil
			}
			priority, byteCount = admission.GetPriority(totalBytes), totalBytes
			if !account.TryReserve(priority, totalBytes-reservedBytes) {
				return errReservationTooSmall
			}
			reservedBytes = totalBytes
			return nil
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

// reserveStream charges the state of a watch or follow whose request takes requestBytes.
func (g *Gateway) reserveStream(ctx context.Context, account *admission.Account, selection wire.ShardSelection, requestBytes int) error {
	shards, err := g.selectShards(ctx, selection)
	if err != nil {
		return err
	}
	return account.ReserveResident(admission.StreamOverheadBytes + len(shards)*streamBytesPerShard + requestBytes)
}
