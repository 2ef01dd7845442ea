package server

import (
	"sync"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

const (
	// maxUnsentReads bounds the values that one stream holds in memory, and its goroutines.
	maxUnsentReads = 64
	// slotBytes estimates the stack of a read's goroutine.
	slotBytes = 8 << 10
)

// slotTask reads one value. It returns true if it keeps its slot until releaseSlots.
type slotTask func() (keepsSlot bool)

// readSlots runs the key reads of one stream in order. A read has no goroutine before it has a slot. It is safe for
// concurrent use, and no method blocks.
type readSlots struct {
	goroutines goroutinePool
	charge     *admission.RequestCharge

	mutex     sync.Mutex // Guards the fields below.
	usedCount int
	waiting   []slotTask
}

func (s *readSlots) submitTask(task slotTask) {
	s.mutex.Lock()
	if s.usedCount == maxUnsentReads {
		s.waiting = append(s.waiting, task)
		s.mutex.Unlock()
		return
	}
	s.usedCount++
	s.charge.AddBytes(slotBytes)
	s.mutex.Unlock()
	s.startTask(task)
}

func (s *readSlots) startTask(task slotTask) {
	s.goroutines.startTask(func() {
		for next := task; next != nil && !next(); {
			next = s.passSlot()
		}
	})
}

// passSlot returns the task that takes over a slot, or else frees it.
func (s *readSlots) passSlot() (next slotTask) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiting) == 0 {
		s.usedCount, s.waiting = s.usedCount-1, nil
		s.charge.AddBytes(-slotBytes)
		return nil
	}
	next, s.waiting[0], s.waiting = s.waiting[0], nil, s.waiting[1:]
	return next
}

// releaseSlots reports that slotCount values were sent.
func (s *readSlots) releaseSlots(slotCount int) {
	for range slotCount {
		if next := s.passSlot(); next != nil {
			s.startTask(next)
		}
	}
}
