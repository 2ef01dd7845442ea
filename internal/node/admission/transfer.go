package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// MessageOverheadBytes estimates what a queued request or response takes beside its encoding.
const MessageOverheadBytes = 512

// transferState describes the reads and writes of an Account that wait for its client.
type transferState struct {
	transferCount, transferBytes int
	// progressAt is when a transfer last ended, or began while none was pending.
	progressAt time.Time
	// interrupt, if set, ends the transfer without closing the connection.
	interrupt func()
	// isDisconnected is true once the connection is known to be closed. Its transfers may never end, so
	// they are no longer counted.
	isDisconnected bool
}

// BeginTransfer records that the account waits for its client, and holds byteCount further bytes, until the
// matching EndTransfer.
func (a *Account) BeginTransfer(byteCount int) {
	b, now := a.budget, time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if a.isDisconnected {
		return
	}
	a.transferBytes += byteCount
	a.transferCount++
	b.stats.UsedBytes += int64(byteCount)
	if a.transferCount == 1 {
		a.progressAt, b.transferring[a] = now, struct{}{}
		b.scheduleCheck()
	}
}

// EndTransfer takes the byteCount of its BeginTransfer.
func (a *Account) EndTransfer(byteCount int) {
	b, now := a.budget, time.Now()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if a.isDisconnected {
		return
	}
	a.transferBytes, a.progressAt = a.transferBytes-byteCount, now
	a.transferCount--
	if a.transferCount == 0 {
		delete(b.transferring, a)
	}
	b.addUsedBytes(int64(-byteCount))
}

// RunUpload calls read as a transfer, and reports whether it was evicted. An eviction calls interrupt, which
// must make read return and must not block, instead of closing the connection, so that the client gets a refusal.
func (a *Account) RunUpload(read, interrupt func()) (isEvicted bool) {
	setInterrupt := func(interrupt func()) {
		a.budget.mutex.Lock()
		defer a.budget.mutex.Unlock()
		a.interrupt = interrupt
	}
	setInterrupt(func() { isEvicted = true; interrupt() })
	a.BeginTransfer(0)
	read()
	a.EndTransfer(0)
	setInterrupt(nil)
	return isEvicted
}

// TrackMessage returns a gRPC message to send instead of message. It is a transfer until gRPC has
// written or discarded it. onSent, which may be nil, then runs and must not block.
func (a *Account) TrackMessage(message any, onSent func()) rpc.TrackedMessage {
	return &trackedMessage{account: a, message: message, onSent: onSent}
}

type trackedMessage struct {
	account   *Account
	message   any
	onSent    func()
	heldBytes int
	hasEnded  atomic.Bool
}

func (m *trackedMessage) GetContext() context.Context { return m.account.ctx }

func (m *trackedMessage) GetMessage() any { return m.message }

func (m *trackedMessage) HandleEncoding(byteCount int) {
	m.message, m.heldBytes = nil, byteCount+MessageOverheadBytes
	m.account.BeginTransfer(m.heldBytes)
}

func (m *trackedMessage) HandleCancellation() { m.endTransfer() }

func (m *trackedMessage) endTransfer() {
	if m.heldBytes > 0 && !m.hasEnded.Swap(true) {
		m.account.EndTransfer(m.heldBytes)
	}
}

func (m *trackedMessage) HandleRelease() {
	m.endTransfer()
	if m.onSent != nil {
		m.onSent()
	}
}
