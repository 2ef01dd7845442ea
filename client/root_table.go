package client

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// rootTable holds the highest root of each shard that a client's relays have sent. A frame rewrites most of it, and finds it
// outside the CPU cache, so a doorbell without write-backs touches only arrays in shard order.
type rootTable struct {
	// known tells the root at position (0, 0) from no root.
	roots []wire.Root
	known shardSet
	// receivedAt is when each root arrived, so a time at which it was committed.
	receivedAt []time.Duration
	// writeBackDepths has the histories of the shards in writtenBack. Every other history is one mark of depth 0, at the root.
	writeBackDepths map[uint32]wire.DepthHistory
	writtenBack     shardSet
	// advanced holds the shards that the last frame advanced.
	advanced    shardSet
	depthBuffer wire.DepthHistory
}

func newRootTable(shardCount uint32) rootTable {
	return rootTable{
		roots: make([]wire.Root, shardCount), receivedAt: make([]time.Duration, shardCount), writeBackDepths: map[uint32]wire.DepthHistory{},
		known: newShardSet(shardCount), writtenBack: newShardSet(shardCount), advanced: newShardSet(shardCount),
	}
}

// getDepths returns nil unless the shard's latest changes are write-backs.
func (t *rootTable) getDepths(shard uint32) wire.DepthHistory {
	if !t.writtenBack.hasShard(shard) {
		return nil
	}
	return t.writeBackDepths[shard]
}

// recordDoorbells also updates the sets delivered and behind of source.
func (t *rootTable) recordDoorbells(source *relaySource, frame *frame) {
	clear(t.advanced)
	now, histories := getMonotonicTime(), wire.NewDecoder(frame.depthHistories)
	for rest := frame.doorbells; len(rest) >= wire.DoorbellBytes; {
		if rest = t.recordPlainDoorbells(rest, histories.PeekDepthHistoryShard(), now); len(rest) >= wire.DoorbellBytes {
			t.recordDoorbell(source, (*wire.PackedDoorbell)(rest), &histories, now)
			rest = rest[wire.DoorbellBytes:]
		}
	}
	t.known.addAll(t.advanced)
	source.delivered.addAll(t.advanced)
	source.behind.removeAll(t.advanced)
}

// recordPlainDoorbells returns doorbells from the first one that repeats a position or involves write-backs.
// Its loop has no call, so that it stays in registers.
func (t *rootTable) recordPlainDoorbells(doorbells []byte, historyShard uint64, now time.Duration) []byte {
	roots, receivedAt, writtenBack, advanced := t.roots, t.receivedAt, t.writtenBack, t.advanced
	for ; len(doorbells) >= wire.DoorbellBytes; doorbells = doorbells[wire.DoorbellBytes:] {
		doorbell := (*wire.PackedDoorbell)(doorbells)
		shard, position := doorbell.GetShard(), doorbell.GetPosition()
		if int(shard) >= len(roots) || doorbell.GetDepth() > 0 || uint64(shard) == historyShard || writtenBack.hasShard(shard) {
			break
		}
		root := &roots[shard]
		if !position.IsAfter(root.Position) {
			break
		}
		hash := *doorbell.GetHash()
		root.Position, root.Hash, receivedAt[shard] = position, hash, now
		advanced.addShard(shard)
	}
	return doorbells
}

func (t *rootTable) recordDoorbell(source *relaySource, packed *wire.PackedDoorbell, histories *wire.Decoder, now time.Duration) {
	var doorbell wire.Doorbell
	doorbell.Decode(packed[:])
	shard := doorbell.Shard
	if int(shard) >= len(t.roots) {
		return
	}
	previous := t.getDepths(shard)
	if previous == nil {
		previous = t.depthBuffer[:0].AddMark(t.roots[shard].Generation, 0)
	}
	t.depthBuffer = histories.ReadDepthHistory(t.depthBuffer, previous, &doorbell)
	if doorbell.Root.Compare(t.roots[shard].Position) <= 0 && t.known.hasShard(shard) {
		source.delivered.addShard(shard)
		source.behind.setShard(shard, doorbell.Root != t.roots[shard])
		return
	}
	t.roots[shard], t.receivedAt[shard] = doorbell.Root, now
	t.advanced.addShard(shard)
	t.writtenBack.setShard(shard, t.depthBuffer.EndsWithWriteBack())
	if t.writtenBack.hasShard(shard) {
		t.writeBackDepths[shard] = append(t.writeBackDepths[shard][:0], t.depthBuffer...)
	}
}
