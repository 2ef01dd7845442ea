package check

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// watchProtocol is one way to subscribe to all shards of the cluster.
type watchProtocol struct {
	name string
	// readStream passes the doorbells of one stream to recordDoorbell. It returns nil if the caller should reconnect.
	readStream func(*streamWatcher, context.Context) error
}

var watchProtocols = []watchProtocol{
	{"the Go client", (*streamWatcher).readClientWatch},
	{"HTTP", (*streamWatcher).readHTTPWatch},
	{"gRPC", (*streamWatcher).readGRPCWatch},
	{"relay frames", (*streamWatcher).readFrames},
}

// streamWatcher subscribes to all shards of the cluster, also those that the run does not write. It stays with one node
// until the stream ends or is silent.
type streamWatcher struct {
	*run
	watchProtocol
	random *rand.Rand
	// index is the watcher's number in History.Doorbells, or -1 if that omits it.
	index int
	// cursors is used only by the goroutine of readStreams.
	cursors map[uint32]client.Cursor

	// The fields below need run.mutex, except that the goroutine of readStreams may read roots.
	roots    map[uint32]Root
	arrivals *Arrivals
}

func (r *run) newStreamWatcher(protocol watchProtocol, index int, random *rand.Rand) *streamWatcher {
	return &streamWatcher{run: r, watchProtocol: protocol, random: random, index: index, cursors: map[uint32]client.Cursor{}, roots: map[uint32]Root{}}
}

func (w *streamWatcher) readStreams(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay); delay = pollInterval {
		if err := w.readStream(w, ctx); err != nil && ctx.Err() == nil {
			w.recordFailure("the watch of all shards through %s ended: %v", w.name, err)
			wait.Sleep(ctx, time.Second)
		}
	}
}

func (w *streamWatcher) recordDoorbell(shard uint32, priorRoot Hash, root Root, cursor client.Cursor) {
	now := w.getTime()
	w.cursors[shard] = cursor
	w.record(func(h *History) {
		w.roots[shard] = root
		if root.Position.compare(w.announced[shard]) > 0 {
			w.announced[shard] = root.Position
		}
		if w.index >= 0 && int(shard) < h.ShardCount {
			h.Doorbells = append(h.Doorbells, Doorbell{w.index, shard, priorRoot, root, now})
			w.watched[w.index][shard] = root.Position
		}
		w.recordArrival(shard, now)
	})
}

// recordArrival needs run.mutex.
func (w *streamWatcher) recordArrival(shard uint32, now time.Duration) {
	root, found := w.roots[shard]
	if a := w.arrivals; found && a != nil && a.Times[shard] == 0 && root.Position.compare(a.Expected[shard]) >= 0 {
		a.Times[shard] = now
	}
}

func (w *streamWatcher) readClientWatch(ctx context.Context) error {
	store, err := w.newRoleClient(roleRead)
	if err != nil {
		return err
	}
	defer store.Close()
	options := client.WatchOptions{Cursors: slices.Collect(maps.Values(w.cursors))}
	return store.Watch(ctx, options, func(_ context.Context, doorbells []client.Doorbell) error {
		for _, doorbell := range doorbells {
			w.recordDoorbell(doorbell.Shard, Hash(doorbell.PriorRoot), convertRoot(doorbell.Position, doorbell.Root), doorbell.Cursor())
		}
		return nil
	})
}

func (w *streamWatcher) listCursors() (cursors []string) {
	for _, cursor := range w.cursors {
		cursors = append(cursors, string(cursor))
	}
	return cursors
}

func (w *streamWatcher) readHTTPWatch(ctx context.Context) error {
	return w.readEventStream(ctx, w.drawHTTPAddress(w.random), "/v1/watch", url.Values{"cursor": w.listCursors()}, func(message *httpMessage) error {
		priorRoot, err := message.getPriorRoot()
		if err == nil {
			w.recordDoorbell(message.Shard, priorRoot, Root{Position(message.getPosition()), message.Root}, message.Cursor)
		}
		return err
	})
}

func (w *streamWatcher) readGRPCWatch(ctx context.Context) error {
	return readGRPCStream(ctx, w, func(ctx context.Context, connection *grpc.ClientConn) (grpc.ServerStreamingClient[rootdiffv1.WatchResponse], error) {
		return rootdiffv1.NewStoreClient(connection).Watch(ctx, &rootdiffv1.WatchRequest{Cursors: w.listCursors()})
	}, func(response *rootdiffv1.WatchResponse) {
		for _, doorbell := range response.Doorbells {
			var priorRoot, root Hash
			copy(priorRoot[:], doorbell.PriorRoot)
			copy(root[:], doorbell.Root)
			w.recordDoorbell(doorbell.Shard, priorRoot, Root{Position{doorbell.Epoch, doorbell.Generation}, root}, client.Cursor(doorbell.Cursor))
		}
	})
}

// readFrames reads what a relay sends to the Go client and the gateway, before they filter it. A request names no
// cursors, so a new stream may begin behind the previous one. Disorder within a stream is recorded.
func (w *streamWatcher) readFrames(ctx context.Context) error {
	streamPositions := map[uint32]Position{}
	return readGRPCStream(ctx, w, func(ctx context.Context, connection *grpc.ClientConn) (grpc.ServerStreamingClient[rootdiffv1.Frame], error) {
		return rootdiffv1.NewReplicaClient(connection).WatchFrames(rpc.WithClusterID(ctx, w.topology.Load().ClusterId), &rootdiffv1.WatchFramesRequest{})
	}, func(frame *rootdiffv1.Frame) {
		for data := range slices.Chunk(frame.Doorbells, wire.DoorbellBytes) {
			var doorbell wire.Doorbell
			doorbell.Decode(data)
			root := Root{Position{doorbell.Root.Epoch, doorbell.Root.Generation}, Hash(doorbell.Root.Hash)}
			previous, isInStream := streamPositions[doorbell.Shard]
			delivered, isDelivered := w.roots[doorbell.Shard]
			if !isDelivered || root.Position.compare(delivered.Position) > 0 || isInStream && root.Position.compare(previous) <= 0 {
				w.recordDoorbell(doorbell.Shard, delivered.Hash, root, "")
			}
			streamPositions[doorbell.Shard] = root.Position
		}
	})
}

// readGRPCStream passes the messages of one node's stream to handler. It returns nil if the caller should reconnect.
func readGRPCStream[Message any](ctx context.Context, w *streamWatcher,
	open func(context.Context, *grpc.ClientConn) (grpc.ServerStreamingClient[Message], error), handler func(*Message)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(maxStreamSilence, cancel)
	defer silenceTimer.Stop()
	endpoints := w.getEndpoints()
	ctx, connection, err := w.dialNode(ctx, endpoints[w.random.IntN(len(endpoints))])
	if err != nil {
		return err
	}
	defer connection.Close()
	stream, err := open(ctx, connection)
	for err == nil {
		var message *Message
		message, err = stream.Recv()
		if err == nil {
			handler(message)
			silenceTimer.Reset(maxStreamSilence)
		}
	}
	if isStreamErrorTemporary(apierror.Convert(err)) {
		return nil
	}
	return err
}

// recordArrivals makes the connected watchers, and a new one per protocol, record when they have in each shard of the
// cluster the latest position that was acknowledged or announced so far. It waits for that, or for longer than the promise allows.
func (r *run) recordArrivals(ctx context.Context, cause string, healedAt time.Duration) {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var newWatchers []*streamWatcher
	for _, protocol := range watchProtocols {
		newWatchers = append(newWatchers, r.newStreamWatcher(protocol, -1, r.newRandom("new watcher through "+protocol.name, len(r.history.Pauses))))
	}
	watchers := slices.Concat(r.streamWatchers, newWatchers)
	r.record(func(h *History) {
		expected := slices.Clone(r.announced)
		for shard, position := range r.acknowledged {
			if position.compare(expected[shard]) > 0 {
				expected[shard] = position
			}
		}
		for _, w := range watchers {
			w.arrivals = &Arrivals{Protocol: w.name, IsNew: w.index < 0, Cause: cause, HealedAt: healedAt, Expected: expected, Times: make([]time.Duration, len(expected))}
			h.Arrivals = append(h.Arrivals, w.arrivals)
			for shard := range w.roots {
				w.recordArrival(shard, healedAt)
			}
		}
	})
	for _, w := range newWatchers {
		readers.Go(func() { w.readStreams(ctx) })
	}
	r.waitUntil(ctx, healedAt, 3*convergenceLimit, func() bool { // The validator reports a timeout.
		return !slices.ContainsFunc(watchers, func(w *streamWatcher) bool { return slices.Contains(w.arrivals.Times, 0) })
	})
}
