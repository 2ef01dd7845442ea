package shard

import (
	"hash/maphash"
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

// copyFrom keeps results that are inline so. No other buffer has their capacity.
func (s *session) copyFrom(source *session) {
	if *s = *source; cap(s.results) == len(s.inlineResults) {
		s.results = s.inlineResults[:len(s.results)]
	}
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
// The sessions are adjacent, since a miss of the address translation costs more than one of the cache.
type sessionTable struct {
	// sessions move when one is inserted.
	sessions []session
	// slots is empty, or its length is a power of two and 4/3 of the capacity of sessions.
	slots []sessionSlot
	// seed keeps a client from choosing IDs that collide.
	seed maphash.Seed
	// mutex guards the applier's changes of the table against contains.
	mutex sync.Mutex
}

type sessionSlot struct {
	hash uint32
	// number is the session's index plus 1, or 0 in an empty slot.
	number uint32
}

func (t *sessionTable) getCount() int { return len(t.sessions) }

func (t *sessionTable) getHash(id *SessionID) uint32 { return uint32(maphash.Bytes(t.seed, id[:])) }

// findSlot returns the first slot from index on that is empty or has hash. slots must not be empty.
func (t *sessionTable) findSlot(hash, index uint32) uint32 {
	for ; ; index++ {
		index &= uint32(len(t.slots) - 1)
		if slot := t.slots[index]; slot.number == 0 || slot.hash == hash {
			return index
		}
	}
}

// findSessionSlot returns the slot that has id, or else an empty one.
func (t *sessionTable) findSessionSlot(id *SessionID, hash uint32) *sessionSlot {
	for index := t.findSlot(hash, hash); ; index = t.findSlot(hash, index+1) {
		if slot := &t.slots[index]; slot.number == 0 || t.sessions[slot.number-1].id == *id {
			return slot
		}
	}
}

func (t *sessionTable) find(id *SessionID) *session {
	if len(t.slots) == 0 {
		return nil
	}
	if number := t.findSessionSlot(id, t.getHash(id)).number; number != 0 {
		return &t.sessions[number-1]
	}
	return nil
}

// contains may run beside the application of entries.
func (t *sessionTable) contains(id *SessionID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.find(id) != nil
}

// insert opens a session whose ID is not in the table.
func (t *sessionTable) insert(id SessionID, openIndex uint64) *session {
	if len(t.sessions) == cap(t.sessions) {
		t.replaceAll(t.list())
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added := t.addSession(id)
	added.openIndex, added.results = openIndex, added.inlineResults[:0]
	return added
}

// addSession requires the mutex and spare capacity.
func (t *sessionTable) addSession(id SessionID) *session {
	hash := t.getHash(&id)
	t.sessions = append(t.sessions, session{id: id})
	*t.findSessionSlot(&id, hash) = sessionSlot{hash, uint32(len(t.sessions))}
	return &t.sessions[len(t.sessions)-1]
}

// list returns the sessions in no order.
func (t *sessionTable) list() []*session {
	sessions := make([]*session, len(t.sessions))
	for index := range sessions {
		sessions[index] = &t.sessions[index]
	}
	return sessions
}

// replaceAll copies sessions, and leaves room for at least one more.
func (t *sessionTable) replaceAll(sessions []*session) {
	slotCount := 4
	for slotCount/4*3 <= len(sessions) {
		slotCount *= 2
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sessions, t.slots, t.seed = make([]session, 0, slotCount/4*3), make([]sessionSlot, slotCount), maphash.MakeSeed()
	for _, kept := range sessions {
		t.addSession(kept.id).copyFrom(kept)
	}
}

// prefetchSlots precedes prefetchSessions for commandCount commands.
func (t *sessionTable) prefetchSlots(commandCount int) {
	if len(t.slots) <= 32*commandCount {
		prefetch.ReadSlice(t.slots)
	}
}

// prefetchSessions starts loading the sessions of commands, so that their cache misses overlap.
func (t *sessionTable) prefetchSessions(commands []Command) {
	if len(t.sessions) <= len(commands) {
		prefetch.ReadSlice(t.sessions)
		return
	}
	for index := range commands {
		hash := t.getHash(&commands[index].Session)
		if number := t.slots[t.findSlot(hash, hash)].number; number != 0 {
			prefetch.Read(&t.sessions[number-1])
		}
	}
}
