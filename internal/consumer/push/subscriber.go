package push

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxSendDelay is how long a message may wait for its consumer. With a short retention period, that would then refuse it.
	maxSendDelay = 1500 * time.Millisecond
	// maxQueuedBytes bounds a message before its last push.
	maxQueuedBytes = 8 << 20
	// Up to smallQueueBytes, a queue grows whatever the budget holds: the pages that would replace its pushes cost more.
	smallQueueBytes = admission.StreamOverheadBytes / 2
	// maxPushHeaderBytes bounds a packed push without changes.
	maxPushHeaderBytes = 128
	// largePushBytes is the mean size from which copying a message costs about as much as its system calls.
	largePushBytes = 2 << 10
	// A queue keeps its memory while that is at most minSpareBytes, or maxSpareFactor times the size of its last message.
	minSpareBytes, maxSpareFactor = 2 << 10, 8
)

var (
	errSlowSubscriber = apierror.New(apierror.SlowSubscriber, "pushes were not sent within %s; read pages instead", maxSendDelay)
	pushesField       = rpc.GetFieldNumber(&rootdiffv1.Pushes{}, "pushes")
)

// subscriber is one PushChanges stream.
type subscriber struct {
	service    *Service
	sender     *rpc.Sender
	disconnect context.CancelCauseFunc
	// account is charged the subscriptions and the capacity of the queue.
	account            *admission.Account
	openedAt           time.Time
	minCompressedBytes int

	// index, which Service.mutex guards, is its position in Service.subscribers.
	index int

	// requestMutex guards the subscriptions, which are nil once the stream has ended.
	requestMutex  sync.Mutex
	subscriptions map[uint64]*subscription
	// reservedBytes is the highest subscriptionBytes so far.
	subscriptionBytes, reservedBytes int
	// subscriptionCount may be read without the requestMutex.
	subscriptionCount atomic.Int32
	// progressDueAt is at or before that of each subscription, as time since openedAt. It is 0 without subscriptions.
	progressDueAt atomic.Int64

	mutex sync.Mutex // Guards the remaining fields, and is held during a send.
	// queue has the packed pushes of the next message. confirmedAt is the oldest confirmation of their roots, or zero.
	queue []byte
	// changeBytes is the size of their changes before compression.
	pushCount, changeBytes int
	confirmedAt            time.Time
	// isDue is true from scheduleMessage until the message is sent. blockedAt is when it first could not be, or zero.
	isDue             bool
	blockedAt, sentAt time.Time
	// hasEnded stops the heartbeats, which would vouch for discarded pushes.
	hasEnded bool
	header   [64]byte
}

// scheduleMessage requires the mutex.
func (s *subscriber) scheduleMessage() {
	if !s.isDue {
		s.isDue = true
		s.service.addDueSubscriber(s)
	}
}

// scheduleHeartbeat schedules a message unless one was sent after cutoff. It ends a stream whose message has waited too long.
func (s *subscriber) scheduleHeartbeat(now, cutoff time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.blockedAt.IsZero() && now.Sub(s.blockedAt) > maxSendDelay {
		s.disconnect(errSlowSubscriber)
	} else if !s.sentAt.After(cutoff) {
		s.scheduleMessage()
	}
}

// hasSmallQueue reports whether the queue with addedBytes has at most smallQueueBytes for each subscription. A gateway's stream has thousands.
func (s *subscriber) hasSmallQueue(addedBytes int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue)+addedBytes <= smallQueueBytes*int(s.subscriptionCount.Load())
}

// queuePush appends push with changes, which may be nil. It returns false if the queue is full, or large and without memory.
func (s *subscriber) queuePush(push *wire.Push, changes *selectedChanges, confirmedAt time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if max(len(s.queue), s.changeBytes) > maxQueuedBytes {
		return false
	}
	changeBytes, fingerprintBytes := changes.measureBytes()
	addedBytes := maxPushHeaderBytes + changeBytes + fingerprintBytes
	// The memberBytes of its shard bound the pushes without changes.
	if isRefusable := changeBytes > 0 && len(s.queue)+changeBytes > smallQueueBytes; !s.growQueue(addedBytes, isRefusable) {
		return false
	}
	if s.confirmedAt.IsZero() || confirmedAt.Before(s.confirmedAt) {
		s.confirmedAt = confirmedAt
	}
	reservedBytes := cap(s.queue)
	s.queue = changes.appendPush(s.queue, push, s.minCompressedBytes)
	s.service.memory.charge(s.account, cap(s.queue)-reservedBytes) // Compression can enlarge the changes.
	s.changeBytes += changeBytes
	s.pushCount++
	s.scheduleMessage()
	s.service.counters.pushCount.Add(1)
	return true
}

func (s *subscriber) queueEnd(address wire.PushAddress, kind wire.PushKind) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.service.counters.endedCount.Add(1)
	if len(s.queue) > maxQueuedBytes+2*wire.MaxPushBytes {
		s.disconnect(errSlowSubscriber)
		return
	}
	s.growQueue(maxPushHeaderBytes, false)
	s.queue = wire.AppendPushHeader(s.queue, &wire.Push{PushAddress: address, Kind: kind}, 0)
	s.scheduleMessage()
}

// growQueue reports whether the queue has room for addedBytes. It fails only if isRefusable and the budget lacks the memory. It
// requires the mutex, as does releaseQueue.
func (s *subscriber) growQueue(addedBytes int, isRefusable bool) bool {
	if len(s.queue)+addedBytes <= cap(s.queue) {
		return true
	}
	capacity := max(len(s.queue)+addedBytes, 2*cap(s.queue))
	reservedBytes := 0
	if isRefusable {
		if reservedBytes = capacity - cap(s.queue); !s.service.memory.tryReserve(s.account, admission.GetPriority(capacity), reservedBytes) {
			return false
		}
	}
	grown := append(recycle.TakeBuffer(capacity), s.queue...)
	s.service.memory.charge(s.account, cap(grown)-cap(s.queue)-reservedBytes)
	recycle.RecycleBuffer(s.queue)
	s.queue = grown
	return true
}

func (s *subscriber) releaseQueue() {
	s.service.memory.charge(s.account, -cap(s.queue))
	recycle.RecycleBuffer(s.queue)
	s.queue = nil
}

// discardQueue follows the end of the stream and of its subscriptions.
func (s *subscriber) discardQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseQueue()
	s.hasEnded = true
}

// releaseUnusedQueue follows the end of the last subscription, after which no heartbeat releases the memory.
func (s *subscriber) releaseUnusedQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue) == 0 {
		s.releaseQueue()
	}
}

// sendMessage sends the message that is due. If the stream is not writable, it is called again once that has changed. It returns
// false, and does nothing, if the pushes are small and the last message was sent within smallPushInterval.
func (s *subscriber) sendMessage(smallPushInterval time.Duration) bool {
	// The status covers only the pushes that were queued before it.
	status := s.service.status.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDue || s.hasEnded {
		return true
	}
	now := time.Now()
	if s.changeBytes < s.pushCount*largePushBytes && now.Sub(s.sentAt) < smallPushInterval {
		return false
	}
	if !s.sender.IsWritable() {
		if s.blockedAt.IsZero() {
			s.blockedAt = now
		}
		return true
	}
	heartbeat := wire.PushHeartbeat{Clock: now.Sub(s.openedAt) + 1, ConfirmationAge: now.Sub(status.confirmedAt), Interval: status.heartbeatInterval,
		Retention: status.retention}
	if !s.confirmedAt.IsZero() {
		heartbeat.PushAge = now.Sub(s.confirmedAt)
		heartbeat.ConfirmationAge = max(heartbeat.ConfirmationAge, heartbeat.PushAge)
	}
	packedHeartbeat := wire.AppendPushHeartbeat(s.header[12:12], heartbeat)
	byteCount := len(packedHeartbeat) + len(s.queue)
	if err := s.sender.Send(rpc.AppendFieldHeader(s.header[:0:12], pushesField, byteCount), packedHeartbeat, s.queue); err != nil {
		s.disconnect(err)
	}
	// The sender has charged the budget for its copy of the unsent bytes.
	if cap(s.queue) > minSpareBytes && (cap(s.queue) > maxSpareFactor*len(s.queue) || s.sender.GetUnsentBytes() > 0 || s.subscriptionCount.Load() == 0) {
		s.releaseQueue()
	}
	s.queue, s.pushCount, s.confirmedAt, s.isDue, s.blockedAt, s.sentAt = s.queue[:0], 0, time.Time{}, false, time.Time{}, now
	s.changeBytes = 0
	s.service.counters.messageCount.Add(1)
	s.service.counters.sentBytes.Add(uint64(byteCount))
	return true
}
