// Package linkfault holds the network faults of a test cluster. The proxies of a local cluster and the simulated network apply them.
package linkfault

import (
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Clients stands for every caller that is not a node, wherever a Table takes a node index.
const Clients = -1

// Link is one direction between two parties, whichever of them dialled.
type Link struct{ From, To int }

// Reverse returns the other direction.
func (l Link) Reverse() Link { return Link{l.To, l.From} }

// Faults is an immutable set of network faults.
type Faults struct {
	blocked      map[Link]bool
	isolated     map[int]bool
	delays       map[int]time.Duration
	lossPercents map[int]int
	// distances is no fault, so Heal keeps it.
	distances map[Link]time.Duration
	// Replaced is closed when a newer set takes effect.
	Replaced chan struct{}
}

// IsBlocked reports whether link is silent.
func (f *Faults) IsBlocked(link Link) bool {
	return link.From != link.To && (f.blocked[link] || f.isolated[link.From] || f.isolated[link.To])
}

// DrawLoss reports whether one transmission on link is lost.
func (f *Faults) DrawLoss(link Link) bool {
	return link.From != link.To && rand.IntN(100) < max(f.lossPercents[link.From], f.lossPercents[link.To])
}

// GetDelay returns the delay that is added to link.
func (f *Faults) GetDelay(link Link) time.Duration { return f.delays[link.From] + f.distances[link] }

// Table holds the current Faults. It is safe for concurrent use.
type Table struct {
	onChange    func()
	updateMutex sync.Mutex // Serializes writers of current.
	current     atomic.Pointer[Faults]
}

// NewTable returns a Table without faults, which calls onChange after each change.
func NewTable(onChange func()) *Table {
	t := &Table{onChange: onChange}
	t.current.Store(&Faults{map[Link]bool{}, map[int]bool{}, map[int]time.Duration{}, map[int]int{}, map[Link]time.Duration{}, make(chan struct{})})
	return t
}

// GetFaults returns the current set.
func (t *Table) GetFaults() *Faults { return t.current.Load() }

func (t *Table) updateFaults(change func(*Faults)) {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	previous := t.current.Load()
	next := &Faults{maps.Clone(previous.blocked), maps.Clone(previous.isolated),
		maps.Clone(previous.delays), maps.Clone(previous.lossPercents), maps.Clone(previous.distances), make(chan struct{})}
	change(next)
	t.current.Store(next)
	close(previous.Replaced)
	t.onChange()
}

// Isolate cuts the node off from all other nodes and from clients.
func (t *Table) Isolate(index int) {
	t.updateFaults(func(f *Faults) { f.isolated[index] = true })
}

// Block stops what senders send to receivers, and leaves the other direction open.
func (t *Table) Block(senders, receivers []int) {
	t.updateFaults(func(f *Faults) {
		for _, from := range senders {
			for _, to := range receivers {
				f.blocked[Link{from, to}] = true
			}
		}
	})
}

// Partition stops traffic between the two sides in both directions. A party on neither side, such
// as Clients, still reaches both.
func (t *Table) Partition(side, otherSide []int) {
	t.Block(side, otherSide)
	t.Block(otherSide, side)
}

// SetDelay delays everything that the node sends.
func (t *Table) SetDelay(index int, delay time.Duration) {
	t.updateFaults(func(f *Faults) { f.delays[index] = delay })
}

// SetDistance adds half of roundTrip to each direction between the two sides. Heal does not end it.
func (t *Table) SetDistance(side, otherSide []int, roundTrip time.Duration) {
	t.updateFaults(func(f *Faults) {
		for _, from := range side {
			for _, to := range otherSide {
				f.distances[Link{from, to}], f.distances[Link{to, from}] = roundTrip/2, roundTrip/2
			}
		}
	})
}

// SetLoss imitates the loss of lossPercent of the packets to and from the node, as a program sees it through TCP: the
// connection stalls until a retransmission succeeds.
func (t *Table) SetLoss(index, lossPercent int) {
	t.updateFaults(func(f *Faults) { f.lossPercents[index] = lossPercent })
}

// Heal ends every partition, isolation, delay and loss.
func (t *Table) Heal() {
	t.updateFaults(func(f *Faults) {
		clear(f.blocked)
		clear(f.isolated)
		clear(f.delays)
		clear(f.lossPercents)
	})
}
