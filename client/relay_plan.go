package client

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// The times are in monitor ticks, so a pause of this process counts as one.
const (
	// relaySilenceTicks is 800 to 900 ms; a relay sends a frame at least every 250 ms.
	relaySilenceTicks = 9
	// Relays that fall silent one after another are short of CPU, and thousands of clients that dial every
	// second would keep them so. Each therefore extends the next silence limit. A new connection that is not
	// refused shows that the network works, so it may wait long. An older one may instead be in TCP's
	// retransmission backoff, which resumes within the 2 s promise only up to the second limit.
	maxNewConnectionSilenceTicks = 8 * relaySilenceTicks
	maxOpenStreamSilenceTicks    = 2 * relaySilenceTicks
	// maxRetryTicks bounds the time between two attempts that get no frame, and so cost a relay nothing.
	maxRetryTicks = 3
	// Hedges that reach a relay are spaced by a backoff, because a shard without a quorum is stale on all of them.
	minHedgeTicks, maxHedgeTicks = 5, 80
	// standbyHedgeTicks follows a hedge that stays open, since each relay gets at most one such stream.
	standbyHedgeTicks = 2
	// The delay before a return to the preferred relay spreads the moves of many clients.
	minMoveTicks, maxMoveTicks = 60, 3000
	// backoffResetTicks without a silent relay, or without a hedge, reset the respective count.
	backoffResetTicks = 150
	// fallbackRelayCount is the number of other nodes that rank after the relays.
	fallbackRelayCount = 4
)

// relaySource is a relay from which a client has requested doorbells.
type relaySource struct {
	relayID    uint32
	openedTick int
	requested  shardSet
	// delivered holds the shards for which it has sent a doorbell, and stale those that its last frame listed.
	// confirmed is the difference. A requested shard that is in neither is undecided, as on a relay that is starting.
	delivered, stale, confirmed shardSet
	// reached holds the stale shards that another relay would not confirm either.
	reached  shardSet
	hasFrame bool
	// isStandby is true once the source has been kept although it confirms no needed shard.
	isStandby bool
	// isConnectionReused is true if the source began on an open connection.
	isConnectionReused bool

	// The planner does not use these.
	stream *relayStream
	clock  relayClock
	// behind holds the shards whose last doorbell from this source is not the hub's root.
	behind shardSet
	// silence counts the ticks without a frame, and lateness those since frames began to arrive late.
	silence, lateness rpc.SilenceDetector
}

// relayEffects carries out a relayPlanner's decisions. Its methods must not call the planner.
type relayEffects interface {
	// startStream requests source.requested, in place of the source's earlier stream.
	startStream(source *relaySource)
	stopStream(source *relaySource)
	refreshTopology()
}

// relayPlanner decides which relays a client reads. It has no I/O and no clock.
//
// The client ranks the relays by rendezvous hashing, and gets each shard from the best-ranked source that
// confirms it. One rule covers failover, partitions and rebalancing: a source is asked for the shards that no
// better one confirms, and is closed if it confirms none of them while another is open. New sources come from
// three causes: there is none; shards are stale on all, and out of their reach (a hedge); or the preferred relay is not among them
// (a move). The old source stays until the new one confirms, so neither a hedge nor a move delays a doorbell.
//
// The end of a fault must not wait for a backoff. So a hedge stays open, as a standby, while no source confirms its
// shards, and a relay that has yet to answer does not keep the client from asking another.
type relayPlanner struct {
	effects relayEffects
	random  *rand.Rand
	seed    uint64
	shards  shardSet
	routing *routingTable
	// ranking lists the relays of routing and then the fallbacks. sources is in its order.
	ranking []uint32
	sources []*relaySource
	// triedIDs have been opened in the current pass over ranking.
	triedIDs []uint32

	tick                            int
	retry, hedge, move, silentRelay backoff
	// blindHedgeTick is the earliest hedge for which nothing suggests that another relay does better.
	blindHedgeTick int
	// uncovered, listed and unconfirmed are buffers.
	uncovered, listed, unconfirmed shardSet
}

// backoff counts recent events.
type backoff struct{ count, lastTick, dueTick int }

// recordEvent counts an event at tick, and schedules the next after minTicks, doubled for each earlier one, less jitter.
func (b *backoff) recordEvent(random *rand.Rand, tick, minTicks, maxTicks int) {
	delay := min(minTicks<<min(b.count, 16), maxTicks)
	b.count, b.lastTick, b.dueTick = b.count+1, tick, tick+delay-random.IntN(delay/2+1)
}

func newRelayPlanner(effects relayEffects, seed uint64, shards shardSet) *relayPlanner {
	return &relayPlanner{effects: effects, random: rand.New(rand.NewPCG(seed, 0)), seed: seed, shards: shards,
		uncovered: slices.Clone(shards), listed: slices.Clone(shards), unconfirmed: slices.Clone(shards)}
}

// rankRelays returns the relays of the client's zone, the other relays and then a few other nodes, each in the order that seed prefers. All clients
// choose the same other nodes, because every node that relays opens feeds of its own.
func (t *routingTable) rankRelays(seed uint64) []uint32 {
	others := slices.DeleteFunc(slices.Clone(t.nodeIDs), func(id uint32) bool { return slices.Contains(t.relayIDs, id) })
	fallbacks := make([]uint32, min(len(others), fallbackRelayCount))
	for index := range fallbacks {
		fallbacks[index] = others[index*len(others)/len(fallbacks)]
	}
	order := wire.OrderRelays(seed)
	relayIDs := slices.SortedFunc(slices.Values(t.relayIDs), order)
	localIDs := slices.DeleteFunc(slices.Clone(relayIDs), func(id uint32) bool { return !t.isInZone(id) })
	return slices.Concat(localIDs, slices.DeleteFunc(relayIDs, t.isInZone), slices.SortedFunc(slices.Values(fallbacks), order))
}

func (p *relayPlanner) adoptRouting(routing *routingTable) {
	if routing == p.routing {
		return
	}
	ranking := routing.rankRelays(p.seed)
	if !slices.Equal(ranking, p.ranking) {
		p.move = backoff{}
	}
	p.routing, p.ranking = routing, ranking
	p.sortSources()
}

func (p *relayPlanner) sortSources() {
	// A node that has left the ranking has index -1, and sorts last.
	getRank := func(source *relaySource) uint { return uint(slices.Index(p.ranking, source.relayID)) }
	slices.SortStableFunc(p.sources, func(a, b *relaySource) int { return cmp.Compare(getRank(a), getRank(b)) })
}

// getSilenceLimit returns the number of ticks without a frame after which source has failed.
func (p *relayPlanner) getSilenceLimit(source *relaySource) int {
	limit := relaySilenceTicks * (1 + p.silentRelay.count)
	switch {
	case source.hasFrame:
		return min(limit, maxOpenStreamSilenceTicks)
	case source.isConnectionReused:
		return relaySilenceTicks
	}
	// Concurrent attempts wait longer, so that they dial no more often than one.
	return min(limit, maxNewConnectionSilenceTicks) * p.countPendingSources()
}

// countPendingSources returns the number of sources without a frame.
func (p *relayPlanner) countPendingSources() (count int) {
	for _, source := range p.sources {
		if !source.hasFrame {
			count++
		}
	}
	return count
}

// isAnswerAwaited reports whether a source may still confirm shards, so that no other is opened. A source without a
// frame counts for relaySilenceTicks, or while a majority of the relays has been asked in vain.
func (p *relayPlanner) isAnswerAwaited(shards shardSet) bool {
	isMajorityPending := p.countPendingSources() > max(1, len(p.routing.relayIDs)/2)
	return slices.ContainsFunc(p.sources, func(source *relaySource) bool {
		return source.mayConfirm(shards) && (source.hasFrame || isMajorityPending || p.tick-source.openedTick < relaySilenceTicks)
	})
}

// recordFrame follows an update of source.delivered and source.stale.
func (p *relayPlanner) recordFrame(source *relaySource) {
	if !source.hasFrame && slices.ContainsFunc(p.sources, hasFrame) {
		p.hedge.recordEvent(p.random, p.tick, 2*minHedgeTicks, maxHedgeTicks)
	}
	source.hasFrame = true
	copy(source.confirmed, source.delivered)
	source.confirmed.removeAll(source.stale)
}

func hasFrame(source *relaySource) bool { return source.hasFrame }

// recordFailure removes a source whose stream has ended or is silent.
func (p *relayPlanner) recordFailure(source *relaySource, isSilent bool) {
	p.sources = slices.DeleteFunc(p.sources, func(other *relaySource) bool { return other == source })
	p.markTried(source.relayID)
	if isSilent && (source.hasFrame || !source.isConnectionReused) {
		p.silentRelay.count, p.silentRelay.lastTick = p.silentRelay.count+1, p.tick
	}
	// The delay counts from the start of the attempt, so that none follows a connect timeout.
	p.retry.dueTick = source.openedTick + p.retry.count - p.random.IntN(p.retry.count/2+1)
	p.retry.count = min(p.retry.count+1, maxRetryTicks)
	if !source.hasFrame && p.move.lastTick == source.openedTick && p.move.count > 1 {
		p.effects.refreshTopology() // The preferred relay may have another address.
	}
}

func (p *relayPlanner) markTried(relayID uint32) {
	if !slices.Contains(p.triedIDs, relayID) {
		p.triedIDs = append(p.triedIDs, relayID)
	}
}

// advanceTick must precede the planSources of each monitor tick.
func (p *relayPlanner) advanceTick() {
	p.tick++
	if p.countPendingSources() > 1 {
		p.silentRelay.lastTick = p.tick // The older one is silent.
	}
	for _, counter := range []*backoff{&p.hedge, &p.silentRelay} {
		if p.tick-counter.lastTick >= backoffResetTicks {
			counter.count = 0
		}
	}
}

// planSources closes, adjusts and opens sources.
func (p *relayPlanner) planSources(routing *routingTable) {
	p.adoptRouting(routing)
	if p.shards.isEmpty() {
		return
	}
	p.reviseSources()
	needed, hasLiveSource := p.uncovered, slices.ContainsFunc(p.sources, hasFrame)
	if hasLiveSource {
		needed.retainAll(p.listed)
		for _, source := range p.sources {
			needed.removeAll(source.reached)
		}
	}
	switch {
	case hasLiveSource && needed.isEmpty():
		p.triedIDs, p.retry = p.triedIDs[:0], backoff{}
		// A shard becomes stale for all clients at the same moment.
		if p.hedge.dueTick <= p.tick {
			p.hedge.dueTick = p.tick + 1 + p.random.IntN(minHedgeTicks)
		}
		p.blindHedgeTick = p.tick + maxHedgeTicks - p.random.IntN(maxHedgeTicks/2)
	case p.tick < p.retry.dueTick || hasLiveSource && p.tick < p.hedge.dueTick:
	case p.isAnswerAwaited(needed):
	case !hasLiveSource:
		p.openSource(p.takeCandidate(nil), needed)
	default:
		p.planHedge(needed)
	}
	if hasLiveSource {
		p.planMove()
	}
}

// mayConfirm reports whether s has yet to answer for one of shards, and was asked for all of them.
func (s *relaySource) mayConfirm(shards shardSet) bool {
	return s.requested.hasAll(shards) && !s.stale.hasAll(shards)
}

// isUndecided reports whether s has neither confirmed nor listed one of the shards that it was asked for.
func (s *relaySource) isUndecided() bool {
	for index, word := range s.requested {
		if word&^s.delivered[index]&^s.stale[index] != 0 {
			return true
		}
	}
	return false
}

// mayRecoverFirst reports whether source may confirm a shard in p.unconfirmed before the other sources do: its
// relay hosts the shard, or most shards are unconfirmed, as when the other relays are cut off.
func (p *relayPlanner) mayRecoverFirst(source *relaySource) bool {
	if !slices.Contains(p.routing.relayIDs, source.relayID) {
		return false
	}
	for shard := range p.unconfirmed.iterateShards {
		if slices.Contains(p.routing.getReplicas(shard), source.relayID) {
			return true
		}
	}
	return 2*p.unconfirmed.countShards() >= p.shards.countShards()
}

// reviseSources applies the rule to the open sources. It leaves the shards that none confirms in uncovered,
// and those that one lists as stale in listed.
func (p *relayPlanner) reviseSources() {
	copy(p.uncovered, p.shards)
	clear(p.listed)
	copy(p.unconfirmed, p.shards)
	for _, source := range p.sources {
		p.unconfirmed.removeAll(source.confirmed)
	}
	for index := 0; index < len(p.sources); {
		source := p.sources[index]
		isUseful := source.confirmed.hasAny(p.uncovered)
		isReplaceable := slices.ContainsFunc(p.sources, func(other *relaySource) bool {
			return other != source && other.hasFrame && (!other.confirmed.isEmpty() || other.openedTick <= source.openedTick)
		})
		if !isUseful && isReplaceable && source.hasFrame && p.mayRecoverFirst(source) {
			if !source.isStandby {
				p.hedge.count, p.hedge.dueTick = max(0, p.hedge.count-1), p.tick+standbyHedgeTicks
			}
			source.isStandby, isReplaceable = true, false
		}
		if p.uncovered.isEmpty() || !isUseful && isReplaceable && !source.isUndecided() {
			p.effects.stopStream(source)
			p.sources = slices.Delete(p.sources, index, index+1)
			continue
		}
		if source.hasFrame && (isUseful || !isReplaceable) {
			isOversized := 2*p.uncovered.countShards() < source.requested.countShards() && p.listed.hasAll(p.uncovered)
			if isOversized || !source.requested.hasAll(p.uncovered) {
				p.requestShards(source, p.uncovered)
			}
		}
		p.uncovered.removeAll(source.confirmed)
		p.listed.addAll(source.stale)
		index++
	}
}

// requestShards keeps what source has said of the shards that remain, so that they do not become stale.
func (p *relayPlanner) requestShards(source *relaySource, shards shardSet) {
	copy(source.requested, shards)
	for _, set := range []shardSet{source.delivered, source.stale, source.reached, source.confirmed} {
		set.retainAll(shards)
	}
	p.effects.startStream(source)
}

// removeShards must leave at least one shard. A source that would have none is left to reviseSources.
func (p *relayPlanner) removeShards(removed shardSet) {
	p.shards.removeAll(removed)
	for _, source := range p.sources {
		remaining := slices.Clone(source.requested)
		if remaining.removeAll(removed); !remaining.isEmpty() && source.requested.hasAny(removed) {
			p.requestShards(source, remaining)
		}
	}
}

func (p *relayPlanner) isOpen(relayID uint32) bool {
	return slices.ContainsFunc(p.sources, func(source *relaySource) bool { return source.relayID == relayID })
}

// planHedge asks another relay for stale shards. It prefers relays that host many of them, since a shard's quorum
// is on their side of a partition. If there is none and most shards are confirmed, the stale ones probably have
// no quorum. Every client would then dial just as the cluster recovers, so the hedge waits.
func (p *relayPlanner) planHedge(stale shardSet) {
	const scoreLevelCount = 4
	scores, staleCount := map[uint32]int{}, stale.countShards()
	for shard := range stale.iterateShards {
		for _, nodeID := range p.routing.getReplicas(shard) {
			if slices.Contains(p.routing.relayIDs, nodeID) && !p.isOpen(nodeID) {
				scores[nodeID] += scoreLevelCount
			}
		}
	}
	isBlind := 2*staleCount < p.shards.countShards()
	for nodeID := range scores {
		scores[nodeID] /= staleCount
		isBlind = isBlind && scores[nodeID] == 0
	}
	if !isBlind || p.tick >= p.blindHedgeTick {
		p.openSource(p.takeCandidate(scores), stale)
	}
}

// takeCandidate returns the untried relay with the highest score and then the best rank, or 0. A pass that
// ends refreshes the topology.
func (p *relayPlanner) takeCandidate(scores map[uint32]int) (bestID uint32) {
	for range 2 {
		for _, id := range p.ranking {
			if (bestID == 0 || scores[id] > scores[bestID]) && !p.isOpen(id) && !slices.Contains(p.triedIDs, id) {
				bestID = id
			}
		}
		if bestID != 0 || len(p.triedIDs) == 0 && len(p.ranking) > 0 {
			break
		}
		p.triedIDs = p.triedIDs[:0]
		p.effects.refreshTopology()
	}
	return bestID
}

func (p *relayPlanner) openSource(relayID uint32, shards shardSet) {
	if relayID == 0 {
		return
	}
	newSet := func() shardSet { return make(shardSet, len(shards)) }
	source := &relaySource{relayID: relayID, openedTick: p.tick, requested: newSet(), delivered: newSet(), stale: newSet(), reached: newSet(),
		confirmed: newSet(), behind: newSet()}
	p.sources = append(p.sources, source)
	p.sortSources()
	p.markTried(relayID)
	p.requestShards(source, shards)
}

// planMove opens the preferred relay when that is due. The first event of the backoff is its absence.
func (p *relayPlanner) planMove() {
	switch first := p.sources[0]; {
	case len(p.routing.relayIDs) == 0:
	case first.relayID == p.ranking[0]:
		if !first.confirmed.isEmpty() {
			p.move = backoff{}
		}
	case p.tick >= p.move.dueTick:
		if p.move.count > 0 {
			p.openSource(p.ranking[0], p.shards)
		}
		minTicks := minMoveTicks
		if p.move.count == 0 && !slices.Contains(p.routing.relayIDs, first.relayID) {
			minTicks = 2 * minHedgeTicks // A node loses the role when it is unhealthy, so its frames are probably late.
		}
		p.move.recordEvent(p.random, p.tick, minTicks, maxMoveTicks)
	}
}
