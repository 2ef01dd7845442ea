package client

import (
	"math/rand/v2"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// finalReceipts has, by shard, the last receipt of each ended lease until the coordinator has found its batches confirmed.
type finalReceipts map[uint32][]wire.Receipt

// addReceipts keeps only what a rewind needs, so the size of a receipt depends on neither keys nor prefixes.
func (f finalReceipts) addReceipts(receipts []wire.Receipt) {
	for _, receipt := range receipts {
		info, err := ParseCursor(Cursor(receipt.SafeCursor))
		receipt.Cursor, info.Prefixes = "", nil
		if err == nil {
			receipt.SafeCursor = string(info.GetSourceCursor())
		}
		f[receipt.Shard] = append(f[receipt.Shard], receipt)
	}
}

func (f finalReceipts) listReceipts() (texts []string) {
	for _, receipts := range f {
		for _, receipt := range receipts {
			texts = append(texts, receipt.String())
		}
	}
	return texts
}

func (f finalReceipts) deleteReceipts(texts []string) {
	for _, text := range texts {
		deleted, _ := wire.ParseReceipt(text) // The zero value matches no receipt.
		f[deleted.Shard] = slices.DeleteFunc(f[deleted.Shard], func(receipt wire.Receipt) bool { return receipt == deleted })
	}
}

// buildCursor returns the cursor that confirms receipt and the shard's earlier batches. A consumer cannot see where a lease
// ends, so it may confirm no other.
func (f finalReceipts) buildCursor(receipt wire.Receipt) (Cursor, error) {
	earlier := f[receipt.Shard]
	if len(earlier) > wire.MaxUnconfirmedLeaseCount {
		return "", apierror.New(apierror.Unavailable, "shard %d: the member has not confirmed the batches of its last %d assignments, limit is %d; confirm them and follow again",
			receipt.Shard, len(earlier), wire.MaxUnconfirmedLeaseCount)
	}
	return Cursor(wire.JoinReceipts(append(slices.Clip(earlier), receipt))), nil
}

// unreportedBatches names the shards in which a member with stored cursors has handled batches since it sent its last answered
// heartbeat. If the cluster is replaced, they may have overwritten the snapshot that another member took of the replacement.
type unreportedBatches struct {
	shardCount uint32
	shards     []uint32
}

// buildReceipts returns receipts that restart the snapshots of those batches' keys in a replacement with shardCount shards.
func (u unreportedBatches) buildReceipts(shardCount uint32, prefixes [][]byte) (receipts []string) {
	shards := u.shards
	if len(shards) > 0 && shardCount != u.shardCount {
		shards, _ = wire.ShardSelection{Prefixes: prefixes}.ListShards(shardCount) // Follow has validated the prefixes.
	}
	// A granted ID is at least a Unix time in microseconds, so the coordinator takes leaseID for an unknown former lease.
	leaseID := 1 + uint64(rand.Uint32())
	for _, shard := range shards {
		receipts = append(receipts, wire.Receipt{Shard: shard, LeaseID: leaseID, BatchCount: 1}.String())
	}
	return receipts
}
