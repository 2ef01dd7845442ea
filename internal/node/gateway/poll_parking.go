package gateway

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
)

const (
	// maxParkedTime ends a session whose consumer has not polled again. A member then leaves its group.
	maxParkedTime = time.Minute
	// The parked sessions hold at most the budget divided by parkedBudgetDivisor. The oldest ends first.
	parkedBudgetDivisor = 8
)

// parkedSessions holds the poll sessions between their polls. Its mutex precedes theirs. The zero value is empty.
type parkedSessions struct {
	mutex     sync.Mutex
	byKey     map[pollKey][]*pollSession
	byAge     list.List // Of *pollSession.
	sizeBytes int64
}

// parkedEntry is the part of a pollSession that parkedSessions.mutex guards.
type parkedEntry struct {
	key          pollKey
	continuation string
	// element is nil unless the session is parked.
	element     *list.Element
	parkedBytes int64
	expiry      *time.Timer
}

func (p *parkedSessions) parkSession(s *pollSession, key pollKey, continuation string, budgetBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byKey == nil {
		p.byKey = map[pollKey][]*pollSession{}
	}
	element := p.byAge.PushBack(s)
	s.parkedEntry = parkedEntry{key, continuation, element, s.getParkedBytes(), time.AfterFunc(maxParkedTime, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if s.element == element {
			p.removeSession(s).cancel()
		}
	})}
	p.byKey[key], p.sizeBytes = append(p.byKey[key], s), p.sizeBytes+s.parkedBytes
	for p.sizeBytes > budgetBytes/parkedBudgetDivisor && p.byAge.Len() > 1 {
		p.removeSession(p.byAge.Front().Value.(*pollSession)).cancel()
	}
}

// removeSession requires the mutex, and returns s.
func (p *parkedSessions) removeSession(s *pollSession) *pollSession {
	s.expiry.Stop()
	p.byAge.Remove(s.element)
	if p.byKey[s.key] = slices.DeleteFunc(p.byKey[s.key], func(other *pollSession) bool { return other == s }); len(p.byKey[s.key]) == 0 {
		delete(p.byKey, s.key)
	}
	s.element, p.sizeBytes = nil, p.sizeBytes-s.parkedBytes
	return s
}

// takeSession returns the session that a poll with cursors or a continuation continues, or nil. It closes a member's session that a poll
// with cursors does not continue, since the new one has the same ID.
func (p *parkedSessions) takeSession(key pollKey, cursors []string, continuation string) *pollSession {
	cursorSet := make(map[client.Cursor]bool, len(cursors))
	for _, cursor := range cursors {
		cursorSet[client.Cursor(cursor)] = true
	}
	p.mutex.Lock()
	for _, s := range slices.Backward(p.byKey[key]) {
		isContinued := s.continuation == continuation
		if continuation == "" {
			isContinued = s.isContinuedBy(cursorSet)
		}
		if !isContinued && (s.request.Group == "" || continuation != "") {
			continue
		}
		p.removeSession(s)
		p.mutex.Unlock()
		if isContinued {
			return s
		}
		s.close()
		return nil
	}
	p.mutex.Unlock()
	return nil
}
