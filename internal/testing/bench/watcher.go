package bench

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

// doorbellState is a watcher's last doorbell of one shard.
type doorbellState struct {
	position client.Position
	// rootPrefix is the first 8 bytes of the root, or 0 before the subscription's first doorbell.
	rootPrefix uint64
	// observer is nil unless this watcher samples the shard's doorbell latency.
	observer *observer
}

// watcher receives one consumer's doorbells and checks the order and prior root of every one.
type watcher struct {
	run      *run
	name     string
	arrivals *queue[arrival]

	mutex       sync.Mutex // Guards the fields below.
	states      []doorbellState
	newArrivals []arrival
	// isMeasured is false if the watcher's delays are not the store's.
	isMeasured bool
}

// resetSubscription must precede each watchDoorbells, which starts with the current roots.
func (w *watcher) resetSubscription() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for shard := range w.states {
		w.states[shard].rootPrefix = 0
	}
}

// watchDoorbells runs until ctx ends.
func (w *watcher) watchDoorbells(ctx context.Context, connection Connection) error {
	var options client.WatchOptions
	if len(w.run.activeShards) < len(w.states) {
		options.Shards = w.run.activeShards
	}
	return connection.Watch(ctx, options, func(_ context.Context, doorbells []client.Doorbell) error {
		w.checkDoorbells(doorbells)
		return nil
	})
}

func (w *watcher) checkDoorbells(doorbells []client.Doorbell) {
	if len(doorbells) > len(w.states)/4 {
		prefetch.ReadSlice(w.states)
	}
	nowUs := w.run.recorder.getTimeUs()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.newArrivals = w.newArrivals[:0]
	slowest := w.run.recorder.slowestDoorbells
	overdueGenerations := *slowest.overdueGenerations.Load()
	for index := range doorbells {
		doorbell := &doorbells[index]
		state := &w.states[doorbell.Shard]
		// A new subscription may repeat the last position of the one before.
		if order := doorbell.Position.Compare(state.position); order < 0 || order == 0 && state.rootPrefix != 0 {
			w.run.violations.report("%s, shard %d: a doorbell at %s follows one at %s", w.name, doorbell.Shard, doorbell.Position, state.position)
		}
		if prior := binary.BigEndian.Uint64(doorbell.PriorRoot[:]); prior != state.rootPrefix {
			w.run.violations.report("%s, shard %d, doorbell at %s: expected prior root %016x, actual %016x", w.name, doorbell.Shard, doorbell.Position, state.rootPrefix, prior)
		}
		if state.position.Generation < overdueGenerations[doorbell.Shard] && w.isMeasured && state.rootPrefix != 0 {
			slowest.candidates.push(lateDoorbell{doorbell.Shard, state.position.Generation, doorbell.Position.Generation, nowUs})
		}
		state.position, state.rootPrefix = doorbell.Position, binary.BigEndian.Uint64(doorbell.Root[:])
		if state.observer != nil {
			w.newArrivals = append(w.newArrivals, arrival{state.observer, doorbell.Position.Generation, nowUs})
		}
	}
	w.arrivals.push(w.newArrivals...)
	w.run.doorbellCount.Add(uint64(len(doorbells)))
}

// findLaggingShard returns a shard whose last doorbell is missing or before generations[shard].
func (w *watcher) findLaggingShard(generations []uint64) (shard uint32, found bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, shard := range w.run.activeShards {
		if state := &w.states[shard]; state.rootPrefix == 0 || state.position.Generation < generations[shard] {
			return shard, true
		}
	}
	return 0, false
}
