package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/wait"
	"github.com/fourwinds-freight/rootdiff/internal/wire"
)

const (
	// relaySilenceTicks is 800 to 900 ms; a relay sends a frame at least every 250 ms.
	relaySilenceTicks = 9
	// In a large cluster, relays that are silent or stale one after another are short of CPU, and thousands of
	// clients that change relay every second would keep them so. The limits therefore grow with each change,
	// until there has been none for switchResetTicks. TCP resumes a stream within about the length of a
	// partition, so maxRelaySilenceFactor keeps the delay after healing under 2 s.
	maxRelayLimitFactor   = 10
	maxRelaySilenceFactor = 3
	switchResetTicks      = 150
	// A relay is left after it has reported stale shards for staleTimeout, less jitter. If the next one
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

	// The hub's mutex guards these. abortStream is nil between streams.
	abortStream context.CancelCauseFunc
	address     string
	silence     silenceDetector
	hasFrame    bool
	// hasStreamFrame is true once the current stream has delivered a frame.
	hasStreamFrame bool
	// switchCount counts the relays that were recently left as silent or stale.
	switchCount, ticksSinceSwitch int

	// staleSwitchCount counts the relays in a row that were left because of stale shards, the last of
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

func (f *relayFeed) handleTick(isLate bool) {
	if f.ticksSinceSwitch++; f.ticksSinceSwitch >= switchResetTicks {
		f.switchCount = 0
	}
	factor := f.getLimitFactor()
	if f.hasStreamFrame {
		factor = min(factor, maxRelaySilenceFactor)
	}
	if f.abortStream != nil && f.silence.countTick(factor*relaySilenceTicks, isLate, f.hub.cluster.client.pool, f.address) {
		f.leaveRelay(errSilentRelay)
	}
}

// getLimitFactor returns the factor of the times after which a relay is left. The caller holds the hub's mutex.
func (f *relayFeed) getLimitFactor() int {
	if !f.hub.cluster.routing.Load().isLarge() {
		return 1
	}
	return min(1+f.switchCount, maxRelayLimitFactor)
}

// leaveRelay ends the current stream, if there is one. The caller holds the hub's mutex.
func (f *relayFeed) leaveRelay(cause error) {
	if f.abortStream != nil {
		f.abortStream(cause)
		f.abortStream, f.switchCount, f.ticksSinceSwitch = nil, f.switchCount+1, 0
	}
}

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

func (f *relayFeed) run(ctx context.Context) {
	cluster := f.hub.cluster
	var (
		relays       []uint32
		relayID      uint32
		failureCount int
	)
	for ctx.Err() == nil {
		if len(relays) == 0 {
			relays = cluster.routing.Load().listRelays(f.seed, relayID)
		}
		if len(relays) > 0 {
			relayID, relays = relays[0], relays[1:]
		}
		for stream := f.newStream(ctx, relayID); stream != nil; {
			wasHealthy, err := f.readRelay(ctx, stream)
			address := stream.address
			if stream = f.mover.finishTrial(); ctx.Err() != nil {
				return
			}
			if stream != nil {
				relayID, relays, failureCount = stream.relayID, nil, 0
				continue
			}
			f.hub.markDisconnected(f)
			if converted := convertStreamError(address, err); isPermanent(converted.Code) {
				f.hub.failSubscriptions(f, converted)
				return
			}
			if wasHealthy {
				relays, failureCount = nil, 0
			}
		}
		cluster.client.refreshTopology()
		failureCount++
		wait.Sleep(ctx, wait.GetBackoff(failureCount, 10*time.Millisecond, cluster.routing.Load().getMaxRetryDelay()))
	}
}

// readRelay applies frames until the stream fails or should be left. wasHealthy is true if a frame
// without stale shards arrived.
func (f *relayFeed) readRelay(ctx context.Context, stream *relayStream) (wasHealthy bool, err error) {
	defer stream.closeStream()
	f.hub.mutex.Lock()
	f.abortStream, f.address, f.hasStreamFrame = stream.abort, stream.address, false
	f.silence.reset()
	factor := f.getLimitFactor()
	f.hub.mutex.Unlock()
	timeout := time.Duration(factor) * staleTimeout
	var leaveAt time.Duration // 0 while no shard is stale.
	for {
		if err := stream.receiveFrame(); err != nil {
			return wasHealthy, err
		}
		staleShards := stream.frame.staleShards
		f.hub.applyFrame(f, stream.frame.doorbells, staleShards)
		f.planMove(ctx, stream)
		if len(staleShards) == 0 {
			wasHealthy, leaveAt, f.staleSwitchCount, f.lastStaleCount = true, 0, 0, 0
			continue
		}
		now := getMonotonicTime()
		if len(staleShards) > f.lastStaleCount {
			f.staleSwitchCount = 0
		}
		f.lastStaleCount = len(staleShards)
		if deadline := now + wait.GetBackoff(f.staleSwitchCount+1, timeout, maxStaleTimeout); leaveAt == 0 || f.staleSwitchCount == 0 && leaveAt > now+timeout {
			leaveAt = deadline
		} else if now >= leaveAt {
			f.staleSwitchCount++
			f.hub.mutex.Lock()
			f.leaveRelay(errStaleRelay)
			f.hub.mutex.Unlock()
			return wasHealthy, errStaleRelay
		}
	}
}
