package doorbell

import (
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// staleAge is the confirmation age beyond which heartbeats name a shard.
	staleAge = 1500 * time.Millisecond
	// firstConfirmationTimeout is how long a newly requested shard may lack a confirmation before it is stale.
	firstConfirmationTimeout = 500 * time.Millisecond
	// sendAllowance is the part of the retention margin that is left for sending a frame.
	sendAllowance = 500 * time.Millisecond
)

// rootTable holds the highest root that a relay has seen for each shard.
type rootTable struct {
	entries []tableEntry // Allocated on first use.
	// version counts root advances and first confirmations.
	version   uint64
	retention wire.RetentionPolicy
	// collected mirrors the roots for the feeds to other relays. It is nil until there is one.
	collected   *Slots
	depthBuffer wire.DepthHistory
}

type tableEntry struct {
	root wire.Root
	// receivedAt is when root arrived, so a time at which it was committed.
	receivedAt time.Time
	// version is the table's version when root was set or first confirmed; 0 if there is no root.
	version uint64
	// depths is keyed by table version, and generationDepths by generation.
	depths, generationDepths wire.DepthHistory
	// confirmedAt is a time at which root was not yet superseded. While it is zero, no subscriber has a root of the shard.
	confirmedAt time.Time
	// collectedAt is the confirmation that other relays get. It leaves out those of peerRank.
	collectedAt time.Time

	// selectionCount is the number of selections that contain the shard.
	selectionCount int
	// collectedCount is the number of other relays that get the shard from this one.
	collectedCount        int
	isRequested           bool
	requestedAt, neededAt time.Time
	sources               shardSources
}

// decodeDoorbells calls visit for each packed doorbell, whose shard is below shardCount.
func decodeDoorbells(packed []byte, shardCount int, visit func(*wire.Doorbell)) error {
	if len(packed)%wire.DoorbellBytes != 0 {
		return apierror.New(apierror.InvalidArgument, "packed doorbells: expected a multiple of %d bytes, actual %d", wire.DoorbellBytes, len(packed))
	}
	var doorbell wire.Doorbell
	for ; len(packed) > 0; packed = packed[wire.DoorbellBytes:] {
		doorbell.Decode(packed)
		if err := wire.ValidateShard(doorbell.Shard, uint32(shardCount)); err != nil {
			return err
		}
		visit(&doorbell)
	}
	return nil
}

// applyDoorbells records the doorbells of one source, also in sourceRoots.
func (t *rootTable) applyDoorbells(packed, packedHistories []byte, sourceRoots map[uint32]wire.Root, now time.Time) error {
	histories := wire.NewDecoder(packedHistories)
	return decodeDoorbells(packed, len(t.entries), func(doorbell *wire.Doorbell) {
		entry := &t.entries[doorbell.Shard]
		sourceRoots[doorbell.Shard] = doorbell.Root
		t.depthBuffer = histories.ReadDepthHistory(t.depthBuffer, entry.generationDepths, doorbell)
		if entry.version == 0 || doorbell.Root.Compare(entry.root.Position) > 0 {
			t.setRoot(doorbell.Shard, doorbell.Root, t.depthBuffer, now)
		}
	})
}

func (t *rootTable) setRoot(shard uint32, root wire.Root, depths wire.DepthHistory, now time.Time) {
	entry := &t.entries[shard]
	t.version++
	entry.depths = entry.depths.AddMark(t.version, depths.GetMinimumAfter(entry.root.Generation))
	entry.root, entry.receivedAt, entry.version = root, now, t.version
	entry.generationDepths = append(entry.generationDepths[:0], depths...)
	if t.collected != nil {
		t.collected.PublishWithDepths(shard, root, slices.Clone(depths))
	}
}

// replaceLostRoot adopts sourceRoot if it was current at confirmedAt, although the table had a later root by then. The shard has
// then lost the table's root, as after a restore of all its replicas from disk images.
func (t *rootTable) replaceLostRoot(shard uint32, sourceRoot wire.Root, confirmedAt, now time.Time) {
	if entry := &t.entries[shard]; confirmedAt.After(entry.receivedAt) && !sourceRoot.Covers(entry.root) {
		t.setRoot(shard, sourceRoot, nil, now)
	}
}

// confirmRoot records a confirmation. The first one counts as an advance, because frames have skipped the root so far.
func (t *rootTable) confirmRoot(entry *tableEntry, confirmedAt time.Time) {
	if entry.confirmedAt.IsZero() && entry.version != 0 {
		t.version++
		entry.version, entry.depths = t.version, entry.depths.AddMark(t.version, entry.depths.GetMinimumAfter(0))
	}
	entry.confirmedAt = confirmedAt
}

func (t *rootTable) isDeliverable(entry *tableEntry, now time.Time) bool {
	if failpoint.IsActive("unreported_staleness") && entry == &t.entries[0] && now.Unix()%8 >= 2 {
		return false
	}
	return t.getDeliveryDeadline(entry).After(now.Add(sendAllowance))
}

// getDeliveryDeadline returns when the confirmation of entry exceeds the retention margin.
func (t *rootTable) getDeliveryDeadline(entry *tableEntry) time.Time {
	return entry.confirmedAt.Add(t.retention.GetMargin(entry.confirmedAt))
}

func (e *tableEntry) isStale(now time.Time) bool {
	if e.confirmedAt.IsZero() {
		return e.isRequested && now.Sub(e.requestedAt) > firstConfirmationTimeout
	}
	return now.Sub(e.confirmedAt) > staleAge
}

// prepareEntries allocates the entries on first use.
func (t *rootTable) prepareEntries(topology *rootdiffv1.Topology) {
	if t.entries == nil {
		t.entries = make([]tableEntry, topology.ShardCount)
	}
}
