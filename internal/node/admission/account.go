package admission

import (
	"context"
	"math"
	"net"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/base/invariants"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// Account is what one request or stream holds of a Budget. It is safe for concurrent use.
type Account struct {
	budget        *Budget
	ctx           context.Context
	peer          *peer.Peer
	estimateBytes func() int
	connection    net.Conn // Used only by the budget's checks.

	// The remaining fields are guarded by Budget.mutex.
	// reservedBytes includes residentBytes, guaranteedBytes and overdraftBytes.
	reservedBytes, residentBytes, guaranteedBytes, overdraftBytes int
	// followerBytes is the part of residentBytes that ReserveFollowerState has reserved.
	followerBytes, rangeRequestBytes int
	isClosed                         bool
	// request is the last RequestBytes that failed. Once granted, it counts in reservedBytes.
	request *waiter
	transferState
}

// OpenAccount returns the Account of the request with context ctx, which must have a peer.Peer for eviction
// to apply. estimateBytes, which may be nil, returns what the request holds without having reserved it.
func (b *Budget) OpenAccount(ctx context.Context, estimateBytes func() int) *Account {
	client, _ := peer.FromContext(ctx)
	return &Account{budget: b, ctx: ctx, peer: client, estimateBytes: estimateBytes}
}

// FindConnection returns the TCP connection of the account's request, or nil.
func (a *Account) FindConnection() net.Conn {
	if a.peer == nil || a.budget.config.FindConnection == nil {
		return nil
	}
	return a.budget.config.FindConnection(a.peer.LocalAddr, a.peer.Addr)
}

// Close releases the account's reservations, and makes later ones free of charge. Pending transfers stay charged
// until they end. It must not overlap with Reserve.
func (a *Account) Close() {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.cancelRequest()
	a.addReservedBytes(-a.reservedBytes)
	a.budget.residentBytes -= int64(a.residentBytes)
	a.budget.followerBytes -= int64(a.followerBytes)
	a.budget.rangeRequests.addBytes(-int64(a.rangeRequestBytes))
	a.residentBytes, a.followerBytes, a.rangeRequestBytes, a.isClosed = 0, 0, 0, true
}

// addReservedBytes requires Budget.mutex, as do the other unexported methods.
func (a *Account) addReservedBytes(deltaBytes int) {
	if a.isClosed {
		return
	}
	a.reservedBytes += deltaBytes
	a.addGuaranteedBytes(max(min(deltaBytes, 0), -a.guaranteedBytes))
	a.addOverdraftBytes(min(max(a.reservedBytes-a.residentBytes, 0)-a.overdraftBytes, 0))
	invariants.Assertf(a.reservedBytes >= 0, "an account's reserved bytes are %d", a.reservedBytes)
	a.budget.addUsedBytes(int64(deltaBytes))
}

func (a *Account) addGuaranteedBytes(deltaBytes int) {
	a.guaranteedBytes += deltaBytes
	a.budget.guaranteedBytes += int64(deltaBytes)
}

func (a *Account) addOverdraftBytes(deltaBytes int) {
	a.overdraftBytes += deltaBytes
	a.budget.overdraftBytes += int64(deltaBytes)
}

// recordOverdraft precedes the grant of a reservation of byteCount bytes.
func (a *Account) recordOverdraft(byteCount int) {
	if !a.isClosed {
		a.addOverdraftBytes(byteCount - int(a.budget.getCountedBytes(byteCount)))
	}
}

func (a *Account) newWaiter(priority Priority, byteCount int) waiter {
	return waiter{account: a, priority: priority, byteCount: byteCount, totalBytes: a.reservedBytes - a.residentBytes + a.transferBytes + byteCount, sequence: math.MaxUint64}
}

func (a *Account) tryReserve(priority Priority, byteCount int) bool {
	b, candidate := a.budget, a.newWaiter(priority, byteCount)
	if !a.isClosed && (!b.hasRoom(priority, byteCount) || len(b.waiters) > 0 && b.waiters[0].precedes(&candidate)) {
		return false
	}
	a.recordOverdraft(byteCount)
	a.addReservedBytes(byteCount)
	return true
}

func (a *Account) beginWait(priority Priority, byteCount int, wake chan struct{}) *waiter {
	w := new(a.newWaiter(priority, byteCount))
	w.wake = wake
	a.budget.addWaiter(w)
	return w
}

func (a *Account) cancelWait(w *waiter) {
	if w.heapIndex < 0 {
		a.addReservedBytes(-w.byteCount)
		return
	}
	a.budget.removeWaiter(w)
	a.budget.addUsedBytes(0) // The next waiter may fit.
}

func (a *Account) cancelRequest() {
	if a.request != nil {
		a.cancelWait(a.request)
		a.request = nil
	}
}

// TryReserve reserves byteCount bytes if that needs no wait.
func (a *Account) TryReserve(priority Priority, byteCount int) bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	return a.tryReserve(priority, byteCount)
}

// NoTimeout makes Reserve wait as long as its context lasts.
const NoTimeout = time.Duration(math.MaxInt64)

// Reserve waits until byteCount bytes are reserved. It fails with overloaded after timeout, or once ctx ends.
func (a *Account) Reserve(ctx context.Context, priority Priority, byteCount int, timeout time.Duration) error {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if a.tryReserve(priority, byteCount) {
		return nil
	}
	if timeout > 0 {
		w := a.beginWait(priority, byteCount, make(chan struct{}, 1))
		b.mutex.Unlock()
		select {
		case <-w.wake:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
		b.mutex.Lock()
		if w.heapIndex < 0 {
			return nil
		}
		a.cancelWait(w)
	}
	b.stats.RefusalCount++
	return apierror.New(apierror.Overloaded, "the request needs %d bytes, and this node holds %d for its clients; limit is %d", byteCount, b.stats.UsedBytes, b.getCeilingBytes(priority))
}

// ReserveRequest is Reserve for the message or body of a request. Charges can fill the budget beyond any ceiling, so
// it succeeds regardless while the requests that it has so granted hold an eighth of the budget, or for Bulk a sixteenth.
func (a *Account) ReserveRequest(ctx context.Context, priority Priority, byteCount int, timeout time.Duration) error {
	b := a.budget
	shareBytes := b.config.LimitBytes / 8
	if priority == Bulk {
		shareBytes /= 2
	}
	b.mutex.Lock()
	isGuaranteed := !a.isClosed && b.guaranteedBytes+int64(byteCount) <= shareBytes
	if isGuaranteed {
		a.addReservedBytes(byteCount)
		a.addGuaranteedBytes(byteCount)
	}
	b.mutex.Unlock()
	if isGuaranteed {
		return nil
	}
	return a.Reserve(ctx, priority, byteCount, timeout)
}

// ReserveResident reserves bytes that an idle stream keeps until Close. No eviction frees those, so it fails
// with overloaded at once if they would exceed half of the budget, or 13/16 with the followers' state. A negative byteCount returns such bytes.
func (a *Account) ReserveResident(byteCount int) error {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return a.addResidentBytes(byteCount, min(b.config.LimitBytes/2+b.followerBytes, b.config.LimitBytes/16*13))
}

// ReserveFollowerState is ReserveResident for the state that a follow keeps per shard. It fails if the resident bytes would exceed
// three quarters of the budget. That leaves room for the push subscriptions of the admitted follows, each shard of which would
// otherwise read a page per doorbell.
func (a *Account) ReserveFollowerState(byteCount int) error {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err := a.addResidentBytes(byteCount, b.config.LimitBytes/4*3)
	if err == nil && !a.isClosed {
		a.followerBytes, b.followerBytes = a.followerBytes+byteCount, b.followerBytes+int64(byteCount)
	}
	return err
}

// addResidentBytes requires Budget.mutex.
func (a *Account) addResidentBytes(byteCount int, limitBytes int64) error {
	b := a.budget
	if a.isClosed {
		return nil
	}
	if byteCount > 0 && b.residentBytes+int64(byteCount) > limitBytes {
		b.stats.RefusalCount++
		return apierror.New(apierror.Overloaded, "the stream needs %d bytes, and this node's open streams hold %d; limit is %d", byteCount, b.residentBytes, limitBytes)
	}
	a.residentBytes, b.residentBytes = a.residentBytes+byteCount, b.residentBytes+int64(byteCount)
	a.addReservedBytes(byteCount)
	return nil
}

// rangeRequestTimeout is how long a range request waits for earlier ones.
const rangeRequestTimeout = 5 * time.Second

// AdmitRangeRequest counts the decoded size of a large range request until ReleaseRangeRequest or Close. Such requests may
// take half of the budget, or 5/8 with the resident bytes: they stay in memory while they wait for the reservations of their reads,
// and must leave room for those. It reserves nothing, because the reservation of a read includes its ranges.
//
// A further request waits in its encoded form, which the account must hold. It fails with overloaded after
// rangeRequestTimeout, or at once if the waiting ones would hold a quarter of the budget. It must not overlap with Close.
func (a *Account) AdmitRangeRequest(byteCount int) error {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if a.isClosed || byteCount <= maxUntrackedMessageBytes {
		return nil
	}
	isAdmitted := b.rangeRequests.tryAddBytes(int64(byteCount))
	if encodedBytes := int64(a.reservedBytes); !isAdmitted && b.undecodedBytes+encodedBytes <= b.config.LimitBytes/4 {
		b.undecodedBytes += encodedBytes
		isAdmitted = b.waitForShare(a.ctx, &b.rangeRequests, int64(byteCount), rangeRequestTimeout)
		b.undecodedBytes -= encodedBytes
	}
	if !isAdmitted {
		b.stats.RefusalCount++
		return apierror.New(apierror.Overloaded, "the ranges need %d bytes, and this node's range requests hold %d; limit is %d",
			byteCount, b.rangeRequests.usedBytes, b.rangeRequests.getLimitBytes())
	}
	a.rangeRequestBytes += byteCount
	return nil
}

// Charge adds bytes that are already allocated, even beyond the limit. Nothing more is reserved until they fit.
func (a *Account) Charge(byteCount int) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.addReservedBytes(byteCount)
}

// Release returns bytes that were reserved or charged.
func (a *Account) Release(byteCount int) { a.Charge(-byteCount) }

func getPagePriority(isLive bool) Priority {
	if isLive {
		return livePage
	}
	return Bulk
}

// RequestPage is as in rpc.PageQuota.
func (a *Account) RequestPage(isLive bool, byteCount int, wake chan struct{}) bool {
	priority := getPagePriority(isLive)
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if w := a.request; w != nil && w.heapIndex < 0 && w.byteCount >= byteCount {
		a.request = nil
		a.addReservedBytes(byteCount - w.byteCount)
		return true
	} else if w != nil && w.heapIndex >= 0 && w.priority == priority && w.byteCount == byteCount {
		return false
	}
	a.cancelRequest()
	if a.tryReserve(priority, byteCount) {
		return true
	}
	a.request = a.beginWait(priority, byteCount, wake)
	return false
}

// GrowPage is as in rpc.PageQuota. A refusal wastes the read, so it passes the waiters, and the usual
// excess of one small change is Interactive.
func (a *Account) GrowPage(byteCount int) bool {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if !a.budget.hasRoom(GetPriority(byteCount), byteCount) {
		return false
	}
	a.recordOverdraft(byteCount)
	a.addReservedBytes(byteCount)
	return true
}

// ReleaseRangeRequest reverses AdmitRangeRequest once the read has its reservation.
func (a *Account) ReleaseRangeRequest() {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.budget.rangeRequests.addBytes(-int64(a.rangeRequestBytes))
	a.rangeRequestBytes = 0
}
