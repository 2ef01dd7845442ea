package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
)

const (
	// heartbeatInterval is the longest silence of a stream that has unanswered requests.
	heartbeatInterval = 150 * time.Millisecond
	// maxResponseMessageBytes is exceeded by at most one response.
	maxResponseMessageBytes = 1 << 20
	responseOverheadBytes   = 128
	// minSharedChangesBytes is the size from which a page's changes are sent without being copied.
	minSharedChangesBytes = 8 << 10
	// slotMarginDivisor divides the batch window into the time by which a client's writes should precede a round.
	slotMarginDivisor = 4
	// resultDelayDivisor divides the batch window into the time for which a result waits for the others of its round.
	resultDelayDivisor = 2
	typicalAnswerBytes = 16
	// maxSpareBytes bounds the buffer that a stream keeps for the answers of writes.
	maxSpareBytes = 16 << 10
	// maxPooledBytes bounds the responses that a sendPool sends at once. They fit in one message.
	maxPooledBytes = 32 << 10
)

var (
	pagesField   = rpc.GetFieldNumber(&rootdiffv1.Responses{}, "pages")
	changesField = rpc.GetFieldNumber(&rootdiffv1.PageReadResult{}, "changes")
)

// outbox batches the responses of one stream. Adding a response never blocks, so apply workers can
// do it. The dispatcher of a request message sends the responses that are ready at its end, and runSender or a sendPool the later ones.
//
// A message costs the node and the client as much as twenty writes in it. So while the node proposes in
// rounds, it tells the client when to send one message per round, and answers that with one message.
type outbox struct {
	stream  grpc.ServerStream
	account *admission.Account
	// charge counts the responses of reads and the refusals of writes while they are queued, except for values and pages.
	charge *admission.RequestCharge
	// prepareRelease returns a function that must not block. It runs once gRPC has written the message,
	// which may be long after SendMsg has returned.
	prepareRelease func(*rootdiffv1.Responses) func()
	wake           chan struct{}
	drained        chan struct{}
	// pool and sender are nil unless the stream's messages travel in frames.
	pool   *sendPool
	sender *rpc.Sender

	sendMutex sync.Mutex // Serializes SendMsg. Taken before mutex.
	// spareWrites is the buffer of the write results that were sent last. sendMutex guards it.
	spareWrites []byte

	outboxQueue
	// outboxQueue.mutex guards the fields below.
	messages   []queuedMessage
	isDraining bool
	// chargedBytes is the part of charge that belongs to messages and writes.
	chargedBytes int
	// timer ends the wait of a write's result, or else the heartbeat interval. It runs while a request is unanswered.
	timer          *time.Timer
	isTimerRunning bool
	// laterRoundEnds continues roundEnd, for the later request messages.
	laterRoundEnds []uint64
}

// outboxQueue is the part of an outbox that every result changes.
type outboxQueue struct {
	// queuedBytes is the size of the responses that have not been passed to the stream.
	queuedBytes atomic.Int64

	mutex sync.Mutex // Guards the fields below.
	// writes holds the packed answers that are not in messages yet.
	writes                      []byte
	requestCount, responseCount uint64
	// roundEnd is requestCount as of the oldest request message that has unanswered requests, if responses came in order.
	roundEnd      uint64
	slot          sendSlot
	isDispatching bool
	// isWoken is true from a signal on wake until the messages are taken.
	isWoken bool
	// isEmpty is true until the first response after the messages were taken.
	isEmpty bool
}

func (q *outboxQueue) countUnanswered() int { return int(q.requestCount - q.responseCount) }

// sendSlot is zero unless the node proposes in rounds.
type sendSlot struct {
	// clientTimeUs is 0 for a client that does not pace its messages.
	clientTimeUs uint64
	window       time.Duration
}

// newSendSlot places the slot of a client whose message of sentAtUs waits for untilRound. The message's
// own delay is thereby allowed for, and no clocks are compared.
func newSendSlot(sentAtUs uint64, untilRound, window time.Duration) sendSlot {
	if sentAtUs == 0 || window == 0 {
		return sendSlot{window: window}
	}
	return sendSlot{sentAtUs + uint64((untilRound + window - window/slotMarginDivisor).Microseconds()), window}
}

type queuedMessage struct {
	responses *rootdiffv1.Responses
	byteCount int
	// chargedBytes is released from outbox.charge with this message.
	chargedBytes int
}

func newOutbox(stream grpc.ServerStream, account *admission.Account, prepareRelease func(*rootdiffv1.Responses) func()) *outbox {
	o := &outbox{stream: stream, account: account, charge: account.OpenRequestCharge(), prepareRelease: prepareRelease, wake: make(chan struct{}, 1), drained: make(chan struct{}), timer: time.NewTimer(heartbeatInterval)}
	o.timer.Stop()
	o.isEmpty = true
	return o
}

func (o *outbox) getQueuedBytes() int { return int(o.queuedBytes.Load()) }

// beginRequests expects count more responses and returns how many are now unanswered.
func (o *outbox) beginRequests(count int, slot sendSlot) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.requestCount += uint64(count); o.roundEnd <= o.responseCount {
		o.roundEnd = o.requestCount
	} else if count > 0 {
		o.laterRoundEnds = append(o.laterRoundEnds, o.requestCount)
	}
	o.isDispatching, o.slot = true, slot
	return o.countUnanswered()
}

// endRequests reports whether responses are ready, for which runSender was not woken.
func (o *outbox) endRequests() (isReady bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isDispatching = false
	if !o.isWoken && !o.isTimerRunning {
		o.restartHeartbeat()
	}
	return o.isWoken
}

// restartHeartbeat requires the mutex.
func (o *outbox) restartHeartbeat() {
	if o.countUnanswered() > 0 {
		o.timer.Reset(heartbeatInterval)
	} else if o.isTimerRunning {
		o.timer.Stop()
	}
	o.isTimerRunning = o.countUnanswered() > 0
}

// getOpenMessage returns the message that takes the next response. It requires the mutex.
func (o *outbox) getOpenMessage() *queuedMessage {
	if len(o.messages) == 0 || o.messages[len(o.messages)-1].byteCount >= maxResponseMessageBytes {
		o.messages = append(o.messages, queuedMessage{responses: &rootdiffv1.Responses{}})
	}
	return &o.messages[len(o.messages)-1]
}

// packWrites moves the answers of writes into a message. It requires the mutex.
func (o *outbox) packWrites(nextBuffer []byte) {
	if last := len(o.messages) - 1; last >= 0 && o.messages[last].responses.Writes != nil {
		o.messages = append(o.messages, queuedMessage{responses: &rootdiffv1.Responses{}})
	}
	message := o.getOpenMessage()
	message.responses.Writes, message.byteCount, o.writes = o.writes, message.byteCount+len(o.writes), nextBuffer
}

// countResponse follows a response of byteCount bytes, and arranges to send it. It requires the mutex.
func (o *outbox) countResponse(byteCount int, isUrgent bool) {
	o.queuedBytes.Add(int64(byteCount))
	o.responseCount++
	isFirst, isRoundEnd := o.isEmpty, o.responseCount == o.roundEnd
	o.isEmpty = false
	if isRoundEnd && len(o.laterRoundEnds) > 0 {
		o.roundEnd, o.laterRoundEnds = o.laterRoundEnds[0], o.laterRoundEnds[1:]
	}
	switch {
	case o.isWoken:
	case o.slot.window == 0 || isRoundEnd || isUrgent:
		o.isWoken = true
		o.scheduleSend()
	case isFirst:
		o.timer.Reset(o.slot.window / resultDelayDivisor)
		o.isTimerRunning = true
	}
}

// scheduleSend requires the mutex.
func (o *outbox) scheduleSend() {
	switch {
	case o.isDispatching:
	case o.pool != nil && o.slot.clientTimeUs != 0 && !o.isDraining:
		o.pool.addOutbox(o)
	default:
		wait.Notify(o.wake)
	}
}

// addResponse answers one request: add puts a response with payloadBytes or refusal into a message.
func (o *outbox) addResponse(payloadBytes int, refusal *rootdiffv1.Error, add func(*rootdiffv1.Responses)) {
	byteCount := responseOverheadBytes + len(refusal.GetMessage())
	o.mutex.Lock()
	defer o.mutex.Unlock()
	message := o.getOpenMessage()
	add(message.responses)
	message.byteCount += byteCount + payloadBytes
	o.chargeBytes(byteCount + responseOverheadBytes) // The decoded form is the larger one.
	o.countResponse(byteCount+payloadBytes, false)
}

// chargeBytes requires the mutex.
func (o *outbox) chargeBytes(byteCount int) {
	o.chargedBytes += byteCount
	o.charge.AddBytes(byteCount)
}

// Prefetch implements shard.ResultReceiver.
func (o *outbox) Prefetch() {
	prefetch.Write(&o.outboxQueue)
	prefetch.Append(&o.writes, typicalAnswerBytes)
}

// AddResult implements shard.ResultReceiver.
func (o *outbox) AddResult(id uint64, result shard.Result, refusal *apierror.Error) {
	answer := wire.WriteAnswer{ID: id, CommandResult: result}
	if refusal != nil {
		answer.Error = apierror.ToProto(refusal)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	startOffset := len(o.writes)
	o.writes = wire.AppendWriteAnswer(o.writes, &answer)
	if refusal != nil {
		o.chargeBytes(len(o.writes) - startOffset)
	}
	o.countResponse(len(o.writes)-startOffset, refusal != nil)
	if len(o.writes) >= maxResponseMessageBytes {
		o.packWrites(nil)
	}
}

// sendMessages sends what is queued, or else an empty message if isHeartbeatDue and a request is unanswered.
func (o *outbox) sendMessages(isHeartbeatDue bool) error {
	o.sendMutex.Lock()
	defer o.sendMutex.Unlock()
	return o.sendMessagesLocked(isHeartbeatDue)
}

// sendUnlessBacklogged leaves what is queued to runSender if that is sending, or if it takes more than one message.
func (o *outbox) sendUnlessBacklogged() error {
	if o.getQueuedBytes() >= maxResponseMessageBytes || !o.sendMutex.TryLock() {
		wait.Notify(o.wake)
		return nil
	}
	defer o.sendMutex.Unlock()
	return o.sendMessagesLocked(false)
}

// sendMessagesLocked requires sendMutex.
func (o *outbox) sendMessagesLocked(isHeartbeatDue bool) error {
	o.mutex.Lock()
	messages := o.takeMessages(isHeartbeatDue)
	o.mutex.Unlock()
	for _, message := range messages {
		o.releaseMessage(message)
		tracked := o.account.TrackMessage(encodeResponses(message.responses), o.prepareRelease(message.responses))
		if err := o.stream.SendMsg(tracked); err != nil {
			return err
		}
	}
	return nil
}

// releaseMessage precedes passing message to the stream.
func (o *outbox) releaseMessage(message queuedMessage) {
	o.queuedBytes.Add(int64(-message.byteCount))
	if message.chargedBytes > 0 {
		o.charge.AddBytes(-message.chargedBytes)
	}
}

// sendWithoutBlocking leaves what is queued to runSender unless it is small and the client has taken all earlier messages.
func (o *outbox) sendWithoutBlocking() {
	if !o.sendMutex.TryLock() {
		wait.Notify(o.wake)
		return
	}
	defer o.sendMutex.Unlock()
	var messages []queuedMessage
	o.mutex.Lock()
	// The context ends when the stream's token is revoked.
	if o.getQueuedBytes() <= maxPooledBytes && o.sender.GetUnsentBytes() == 0 && !o.isDraining && o.stream.Context().Err() == nil {
		messages = o.takeMessages(false)
	} else {
		wait.Notify(o.wake)
	}
	o.mutex.Unlock()
	buffer := encodingBufferPool.Get().(*[]byte)
	defer encodingBufferPool.Put(buffer)
	for _, message := range messages {
		o.releaseMessage(message)
		*buffer = rpc.AppendMessage((*buffer)[:0], message.responses)
		release := o.prepareRelease(message.responses)
		_ = o.sender.Send(*buffer) // It fails only once the stream has ended.
		release()
	}
}

var encodingBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// takeMessages requires both mutexes.
func (o *outbox) takeMessages(isHeartbeatDue bool) []queuedMessage {
	if len(o.writes) > 0 {
		sentWrites := o.writes
		o.packWrites(o.spareWrites[:0])
		if o.spareWrites = sentWrites; cap(sentWrites) > maxSpareBytes {
			o.spareWrites = nil
		}
	}
	messages := o.messages
	o.messages, o.isWoken, o.isEmpty = nil, false, true
	if len(messages) > 0 {
		messages[len(messages)-1].chargedBytes, o.chargedBytes = o.chargedBytes, 0
	}
	if len(messages) == 0 && isHeartbeatDue && o.countUnanswered() > 0 {
		messages = append(messages, queuedMessage{responses: &rootdiffv1.Responses{}})
	}
	if len(messages) > 0 || isHeartbeatDue {
		o.restartHeartbeat()
	}
	for _, message := range messages {
		if message.responses.Writes != nil && o.slot.clientTimeUs != 0 {
			message.responses.SendSlotUs, message.responses.BatchWindowUs = o.slot.clientTimeUs, uint32(o.slot.window.Microseconds())
		}
	}
	return messages
}

func isLargePage(page *rootdiffv1.PageReadResult) bool {
	return len(page.Changes) >= minSharedChangesBytes
}

// encodeResponses returns what to send for message. The result refers to the changes
// of large pages, which many streams share. Those pages come last.
func encodeResponses(message *rootdiffv1.Responses) any {
	pages := message.Pages
	if !slices.ContainsFunc(pages, isLargePage) {
		if message.Writes == nil {
			return message
		}
		return rpc.Raw(rpc.AppendMessage(nil, message))
	}
	message.Pages = slices.DeleteFunc(slices.Clone(pages), isLargePage)
	head := rpc.AppendMessage(nil, message)
	message.Pages = pages
	var parts rpc.RawParts
	for _, page := range pages {
		if !isLargePage(page) {
			continue
		}
		changes := page.Changes
		page.Changes = nil
		fields := rpc.AppendMessage(nil, page)
		page.Changes = changes
		fields = rpc.AppendFieldHeader(fields, changesField, len(changes))
		head = rpc.AppendFieldHeader(head, pagesField, len(fields)+len(changes))
		parts, head = append(parts, append(head, fields...), changes), nil
	}
	return parts
}

// runSender sends responses and heartbeats until the stream ends or is drained.
func (o *outbox) runSender() {
	defer close(o.drained)
	defer o.timer.Stop()
	for {
		isHeartbeatDue := false
		select {
		case <-o.wake:
		case <-o.timer.C:
			isHeartbeatDue = true
		case <-o.stream.Context().Done():
			return
		}
		err := o.sendMessages(isHeartbeatDue)
		o.mutex.Lock()
		isDrained := o.isDraining && o.countUnanswered() == 0 && o.isEmpty
		o.mutex.Unlock()
		if err != nil || isDrained {
			return
		}
	}
}

// drain waits until every request is answered or the stream has ended.
func (o *outbox) drain() error {
	o.mutex.Lock()
	o.isDraining = true
	o.mutex.Unlock()
	wait.Notify(o.wake)
	<-o.drained
	return o.stream.Context().Err()
}
