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
	value       atomic.Pointer[Publication]
	listeners   atomic.Pointer[[]signal] // Copied on write.
	lastVersion uint64                   // Survives Clear, so that versions never repeat.
}

// Publication is the content of a slot. It is immutable.
type Publication struct {
	Root wire.Root
	// Version counts the slot's publications.
	Version uint64
	// depths is keyed by generation.
	depths wire.DepthHistory
}

// GetMinimumDepthAfter returns the minimum write-back depth of the writes after generation, up to p.
func (p *Publication) GetMinimumDepthAfter(generation uint64) uint8 {
	return p.depths.GetMinimumAfter(generation)
}

// signal is a coalescing wake-up.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

// NewSlots returns empty slots. wire.MaxShardCount is a valid shardCount before the topology is known.
func NewSlots(shardCount uint32) *Slots { return &Slots{slots: make([]slot, shardCount)} }

// Publish overwrites a shard's slot and never blocks. Call it when a replica opens, and for each later
// root before the replica's ConfirmedAt covers that root's log entry.
func (s *Slots) Publish(shard uint32, root wire.Root, minimumDepth uint8) {
	var depths wire.DepthHistory
	previous := s.GetLatest(shard)
	if previous != nil && minimumDepth > 0 {
		depths = slices.Clone(previous.depths)
	}
	s.PublishWithDepths(shard, root, depths.AddMark(root.Generation, minimumDepth))
}

// PublishWithDepths is Publish with the shard's whole history by generation, of which it takes ownership.
func (s *Slots) PublishWithDepths(shard uint32, root wire.Root, depths wire.DepthHistory) {
	slot := &s.slots[shard]
	slot.lastVersion++
	slot.value.Store(&Publication{root, slot.lastVersion, depths})
	if listeners := slot.listeners.Load(); listeners != nil {
		for _, listener := range *listeners {
			wait.Notify(listener)
		}
	}
}

// Clear empties the slot of a replica that is removed or damaged.
func (s *Slots) Clear(shard uint32) { s.slots[shard].value.Store(nil) }

// GetLatest returns the content of a shard's slot, or nil.
func (s *Slots) GetLatest(shard uint32) *Publication { return s.slots[shard].value.Load() }

// GetMinimumDepth returns the minimum write-back depth of a shard's writes after generation, or 0 if its slot is empty.
func (s *Slots) GetMinimumDepth(shard uint32, generation uint64) uint8 {
	latest := s.GetLatest(shard)
	if latest == nil {
		return 0
	}
	return latest.GetMinimumDepthAfter(generation)
}

// SetListening adds listener, which has capacity 1, to those that Publish notifies for shard, or removes it.
func (s *Slots) SetListening(shard uint32, listener chan struct{}, isListening bool) {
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
