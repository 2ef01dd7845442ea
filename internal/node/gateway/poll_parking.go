package gateway

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	// maxParkedTime ends a session whose consumer has not polled again. A member then leaves its group.
	maxParkedTime = time.Minute
	// The caches of the parked sessions hold at most the budget divided by parkedBudgetDivisor, and so do the memberships.
	parkedBudgetDivisor = 8
	// Replacing a session costs a page per shard, so each shard delays its eviction by evictionDelayPerShard, up to maxEvictionDelay.
	evictionDelayPerShard = 10 * time.Millisecond
	maxEvictionDelay      = 5 * time.Second
)

// parkedSessions holds the poll sessions between their polls. Its mutex precedes theirs. The zero value is empty.
//
// The oldest cache is evicted first. It is the whole session, or only the pages of a member's. No membership is evicted.
// A session counts as a cache only after its eviction delay. In an overload most consumers are between two polls, and would
// otherwise evict each other's sessions faster than those can start. Its memory is reserved in either case, so a new
// follow ends the delays if the budget is nearly full.
type parkedSessions struct {
	mutex sync.Mutex
	byKey map[pollKey][]*pollSession
	// byAge has the *pollSession that have a cache, which take sizeBytes.
	byAge                      list.List
	sizeBytes, membershipBytes int64
	// delayed has the *pollSession whose eviction delay has not ended, oldest first.
	delayed list.List
}

// parkedEntry is the part of a pollSession that parkedSessions.mutex guards.
type parkedEntry struct {
	key          pollKey
	continuation string
	// wasContinued is true once a second poll has taken the session.
	wasContinued bool
	// element is nil unless the session is in byAge, delayedElement unless it is in delayed, and expiry unless it is parked. evictionTimer may be nil.
	element, delayedElement     *list.Element
	expiry, evictionTimer       *time.Timer
	cacheBytes, membershipBytes int64
}

func (p *parkedSessions) parkSession(s *pollSession, key pollKey, continuation string, budgetBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byKey == nil {
		p.byKey = map[pollKey][]*pollSession{}
	}
	var expiry *time.Timer
	expiry = time.AfterFunc(maxParkedTime, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if s.expiry == expiry {
			p.removeSession(s).cancel()
		}
	})
	s.parkedEntry = parkedEntry{key: key, continuation: continuation, wasContinued: s.wasContinued, expiry: expiry}
	_, s.membershipBytes = s.getParkedBytes()
	p.byKey[key], p.membershipBytes = append(p.byKey[key], s), p.membershipBytes+s.membershipBytes
	delay := s.getEvictionDelay()
	if delay == 0 {
		p.addCache(s, budgetBytes)
		return
	}
	s.delayedElement = p.delayed.PushBack(s)
	s.evictionTimer = time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if s.expiry == expiry && s.delayedElement != nil {
			p.addCache(s, budgetBytes)
		}
	})
}

// endEvictionDelays makes the oldest sessions evictable while residentBytes exceed half of the budget, and returns those that it has cancelled.
// A session that was continued is probably not abandoned, so it keeps its delay up to 11/16, which is just below the limit for new follows.
func (p *parkedSessions) endEvictionDelays(residentBytes, budgetBytes int64) (cancelled []*pollSession) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for element := p.delayed.Front(); element != nil && residentBytes > budgetBytes/2; {
		s := element.Value.(*pollSession)
		if element = element.Next(); s.wasContinued && residentBytes <= budgetBytes/16*11 {
			continue
		}
		for _, evicted := range p.addCache(s, budgetBytes) {
			cancelled, residentBytes = append(cancelled, evicted), residentBytes-evicted.getStateBytes()
		}
	}
	return cancelled
}

// addCache makes s evictable, and returns the sessions that it has cancelled. It requires the mutex, as do the next three functions.
func (p *parkedSessions) addCache(s *pollSession, budgetBytes int64) (cancelled []*pollSession) {
	p.removeDelay(s)
	s.cacheBytes, _ = s.getParkedBytes()
	s.element, p.sizeBytes = p.byAge.PushBack(s), p.sizeBytes+s.cacheBytes
	for p.sizeBytes > budgetBytes/parkedBudgetDivisor && p.byAge.Len() > 1 {
		oldest := p.byAge.Front().Value.(*pollSession)
		if oldest.request.Group == "" {
			p.removeSession(oldest).cancel()
			cancelled = append(cancelled, oldest)
		} else {
			p.removeCache(oldest)
			oldest.dropPages()
		}
	}
	return cancelled
}

func (p *parkedSessions) removeDelay(s *pollSession) {
	if s.delayedElement != nil {
		s.evictionTimer.Stop()
		p.delayed.Remove(s.delayedElement)
		s.delayedElement = nil
	}
}

func (p *parkedSessions) removeCache(s *pollSession) {
	if s.element != nil {
		p.byAge.Remove(s.element)
		s.element, p.sizeBytes = nil, p.sizeBytes-s.cacheBytes
	}
}

// removeSession returns s.
func (p *parkedSessions) removeSession(s *pollSession) *pollSession {
	s.expiry.Stop()
	p.removeDelay(s)
	p.removeCache(s)
	if p.byKey[s.key] = slices.DeleteFunc(p.byKey[s.key], func(other *pollSession) bool { return other == s }); len(p.byKey[s.key]) == 0 {
		delete(p.byKey, s.key)
	}
	s.expiry, p.membershipBytes = nil, p.membershipBytes-s.membershipBytes
	return s
}

func (p *parkedSessions) hasSession(key pollKey) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.byKey[key]) > 0
}

// admitMember refuses a new member while the parked memberships fill their share of the budget.
func (p *parkedSessions) admitMember(budgetBytes int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if limitBytes := budgetBytes / parkedBudgetDivisor; p.membershipBytes >= limitBytes {
		return apierror.New(apierror.Overloaded, "this node holds %d bytes for polling group members; limit is %d", p.membershipBytes, limitBytes)
	}
	return nil
}

// requestRenewals starts the renewal that a member's session needs for a poll that arrived at arrivedAt.
func (p *parkedSessions) requestRenewals(key pollKey, arrivedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, s := range p.byKey[key] {
		s.requestRenewal(arrivedAt)
	}
}

// takeSession returns the session that a poll with cursors or a continuation continues, or nil. A poll with cursors closes its
// member's other sessions, since they have the same ID.
func (p *parkedSessions) takeSession(key pollKey, cursors []string, continuation string) (continued *pollSession) {
	cursorSet := make(map[client.Cursor]bool, len(cursors))
	for _, cursor := range cursors {
		cursorSet[client.Cursor(cursor)] = true
	}
	var superseded []*pollSession
	p.mutex.Lock()
	for _, s := range slices.Backward(p.byKey[key]) {
		if continued == nil && s.isContinuedBy(cursorSet, continuation) {
			continued = s
		} else if s.request.Group != "" && continuation == "" {
			superseded = append(superseded, s)
		}
	}
	if continued != nil {
		p.removeSession(continued).wasContinued = true
	}
	for _, s := range superseded {
		p.removeSession(s)
	}
	p.mutex.Unlock()
	for _, s := range superseded {
		s.close()
	}
	return continued
}
