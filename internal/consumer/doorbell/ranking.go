package doorbell

import (
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A relay ranks the sources of each shard. It asks the first rank, and each further one for as long as all
// before it are late. A rank is late if its feeds are failing, or its last confirmation of the shard is
// older than the hedge delay. The table keeps the highest root, so several sources never conflict.
type rank int

const (
	// The two collectors are the relays that the shard prefers by rendezvous hashing. They pass it on to the
	// other relays, so a leader feeds one relay and a relay has few feeds. A relay skips itself and what follows it,
	// so collectors never wait for each other. A shard whose leader is a relay needs none, since the relays
	// feed each other anyway.
	firstCollectorRank rank = iota
	secondCollectorRank
	leaderRank
	followerRank
	// peerRank has the remaining relays. One that was cut off recovers through them, on a few connections.
	// Their confirmations are not passed on, which could close a cycle.
	peerRank
	rankCount

	collectorCount = int(leaderRank)
)

// shardSources is a relay's knowledge of the sources of one shard. It does no I/O and reads no clock.
type shardSources struct {
	// collectorIDs has 0 for a rank that this relay skips.
	collectorIDs [collectorCount]uint32
	// leaderID is the node that last reported itself as leader, or else the preferred one.
	leaderID uint32
	// The leader's rank is refused if the supposed leader has denied that it leads.
	ranks [rankCount]rpc.Source
}

// assignCollectors follows a change of the relays.
func (s *shardSources) assignCollectors(shard, ownID uint32, relayIDs []uint32) {
	ranking := slices.SortedFunc(slices.Values(relayIDs), wire.OrderRelays(uint64(shard)))
	if ownIndex := slices.Index(ranking, ownID); ownIndex >= 0 {
		ranking = ranking[:ownIndex]
	}
	var collectorIDs [collectorCount]uint32
	copy(collectorIDs[:], ranking)
	for index, id := range collectorIDs {
		if id != s.collectorIDs[index] {
			s.collectorIDs[index], s.ranks[index] = id, rpc.Source{}
		}
	}
}

// shardView is the topology of one shard.
type shardView struct {
	placement *rootdiffv1.ShardPlacement
	relayIDs  []uint32
	ownID     uint32
	// hasSubscribers is false if only other relays need the shard.
	hasSubscribers bool
}

// appendFeeds appends the feeds of one rank to keys.
func (s *shardSources) appendFeeds(keys []feedKey, rank rank, view *shardView) []feedKey {
	replicaIDs := view.placement.GetNodeIds()
	if len(replicaIDs) == 0 {
		return keys
	}
	collectorIDs := s.collectorIDs
	if slices.Contains(view.relayIDs, replicaIDs[0]) {
		clear(collectorIDs[:])
	}
	switch rank {
	case firstCollectorRank, secondCollectorRank:
		if id := collectorIDs[rank]; id != 0 {
			keys = append(keys, feedKey{nodeID: id, isCollected: true})
		}
	case leaderRank:
		if s.ranks[leaderRank].RequestedAt.IsZero() {
			s.leaderID, s.ranks[leaderRank] = replicaIDs[0], rpc.Source{}
		}
		keys = append(keys, feedKey{nodeID: s.leaderID})
	case followerRank:
		for _, id := range slices.Concat(replicaIDs, view.placement.LeavingNodeIds) {
			if id != s.leaderID {
				keys = append(keys, feedKey{nodeID: id})
			}
		}
	case peerRank:
		for _, id := range view.relayIDs {
			if view.hasSubscribers && id != view.ownID && !slices.Contains(collectorIDs[:], id) {
				keys = append(keys, feedKey{nodeID: id, isCollected: true})
			}
		}
	}
	return keys
}

// recordState records what the feed of key says of the shard. confirmedAt is zero if it has no confirmation.
// It returns the feed's rank, and whether that has just become late.
func (s *shardSources) recordState(key feedKey, isLeader bool, confirmedAt time.Time) (_ rank, hasBecomeLate bool) {
	leader, feedRank := &s.ranks[leaderRank], followerRank
	switch index := slices.Index(s.collectorIDs[:], key.nodeID); {
	case key.isCollected && index >= 0 && !s.ranks[index].RequestedAt.IsZero():
		feedRank = rank(index)
	case key.isCollected:
		feedRank = peerRank
	case isLeader && confirmedAt.After(leader.ConfirmedAt):
		s.leaderID, leader.IsRefused, feedRank = key.nodeID, false, leaderRank
	case !isLeader && key.nodeID == s.leaderID:
		hasBecomeLate = !leader.IsRefused && !leader.RequestedAt.IsZero()
		leader.IsRefused, leader.ConfirmedAt = true, time.Time{}
		return leaderRank, hasBecomeLate
	case key.nodeID == s.leaderID:
		feedRank = leaderRank
	}
	if state := &s.ranks[feedRank]; confirmedAt.After(state.ConfirmedAt) {
		state.ConfirmedAt = confirmedAt
	}
	return feedRank, false
}
