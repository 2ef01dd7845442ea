package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// messageBytes is the size at which a message is sent without waiting for more requests.
	messageBytes = 1 << 20
	// maxSentReadCount is a quarter of the unanswered requests at which a node ends a stream.
	maxSentReadCount = 1 << 14
	// exchangeSilenceTicks is 600 to 700 ms; a node sends a message at least every 200 ms.
	exchangeSilenceTicks = 7
)

// The field numbers of rootdiffv1.Requests.
var (
	writesField       = rpc.GetFieldNumber(&rootdiffv1.Requests{}, "writes")
	sentAtField       = rpc.GetFieldNumber(&rootdiffv1.Requests{}, "sent_at_us")
	readsField        = rpc.GetFieldNumber(&rootdiffv1.Requests{}, "reads")
	rootsField        = rpc.GetFieldNumber(&rootdiffv1.Requests{}, "roots")
	pagesField        = rpc.GetFieldNumber(&rootdiffv1.Requests{}, "pages")
	cancelledIDsField = rpc.GetFieldNumber(&rootdiffv1.Requests{}, "cancelled_ids")
)

// exchange is one Exchange stream with a sending and a receiving goroutine. Whatever it accepts is
// reported back exactly once, by a response or by the stream's failure, unless it is a read whose caller has left.
// That is dropped from the queue, or cancelled at the node by the monitor's next tick.
type exchange struct {
	node       *node
	lane       lane
	connection *grpc.ClientConn
	cancel     context.CancelFunc
	wake       chan struct{}
	intake     writeIntake
	// These are buffers of handleResponses.
	answers          []wire.WriteAnswer
	answeredAttempts []writeAttempt

	mutex sync.Mutex // Guards the fields below.
	err   *Error     // Set once, when the stream fails.
	// Writers hand over their batches only when a message is built, so batches grow until then.
	queuedWriters []queuedWriter
	// hasUncertainWriters is true if one with isUncertain was queued since the last message was built.
	hasUncertainWriters bool
	queuedReads         []*readCall
	// sentWrites, in the order of their IDs, and sentReads have the requests that are not answered.
	sentWrites    []sentWrites
	sentReads     map[uint64]*readCall
	spareAttempts []writeAttempt
	// cancelledIDs is the next Requests.cancelled_ids.
	cancelledIDs []byte
	// lastAttemptCount is the number of batches in the last message that had any.
	lastAttemptCount int
	window           writeWindow
	upload           uploadProgress
	slot             sendSlot
	silence          rpc.SilenceDetector
	// seenUploadAdvancedAt is node.uploadAdvancedAt as of the last tick.
	seenUploadAdvancedAt time.Duration
	// idleTickCount counts the monitor's ticks since the last request was enqueued or outstanding.
	idleTickCount int
	// isPrimary is true if the last request was a write, or a page request to its shard's primary replica.
	isPrimary bool
}

func startExchange(node *node, lane lane, connection *grpc.ClientConn) *exchange {
	ctx, cancel := context.WithCancel(rpc.WithNodeID(node.cluster.lifetime, node.id))
	e := &exchange{node: node, lane: lane, connection: connection, cancel: cancel, wake: make(chan struct{}, 1), sentReads: map[uint64]*readCall{}}
	go e.runSender(ctx)
	return e
}

// enqueue accepts a writer with batches to send, or a read. It returns the error of a failed stream.
func (e *exchange) enqueue(writer *queuedWriter, read *readCall) *Error {
	if read != nil && e.lane == readLane && e.node.enqueueInSlot(read) {
		return nil
	}
	e.mutex.Lock()
	err, wasEmpty := e.err, len(e.queuedWriters)+len(e.queuedReads) == 0
	e.idleTickCount, e.isPrimary = 0, e.lane == writeLane || e.lane == pageLane && !read.isFallback
	if err == nil && writer != nil {
		e.queuedWriters, e.hasUncertainWriters = append(e.queuedWriters, *writer), e.hasUncertainWriters || writer.isUncertain
	} else if err == nil {
		e.queuedReads = append(e.queuedReads, read)
	}
	e.mutex.Unlock()
	if err == nil && wasEmpty {
		wait.Notify(e.wake)
		e.node.cluster.armMonitor()
	}
	return err
}

// packReads appends the cancellations, and queued reads until fields has maxBytes, and moves those to sentReads. It encodes
// under the mutex, so that a call may be reused as soon as it has ended.
func (e *exchange) packReads(fields []byte, maxBytes int) []byte {
	var dropped []*readCall
	e.mutex.Lock()
	if len(e.cancelledIDs) > 0 {
		fields, e.cancelledIDs = append(rpc.AppendFieldHeader(fields, cancelledIDsField, len(e.cancelledIDs)), e.cancelledIDs...), nil
	}
	count := 0
	for ; count < len(e.queuedReads) && len(fields) < maxBytes && len(e.sentReads) < maxSentReadCount; count++ {
		if read := e.queuedReads[count]; read.isAbandoned() {
			dropped = append(dropped, read)
		} else {
			fields, e.sentReads[read.id] = rpc.AppendField(fields, read.field, read.request), read
		}
	}
	e.queuedReads = slices.Delete(e.queuedReads, 0, count)
	e.mutex.Unlock()
	endAttempts(dropped)
	return fields
}

// cancelAbandonedReads follows each tick. Sent reads stay until their responses, so that a silent node is noticed although
// every caller leaves sooner. For the same reason the queue is left alone while no read is sent.
func (e *exchange) cancelAbandonedReads() {
	var dropped []*readCall
	e.mutex.Lock()
	for _, read := range e.sentReads {
		if !read.isCancelled && read.isAbandoned() {
			read.isCancelled, e.cancelledIDs = true, protowire.AppendVarint(e.cancelledIDs, read.id)
		}
	}
	if len(e.sentReads) > 0 {
		e.queuedReads = slices.DeleteFunc(e.queuedReads, func(read *readCall) bool {
			isAbandoned := read.isAbandoned()
			if isAbandoned {
				dropped = append(dropped, read)
			}
			return isAbandoned
		})
	}
	e.mutex.Unlock()
	endAttempts(dropped)
}

// endAttempts frees what the attempts of abandoned calls hold. The caller holds no lock.
func endAttempts(calls []*readCall) {
	for _, call := range calls {
		call.recordTransit(nil)
	}
}

func (e *exchange) runSender(ctx context.Context) {
	defer e.closeIntake()
	stream, err := rootdiffv1.NewReplicaClient(e.connection).Exchange(ctx)
	if err != nil {
		e.fail(convertStreamError(e.node.address, err), false)
		return
	}
	e.mutex.Lock()
	e.upload.acknowledgedBytes = rpc.GetAcknowledgedBytes(e.getSocket())
	e.mutex.Unlock()
	sender := rpc.NewSender(stream, func() { wait.Notify(e.wake) })
	go e.runReceiver(stream)
	var (
		// IDs start at 1, since 0 means that a batch has no attempt.
		writes = writeMessage{sentWrites: sentWrites{firstID: 1}, stream: e}
		fields []byte
	)
	send := func(now time.Duration) {
		if e.lane == writeLane {
			fields = protowire.AppendVarint(protowire.AppendTag(fields, sentAtField, protowire.VarintType), uint64(now.Microseconds()))
			fields = rpc.AppendFieldHeader(fields, writesField, len(writes.packed))
		}
		// io.EOF means that the stream has ended, and the receiver gets the reason.
		if err := sender.Send(fields, writes.packed); err != nil && !errors.Is(err, io.EOF) {
			e.fail(convertStreamError(e.node.address, err), true)
		}
		fields, writes.packed = fields[:0], writes.packed[:0]
	}
	for {
		select {
		case <-e.wake:
		case <-ctx.Done():
			return
		}
		e.drainBeforeSending()
		if !sender.IsWritable() {
			continue
		}
		now := getMonotonicTime()
		e.packWrites(&writes, now)
		fields = e.packReads(fields, max(messageBytes-len(writes.packed), messageBytes/4))
		isBacklogged := len(fields)+len(writes.packed) >= messageBytes
		e.node.cluster.armMonitor()
		if len(fields)+len(writes.packed) > 0 {
			send(now)
		}
		e.mutex.Lock()
		nextSlot := e.slot.getNextAfter(now)
		e.wakeIfSendable(now)
		e.mutex.Unlock()
		if !isBacklogged {
			time.Sleep(nextSlot - getMonotonicTime())
		}
	}
}

// wakeIfSendable wakes the sender for what it has left in the queues. It requires the mutex.
func (e *exchange) wakeIfSendable(now time.Duration) {
	if len(e.queuedReads) > 0 && len(e.sentReads) < maxSentReadCount || len(e.cancelledIDs) > 0 || len(e.queuedWriters) > 0 && e.window.admitSend(now) {
		wait.Notify(e.wake)
	}
}

func (e *exchange) getDeadlineLimits(now time.Duration) deadlineLimits {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.window.getDeadlineLimits(now)
}

func (e *exchange) recordLateRefusal(now, timeout time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.window.recordLateRefusal(now, timeout)
}

func (e *exchange) runReceiver(stream grpc.BidiStreamingClient[rootdiffv1.Requests, rootdiffv1.Responses]) {
	// A node checks the credential and the cluster ID, sends the header, and only then reads a request.
	header, _ := stream.Header() // RecvMsg returns the error.
	roundTripTime := rpc.GetRoundTripTime(e.getSocket())
	e.mutex.Lock()
	e.window.roundTripTime = roundTripTime
	e.mutex.Unlock()
	var err error
	if e.lane == writeLane || e.lane == readLane {
		err = rpc.ReceiveEach(stream, func(message []byte) error { return e.handleResponses(bytes.Clone(message)) })
	}
	// Pages may wait for a decoder, so they stay off the connection's reader.
	for err == nil {
		var buffer rpc.Raw
		if err = stream.RecvMsg(&buffer); err == nil {
			err = e.handleResponses(buffer)
		}
	}
	// Only an error that the node has returned has details.
	wasRefused := header == nil && len(status.Convert(err).Details()) > 0
	e.fail(convertStreamError(e.node.address, err), !wasRefused)
}

// handleResponses takes ownership of buffer. It blocks only for pages.
func (e *exchange) handleResponses(buffer []byte) (err error) {
	var responses rootdiffv1.Responses
	if err := responses.UnmarshalVTUnsafe(buffer); err != nil {
		return err
	}
	if e.answers, err = wire.DecodeWriteAnswers(e.answers[:0], responses.Writes); err != nil {
		return err
	}
	now := getMonotonicTime()
	e.mutex.Lock()
	e.silence.Reset()
	if len(e.answers) > 0 {
		e.slot = sendSlot{time.Duration(responses.SendSlotUs) * time.Microsecond, time.Duration(responses.BatchWindowUs) * time.Microsecond}
		e.answeredAttempts = e.takeAttempts(e.answeredAttempts[:0], e.answers, now)
		e.wakeIfSendable(now)
	}
	e.mutex.Unlock()
	resultCount := len(e.answers) + len(responses.Reads) + len(responses.Roots) + len(responses.Pages)
	if resultCount > 0 && e.node.silenceCount.Load() != 0 {
		e.node.silenceCount.Store(0)
	}
	if len(e.answers) > 0 {
		e.deliverAnswers(e.answeredAttempts, e.answers)
	}
	if resultCount > 1 {
		buffer = nil // No single result may recycle it.
	}
	deliverReads(e, responses.Reads, buffer)
	deliverReads(e, responses.Roots, buffer)
	deliverReads(e, responses.Pages, buffer)
	return nil
}

func deliverReads[Result readResult](e *exchange, results []Result, buffer []byte) {
	for _, result := range results {
		if read := e.takeSentRead(result.GetId()); read != nil {
			read.buffer = buffer
			read.handleResult(result)
		}
	}
}

// takeSentRead returns nil if the stream has failed or id is unknown.
func (e *exchange) takeSentRead(id uint64) *readCall {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	read := e.sentReads[id]
	delete(e.sentReads, id)
	if len(e.sentReads) == maxSentReadCount-1 && len(e.queuedReads) > 0 {
		wait.Notify(e.wake)
	}
	return read
}

func (e *exchange) getSocket() net.Conn { return e.node.cluster.client.pool.GetSocket(e.node.address) }

// handleTick fails a silent stream, and reports whether requests are outstanding.
func (e *exchange) handleTick(isLate bool) bool {
	if e.lane == writeLane {
		e.drainIntake() // The sender may be blocked, and only a writer enforces deadlines.
	}
	e.cancelAbandonedReads()
	limit := exchangeSilenceTicks << min(e.node.silenceCount.Load(), 3)
	e.mutex.Lock()
	e.wakeIfSendable(getMonotonicTime())
	isActive := len(e.sentWrites)+len(e.sentReads)+len(e.queuedWriters)+len(e.queuedReads) > 0
	if isActive {
		e.idleTickCount = 0
	} else {
		e.idleTickCount++
		e.silence.Reset()
	}
	// A node sends nothing before it has a whole message. The kernel of a paused one takes what it can at once, and then no more.
	now := getMonotonicTime()
	if e.upload.isPending() && e.upload.recordAcknowledgedBytes(rpc.GetAcknowledgedBytes(e.getSocket()), rpc.GetSendBacklog(e.getSocket(), minBacklogBytes), now) ||
		e.upload.advanceByPresumption(now) {
		e.node.uploadAdvancedAt.Store(int64(e.upload.advancedAt))
	}
	// The requests of every lane wait behind that message in their shared socket.
	if advancedAt := time.Duration(e.node.uploadAdvancedAt.Load()); advancedAt > e.seenUploadAdvancedAt {
		e.seenUploadAdvancedAt = advancedAt
		e.silence.Reset()
	}
	isSilent := isActive && e.silence.CountTick(limit, isLate, e.getSocket)
	// On a slow link a message takes longer than limit, and heartbeats queue behind it.
	isSilent = isSilent && !rpc.HasReceivedWithin(e.getSocket(), time.Duration(limit-1)*monitorInterval)
	e.mutex.Unlock()
	if isSilent {
		e.node.silenceCount.Add(1)
		// The reset comes first, so that the node's probe cannot get the silent connection.
		e.node.cluster.client.resetSilentConnection(e.node.address, e.connection)
		e.fail(apierror.New(apierror.Unavailable, "node %s: no message for %s", e.node.address, time.Duration(limit)*monitorInterval), true)
	}
	return isActive
}

// fail ends the stream and returns its requests to their owners. mayApply is false only if the node
// certainly read none of them.
func (e *exchange) fail(err *Error, mayApply bool) {
	e.node.removeExchange(e, err)
	e.mutex.Lock()
	if e.err != nil {
		e.mutex.Unlock()
		return
	}
	queuedWriters, sentWrites, reads := e.queuedWriters, e.sentWrites, slices.AppendSeq(e.queuedReads, maps.Values(e.sentReads))
	e.err, e.queuedWriters, e.sentWrites, e.queuedReads, e.sentReads = err, nil, nil, nil, nil
	e.mutex.Unlock()
	e.cancel()
	for _, queued := range queuedWriters {
		queued.writer.handleStreamFailure(e, err, mayApply)
	}
	for _, sent := range sentWrites {
		for _, attempt := range sent.attempts {
			if attempt.writer != nil {
				attempt.writer.handleStreamFailure(e, err, mayApply)
			}
		}
	}
	e.closeIntake()
	for _, read := range reads {
		read.handleFailure(err)
	}
}
