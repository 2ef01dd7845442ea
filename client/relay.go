package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/wait"
	"github.com/fourwinds-freight/rootdiff/internal/wire"
)

const (
	// relaySilenceTicks is 800 to 900 ms; a relay sends a frame at least every 250 ms.
	relaySilenceTicks = 9
	// A relay is left after it has reported stale shards for staleTimeout, less jitter. If the next one
	// reports no more of them, the shards themselves are probably down, and the timeout doubles.
	staleTimeout    = time.Second
	maxStaleTimeout = 16 * time.Second
	// fallbackRelayCount is the number of other nodes that are tried after the preferred relays.
	fallbackRelayCount = 4
)

// The field numbers of rootdiffv1.Frame.
var (
	doorbellsField   = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "doorbells")
	staleShardsField = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "stale_shards")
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

	// The hub's mutex guards these. abortStream is nil between streams.
	abortStream context.CancelCauseFunc
	silence     silenceDetector
	hasFrame    bool

	// staleSwitchCount counts the relays in a row that were left because of stale shards, the last of
	// which reported lastStaleCount.
	staleSwitchCount, lastStaleCount int
}

func startRelayFeed(hub *doorbellHub, shards []uint32) *relayFeed {
	ctx, cancel := context.WithCancel(hub.cluster.lifetime)
	feed := &relayFeed{hub: hub, cancel: cancel}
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
	if f.abortStream != nil && f.silence.countTick(relaySilenceTicks, isLate) {
		f.abortStream(errSilentRelay)
	}
}

// listRelays returns the preferred relays and a few other nodes, each in random order, and lastID last.
// All clients choose the same other nodes, because every node that relays opens a feed to every leader.
func (t *routingTable) listRelays(lastID uint32) []uint32 {
	others := slices.DeleteFunc(slices.Clone(t.nodeIDs), func(id uint32) bool { return slices.Contains(t.relayIDs, id) })
	fallbacks := make([]uint32, min(len(others), fallbackRelayCount))
	for index := range fallbacks {
		fallbacks[index] = others[index*len(others)/len(fallbacks)]
	}
	relays := append(shuffle(t.relayIDs), shuffle(fallbacks)...)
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
			relays = cluster.routing.Load().listRelays(relayID)
		}
		if len(relays) > 0 {
			relayID, relays = relays[0], relays[1:]
		}
		if address, isKnown := cluster.routing.Load().findAddress(relayID); isKnown {
			wasHealthy, err := f.readRelay(ctx, address)
			if ctx.Err() != nil {
				return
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
		wait.Sleep(ctx, wait.GetBackoff(failureCount, 10*time.Millisecond, 100*time.Millisecond))
	}
}

// readRelay applies frames until the stream fails or should be left. wasHealthy is true if a frame
// without stale shards arrived.
func (f *relayFeed) readRelay(parent context.Context, address string) (wasHealthy bool, err error) {
	client := f.hub.cluster.client
	connection, err := client.getConnection(address)
	if err != nil {
		return false, err
	}
	ctx, abort := context.WithCancelCause(parent)
	defer func() {
		if errors.Is(context.Cause(ctx), errSilentRelay) {
			client.resetSilentConnection(address, connection)
		}
		abort(nil)
	}()
	f.hub.mutex.Lock()
	f.abortStream = abort
	f.silence.reset()
	f.hub.mutex.Unlock()
	stream, err := rootdiffv1.NewReplicaClient(connection).WatchFrames(ctx, &rootdiffv1.WatchFramesRequest{Shards: f.shards})
	if err != nil {
		return false, err
	}
	var (
		message     rpc.Reused
		doorbells   []byte
		staleShards []uint32
		// leaveAt is 0 while no shard is stale.
		leaveAt time.Duration
	)
	for {
		if err := stream.RecvMsg(&message); err != nil {
			return wasHealthy, err
		}
		if doorbells, staleShards, err = parseFrame(message.Data, staleShards[:0]); err != nil {
			return wasHealthy, err
		}
		f.hub.applyFrame(f, doorbells, staleShards)
		if len(staleShards) == 0 {
			wasHealthy, leaveAt, f.staleSwitchCount, f.lastStaleCount = true, 0, 0, 0
			continue
		}
		now := getMonotonicTime()
		if len(staleShards) > f.lastStaleCount {
			f.staleSwitchCount = 0
		}
		f.lastStaleCount = len(staleShards)
		if deadline := now + wait.GetBackoff(f.staleSwitchCount+1, staleTimeout, maxStaleTimeout); leaveAt == 0 || f.staleSwitchCount == 0 && leaveAt > now+staleTimeout {
			leaveAt = deadline
		} else if now >= leaveAt {
			f.staleSwitchCount++
			return wasHealthy, errStaleRelay
		}
	}
}

// parseFrame decodes a rootdiffv1.Frame without allocating. doorbells aliases data.
func parseFrame(data []byte, staleShards []uint32) (doorbells []byte, _ []uint32, err error) {
	for len(data) > 0 {
		field, fieldType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return nil, nil, errMalformedFrame
		}
		valueSize := protowire.ConsumeFieldValue(field, fieldType, data[tagSize:])
		if valueSize < 0 {
			return nil, nil, errMalformedFrame
		}
		value := data[tagSize : tagSize+valueSize]
		if data = data[tagSize+valueSize:]; fieldType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		switch field {
		case doorbellsField:
			doorbells = value
		case staleShardsField:
			decoder := wire.NewDecoder(value)
			for decoder.Len() > 0 {
				staleShards = append(staleShards, uint32(decoder.ReadUvarint()))
			}
			err = errors.Join(err, decoder.Err())
		}
	}
	if err != nil || len(doorbells)%wire.DoorbellBytes != 0 {
		return nil, nil, errMalformedFrame
	}
	return doorbells, staleShards, nil
}

var errMalformedFrame = apierror.New(apierror.Internal, "doorbell frame is malformed")
