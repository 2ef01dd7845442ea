package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// A member with stored cursors passes only the cursors of its last response, perhaps none, so they cannot show that it has polled no
// other session since. Two rules keep it from getting a batch that was read before one that it has applied:
//
//   - A session delivers only after a renewal of its leases that began after the poll had arrived. A later session has then not joined.
//   - A session that has delivered no batch keeps no page for the next poll. Its own poll may have been abandoned, while
//     the member was getting later batches from a session that had not yet learned of its replacement.

// pollMember is the part of a pollSession that only a group's member uses. pollSession.mutex guards it.
type pollMember struct {
	// membership and assignment are nil at first.
	membership rpc.Membership
	assignment *rootdiffv1.Assignment
	// verifiedAt is the arrival of the last poll for which the leases were renewed. isVerifying is true while a batch waits for that.
	verifiedAt  time.Time
	isVerifying bool
	// hasDelivered is true once a response has had a batch.
	hasDelivered bool
	// hasReportedAssignment is true once a response has had an assignment.
	hasReportedAssignment bool
	// needsCursors is true once a member with its own cursors has gained a shard.
	needsCursors bool
	// isEvicted is true from dropPages until the next poll.
	isEvicted bool
}

// SetMembership implements rpc.MembershipObserver.
func (s *pollSession) SetMembership(membership rpc.Membership) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.membership = membership
}

func (s *pollSession) requestRenewal(arrivedAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.membership != nil {
		s.membership.RequestRenewal(arrivedAt)
	}
}

// verifyLeases releases the mutex while it waits.
func (s *pollSession) verifyLeases(ctx context.Context) error {
	arrivedAt := s.arrivedAt
	s.isVerifying = true
	s.mutex.Unlock()
	err := s.membership.WaitForRenewal(ctx, arrivedAt)
	s.mutex.Lock()
	if s.isVerifying = false; err == nil {
		s.verifiedAt = arrivedAt
	}
	wait.Notify(s.isChanged)
	return err
}

// hasUnprovenPages reports whether the second rule forbids continuing the session. It requires the mutex, as does the next function.
func (s *pollSession) hasUnprovenPages() bool {
	return hasStoredCursors(s.request) && !s.hasDelivered && s.pageBytes > 0
}

// hasCursorOfUnreadShard reports whether cursors has one of a shard that the session would start with a snapshot.
func (s *pollSession) hasCursorOfUnreadShard(cursors map[client.Cursor]bool) bool {
	if s.assignment != nil && !slices.ContainsFunc(s.shards, func(shard uint32) bool { return s.cursors[shard] == "" }) {
		return false
	}
	for cursor := range cursors {
		info, err := client.ParseCursor(cursor)
		if err != nil || s.cursors[info.Shard] != cursor && (s.assignment == nil || containsShard(s.shards, info.Shard)) {
			return true
		}
	}
	return false
}

func (s *pollSession) appendAssignment(ctx context.Context, assignment *rootdiffv1.Assignment) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.hasRoom() {
		if err := s.waitForPoll(ctx); err != nil {
			return err
		}
	}
	if s.assignment != nil && slices.Equal(s.shards, assignment.Shards) {
		return nil
	}
	s.assignment, s.shards, s.hasNews, s.roundStartedAt = assignment, assignment.Shards, true, time.Now()
	maps.DeleteFunc(s.isCaughtUp, func(shard uint32, _ bool) bool { return !containsShard(s.shards, shard) })
	if !hasStoredCursors(s.request) {
		maps.DeleteFunc(s.cursors, func(shard uint32, _ client.Cursor) bool { return !containsShard(s.shards, shard) })
	}
	wait.Notify(s.isChanged)
	return nil
}

// reportAssignment withholds an empty first assignment while the member waits for shards. A consumer that has changed nodes would
// drop its copy of those. It requires the mutex.
func (s *pollSession) reportAssignment() *rootdiffv1.Assignment {
	if s.assignment == nil || !s.hasReportedAssignment && len(s.shards) == 0 && !s.membership.IsAssignmentFinal(nil) {
		return nil
	}
	s.hasReportedAssignment = true
	return s.assignment
}

// requestCursors ends the running poll. The membership lasts until the next one, which starts a new session from its cursors.
func (s *pollSession) requestCursors(ctx context.Context) error {
	s.mutex.Lock()
	s.needsCursors, s.hasNews = true, true
	s.mutex.Unlock()
	wait.Notify(s.isChanged)
	<-ctx.Done()
	return context.Cause(ctx)
}

// dropPages makes a parked member restart its follower as soon as that holds a page. The new one reads nothing before the next poll.
func (s *pollSession) dropPages() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEvicted, s.maxPageBytes = true, 0
	s.wakeFollow()
}

func containsShard(sortedShards []uint32, shard uint32) bool {
	_, found := slices.BinarySearch(sortedShards, shard)
	return found
}
