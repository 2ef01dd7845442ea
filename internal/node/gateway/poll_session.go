package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
)

const (
	// A session's first response waits up to firstRoundTimeout for every shard, so that a consumer whose polls reach no
	// session does not get only the fastest shards.
	firstRoundTimeout = time.Second
	// pollBatchingDelay lets the batches that are ready share a response.
	pollBatchingDelay = 2 * time.Millisecond
	// backlogCheckInterval is how often a poll that follows one without caught_up checks whether it has caught up without a batch.
	backlogCheckInterval = 20 * time.Millisecond
	// maxParkedPushBytes bounds the pushes that a session accepts between two polls.
	maxParkedPushBytes = 128 << 10
)

// pollSession is the followOutput of a follow whose handler runs only during a poll. Between polls it requests no pages.
type pollSession struct {
	pageQuota
	request *rootdiffv1.FollowRequest
	encode  batchEncoder
	cancel  context.CancelFunc
	// ended is closed once the follow has returned err.
	ended chan struct{}
	err   error
	// isOpened wakes the handler, and isChanged the poll.
	isOpened, isChanged chan struct{}
	parkedEntry

	mutex sync.Mutex // Guards the fields below.
	// response is nil between polls. batches belong to it, and hasNews is true if the consumer must act on either.
	response *rootdiffv1.PollResponse
	batches  []byte
	hasNews  bool
	// cursors are those that the next poll must have.
	cursors map[uint32]client.Cursor
	// isCaughtUp has each shard that has had a batch, of shardCount. That is -1 before a group's first assignment.
	isCaughtUp map[uint32]bool
	shardCount int
	assignment *rootdiffv1.Assignment
	// hasBacklog is nil while no follower runs. wasCaughtUp is what the last response said.
	hasBacklog  func() bool
	wasCaughtUp bool
	heartbeat   *rootdiffv1.Heartbeat
	warning     string
	// startedAt is the start of the last poll.
	startedAt, heartbeatAt time.Time
	// pageBytes is what the follow holds. Between polls it may grow to maxPageBytes, and pageWake waits for the next.
	pageBytes, maxPageBytes int
	pageWake                chan struct{}
}

func (g *Gateway) startPollSession(ctx context.Context, request *rootdiffv1.FollowRequest, isJSON bool, encode batchEncoder) (*pollSession, error) {
	request = proto.CloneOf(request)
	sessionContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	account := g.budget.OpenAccount(sessionContext, nil)
	follow, err := g.admitFollow(ctx, request, account)
	var shards []uint32
	if err == nil {
		shards, err = g.selectShards(ctx, getFollowedShards(request))
	}
	if err != nil {
		cancel()
		account.Close()
		return nil, err
	}
	s := &pollSession{pageQuota: pageQuota{account, isJSON}, request: request, encode: encode, cancel: cancel, ended: make(chan struct{}),
		isOpened: make(chan struct{}, 1), isChanged: make(chan struct{}, 1), cursors: map[uint32]client.Cursor{}, isCaughtUp: map[uint32]bool{}, shardCount: -1}
	// An idle shard may get no batch, and its cursor must still match. An assignment removes those of other members.
	maps.Copy(s.cursors, follow.cursors)
	if request.Group == "" {
		s.shardCount = len(shards)
	}
	go func() {
		defer close(s.ended)
		defer account.Close()
		s.err = follow.run(sessionContext, s)
	}()
	return s, nil
}

// close returns once a member has left its group.
func (s *pollSession) close() {
	s.cancel()
	<-s.ended
}

// isContinuedBy reports whether a poll with cursors has applied every response. A member with its own cursors also passes
// those of other members.
func (s *pollSession) isContinuedBy(cursors map[client.Cursor]bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, expected := range s.cursors {
		if !cursors[expected] {
			return false
		}
	}
	return s.request.Group != "" || len(cursors) == len(s.cursors)
}

// collectResponse serves one poll. After an error the session must be closed.
func (s *pollSession) collectResponse(ctx context.Context, deadline time.Time) (batches []byte, response *rootdiffv1.PollResponse, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst := s.startedAt.IsZero()
	s.response, s.hasNews, s.startedAt = new(rootdiffv1.PollResponse), false, time.Now()
	if hasStoredCursors(s.request) {
		clear(s.cursors)
	}
	wait.Notify(s.isOpened)
	wait.Notify(s.pageWake)
	if isFirst {
		s.waitUntil(ctx, s.startedAt.Add(firstRoundTimeout), func() bool { return len(s.isCaughtUp) >= s.shardCount && s.shardCount >= 0 })
	}
	if isFirst || s.wasCaughtUp {
		s.waitUntil(ctx, deadline, func() bool { return s.hasNews })
	} else {
		s.waitForCatchUp(ctx, deadline)
	}
	s.waitUntil(ctx, time.Now().Add(pollBatchingDelay), func() bool { return false })
	// The batches of a first poll were all read after its start. Those of an earlier poll say nothing about later changes.
	s.wasCaughtUp = (isFirst || s.checkNoBacklog()) && s.haveAllShardsCaughtUp()

	batches, response, s.batches, s.response = s.batches, s.response, nil, nil
	s.Account.Release(cap(batches)) // The caller charges the transfer.
	s.maxPageBytes = s.pageBytes + maxParkedPushBytes
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	if s.hasEnded() && !s.hasNews {
		return nil, nil, s.err
	}
	// Each response has the assignment, since a poll's cursors do not show that one without batches was lost.
	response.CaughtUp, response.Assignment = s.wasCaughtUp, s.assignment
	if time.Since(s.heartbeatAt) <= maxHeartbeatAge {
		response.Heartbeat, s.heartbeatAt = s.heartbeat, time.Time{}
		response.Heartbeat.Warning, s.warning = s.warning, ""
	}
	return batches, response, nil
}

// haveAllShardsCaughtUp reports whether the last batch of each shard had caught up.
func (s *pollSession) haveAllShardsCaughtUp() bool {
	return s.shardCount >= 0 && len(s.isCaughtUp) >= s.shardCount && !slices.Contains(slices.Collect(maps.Values(s.isCaughtUp)), false)
}

// checkNoBacklog releases the mutex, which follows that of the follower.
func (s *pollSession) checkNoBacklog() bool {
	hasBacklog := s.hasBacklog
	if hasBacklog == nil {
		return s.shardCount == 0
	}
	s.mutex.Unlock()
	defer s.mutex.Lock()
	return !hasBacklog()
}

// waitForCatchUp waits for news, or for the end of a backlog that has changed no key of the filter.
func (s *pollSession) waitForCatchUp(ctx context.Context, deadline time.Time) {
	for !s.hasNews && !s.isFull() && !s.hasEnded() && ctx.Err() == nil && time.Now().Before(deadline) {
		if s.haveAllShardsCaughtUp() && s.checkNoBacklog() {
			return
		}
		s.waitUntil(ctx, time.Now().Add(min(backlogCheckInterval, time.Until(deadline))), func() bool { return s.hasNews })
	}
}

// SetBacklogCheck implements rpc.BacklogObserver.
func (s *pollSession) SetBacklogCheck(hasBacklog func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasBacklog = hasBacklog
}

func (s *pollSession) hasEnded() bool {
	select {
	case <-s.ended:
		return true
	default:
		return false
	}
}

func (s *pollSession) isFull() bool { return len(s.batches) >= streamChunkBytes }

// waitUntil also returns if the response is full, or the poll or the follow has ended. It releases the mutex while it waits.
func (s *pollSession) waitUntil(ctx context.Context, deadline time.Time, isDone func() bool) {
	for !isDone() && !s.isFull() && !s.hasEnded() && ctx.Err() == nil && time.Now().Before(deadline) {
		s.mutex.Unlock()
		select {
		case <-s.isChanged:
		case <-time.After(time.Until(deadline)):
		case <-s.ended:
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
}

// updateResponse calls update under the mutex, once a poll has room.
func (s *pollSession) updateResponse(ctx context.Context, update func()) error {
	s.mutex.Lock()
	for s.response == nil || s.isFull() {
		s.mutex.Unlock()
		select {
		case <-s.isOpened:
		case <-ctx.Done():
			return ctx.Err()
		}
		s.mutex.Lock()
	}
	defer s.mutex.Unlock()
	update()
	wait.Notify(s.isChanged)
	return nil
}

// appendBatch omits a shard's first batch if that only repeats the poll's cursor.
func (s *pollSession) appendBatch(ctx context.Context, batch *client.Batch) error {
	return s.updateResponse(ctx, func() {
		wasCaughtUp, hasHadBatch := s.isCaughtUp[batch.Shard]
		s.isCaughtUp[batch.Shard] = batch.CaughtUp
		hasEffect := len(batch.Changes) > 0 || batch.SnapshotBegin || batch.SnapshotEnd
		if !hasHadBatch && !hasEffect && batch.Cursor == batch.PreviousCursor {
			return
		}
		chargedBytes := cap(s.batches)
		s.batches = s.encode(bulkencode.GrowForChanges(s.batches, batch.Changes), batch)
		s.Charge(cap(s.batches) - chargedBytes)
		s.cursors[batch.Shard], s.hasNews = batch.Cursor, s.hasNews || hasEffect || hasHadBatch && !wasCaughtUp
	})
}

func (s *pollSession) appendAssignment(ctx context.Context, assignment *rootdiffv1.Assignment) error {
	return s.updateResponse(ctx, func() {
		s.assignment, s.hasNews, s.shardCount = assignment, true, len(assignment.Shards)
		clear(s.isCaughtUp)
		if !hasStoredCursors(s.request) {
			maps.DeleteFunc(s.cursors, func(shard uint32, _ client.Cursor) bool { return !slices.Contains(assignment.Shards, shard) })
		}
	})
}

func (s *pollSession) setHeartbeat(staleShards []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heartbeatAt = time.Now()
	s.heartbeat = &rootdiffv1.Heartbeat{StaleShards: staleShards}
}

func (s *pollSession) addWarning(warning string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.warning = cmp.Or(s.warning, warning)
}

// RequestPage implements rpc.PageQuota, as do GrowPage and Release.
func (s *pollSession) RequestPage(isLive bool, byteCount int, wake chan struct{}) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pageWake = wake
	return s.response != nil && s.addPageBytes(s.Account.RequestPage(isLive, byteCount, wake), byteCount)
}

func (s *pollSession) GrowPage(byteCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return (s.response != nil || s.pageBytes+byteCount <= s.maxPageBytes) && s.addPageBytes(s.Account.GrowPage(byteCount), byteCount)
}

func (s *pollSession) Release(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Account.Release(byteCount)
	s.pageBytes -= byteCount
}

func (s *pollSession) addPageBytes(isReserved bool, byteCount int) bool {
	if isReserved {
		s.pageBytes += byteCount
	}
	return isReserved
}

// getParkedBytes bounds what the session holds until its next poll.
func (s *pollSession) getParkedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(admission.StreamOverheadBytes + max(s.shardCount, 0)*streamBytesPerShard + s.request.SizeVT() + s.maxPageBytes)
}
