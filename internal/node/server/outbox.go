package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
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
	// slotMarginDivisor divides the batch window into the time by which a client's writes should precede a
	// round, and for which a write's result waits for those of the stream's other writes.
	slotMarginDivisor = 4
)

var (
	writesField  = rpc.GetFieldNumber(&rootdiffv1.Responses{}, "writes")
	pagesField   = rpc.GetFieldNumber(&rootdiffv1.Responses{}, "pages")
	changesField = rpc.GetFieldNumber(&rootdiffv1.PageReadResult{}, "changes")
)

// outbox batches the responses of one stream. Adding a response never blocks, so apply workers can
// do it. Responses that are ready when a request message has been dispatched are sent by the
// receiving goroutine, which saves a wake-up and stops it from reading while the client does not;
// later ones are sent by runSender.
//
// A message costs the node and the client as much as twenty writes in it. So while the node proposes in
// rounds, it tells the client when to send one message per round, and answers that with one message.
type outbox struct {
	stream  grpc.ServerStream
	account *admission.Account
	// prepareRelease returns a function that must not block. It runs once gRPC has written the message,
	// which may be long after SendMsg has returned.
	prepareRelease func(*rootdiffv1.Responses) func()
	wake           chan struct{}
	drained        chan struct{}

	// queuedBytes is the size of the messages that have not been passed to gRPC.
	queuedBytes atomic.Int64

	sendMutex sync.Mutex // Serializes SendMsg. Taken before mutex.

	mutex           sync.Mutex // Guards the fields below.
	messages        []queuedMessage
	unansweredCount int
	isDispatching   bool
	isDraining      bool
	// isWoken is true from a signal on wake until the messages are taken.
	isWoken bool
	// timer ends the wait of a write's result, or else the heartbeat interval. It runs while a request is unanswered.
	timer          *time.Timer
	isTimerRunning bool
	slot           sendSlot
	// writeResult is scratch space for encoding.
	writeResult rootdiffv1.ShardWriteResult
}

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
	// writes is the encoded field of that name, and responses has the others.
	writes    []byte
	responses *rootdiffv1.Responses
	byteCount int
}

func newOutbox(stream grpc.ServerStream, account *admission.Account, prepareRelease func(*rootdiffv1.Responses) func()) *outbox {
	o := &outbox{stream: stream, account: account, prepareRelease: prepareRelease, wake: make(chan struct{}, 1), drained: make(chan struct{}), timer: time.NewTimer(heartbeatInterval)}
	o.timer.Stop()
	return o
}

func (o *outbox) getQueuedBytes() int { return int(o.queuedBytes.Load()) }

// beginRequests expects count more responses and returns how many are now unanswered.
func (o *outbox) beginRequests(count int, slot sendSlot) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unansweredCount += count
	o.isDispatching, o.slot = true, slot
	return o.unansweredCount
}

// endRequests sends the responses that are ready.
func (o *outbox) endRequests() error {
	o.mutex.Lock()
	o.isDispatching = false
	isReady := len(o.messages) > 0
	if !isReady && !o.isTimerRunning {
		o.restartHeartbeat()
	}
	o.mutex.Unlock()
	if !isReady {
		return nil
	}
	return o.sendMessages(false)
}

// restartHeartbeat requires the mutex.
func (o *outbox) restartHeartbeat() {
	if o.unansweredCount > 0 {
		o.timer.Reset(heartbeatInterval)
	} else if o.isTimerRunning {
		o.timer.Stop()
	}
	o.isTimerRunning = o.unansweredCount > 0
}

// countResponse answers one request, and returns the message for its payloadBytes. It requires the mutex.
func (o *outbox) countResponse(payloadBytes int) *queuedMessage {
	if len(o.messages) == 0 || o.messages[len(o.messages)-1].byteCount >= maxResponseMessageBytes {
		o.messages = append(o.messages, queuedMessage{responses: &rootdiffv1.Responses{}})
	}
	last, byteCount := &o.messages[len(o.messages)-1], responseOverheadBytes+payloadBytes
	last.byteCount += byteCount
	o.unansweredCount--
	return last
}

// scheduleSend follows a response, which isFirst in the queue. It requires the mutex.
func (o *outbox) scheduleSend(isFirst, isUrgent bool) {
	switch {
	case o.slot.window == 0 || o.unansweredCount == 0 || isUrgent:
		if !o.isWoken && !o.isDispatching {
			o.isWoken = true
			wait.Notify(o.wake)
		}
	case isFirst:
		o.timer.Reset(o.slot.window / slotMarginDivisor)
		o.isTimerRunning = true
	}
}

// addResponse answers one request: add puts a response with payloadBytes into a message.
func (o *outbox) addResponse(payloadBytes int, add func(*rootdiffv1.Responses)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	isFirst := len(o.messages) == 0
	add(o.countResponse(payloadBytes).responses)
	o.queuedBytes.Add(int64(responseOverheadBytes + payloadBytes))
	o.scheduleSend(isFirst, false)
}

// addWriteResult answers the write with id.
func (o *outbox) addWriteResult(id uint64, result *shard.Result, refusal *apierror.Error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	encoded, isFirst, payloadBytes := &o.writeResult, len(o.messages) == 0, len(result.Outcomes)+len(result.OwnPositions)
	encoded.Id, encoded.Epoch, encoded.Generation, encoded.Error = id, result.Position.Epoch, result.Position.Generation, nil
	encoded.Outcomes, encoded.OwnPositions = result.Outcomes, result.OwnPositions
	if refusal != nil {
		encoded.Error = apierror.ToProto(refusal)
	}
	message := o.countResponse(payloadBytes)
	if message.writes == nil {
		message.writes = make([]byte, 0, 24*min(o.unansweredCount+2, 1024))
	}
	message.writes = rpc.AppendField(message.writes, writesField, encoded)
	o.queuedBytes.Add(int64(responseOverheadBytes + payloadBytes))
	o.scheduleSend(isFirst, refusal != nil)
}

// sendMessages sends what is queued, or else an empty message if isHeartbeatDue and a request is unanswered.
func (o *outbox) sendMessages(isHeartbeatDue bool) error {
	o.sendMutex.Lock()
	defer o.sendMutex.Unlock()
	o.mutex.Lock()
	messages, slot := o.messages, o.slot
	o.messages, o.isWoken = nil, false
	if len(messages) == 0 && isHeartbeatDue && o.unansweredCount > 0 {
		messages = append(messages, queuedMessage{responses: &rootdiffv1.Responses{}})
	}
	if len(messages) > 0 || isHeartbeatDue {
		o.restartHeartbeat()
	}
	o.mutex.Unlock()
	for _, message := range messages {
		o.queuedBytes.Add(int64(-message.byteCount))
		if message.writes != nil && slot.clientTimeUs != 0 {
			message.responses.SendSlotUs, message.responses.BatchWindowUs = slot.clientTimeUs, uint32(slot.window.Microseconds())
		}
		tracked := o.account.TrackMessage(encodeResponses(message.writes, message.responses), o.prepareRelease(message.responses))
		if err := o.stream.SendMsg(tracked); err != nil {
			return err
		}
	}
	return nil
}

func isLargePage(page *rootdiffv1.PageReadResult) bool {
	return len(page.Changes) >= minSharedChangesBytes
}

// encodeResponses returns what to send for the encoded writes and message. The result refers to the changes
// of large pages, which many streams share. Those pages come last.
func encodeResponses(writes []byte, message *rootdiffv1.Responses) any {
	pages := message.Pages
	if !slices.ContainsFunc(pages, isLargePage) {
		if writes == nil {
			return message
		}
		return rpc.Raw(rpc.AppendMessage(writes, message))
	}
	message.Pages = slices.DeleteFunc(slices.Clone(pages), isLargePage)
	head := rpc.AppendMessage(writes, message)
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
		isDrained := o.isDraining && o.unansweredCount == 0 && len(o.messages) == 0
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
