package doorbell

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Slots holds the latest root of each local replica. Calls of Publish and Clear for one shard must
// not overlap; everything else is safe for concurrent use.
type Slots struct {
	slots []slot
	// listenerMutex serializes changes of the listener lists. Publish never takes it.
	listenerMutex sync.Mutex
}

type slot struct {
	value       atomic.Pointer[slotValue]
	listeners   atomic.Pointer[[]signal] // Copied on write.
	lastVersion uint64                   // Survives Clear, so that versions never repeat.
}

// slotValue is immutable.
type slotValue struct {
	root    wire.Root
	version uint64
	depths  depthHistory
}

// signal is a coalescing wake-up.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

// NewSlots returns empty slots. wire.MaxShardCount is a valid shardCount before the topology is known.
func NewSlots(shardCount uint32) *Slots { return &Slots{slots: make([]slot, shardCount)} }

// Publish overwrites a shard's slot and never blocks. Call it when a replica opens, and for each later
// root before the replica's ConfirmedAt covers that root's log entry.
func (s *Slots) Publish(shard uint32, root wire.Root, minimumDepth uint8) {
	slot := &s.slots[shard]
	slot.lastVersion++
	var depths depthHistory
	if previous := slot.value.Load(); previous != nil && minimumDepth > 0 {
		depths = slices.Clone(previous.depths)
	}
	slot.value.Store(&slotValue{root, slot.lastVersion, depths.addMark(slot.lastVersion, minimumDepth)})
	if listeners := slot.listeners.Load(); listeners != nil {
		for _, listener := range *listeners {
			wait.Notify(listener)
		}
	}
}

// Clear empties the slot of a replica that is removed or damaged.
func (s *Slots) Clear(shard uint32) { s.slots[shard].value.Store(nil) }

// setListening adds listener to a shard's listeners or removes it.
func (s *Slots) setListening(shard uint32, listener signal, isListening bool) {
	s.listenerMutex.Lock()
	defer s.listenerMutex.Unlock()
	var listeners []signal
	if previous := s.slots[shard].listeners.Load(); previous != nil {
		listeners = slices.DeleteFunc(slices.Clone(*previous), func(other signal) bool { return other == listener })
	}
	if isListening {
		listeners = append(listeners, listener)
	}
	s.slots[shard].listeners.Store(&listeners)
}
