package admission

import (
	"cmp"
	"container/heap"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Priority orders the reservations that wait for a Budget, and selects the workers of a Scheduler.
type Priority int

const (
	// Interactive is the priority of small writes and reads, and of live diffs. It may use the whole budget.
	Interactive Priority = iota
	// Bulk is the priority of everything else. It leaves an eighth of the budget to Interactive.
	Bulk
	priorityCount
	// livePage is between the two, and has no workers. A follow reserves a live page with it before it knows the size. It leaves a sixteenth
	// of the budget to the data that has arrived, since a push that is discarded for lack of memory is replaced by another such page.
	livePage
)

// GetPriority returns the priority of a request or value of byteCount bytes. Up to the size of a live
// diff's page it is Interactive.
func GetPriority(byteCount int) Priority {
	if byteCount > wire.FirstPageBytes {
		return Bulk
	}
	return Interactive
}

// BudgetConfig configures a Budget.
type BudgetConfig struct {
	LimitBytes int64
	// FindConnection returns the socket with these addresses, or nil.
	FindConnection func(local, remote net.Addr) net.Conn
	Logger         *slog.Logger
}

// BudgetStats is a snapshot of a Budget's gauges and counters.
type BudgetStats struct {
	LimitBytes, UsedBytes, WaitingBytes int64
	// StalledBytes is what the stalled accounts held after the last check.
	StalledBytes                int64
	EvictionCount, RefusalCount int64
}

// Budget bounds the memory that a node holds for its clients, in any protocol. A request reserves bytes in
// its Account before it reads a body, a value or a page.
//
// Reservations that do not fit wait, ordered by priority and then by what their account would hold, so the
// consumers share a scarce budget equally and a small request never queues behind a large one. A caller that
// waits must not need its earlier reservations to be kept for the sake of the new one: accounts that each hold
// half of what they need would deadlock. Where a size is known only after the read, the caller tries to reserve
// it, and otherwise discards the data, waits for that size, and reads again.
//
// Waiting alone would let clients that stop reading or sending hold the budget forever; eviction.go ends them.
// A Budget is safe for concurrent use, and has no timer while no transfer is pending.
type Budget struct {
	config  BudgetConfig
	warning rate.Sometimes
	// requestBytes is the part of stats.UsedBytes that the RequestCharges hold.
	requestBytes atomic.Int64

	mutex sync.Mutex // Guards the fields below, and the mutable ones of every Account.
	stats BudgetStats
	// estimatedBytes is the part of stats.UsedBytes that the last check estimated for stalled accounts.
	estimatedBytes int64
	// residentBytes is the part of stats.UsedBytes that ReserveResident and ReserveFollowerState have reserved, and followerBytes
	// the part of that for the latter.
	residentBytes, followerBytes int64
	// overdraftBytes is the part of stats.UsedBytes by which reservations exceed what hasRoom has counted.
	overdraftBytes int64
	// rangeRequests is what AdmitRangeRequest has counted. It is not part of stats.UsedBytes.
	rangeRequests share
	// undecodedBytes is the part of stats.UsedBytes that the waiters of rangeRequests hold.
	undecodedBytes int64
	// guaranteedBytes is the part of stats.UsedBytes that ReserveRequest has granted without a check for room.
	guaranteedBytes int64
	// unsentValues is the sum of all ValueWindows.
	unsentValues share
	// incompleteBytes is the size of the messages that a streamUpload has begun and not ended.
	incompleteBytes int64
	waiters         waiterHeap
	lastSequence    uint64
	// transferring holds the accounts that wait for their client.
	transferring map[*Account]struct{}
	// isCheckScheduled stays true during a check, so checks do not overlap.
	isCheckScheduled bool
}

// NewBudget returns an unused Budget.
func NewBudget(config BudgetConfig) *Budget {
	b := &Budget{
		config: config, warning: rate.Sometimes{Interval: time.Minute},
		stats: BudgetStats{LimitBytes: config.LimitBytes}, transferring: map[*Account]struct{}{},
	}
	b.rangeRequests.getLimitBytes = func() int64 { return min(config.LimitBytes/2, config.LimitBytes/8*5-b.residentBytes) }
	b.unsentValues.getLimitBytes = func() int64 { return (config.LimitBytes - b.residentBytes) / 4 * 3 }
	return b
}

// Stats returns the current gauges and counters.
func (b *Budget) Stats() BudgetStats {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.stats
}

// GetLimitBytes returns the size of the budget.
func (b *Budget) GetLimitBytes() int64 { return b.config.LimitBytes }

// GetResidentBytes returns what the open streams keep while they are idle.
func (b *Budget) GetResidentBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.residentBytes
}

// GetMaxBulkBytes returns the largest Bulk reservation that leaves room for others beside the resident bytes.
// A request that can choose its size reserves at most that.
func (b *Budget) GetMaxBulkBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return int(b.computeMaxBulkBytes())
}

// GetRequestBytes returns the reservation of a request that keeps encodedBytes, and to which decoding adds decodedBytes.
// That estimate raises it to at most a quarter of the budget, as in hasRoom, so that it never excludes a sole request.
func (b *Budget) GetRequestBytes(encodedBytes, decodedBytes int) int {
	return max(encodedBytes, min(encodedBytes+decodedBytes, int(b.config.LimitBytes/4)))
}

func (b *Budget) getCeilingBytes(priority Priority) int64 {
	switch priority {
	case Bulk:
		return b.config.LimitBytes / 8 * 7
	case livePage:
		return b.config.LimitBytes / 16 * 15
	}
	return b.config.LimitBytes
}

// waiter is a reservation that does not fit yet.
type waiter struct {
	account   *Account
	priority  Priority
	byteCount int
	// totalBytes is what account held when it began to wait, plus byteCount.
	totalBytes int
	sequence   uint64
	// heapIndex is -1 once the waiter is granted or cancelled.
	heapIndex int
	// wake gets a signal, without blocking, when the waiter is granted.
	wake chan struct{}
}

func (w *waiter) precedes(other *waiter) bool {
	b := w.account.budget
	return cmp.Or(cmp.Compare(b.getCeilingBytes(other.priority), b.getCeilingBytes(w.priority)), cmp.Compare(w.totalBytes, other.totalBytes),
		cmp.Compare(w.sequence, other.sequence)) < 0
}

type waiterHeap []*waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].precedes(h[j]) }

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *waiterHeap) Push(value any) {
	value.(*waiter).heapIndex = len(*h)
	*h = append(*h, value.(*waiter))
}

func (h *waiterHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h, last.heapIndex = nil, (*h)[:lastIndex], -1
	return last
}

// computeMaxBulkBytes requires b.mutex, as do the functions below.
func (b *Budget) computeMaxBulkBytes() int64 {
	return (b.getCeilingBytes(Bulk) - b.residentBytes) * 2 / 3
}

// getCountedBytes caps the size on which a reservation is admitted, since a larger one might never fit. The rest is an overdraft.
func (b *Budget) getCountedBytes(byteCount int) int64 {
	return min(int64(byteCount), b.config.LimitBytes/4, b.computeMaxBulkBytes())
}

// hasRoom counts overdrafts only against Bulk and against further overdrafts, so they never take the share of small requests and live pages.
func (b *Budget) hasRoom(priority Priority, byteCount int) bool {
	usedBytes, countedBytes := b.stats.UsedBytes, b.getCountedBytes(byteCount)
	if priority != Bulk && countedBytes == int64(byteCount) {
		usedBytes -= b.overdraftBytes
	}
	return usedBytes+countedBytes <= b.getCeilingBytes(priority)
}

func (b *Budget) addWaiter(w *waiter) {
	b.lastSequence++
	w.sequence = b.lastSequence
	b.stats.WaitingBytes += int64(w.byteCount)
	heap.Push(&b.waiters, w)
}

func (b *Budget) removeWaiter(w *waiter) {
	heap.Remove(&b.waiters, w.heapIndex)
	b.stats.WaitingBytes -= int64(w.byteCount)
}

// addUsedBytes takes a negative deltaBytes for a release, and grants the waiters that then fit.
func (b *Budget) addUsedBytes(deltaBytes int64) {
	b.stats.UsedBytes += deltaBytes
	invariants.Assertf(b.stats.UsedBytes >= 0, "the budget's used bytes are %d", b.stats.UsedBytes)
	for len(b.waiters) > 0 && b.hasRoom(b.waiters[0].priority, b.waiters[0].byteCount) {
		granted := b.waiters[0]
		b.removeWaiter(granted)
		granted.account.recordOverdraft(granted.byteCount)
		granted.account.reservedBytes += granted.byteCount
		b.stats.UsedBytes += int64(granted.byteCount)
		wait.Notify(granted.wake)
	}
}
