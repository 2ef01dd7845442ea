package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// relaySilenceTicks is 800 to 900 ms; a relay sends a frame at least every 250 ms.
	relaySilenceTicks = 9
	// In a large cluster, relays that are silent or stale one after another are short of CPU, and thousands of
	// clients that change relay every second would keep them so. The limits therefore grow with each change,
	// until there has been none for switchResetTicks. maxRelaySilenceFactor applies after a stream's first frame.
	maxRelayLimitFactor   = 10
	maxRelaySilenceFactor = 3
	switchResetTicks      = 150
	// After a partition, TCP resumes a stream up to the length of the partition late. A raised silence limit
	// therefore holds only if the relay's host accepts a connection. Such probes are relayProbeTicks apart,
	// unless one fails. See journal/partition-healing.md.
	relayProbeTicks = 150
	// A relay is replaced after it has reported stale shards for staleTimeout, less jitter. If the next one
	// reports no more of them, the shards themselves are probably down, and the timeout doubles.
	staleTimeout    = time.Second
	maxStaleTimeout = 16 * time.Second
	// fallbackRelayCount is the number of other nodes that are tried after the preferred relays.
	fallbackRelayCount = 4
)

var (
	errSilentRelay = errors.New("relay is silent")
	errStaleRelay  = errors.New("relay reports stale shards")
)

// relayFeed keeps one WatchFrames stream open for a hub, on changing relays. It sends no known
// doorbells: they would be as large as the first frame, and the hub drops repeats.
type relayFeed struct {
	hub *doorbellHub
	// shards is sorted, or nil for all shards.
	shards []uint32
	cancel context.CancelFunc
	// seed decides the feed's order of preference among the relays.
	seed  uint64
	mover relayMover
	// candidates are the relays that have not been tried since the last complete and empty list of stale shards.
	candidates []uint32
	// isPassComplete is true from taking the last candidate until the next refresh.
	isPassComplete bool

	// The hub's mutex guards these. abortStream is nil between streams.
	abortStream context.CancelCauseFunc
	address     string
	silence     silenceDetector
	hasFrame    bool
	// hasStreamFrame is true once the current stream has delivered a frame.
	hasStreamFrame bool
	// firstFrameAt is when the hub applied the first frame of the current stream, or 0. Only the feed's goroutine sets it.
	firstFrameAt time.Duration
	// isConnectionReused is true if the current stream began on an open connection.
	isConnectionReused bool
	ticksUntilProbe    int
	// switchCount counts the relays that were recently left as silent or stale.
	switchCount, ticksSinceSwitch int

	// staleSwitchCount counts the relays in a row that were left or rejected because of stale shards, the last of
	// which reported lastStaleCount.
	staleSwitchCount, lastStaleCount int
}

func startRelayFeed(hub *doorbellHub, shards []uint32) *relayFeed {
	ctx, cancel := context.WithCancel(hub.cluster.lifetime)
	feed := &relayFeed{hub: hub, cancel: cancel, seed: rand.Uint64()}
	if len(shards) > 0 && len(shards) < int(hub.cluster.shardCount) {
		feed.shards = shards
	}
	go feed.run(ctx)
	return feed
}

func (f *relayFeed) coversShards(shards []uint32) bool {
	return f.shards == nil || !slices.ContainsFunc(shards, func(shard uint32) bool {
		_, found := slices.BinarySearch(f.shards, shard)
		return !found
	})
}

// isStaleListComplete is false while the relay may not yet list a shard that it has never heard of.
// It runs on the feed's goroutine.
func (f *relayFeed) isStaleListComplete() bool {
	return getMonotonicTime()-f.firstFrameAt >= trialDuration
}

func (f *relayFeed) handleTick(isLate bool) {
	if f.ticksSinceSwitch++; f.ticksSinceSwitch >= switchResetTicks {
		f.switchCount = 0
	}
	f.ticksUntilProbe = max(f.ticksUntilProbe-1, 0)
	factor := f.getLimitFactor()
	if f.hasStreamFrame {
		factor = min(factor, maxRelaySilenceFactor)
	} else if f.isConnectionReused {
		// It may still be in the retransmission backoff of a healed partition, which no probe would show.
		factor = 1
	}
	switch {
	case f.abortStream == nil:
	case f.silence.countTick(factor*relaySilenceTicks, isLate, f.hub.cluster.client.pool, f.address):
		f.leaveSilentRelay()
	case factor > 1 && f.silence.tickCount == relaySilenceTicks && f.ticksUntilProbe == 0:
		f.ticksUntilProbe = relayProbeTicks
		go f.probeRelay(f.address)
	}
}

// probeRelay leaves the relay at address if it is unreachable and still silent.
func (f *relayFeed) probeRelay(address string) {
	if cluster := f.hub.cluster; !cluster.client.pool.IsUnreachable(cluster.lifetime, address) {
		return
	}
	f.hub.mutex.Lock()
	defer f.hub.mutex.Unlock()
	f.ticksUntilProbe = 0
	if f.abortStream != nil && f.address == address && f.silence.tickCount >= relaySilenceTicks {
		f.leaveSilentRelay()
	}
}

// getLimitFactor returns the factor of the times after which a relay is left. The caller holds the hub's mutex.
func (f *relayFeed) getLimitFactor() int {
	if !f.hub.cluster.routing.Load().isLarge() {
		return 1
	}
	return min(1+f.switchCount, maxRelayLimitFactor)
}

// getStaleTimeout returns the time, before jitter, after which a relay with staleCount stale shards is replaced.
// A relay of a large cluster has two paths to each shard, so if few are stale they are probably down, and every
// client would try another relay in vain at the same moment. The timeout therefore grows as their share falls
// below a half. See journal/partition-overload.md.
func (f *relayFeed) getStaleTimeout(limitFactor, staleCount int) time.Duration {
	if cluster := f.hub.cluster; cluster.routing.Load().isLarge() {
		shardCount := cmp.Or(len(f.shards), int(cluster.shardCount))
		limitFactor = max(limitFactor, min(shardCount/staleCount-1, maxRelayLimitFactor))
	}
	return time.Duration(limitFactor) * staleTimeout
}

// leaveSilentRelay ends the current stream. The caller holds the hub's mutex.
func (f *relayFeed) leaveSilentRelay() {
	f.abortStream(errSilentRelay)
	f.abortStream = nil
	f.raiseLimitsLocked()
}

// raiseLimits counts a relay that was given up as silent or stale.
func (f *relayFeed) raiseLimits() {
	f.hub.mutex.Lock()
	defer f.hub.mutex.Unlock()
	f.raiseLimitsLocked()
}

func (f *relayFeed) raiseLimitsLocked() { f.switchCount, f.ticksSinceSwitch = f.switchCount+1, 0 }

// listRelays returns the relays and then a few other nodes, each in the order that seed prefers, and lastID last.
// All clients choose the same other nodes, because every node that relays opens a feed to every leader.
func (t *routingTable) listRelays(seed uint64, lastID uint32) []uint32 {
	others := slices.DeleteFunc(slices.Clone(t.nodeIDs), func(id uint32) bool { return slices.Contains(t.relayIDs, id) })
	fallbacks := make([]uint32, min(len(others), fallbackRelayCount))
	for index := range fallbacks {
		fallbacks[index] = others[index*len(others)/len(fallbacks)]
	}
	relays := append(slices.Clone(t.relayIDs), fallbacks...)
	slices.SortFunc(relays[:len(t.relayIDs)], wire.OrderRelays(seed))
	slices.SortFunc(relays[len(t.relayIDs):], wire.OrderRelays(seed))
	if index := slices.Index(relays, lastID); index >= 0 {
		relays = append(slices.Delete(relays, index, index+1), lastID)
	}
	return relays
}

// takeCandidate returns the relay to try after currentID, or 0 if the routing table has no node.
func (f *relayFeed) takeCandidate(currentID uint32) (relayID uint32) {
	if len(f.candidates) == 0 {
		f.candidates = f.hub.cluster.routing.Load().listRelays(f.seed, currentID)
	}
	if len(f.candidates) > 0 {
		relayID, f.candidates = f.candidates[0], f.candidates[1:]
	}
	f.isPassComplete = len(f.candidates) == 0
	return relayID
}

// refreshCandidates follows a relay that failed or is stale. In a large cluster a refresh opens another
// connection, so there is one per pass over the candidates. Frames keep the list of relays current.
func (f *relayFeed) refreshCandidates() {
	if cluster := f.hub.cluster; f.isPassComplete || !cluster.routing.Load().isLarge() {
		f.isPassComplete = false
		cluster.client.refreshTopology()
	}
}

func (f *relayFeed) run(ctx context.Context) {
	cluster := f.hub.cluster
	var (
		relayID      uint32
		failureCount int
	)
	for ctx.Err() == nil {
		relayID = f.takeCandidate(relayID)
		startedAt := getMonotonicTime()
		for stream := f.newStream(ctx, relayID); stream != nil; {
			wasHealthy, err := f.readRelay(ctx, stream)
			address := stream.address
			if stream = f.mover.finishTrial(); ctx.Err() != nil {
				return
			}
			if stream != nil {
				relayID, failureCount = stream.relayID, 0
				continue
			}
			f.hub.markDisconnected(f)
			if converted := convertStreamError(address, err); isPermanent(converted.Code) {
				f.hub.failSubscriptions(f, converted)
				return
			}
			if wasHealthy {
				failureCount = 0
			}
		}
		f.refreshCandidates()
		failureCount++
		// The backoff counts from the start of the attempt, so that none follows a connect timeout.
		wait.Sleep(ctx, startedAt+wait.GetBackoff(failureCount, 10*time.Millisecond, cluster.routing.Load().getMaxRetryDelay())-getMonotonicTime())
	}
}

// readRelay applies frames until the stream fails or is replaced. wasHealthy is true if a frame
// without stale shards arrived.
func (f *relayFeed) readRelay(ctx context.Context, stream *relayStream) (wasHealthy bool, err error) {
	defer stream.closeStream()
	isReused, err := stream.acquireConnection()
	if err != nil {
		return false, err
	}
	f.hub.mutex.Lock()
	f.abortStream, f.address, f.hasStreamFrame, f.isConnectionReused = stream.abort, stream.address, stream.stream != nil, isReused
	f.firstFrameAt = 0
	f.silence.reset()
	factor := f.getLimitFactor()
	f.hub.mutex.Unlock()
	var leaveAt time.Duration // 0 while no shard is stale.
	for {
		if err := stream.receiveFrame(); err != nil {
			if errors.Is(context.Cause(stream.ctx), errStaleRelay) {
				f.staleSwitchCount++
				f.raiseLimits()
			}
			return wasHealthy, err
		}
		staleShards := stream.frame.staleShards
		f.hub.applyFrame(f, stream.frame.doorbells, staleShards)
		f.planMove(ctx, stream)
		if f.mover.hasRejectedReplacement.Swap(false) {
			leaveAt, f.staleSwitchCount = 0, f.staleSwitchCount+1
		}
		if len(staleShards) == 0 {
			wasHealthy, leaveAt, f.staleSwitchCount, f.lastStaleCount = true, 0, 0, 0
			if f.isStaleListComplete() {
				f.candidates = nil
			}
			continue
		}
		now, timeout := getMonotonicTime(), f.getStaleTimeout(factor, len(staleShards))
		if len(staleShards) > f.lastStaleCount {
			f.staleSwitchCount = 0
		}
		f.lastStaleCount = len(staleShards)
		if deadline := now + wait.GetBackoff(f.staleSwitchCount+1, timeout, maxStaleTimeout); leaveAt == 0 || f.staleSwitchCount == 0 && leaveAt > now+timeout {
			leaveAt = deadline
		} else if now >= leaveAt {
			f.planReplacement(ctx, stream, time.Duration(factor)*relaySilenceTicks*monitorInterval)
		}
	}
}
