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
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	// A consumer whose polls reach no session must not get only the fastest shards. So a session reads them in a random order, and its
	// first response waits up to firstRoundTimeout for every shard. That may have maxFirstRoundBytes. Its pages stop exceeding
	// wire.FirstPageBytes once they have done so by maxExcessBytes in all.
	firstRoundTimeout  = time.Second
	maxFirstRoundBytes = 6 * streamChunkBytes
	maxExcessBytes     = streamChunkBytes / 2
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
	// isChanged wakes the poll.
	isChanged chan struct{}
	// selectedShards can hold keys of the request. A restore has vacated any other shard that gets a batch.
	selectedShards []uint32
	parkedEntry

	mutex sync.Mutex // Guards the fields below.
	pollMember
	// followWake, unless nil, is closed when a poll starts.
	followWake chan struct{}
	// response is nil between polls. batches belong to it, and hasNews is true if the consumer must act on either.
	response *rootdiffv1.PollResponse
	batches  []byte
	hasNews  bool
	// changeBytes is the size of the changes in the running or the last response.
	changeBytes int
	// excessBytes counts toward maxExcessBytes while isFirstRound.
	isFirstRound bool
	excessBytes  int
	// cursors are those that the next poll must have.
	cursors map[uint32]client.Cursor
	// shards are selectedShards or the assigned ones, sorted. isCaughtUp has each of them that has had a batch.
	shards     []uint32
	isCaughtUp map[uint32]bool
	// hasBacklog is nil while no follower runs. wasCaughtUp is what the last response said.
	hasBacklog  func() bool
	wasCaughtUp bool
	heartbeat   *rootdiffv1.Heartbeat
	warning     string
	// arrivedAt is the arrival of the last poll. roundStartedAt is when that got the session, or a later change of the assignment.
	arrivedAt, roundStartedAt, heartbeatAt time.Time
	// pageBytes is what the follow holds. Between polls it may grow to maxPageBytes, and pageWake waits for the next.
	pageBytes, maxPageBytes int
	pageWake                chan struct{}
}

func (g *Gateway) startPollSession(ctx context.Context, request *rootdiffv1.FollowRequest, isJSON bool, encode batchEncoder) (*pollSession, error) {
	request = proto.CloneOf(request)
	sessionContext, cancel, err := auth.DetachContext(ctx)
	if err != nil {
		return nil, err
	}
	account := g.budget.OpenAccount(sessionContext, nil)
	follow, err := g.admitFollow(ctx, request, account)
	var shards []uint32
	if err == nil {
		shards, err = g.selectShards(ctx, getFollowedShards(request))
	}
	if err == nil {
		err = account.ReserveFollowerState(len(shards) * pollBytesPerShard)
	}
	if err != nil {
		cancel()
		account.Close()
		return nil, err
	}
	s := &pollSession{pageQuota: pageQuota{account, isJSON}, request: request, encode: encode, cancel: cancel, ended: make(chan struct{}),
		isChanged: make(chan struct{}, 1), selectedShards: shards, cursors: map[uint32]client.Cursor{}, isCaughtUp: map[uint32]bool{}}
	// An idle shard may get no batch, and its cursor must still match. An assignment removes those of other members.
	maps.Copy(s.cursors, follow.cursors)
	if request.Group == "" {
		s.shards = shards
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

// isContinuedBy reports whether a poll with cursors or a continuation has applied every response, and the session can answer it. A member
// with its own cursors also passes those of other members. It requires parkedSessions.mutex.
func (s *pollSession) isContinuedBy(cursors map[client.Cursor]bool, continuation string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.needsCursors || s.hasUnprovenPages() {
		return false
	}
	if continuation != "" {
		return continuation == s.continuation
	}
	for _, expected := range s.cursors {
		if !cursors[expected] {
			return false
		}
	}
	return len(cursors) == len(s.cursors) || hasStoredCursors(s.request) || s.request.Group != "" && !s.hasCursorOfUnreadShard(cursors)
}

// collectResponse serves one poll. It fails if the follow has ended, whatever that has delivered, and the session must then be closed.
func (s *pollSession) collectResponse(ctx context.Context, arrivedAt, deadline time.Time) (batches []byte, response *rootdiffv1.PollResponse, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst, wasEvicted := s.arrivedAt.IsZero(), s.isEvicted
	s.response, s.hasNews, s.isEvicted, s.arrivedAt, s.roundStartedAt = new(rootdiffv1.PollResponse), s.needsCursors, false, arrivedAt, time.Now()
	s.changeBytes = 0
	if hasStoredCursors(s.request) {
		clear(s.cursors)
	}
	s.wakeFollow()
	wait.Notify(s.pageWake)
	if s.isFirstRound, s.excessBytes = isFirst || wasEvicted, 0; s.isFirstRound {
		if isFirst {
			s.waitUntil(ctx, s.roundStartedAt.Add(firstRoundTimeout), s.haveAllShardsHadBatches)
		} else {
			// A page that misses this response may be evicted again.
			s.waitForEmptyBacklog(ctx, s.roundStartedAt.Add(firstRoundTimeout))
		}
		s.isFirstRound = false
		wait.Notify(s.pageWake)
	}
	if isFirst || s.wasCaughtUp {
		s.waitUntil(ctx, deadline, func() bool { return s.hasNews })
	} else {
		s.waitForCatchUp(ctx, deadline)
	}
	s.waitUntil(ctx, time.Now().Add(pollBatchingDelay), func() bool { return false })
	if hasStoredCursors(s.request) {
		// Both rules of poll_member.go would otherwise starve a member whose polls do not wait.
		s.waitUntil(ctx, s.roundStartedAt.Add(firstRoundTimeout), func() bool { return !s.isVerifying && (s.hasDelivered || len(s.shards) == 0) })
	}
	// The batches of a first poll were all read after its start. Those of an earlier poll say nothing about later changes.
	s.wasCaughtUp = (isFirst || s.checkNoBacklog()) && s.haveAllShardsCaughtUp()

	batches, response, s.batches, s.response = s.batches, s.response, nil, nil
	s.Account.Release(cap(batches)) // The caller charges the transfer.
	s.maxPageBytes = s.pageBytes + maxParkedPushBytes
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	if s.hasEnded() {
		return nil, nil, s.err
	}
	// Each response has the assignment, since a poll's cursors do not show that one without batches was lost.
	response.CaughtUp, response.Assignment = s.wasCaughtUp, s.reportAssignment()
	if time.Since(s.heartbeatAt) <= maxHeartbeatAge {
		response.Heartbeat, s.heartbeatAt = s.heartbeat, time.Time{}
		response.Heartbeat.Warning, s.warning = s.warning, ""
	}
	return batches, response, nil
}

func (s *pollSession) haveAllShardsHadBatches() bool {
	return (s.request.Group == "" || s.assignment != nil) && len(s.isCaughtUp) == len(s.shards)
}

// haveAllShardsCaughtUp reports whether the last batch of each shard had caught up, and a member waits for no further shard.
func (s *pollSession) haveAllShardsCaughtUp() bool {
	return s.haveAllShardsHadBatches() && !slices.Contains(slices.Collect(maps.Values(s.isCaughtUp)), false) &&
		(s.request.Group == "" || s.membership.IsAssignmentFinal(s.shards))
}

// checkNoBacklog releases the mutex, which follows that of the follower.
func (s *pollSession) checkNoBacklog() bool {
	hasBacklog := s.hasBacklog
	if hasBacklog == nil {
		return len(s.shards) == 0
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

// waitForEmptyBacklog also returns if the response is full, or the poll or the follow has ended.
func (s *pollSession) waitForEmptyBacklog(ctx context.Context, deadline time.Time) {
	for !s.isFull() && !s.hasEnded() && ctx.Err() == nil && time.Now().Before(deadline) && !s.checkNoBacklog() {
		s.waitUntil(ctx, time.Now().Add(min(backlogCheckInterval, time.Until(deadline))), func() bool { return false })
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

func (s *pollSession) isFull() bool {
	return len(s.batches) >= streamChunkBytes && (!s.isFirstRound || s.pageBytes == 0)
}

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

// hasRoom reports whether a poll accepts a batch. It requires the mutex, as do the next two functions.
func (s *pollSession) hasRoom() bool { return s.response != nil && !s.isFull() }

// waitForPoll releases the mutex until the next wakeFollow.
func (s *pollSession) waitForPoll(ctx context.Context) error {
	if s.followWake == nil {
		s.followWake = make(chan struct{})
	}
	wake := s.followWake
	s.mutex.Unlock()
	defer s.mutex.Lock()
	select {
	case <-wake:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *pollSession) wakeFollow() {
	if s.followWake != nil {
		close(s.followWake)
		s.followWake = nil
	}
}

// appendBatch omits a batch that only repeats the poll's cursor, unless it ends a backlog.
func (s *pollSession) appendBatch(ctx context.Context, batch *client.Batch) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isFirstRound && len(s.batches)+estimateEncodedBytes(batch.Changes, s.isJSON) > maxFirstRoundBytes && len(s.batches) >= streamChunkBytes {
		s.isFirstRound = false
		wait.Notify(s.isChanged)
	}
	for err == nil && (!s.hasRoom() || hasStoredCursors(s.request) && !s.verifiedAt.Equal(s.arrivedAt)) {
		switch {
		case s.isEvicted:
			err = s.membership.ScheduleRestart()
		case s.hasRoom():
			err = s.verifyLeases(ctx)
		default:
			err = s.waitForPoll(ctx)
		}
	}
	if err != nil {
		return err
	}
	defer wait.Notify(s.isChanged)
	wasCaughtUp, hasHadBatch := s.isCaughtUp[batch.Shard]
	if containsShard(s.shards, batch.Shard) {
		s.isCaughtUp[batch.Shard] = batch.CaughtUp || !containsShard(s.selectedShards, batch.Shard)
	}
	isNews := len(batch.Changes) > 0 || batch.SnapshotBegin || batch.SnapshotEnd || hasHadBatch && !wasCaughtUp
	if !isNews && batch.Cursor == batch.PreviousCursor {
		return nil
	}
	chargedBytes := cap(s.batches)
	s.batches = s.encode(bulkencode.GrowForChanges(s.batches, batch.Changes), batch)
	s.Charge(cap(s.batches) - chargedBytes)
	s.changeBytes += bulkencode.EstimateChanges(batch.Changes)
	s.cursors[batch.Shard], s.hasNews, s.hasDelivered = batch.Cursor, s.hasNews || isNews, true
	return nil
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
	if s.response == nil || s.isFirstRound && !s.admitFirstRoundPage(byteCount) {
		return false
	}
	return s.addPageBytes(s.Account.RequestPage(isLive, byteCount, wake), byteCount)
}

// admitFirstRoundPage refuses no page while the response waits for one and none is requested.
func (s *pollSession) admitFirstRoundPage(byteCount int) bool {
	if len(s.batches) < streamChunkBytes && (s.pageBytes == 0 || byteCount <= wire.FirstPageBytes) {
		return true
	}
	return len(s.batches)+s.pageBytes+byteCount <= maxFirstRoundBytes && s.admitExcess(byteCount-wire.FirstPageBytes)
}

func (s *pollSession) admitExcess(byteCount int) bool {
	isAdmitted := byteCount <= 0 || s.excessBytes < maxExcessBytes
	s.excessBytes += max(byteCount, 0)
	return isAdmitted
}

func (s *pollSession) GrowPage(byteCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.response == nil && s.pageBytes+byteCount > s.maxPageBytes || s.isFirstRound && !s.admitExcess(byteCount) {
		return false
	}
	return s.addPageBytes(s.Account.GrowPage(byteCount), byteCount)
}

func (s *pollSession) Release(byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.Account.Release(byteCount)
	if s.pageBytes -= byteCount; s.isFirstRound {
		wait.Notify(s.isChanged)
		wait.Notify(s.pageWake)
	}
}

func (s *pollSession) addPageBytes(isReserved bool, byteCount int) bool {
	if isReserved {
		s.pageBytes += byteCount
	}
	return isReserved
}

// getEvictionDelay returns 0 after a large response. That was worth the start of a session, whose next pages are probably large too.
func (s *pollSession) getEvictionDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changeBytes >= streamChunkBytes/2 {
		return 0
	}
	return min(time.Duration(len(s.shards))*evictionDelayPerShard, maxEvictionDelay)
}

// getStateBytes estimates the resident bytes of the session.
func (s *pollSession) getStateBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(admission.StreamOverheadBytes + len(s.shards)*(rpc.FollowedShardBytes+pollBytesPerShard) + s.request.SizeVT())
}

// getParkedBytes bounds what the session holds until its next poll. An eviction frees cacheBytes.
func (s *pollSession) getParkedBytes() (cacheBytes, membershipBytes int64) {
	stateBytes := s.getStateBytes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.request.Group == "" {
		return stateBytes + int64(s.maxPageBytes), 0
	}
	return int64(s.maxPageBytes), stateBytes
}
