package push

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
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
	// account is charged the subscriptions and the queue, whose capacity is queueBytes.
	account            *admission.Account
	queueBytes         atomic.Int64
	openedAt           time.Time
	minCompressedBytes int

	// index, which Service.mutex guards, is its position in Service.subscribers.
	index int

	// requestMutex guards the subscriptions, which are nil once the stream has ended.
	requestMutex  sync.Mutex
	subscriptions map[uint64]*subscription
	// reservedBytes is the highest subscriptionBytes so far.
	subscriptionBytes, reservedBytes int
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
	header            [64]byte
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

// queuePush appends push with changes, which may be nil. It returns false if the queue is full.
func (s *subscriber) queuePush(push *wire.Push, changes *selectedChanges, confirmedAt time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if max(len(s.queue), s.changeBytes) > maxQueuedBytes {
		return false
	}
	if s.confirmedAt.IsZero() || confirmedAt.Before(s.confirmedAt) {
		s.confirmedAt = confirmedAt
	}
	queue, changeBytes := changes.appendPush(s.queue, push, s.minCompressedBytes)
	s.setQueue(queue)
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
	s.setQueue(wire.AppendPushHeader(s.queue, &wire.Push{PushAddress: address, Kind: kind}, 0))
	s.scheduleMessage()
}

func (s *subscriber) setQueue(queue []byte) {
	if cap(queue) != cap(s.queue) {
		s.queueBytes.Store(int64(cap(queue)))
	}
	s.queue = queue
}

// sendMessage sends the message that is due. If the stream is not writable, it is called again once that has changed. It returns
// false, and does nothing, if the pushes are small and the last message was sent within smallPushInterval.
func (s *subscriber) sendMessage(smallPushInterval time.Duration) bool {
	// The status covers only the pushes that were queued before it.
	status := s.service.status.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isDue {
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
	if cap(s.queue) > max(minSpareBytes, maxSpareFactor*len(s.queue)) {
		s.setQueue(nil)
	}
	s.queue, s.pushCount, s.confirmedAt, s.isDue, s.blockedAt, s.sentAt = s.queue[:0], 0, time.Time{}, false, time.Time{}, now
	s.changeBytes = 0
	s.service.counters.messageCount.Add(1)
	s.service.counters.sentBytes.Add(uint64(byteCount))
	return true
}
