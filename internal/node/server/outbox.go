package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/catchup"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

const (
	// heartbeatInterval is the longest silence of a stream that has unanswered requests.
	heartbeatInterval = 150 * time.Millisecond
	// maxResponseMessageBytes is exceeded by at most one response.
	maxResponseMessageBytes = 1 << 20
	responseOverheadBytes   = 128
	// minSharedChangesBytes is the size from which a page's changes are sent without being copied.
	minSharedChangesBytes = 8 << 10
)

var (
	pagesField   = rpc.GetFieldNumber(&rootdiffv1.Responses{}, "pages")
	changesField = rpc.GetFieldNumber(&rootdiffv1.PageReadResult{}, "changes")
)

// outbox batches the responses of one stream. Adding a response never blocks, so apply workers can
// do it. Responses that are ready when a request message has been dispatched are sent by the
// receiving goroutine, which saves a wake-up and stops it from reading while the client does not;
// later ones are sent by runSender.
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
	isHeartbeating  bool
	isDraining      bool
}

type queuedMessage struct {
	responses *rootdiffv1.Responses
	byteCount int
}

func newOutbox(stream grpc.ServerStream, account *admission.Account, prepareRelease func(*rootdiffv1.Responses) func()) *outbox {
	return &outbox{stream: stream, account: account, prepareRelease: prepareRelease, wake: make(chan struct{}, 1), drained: make(chan struct{})}
}

func (o *outbox) getQueuedBytes() int { return int(o.queuedBytes.Load()) }

// beginRequests expects count more responses and returns how many are now unanswered.
func (o *outbox) beginRequests(count int) int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unansweredCount += count
	o.isDispatching = true
	return o.unansweredCount
}

// endRequests sends the responses that are ready.
func (o *outbox) endRequests() error {
	o.mutex.Lock()
	o.isDispatching = false
	isReady, needsHeartbeat := len(o.messages) > 0, o.unansweredCount > 0 && !o.isHeartbeating
	o.mutex.Unlock()
	if needsHeartbeat {
		wait.Notify(o.wake)
	}
	if !isReady {
		return nil
	}
	_, err := o.sendMessages(false)
	return err
}

// addResponse answers one request: add puts a response with payloadBytes into a message.
func (o *outbox) addResponse(payloadBytes int, add func(*rootdiffv1.Responses)) {
	o.mutex.Lock()
	needsWake := len(o.messages) == 0 && !o.isDispatching
	if len(o.messages) == 0 || o.messages[len(o.messages)-1].byteCount >= maxResponseMessageBytes {
		o.messages = append(o.messages, queuedMessage{responses: &rootdiffv1.Responses{}})
	}
	last, byteCount := &o.messages[len(o.messages)-1], responseOverheadBytes+payloadBytes
	add(last.responses)
	last.byteCount += byteCount
	o.queuedBytes.Add(int64(byteCount))
	o.unansweredCount--
	o.mutex.Unlock()
	if needsWake {
		wait.Notify(o.wake)
	}
}

// sendMessages sends what is queued, or else an empty message if isHeartbeatDue.
func (o *outbox) sendMessages(isHeartbeatDue bool) (hasSent bool, err error) {
	o.sendMutex.Lock()
	defer o.sendMutex.Unlock()
	o.mutex.Lock()
	messages := o.messages
	o.messages = nil
	o.mutex.Unlock()
	if len(messages) == 0 && isHeartbeatDue {
		messages = append(messages, queuedMessage{responses: &rootdiffv1.Responses{}})
	}
	for _, message := range messages {
		o.queuedBytes.Add(int64(-message.byteCount))
		tracked := o.account.TrackMessage(encodeResponses(message.responses), o.prepareRelease(message.responses))
		if err := o.stream.SendMsg(tracked); err != nil {
			return false, err
		}
	}
	return len(messages) > 0, nil
}

func isLargePage(page *rootdiffv1.PageReadResult) bool {
	return len(page.Changes) >= minSharedChangesBytes && !catchup.IsBorrowed(page)
}

// encodeResponses returns message, or an encoding of it that refers to the changes of its large
// pages, which many streams share. Those pages come last.
func encodeResponses(message *rootdiffv1.Responses) any {
	pages := message.Pages
	if !slices.ContainsFunc(pages, isLargePage) {
		return message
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
	heartbeat := time.NewTimer(heartbeatInterval)
	heartbeat.Stop()
	defer heartbeat.Stop()
	for {
		isHeartbeatDue := false
		select {
		case <-o.wake:
		case <-heartbeat.C:
			isHeartbeatDue = true
		case <-o.stream.Context().Done():
			return
		}
		hasSent, err := o.sendMessages(isHeartbeatDue)
		o.mutex.Lock()
		wasHeartbeating, isHeartbeating := o.isHeartbeating, o.unansweredCount > 0
		o.isHeartbeating = isHeartbeating
		isDrained := o.isDraining && !isHeartbeating && len(o.messages) == 0
		o.mutex.Unlock()
		switch {
		case err != nil || isDrained:
			return
		case !isHeartbeating:
			heartbeat.Stop()
		case hasSent || !wasHeartbeating:
			heartbeat.Reset(heartbeatInterval)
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
