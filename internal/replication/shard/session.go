package shard

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// session fills two cache lines, which hold all that most commands read.
type session struct {
	id                                   SessionID
	openIndex, usedClockMs, lastSequence uint64
	// results holds, packed, those of the last resultCount sequence numbers. resultBytes is their share of state.resultBytes.
	results                  []byte
	resultCount, resultBytes uint32
	// inlineResults backs results while they fit.
	inlineResults [56]byte
}

func newSession(id SessionID, openIndex uint64) *session {
	s := &session{id: id, openIndex: openIndex}
	s.results = s.inlineResults[:0]
	return s
}

func getResultBytes(result *Result) int {
	return resultOverheadBytes + len(result.Outcomes) + len(result.OwnPositions)
}

// addResult copies result, and returns its size.
func (s *session) addResult(result *Result) (byteCount int) {
	byteCount = getResultBytes(result)
	s.results, s.resultCount, s.resultBytes = wire.AppendCommandResult(s.results, result), s.resultCount+1, s.resultBytes+uint32(byteCount)
	return byteCount
}

// listResults yields the results from the oldest on. They are valid until the session changes.
func (s *session) listResults(yield func(int, Result) bool) {
	decoder := wire.NewDecoder(s.results)
	for index := range int(s.resultCount) {
		var result Result
		if decoder.ReadCommandResult(&result); !yield(index, result) {
			return
		}
	}
}

// dropResults forgets the count oldest results, and returns their size.
func (s *session) dropResults(count uint32) (byteCount int) {
	var rest []byte
	if byteCount = int(s.resultBytes); count < s.resultCount {
		var result Result
		decoder := wire.NewDecoder(s.results)
		byteCount = 0
		for range count {
			decoder.ReadCommandResult(&result)
			byteCount += getResultBytes(&result)
		}
		rest = s.results[len(s.results)-decoder.Len():]
	}
	// A small buffer stays, so that a session at the limit of inlineResults does not allocate for each command.
	if cap(s.results) > 4*len(rest)+512 {
		s.results = s.inlineResults[:0]
	}
	s.results, s.resultCount, s.resultBytes = append(s.results[:0], rest...), s.resultCount-count, s.resultBytes-uint32(byteCount)
	return byteCount
}

// discardOutcomes keeps only the positions of the results, and returns the size of the rest.
func (s *session) discardOutcomes() (byteCount int) {
	var positions []byte
	for _, result := range s.listResults {
		positions = wire.AppendCommandResult(positions, &Result{Position: result.Position})
	}
	byteCount = int(s.resultBytes - s.resultCount*resultOverheadBytes)
	s.results, s.resultBytes = append(s.inlineResults[:0], positions...), s.resultCount*resultOverheadBytes
	return byteCount
}

// sessionTable is a hash table with linear probing. Unlike a map, it lets the applier prefetch a session without waiting for it.
type sessionTable struct {
	// slots is empty, or its length is a power of two and over twice count.
	slots []*session
	count int
	// seed keeps a client from choosing IDs that collide.
	seed maphash.Seed
	// mutex guards the applier's changes of slots against contains.
	mutex sync.Mutex
}

func (t *sessionTable) getHash(id *SessionID) int { return int(maphash.Bytes(t.seed, id[:]) >> 33) }

// findSlot returns the slot that has id, or else an empty one. slots must not be empty.
func (t *sessionTable) findSlot(id *SessionID) **session {
	for index := t.getHash(id); ; index++ {
		if slot := &t.slots[index&(len(t.slots)-1)]; *slot == nil || (*slot).id == *id {
			return slot
		}
	}
}

func (t *sessionTable) find(id *SessionID) *session {
	if t.count == 0 {
		return nil
	}
	return *t.findSlot(id)
}

// contains may run beside the application of entries.
func (t *sessionTable) contains(id *SessionID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.find(id) != nil
}

// insert adds a session whose ID is not in the table.
func (t *sessionTable) insert(added *session) {
	if 2*(t.count+1) >= len(t.slots) {
		t.replaceAll(append(t.list(), added))
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*t.findSlot(&added.id) = added
	t.count++
}

// list returns the sessions in no order.
func (t *sessionTable) list() []*session {
	return slices.DeleteFunc(slices.Clone(t.slots), func(slot *session) bool { return slot == nil })
}

func (t *sessionTable) replaceAll(sessions []*session) {
	slotCount := 1
	for slotCount <= 2*len(sessions) {
		slotCount *= 2
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.slots, t.count, t.seed = make([]*session, slotCount), len(sessions), maphash.MakeSeed()
	for _, kept := range sessions {
		*t.findSlot(&kept.id) = kept
	}
}

// prefetchSessions starts loading the sessions of commands, so that their cache misses overlap.
func (t *sessionTable) prefetchSessions(commands []Command) {
	if t.count == 0 {
		return
	}
	if len(t.slots) <= 16*len(commands) {
		prefetch.ReadSlice(t.slots)
	}
	for index := range commands {
		prefetch.Read(t.slots[t.getHash(&commands[index].Session)&(len(t.slots)-1)])
	}
}
