package client

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// fallbackLifetime is how long reads of a shard avoid a replica that failed one.
const fallbackLifetime = 5 * time.Second

// A page request that a lagging replica refused is retried there before the client dials
// another. When disks are slow many replicas lag, and each consumer would treble its connections.
const (
	maxSameReplicaRetries = 1
	sameReplicaRetryDelay = 200 * time.Millisecond
)

type fallbackKey struct {
	shard uint32
	lane  lane
}

type fallbackReplica struct {
	nodeID    uint32
	expiresAt time.Duration
}

type readResult interface {
	GetId() uint64
	GetError() *rootdiffv1.Error
}

// readCall is a read that any replica can answer. It moves between replicas by itself, without a
// goroutine, and has one attempt at a time.
type readCall struct {
	cluster *cluster
	// ctx ends when the caller has left. That drops or cancels the attempt, and the call may then never be done.
	ctx     context.Context
	id      uint64
	shard   uint32
	field   protowire.Number
	request rpc.Encodable
	// isSinglePass makes the call fail once every replica has failed it.
	isSinglePass bool
	// startsAtLeader is set for a page that asks for the current root, which only the leader can publish early.
	startsAtLeader bool
	// isBulk sends a page request on rangeLane, so that the live pages of a gateway's other streams do not wait behind it.
	isBulk bool
	// prefetchNodeID, unless 0, sends a page request on rangeLane, to this replica first.
	prefetchNodeID uint32
	// rangeStart, unless nil, sends a page request of a planned range to the idlest replica first.
	rangeStart []byte
	// encoder, if set, turns the changes of a page into encoded.
	encoder *pageEncoder
	// decodesAhead lets the call set changes, from changesPool.
	decodesAhead bool
	changes      *[]Change
	// onDone runs once, after result or err is set, never inside start. It must not block. If it is
	// nil, use wait.
	onDone func()
	done   chan struct{}

	bulkState
	// node is not nil while an attempt of a page counts in its pageCount.
	node   *node
	nodeID uint32
	// isCancelled is true once the node is told to drop the attempt. The mutex of its stream guards it.
	isCancelled bool
	// isFallback is true if the attempt avoids a replica that failed.
	isFallback            bool
	failureCount          int
	sameReplicaRetryCount int
	lastError             atomic.Pointer[Error]
	// slotError is the last slot_closed of a replica. It ends the call after one pass, so that the caller can open the slot.
	slotError *Error

	result readResult
	// buffer holds the bytes of result and of no other, or is nil.
	buffer, encoded []byte
	err             *Error
}

func (c *cluster) newRead(ctx context.Context, shard uint32, field protowire.Number) *readCall {
	return &readCall{cluster: c, ctx: ctx, id: c.lastRequestID.Add(1), shard: shard, field: field}
}

func (r *readCall) start(request rpc.Encodable) *readCall {
	r.setRequest(request)
	if r.windowBytes > 0 {
		r.cluster.bulkQueue.submitCall(r)
	} else {
		r.sendAttempt()
	}
	return r
}

func (r *readCall) setRequest(request rpc.Encodable) {
	r.request = request
	if r.onDone == nil {
		r.done = make(chan struct{})
	}
}

// isAbandoned is false for a probe, which has no caller and does not pass through sendAttempt.
func (r *readCall) isAbandoned() bool { return r.ctx.Err() != nil && r.nodeID != 0 }

func (r *readCall) getLane() lane {
	if r.prefetchNodeID != 0 {
		return rangeLane
	}
	if r.field == pagesField {
		return pageLane
	}
	return readLane
}

// sendAttempt selects a replica. Pages start at routingTable.getPageReplicaIndex. Other reads start at the
// preferred leader, which saves a round trip.
func (r *readCall) sendAttempt() {
	cluster, lane := r.cluster, r.getLane()
	var preferredID uint32
	startIndex := 0
	if r.failureCount > 0 {
		startIndex = cluster.getIndexAfter(r.shard, r.nodeID)
	} else if lane == rangeLane {
		preferredID = r.prefetchNodeID
	} else {
		if lane == pageLane && !r.startsAtLeader {
			startIndex = cluster.routing.Load().getPageReplicaIndex(r.shard)
		}
		preferredID = cluster.getFallbackReplica(fallbackKey{r.shard, lane})
		if preferredID == 0 && r.rangeStart != nil {
			preferredID = cluster.selectIdlestReplica(r.shard, r.rangeStart, 0)
		}
	}
	if r.isBulk {
		lane = rangeLane
	}
	stream, err := cluster.selectExchange(r.shard, preferredID, startIndex, lane)
	if err == nil {
		r.nodeID, r.isFallback = stream.node.id, r.failureCount > 0 || preferredID != 0
		if r.field == pagesField {
			r.node, r.sentAt = stream.node, getMonotonicTime()
			r.node.pageCount.Add(1)
			if r.windowBytes > 0 {
				r.priorSchedulingDelay = cluster.bulkQueue.readSchedulingDelay(r.sentAt)
			}
		}
		err = stream.enqueue(nil, r)
	}
	if err != nil {
		go r.handleFailure(err)
	}
}

func (r *readCall) handleResult(result readResult) {
	page, isPage := result.(*rootdiffv1.PageReadResult)
	r.recordTransit(page)
	if message := result.GetError(); message != nil {
		if r.isCancelled {
			return
		}
		if err := apierror.FromProto(message); err.Code == apierror.Unavailable && r.shouldRetrySameReplica() {
			r.lastError.Store(err)
			r.sameReplicaRetryCount++
			time.AfterFunc(sameReplicaRetryDelay, r.sendAttempt)
		} else {
			r.handleFailure(err)
		}
		return
	}
	// Consumers that all left an overloaded replica for seconds would overload the next.
	if r.failureCount > 0 && r.lastError.Load().Code != apierror.Overloaded {
		r.cluster.setFallbackReplica(fallbackKey{r.shard, r.getLane()}, r.nodeID)
	}
	if isPage && (page.IsCompressed || r.encoder != nil) {
		decodingSlots <- struct{}{}
		go r.finishPage(page)
		return
	}
	r.finish(result, nil)
}

// getFallbackReplica returns 0 if key has none.
func (c *cluster) getFallbackReplica(key fallbackKey) uint32 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if fallback := c.fallbackReplicas[key]; getMonotonicTime() < fallback.expiresAt {
		return fallback.nodeID
	}
	return 0
}

func (c *cluster) setFallbackReplica(key fallbackKey, nodeID uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fallbackReplicas[key] = fallbackReplica{nodeID, getMonotonicTime() + fallbackLifetime}
}

// shouldRetrySameReplica reports whether the first replica gets another attempt.
func (r *readCall) shouldRetrySameReplica() bool {
	cluster := r.cluster
	routing := cluster.routing.Load()
	if r.field != pagesField || r.isFallback || r.sameReplicaRetryCount >= maxSameReplicaRetries || r.ctx.Err() != nil {
		return false
	}
	replicas := routing.getReplicas(r.shard)
	next := cluster.getNode(replicas[cluster.getIndexAfter(r.shard, r.nodeID)%len(replicas)])
	return next != nil && len(next.appendExchanges(nil)) == 0
}

func (r *readCall) handleFailure(err *Error) {
	r.recordTransit(nil)
	if closedError := r.cluster.getError(); closedError != nil {
		r.finish(nil, closedError)
		return
	}
	if isPermanent(err.Code) {
		r.finish(nil, err)
		return
	}
	r.lastError.Store(err)
	r.failureCount++
	isPassComplete := r.failureCount >= len(r.cluster.routing.Load().getReplicas(r.shard))
	if err.Code == apierror.SlotClosed {
		r.slotError = err
	}
	if isPassComplete && r.slotError != nil {
		r.finish(nil, r.slotError)
		return
	}
	if err.Code == apierror.NotLeader || isPassComplete && err.Code != apierror.Overloaded {
		r.cluster.client.refreshTopology()
	}
	switch {
	case r.ctx.Err() != nil:
		// The caller has stopped waiting.
	case isPassComplete && (r.isSinglePass || err.Code == apierror.Internal):
		r.finish(nil, err)
	case isPassComplete:
		time.AfterFunc(getRetryDelay(r.failureCount), r.sendAttempt)
	default:
		r.sendAttempt()
	}
}

func (r *readCall) finish(result readResult, err *Error) {
	r.result, r.err = result, err
	if r.onDone != nil {
		r.onDone()
	} else {
		close(r.done)
	}
}

// waitForRead returns the result of call, or an error once ctx ends. call.ctx must be ctx or its parent.
func waitForRead[Result readResult](ctx context.Context, call *readCall) (result Result, err error) {
	select {
	case <-call.done:
	case <-ctx.Done():
		return result, call.newTimeoutError(ctx.Err())
	}
	return getReadResult[Result](call)
}

func (r *readCall) newTimeoutError(cause error) error {
	return newTimeoutError(fmt.Sprintf("read of shard %d", r.shard), r.lastError.Load(), cause)
}

// getReadResult returns the result of a call that is done.
func getReadResult[Result readResult](call *readCall) (result Result, err error) {
	if call.err != nil {
		if call.err.Code == apierror.Resnapshot && call.field != pagesField {
			return result, apierror.New(apierror.Unavailable, "%s", call.err.Message)
		}
		return result, call.err
	}
	result, isExpected := call.result.(Result)
	if !isExpected {
		return result, apierror.New(apierror.Internal, "shard %d: expected a %T, actual %T", call.shard, result, call.result)
	}
	return result, nil
}

// Get is a linearizable read. It fails with ErrNotFound if key is absent.
func (c *Client) Get(ctx context.Context, key []byte) (Record, error) {
	_, result, err := c.readKey(ctx, key, false)
	if err != nil {
		return Record{}, err
	}
	if !result.Found {
		return Record{}, apierror.New(apierror.NotFound, "key %q does not exist", key)
	}
	record := newRecord(key, result)
	copy(record.ValueHash[:], result.ValueHash)
	return record, nil
}

// newRecord copies key and the value of result. The fields of result extend into a message that also holds
// the results of other callers, which an append would overwrite and a retained value would keep in memory.
func newRecord(key []byte, result *rootdiffv1.KeyReadResult) Record {
	return Record{Key: bytes.Clone(key), Value: bytes.Clone(result.Value)}
}

// GetWithProof reads key at a root that covers every acknowledged write, and verifies the value, or the
// key's absence, against that root.
func (c *Client) GetWithProof(ctx context.Context, key []byte) (ProvenRecord, error) {
	cluster, result, err := c.readKey(ctx, key, true)
	if err != nil {
		return ProvenRecord{}, err
	}
	root, err := cluster.parseShardRoot(keyspace.LocateKey(key, cluster.shardCount), result.Root)
	if err != nil {
		return ProvenRecord{}, err
	}
	valueHash, found, err := tree.VerifyProof(root.Root, key, result.Proof)
	if err != nil {
		return ProvenRecord{}, fmt.Errorf("%w: %w", apierror.New(apierror.Internal, "key %q at root %s", key, root.Root), err)
	}
	if found != result.Found || found && valueHash != tree.HashValue(result.Value) {
		return ProvenRecord{}, apierror.New(apierror.Internal, "key %q: the value does not match the proof for root %s", key, root.Root)
	}
	record := newRecord(key, result)
	record.ValueHash = valueHash
	return ProvenRecord{Record: record, Found: found, Proof: bytes.Clone(result.Proof), Root: root}, nil
}

// ListShards returns, in shard order, roots that cover every write acknowledged before the call.
// No shards means all.
func (c *Client) ListShards(ctx context.Context, shards ...uint32) ([]ShardRoot, error) {
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	shards, err = wire.SelectShards(shards, cluster.shardCount)
	if err != nil {
		return nil, err
	}
	calls := make([]*readCall, len(shards))
	for index, shard := range shards {
		calls[index] = cluster.startRootRead(ctx, shard)
	}
	roots := make([]ShardRoot, len(shards))
	for index, call := range calls {
		roots[index], err = waitForRoot(ctx, call)
		if err != nil {
			return nil, err
		}
	}
	return roots, nil
}

func (c *cluster) startRootRead(ctx context.Context, shard uint32) *readCall {
	call := c.newRead(ctx, shard, rootsField)
	return call.start(&rootdiffv1.RootRead{Id: call.id, Shard: shard})
}

func waitForRoot(ctx context.Context, call *readCall) (ShardRoot, error) {
	result, err := waitForRead[*rootdiffv1.RootReadResult](ctx, call)
	if err != nil {
		return ShardRoot{}, err
	}
	root, err := call.cluster.parseShardRoot(call.shard, result.Root)
	root.Leader = result.Leader
	return root, err
}

func (c *cluster) parseShardRoot(shard uint32, message *rootdiffv1.Root) (ShardRoot, error) {
	root, err := wire.ParseRoot(message)
	if err != nil {
		return ShardRoot{}, apierror.New(apierror.Internal, "shard %d: %v", shard, err)
	}
	info := CursorInfo{ClusterID: c.id, Shard: shard, Position: root.Position, Root: root.Hash}
	return ShardRoot{Shard: shard, Position: root.Position, Root: root.Hash, Cursor: info.encode()}, nil
}
