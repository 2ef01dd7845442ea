package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/catchup"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/node/traffic"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// maxUnansweredRequests bounds the memory of one stream's requests.
	maxUnansweredRequests = 1 << 16
	// minUnreadBytes is the size of the queued responses from which a stream can end for lack of memory.
	minUnreadBytes = 64 << 10
	// prefetchedWriteCount is the number of writes whose cache misses overlap.
	prefetchedWriteCount = 16
)

var (
	errReadRefused     = apierror.New(apierror.Overloaded, "the unanswered reads of this node's clients exceed their share of its memory")
	errResponsesUnread = apierror.New(apierror.Overloaded, "the stream's responses are not read, and this node's clients exceed their share of its memory")
)

// exchangeHandler validates, authorizes and dispatches the requests of one Replica.Exchange stream.
type exchangeHandler struct {
	node       *node
	principal  auth.Principal
	shardCount uint32
	outbox     *outbox
	consumer   *catchup.Consumer
	// isGateway exempts the stream from refusals, since each of its requests has a reservation.
	isGateway    bool
	pending      pendingReads
	readSlots    readSlots
	values       *admission.ValueWindow
	ctx          context.Context
	transactions wire.TransactionReader
	writes       admission.WriteStream
	turns        messageTurns
	traffic      *traffic.StreamMeter
}

func serveExchange(node *node, stream grpc.ServerStream, shardCount uint32) error {
	e := &exchangeHandler{
		node: node, principal: auth.GetPrincipal(stream.Context()), shardCount: shardCount,
		isGateway: isNodeStream(stream.Context()), values: node.budget.OpenValueWindow(isNodeStream(stream.Context())), ctx: stream.Context(),
	}
	e.traffic = node.metrics.traffic.OpenStream(e.principal, e.isGateway)
	defer e.values.Close()
	e.outbox = newOutbox(stream, node.budget.OpenAccount(stream.Context(), func() int { return e.outbox.getQueuedBytes() }), e.prepareRelease)
	defer e.outbox.charge.Close()
	e.pending.charge, e.readSlots.charge, e.readSlots.goroutines = e.outbox.charge, e.outbox.charge, node.listeners.goroutines
	if rpc.IsFramed(e.ctx) {
		e.outbox.pool, e.outbox.sender = &node.listeners.senders, rpc.NewSender(stream, nil)
	}
	e.consumer = node.catchup.OpenConsumer(e.completePage)
	e.consumer.CheckCancellation = e.pending.checkCancellation
	defer e.consumer.Close()
	go e.outbox.runSender()
	if err := e.receiveRequests(stream); !errors.Is(err, io.EOF) {
		return err
	}
	return e.outbox.drain()
}

// receiveRequests dispatches each message, and sends the responses that are then ready, which saves a wake-up. It waits for
// a slow client only while memory is short, since the cancellations would wait too. Page reads need this goroutine, since they
// may wait for a disk. A paced stream has none, so it continues on the connection's reader, in that reader's buffer.
func (e *exchangeHandler) receiveRequests(stream grpc.ServerStream) error {
	for isPaced := false; !isPaced || !rpc.IsFramed(e.ctx); {
		var requests rootdiffv1.Requests
		if err := stream.RecvMsg(&requests); err != nil {
			return err
		}
		isPaced = requests.SentAtUs != 0
		isReady, err := e.dispatchRequests(&requests)
		switch {
		case err != nil || !isReady:
		case e.outbox.charge.MustRefuse():
			err = e.outbox.sendMessages(false)
		default:
			err = e.outbox.sendUnlessBacklogged()
		}
		if err != nil {
			return err
		}
	}
	return rpc.ReceiveEach(stream, e.handlePacedMessage)
}

func (e *exchangeHandler) handlePacedMessage(message []byte) error {
	// The context ends when the stream's token is revoked.
	if err := e.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	var requests rootdiffv1.Requests
	if err := rpc.DecodeRequest(message, &requests); err != nil {
		return err
	}
	if len(requests.Pages) > 0 {
		return apierror.New(apierror.InvalidArgument, "a stream with sent_at_us has %d page reads, expected 0", len(requests.Pages))
	}
	isReady, err := e.dispatchRequests(&requests)
	if isReady {
		wait.Notify(e.outbox.wake)
	}
	return err
}

// dispatchRequests reports whether responses are ready, which the caller must have sent. It copies the writes.
func (e *exchangeHandler) dispatchRequests(requests *rootdiffv1.Requests) (isReady bool, _ error) {
	if !e.isGateway && e.outbox.charge.MustEndStream() && e.outbox.getQueuedBytes() >= minUnreadBytes {
		return false, errResponsesUnread
	}
	writeCount, err := wire.CountShardWrites(requests.Writes)
	if err != nil {
		return false, err
	}
	var slot sendSlot
	if writeCount > 0 || requests.SentAtUs != 0 {
		untilRound, window := e.node.host.GetNextRound()
		slot = newSendSlot(requests.SentAtUs, untilRound, window)
	}
	if count := e.outbox.beginRequests(writeCount+len(requests.Reads)+len(requests.Roots)+len(requests.Pages), slot); count > maxUnansweredRequests {
		return false, apierror.New(apierror.Overloaded, "the stream has %d unanswered requests, limit is %d", count, maxUnansweredRequests)
	}
	e.traffic.RecordRequests(requests, writeCount)
	if writeCount > 0 {
		e.writes.AddWrites(&e.node.admission, writeCount)
		e.turns = messageTurns{isBulk: len(requests.Writes) >= writeCount*quota.MinBulkBytes}
		e.submitWrites(requests.Writes)
		e.turns.endMessage()
	}
	for _, request := range requests.Reads {
		e.submitKeyRead(request)
	}
	for _, request := range requests.Roots {
		e.submitRootRead(request)
	}
	e.submitPageReads(requests.Pages)
	return e.outbox.endRequests(), e.pending.cancelReads(requests.CancelledIds)
}

// admitRead charges a read that keeps byteCount bytes. Its answer must call removeRead, also after an error.
func (e *exchangeHandler) admitRead(id uint64, byteCount int) error {
	mustRefuse := !e.isGateway && e.outbox.charge.MustRefuse()
	e.pending.addRead(id, byteCount)
	if mustRefuse {
		return errReadRefused
	}
	return nil
}

// prepareRelease counts the responses of message, and returns a function that frees what it holds. That retains no value, since the encoding
// has a copy.
func (e *exchangeHandler) prepareRelease(message *rootdiffv1.Responses) func() {
	e.traffic.RecordResponses(message)
	pages, slotCount, valueBytes := message.Pages, 0, 0
	for _, read := range message.Reads {
		if read.Error == nil {
			slotCount++
			valueBytes += getWindowBytes(read)
		}
	}
	return func() {
		e.consumer.Release(pages...)
		e.values.Release(valueBytes)
		e.readSlots.releaseSlots(slotCount)
	}
}

// submitWrites proposes or refuses each of the packed writes, which are well-formed.
func (e *exchangeHandler) submitWrites(packed []byte) {
	var requests [prefetchedWriteCount]wire.ShardWrite
	write, now := shard.Write{Receiver: e.outbox}, time.Now()
	if e.principal.Rights&auth.Admin == 0 {
		write.TokenName = e.principal.Name
	}
	for decoder := wire.NewDecoder(packed); decoder.Len() > 0; {
		count := 0
		for ; count < len(requests) && decoder.Len() > 0; count++ {
			decoder.ReadShardWrite(&requests[count])
		}
		for index := range count {
			if replica := e.node.shards.GetReplica(requests[index].Shard); replica != nil {
				replica.PrefetchQueue(len(requests[index].Transactions))
			}
		}
		for index := range count {
			if err := e.submitWrite(&requests[index], &write, now); err != nil {
				e.outbox.AddResult(requests[index].ID, shard.Result{}, apierror.Convert(err))
			}
		}
	}
}

// submitWrite completes write from request, and proposes it unless it returns an error.
func (e *exchangeHandler) submitWrite(request *wire.ShardWrite, write *shard.Write, now time.Time) error {
	if err := e.validateWrite(request, write); err != nil {
		return err
	}
	err := e.node.checkQuorumSpace(request.Shard, request.MayBeApplied)
	// The status is that of the entry's first write. A replica that stops serving refuses all writes of the entry.
	replica := e.node.shards.GetReplica(request.Shard)
	if err == nil && (replica == nil || !replica.HasQueuedWrites()) {
		replica, err = e.node.getServingReplica(request.Shard)
	}
	if err == nil && e.principal.IsToken {
		err = e.admitTokenRate(request, now)
	}
	write.ID, write.Command = request.ID, request.Command
	if err == nil && e.principal.IsToken {
		err = e.waitForTurn(write, now)
	}
	if err == nil {
		replica.Propose(write, now)
	}
	return err
}

func (e *exchangeHandler) validateWrite(request *wire.ShardWrite, write *shard.Write) error {
	if request.Sequence == 0 {
		return apierror.New(apierror.InvalidArgument, "the write has sequence 0, expected at least 1")
	}
	if err := wire.CheckSize("packed transaction size in bytes", len(request.Transactions), wire.MaxShardWriteBytes); err != nil {
		return err
	}
	if err := e.principal.CheckRight(auth.Write); err != nil {
		return err
	}
	write.IsWriteBack, write.TransactionCount = true, 0
	reader := &e.transactions
	for reader.Reset(request.Transactions); reader.Next(); write.TransactionCount++ {
		if err := e.validateTransaction(request.Shard, reader.Depth, reader.Operations); err != nil {
			return err
		}
		e.traffic.SampleWrite(reader.Operations)
		write.IsWriteBack = write.IsWriteBack && reader.Depth > 0
	}
	if err := reader.Err(); err != nil {
		return err
	}
	if write.TransactionCount == 0 {
		return apierror.New(apierror.InvalidArgument, "the write has 0 transactions, expected at least 1")
	}
	return nil
}

func (e *exchangeHandler) validateTransaction(expectedShard uint32, depth uint8, operations []wire.Operation) error {
	actualShard, err := wire.ValidateTransaction(depth, operations, e.shardCount)
	if err != nil {
		return err
	}
	if actualShard != expectedShard {
		return apierror.New(apierror.InvalidArgument, "key %q belongs to shard %d, not %d", operations[0].Key, actualShard, expectedShard)
	}
	return e.principal.CheckOperations(operations)
}

func (e *exchangeHandler) submitKeyRead(request *rootdiffv1.KeyRead) {
	complete := func(response *rootdiffv1.KeyReadResult, err error) {
		if err != nil {
			response = &rootdiffv1.KeyReadResult{Error: apierror.ToProto(err)}
		}
		response.Id = request.Id
		e.pending.removeRead(request.Id)
		e.outbox.addResponse(len(response.Value)+len(response.Proof), response.Error, func(message *rootdiffv1.Responses) { message.Reads = append(message.Reads, response) })
	}
	request.Key = bytes.Clone(request.Key) // Its message is reused, or would be kept without a charge.
	err := e.admitRead(request.Id, request.SizeVT())
	if err == nil {
		err = cmp.Or(wire.ValidateKey(request.Key), e.principal.CheckKey(auth.Read, request.Key))
	}
	if err == nil && request.WithProof {
		// A proof shows the key's neighbours, which may lie outside the principal's prefixes.
		err = e.principal.CheckFilter(auth.Read, nil)
	}
	var replica *shard.Replica
	if err == nil {
		e.traffic.SampleRead(request.Key)
		replica, err = e.node.getServingReplica(keyspace.LocateKey(request.Key, e.shardCount))
	}
	if err != nil {
		complete(nil, err)
		return
	}
	readValue := func(err error) {
		if err != nil {
			complete(nil, err)
			return
		}
		// The callback runs on an apply worker, which must not wait for a disk or a client.
		e.readSlots.submitTask(func() (keepsSlot bool) {
			response, err := e.readValue(replica, request)
			if e.ctx.Err() == nil {
				complete(response, err)
			}
			return err == nil
		})
	}
	if request.WithProof {
		replica.ReadCurrentRoot(func(_ wire.Root, err error) { readValue(err) })
	} else {
		replica.AwaitCurrent(readValue)
	}
}

// readValue waits for the stream's ValueWindow, in which its result then counts.
func (e *exchangeHandler) readValue(replica *shard.Replica, request *rootdiffv1.KeyRead) (response *rootdiffv1.KeyReadResult, err error) {
	streamErr := e.values.ReadValue(e.ctx, func() int {
		if err = cmp.Or(e.ctx.Err(), e.pending.checkCancellation(request.Id)); err != nil {
			return 0
		}
		if response, err = readKey(replica, request); err != nil {
			replica.ReportReadError(err)
			err = apierror.New(apierror.Unavailable, "read key %q: %v", request.Key, err)
			return 0
		}
		return getWindowBytes(response)
	}, func() { response = nil })
	return response, cmp.Or(streamErr, err)
}

func getWindowBytes(result *rootdiffv1.KeyReadResult) int {
	return admission.GetWindowBytes(len(result.Value) + len(result.Proof))
}

func readKey(replica *shard.Replica, request *rootdiffv1.KeyRead) (response *rootdiffv1.KeyReadResult, err error) {
	response = &rootdiffv1.KeyReadResult{}
	var valueHash tree.Hash
	if request.WithProof {
		var root wire.Root
		root, response.Value, response.Found, response.Proof, err = replica.GetStore().GetWithProof(request.Key)
		response.Root, valueHash = root.ToProto(), tree.HashValue(response.Value)
	} else {
		response.Value, valueHash, response.Found, err = replica.GetStore().Get(request.Key)
	}
	if response.Found {
		response.ValueHash = valueHash[:]
	}
	return response, err
}

func (e *exchangeHandler) submitRootRead(request *rootdiffv1.RootRead) {
	var replica *shard.Replica
	complete := func(root wire.Root, err error) {
		response := &rootdiffv1.RootReadResult{Id: request.Id, Error: apierror.ToProto(err)}
		if err == nil {
			response.Root, response.Leader = root.ToProto(), replica.GetStatus().Leader
		}
		e.pending.removeRead(request.Id)
		e.outbox.addResponse(0, response.Error, func(message *rootdiffv1.Responses) { message.Roots = append(message.Roots, response) })
	}
	err := cmp.Or(e.admitRead(request.Id, 0), e.principal.CheckRight(auth.Read), wire.ValidateShard(request.Shard, e.shardCount))
	if err == nil {
		replica, err = e.node.getServingReplica(request.Shard)
	}
	if err != nil {
		complete(wire.Root{}, err)
		return
	}
	replica.ReadCurrentRoot(complete)
}

func (e *exchangeHandler) submitPageReads(requests []*rootdiffv1.PageRead) {
	admitted := requests[:0]
	for _, request := range requests {
		err := e.admitRead(request.Id, request.SizeVT())
		if err == nil {
			err = cmp.Or(wire.ValidateShard(request.Shard, e.shardCount), e.principal.CheckFilter(auth.Read, request.Prefixes))
		}
		if err != nil {
			e.completePage(request.Id, &rootdiffv1.PageReadResult{Id: request.Id, Error: apierror.ToProto(err)})
		} else {
			admitted = append(admitted, request)
		}
	}
	if len(admitted) > 0 {
		e.consumer.Submit(admitted)
	}
}

func (e *exchangeHandler) completePage(id uint64, result catchup.Result) {
	e.pending.removeRead(id)
	e.outbox.addResponse(len(result.Changes)+len(result.LastKey), result.Error, func(message *rootdiffv1.Responses) { message.Pages = append(message.Pages, result) })
}
