package doorbell

import (
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// selection is a set of shards, shared by all subscribers of exactly that set.
type selection struct {
	key             string
	shards          []uint32
	subscriberCount int
	// frames were built during the cohort visit with the number visit.
	visit  uint64
	frames []*frame
}

// frame is an encoded rootdiffv1.Frame. It is immutable.
type frame struct {
	encoded      rpc.Raw
	fromVersion  uint64
	hasDoorbells bool
	// expiresAt is when the first confirmation among the doorbells exceeds the retention margin.
	expiresAt time.Time
	// withheldShards advanced after fromVersion but have no recent enough confirmation.
	withheldShards []uint32
}

// getFrame returns the next frame of s and advances s past it. The caller holds r.mutex.
func (r *Relay) getFrame(s *subscriber, now time.Time) *frame {
	var result *frame
	if r.needsOwnFrame(s, now) {
		result = r.buildFrame(s.selection, s.version, s, now)
	} else {
		result = r.getSharedFrame(s.selection, s.version, now)
	}
	for _, shard := range result.withheldShards {
		if s.withheldVersions == nil {
			s.withheldVersions = map[uint32]uint64{}
		}
		if _, found := s.withheldVersions[shard]; !found {
			s.withheldVersions[shard] = s.version
		}
	}
	s.version = r.table.version
	return result
}

// needsOwnFrame reports whether an exception of s makes its frame differ from the shared one.
func (r *Relay) needsOwnFrame(s *subscriber, now time.Time) bool {
	for shard := range s.withheldVersions {
		if r.table.isDeliverable(&r.table.entries[shard], now) {
			return true
		}
	}
	return false
}

func (r *Relay) getSharedFrame(selection *selection, fromVersion uint64, now time.Time) *frame {
	if selection.visit != r.visit {
		clear(selection.frames)
		selection.visit, selection.frames = r.visit, selection.frames[:0]
	}
	for _, frame := range selection.frames {
		if frame.fromVersion == fromVersion {
			return frame
		}
	}
	frame := r.buildFrame(selection, fromVersion, nil, now)
	selection.frames = append(selection.frames, frame)
	return frame
}

// buildFrame encodes the roots that advanced after fromVersion. If owner is not nil, it applies the
// exceptions of that subscriber and removes those that are resolved.
func (r *Relay) buildFrame(selection *selection, fromVersion uint64, owner *subscriber, now time.Time) *frame {
	result := &frame{fromVersion: fromVersion}
	message := rootdiffv1.Frame{Doorbells: r.doorbellBuffer[:0], RelayNodeIds: r.config.GetTopology().GetRelayNodeIds(),
		RelayClockUs: uint64(now.Sub(r.clockOrigin).Microseconds())}
	for _, shard := range selection.shards {
		entry := &r.table.entries[shard]
		if entry.isStale(now) {
			message.StaleShards = append(message.StaleShards, shard)
			if r.hearsMostReplicas(shard, now) {
				message.ReachedShards = append(message.ReachedShards, shard)
			}
		}
		sentVersion := fromVersion
		if owner != nil {
			sentVersion = owner.getSentVersion(shard)
		}
		// The first confirmation gives a root a new version, so no subscriber needs an exception until then.
		if entry.version <= sentVersion || entry.confirmedAt.IsZero() {
			continue
		}
		if !r.table.isDeliverable(entry, now) {
			result.withheldShards = append(result.withheldShards, shard)
			continue
		}
		if owner != nil {
			delete(owner.withheldVersions, shard)
		}
		deadline := r.table.getDeliveryDeadline(entry)
		if result.expiresAt.IsZero() || deadline.Before(result.expiresAt) {
			result.expiresAt = deadline
		}
		doorbell := wire.Doorbell{Shard: shard, Depth: entry.depths.GetMinimumAfter(sentVersion), Root: entry.root}
		message.Doorbells = wire.AppendDoorbell(message.Doorbells, &doorbell)
		message.DepthHistories = wire.AppendDepthHistory(message.DepthHistories, shard, entry.generationDepths)
	}
	r.doorbellBuffer = message.Doorbells
	result.hasDoorbells = len(message.Doorbells) > 0
	result.encoded, _ = message.MarshalVT() // A Frame has no field that can fail to encode.
	r.stats.FramesEncoded++
	return result
}
