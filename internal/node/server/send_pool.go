package server

import "sync"

// outboxesPerSender is the queue length that one goroutine sends within about a third of a millisecond.
const outboxesPerSender = 16

// sendPool sends the answers to a round of writes. Those of all clients become due at nearly the same time, and waking each
// stream's goroutine would wake every idle thread of the process. It is safe for concurrent use.
type sendPool struct {
	goroutines goroutinePool

	mutex       sync.Mutex // Guards the fields below. Taken after an outbox's mutex.
	queue       []*outbox
	senderCount int
}

func (p *sendPool) addOutbox(o *outbox) {
	p.mutex.Lock()
	p.queue = append(p.queue, o)
	needsSender := len(p.queue) > p.senderCount*outboxesPerSender
	if needsSender {
		p.senderCount++
	}
	p.mutex.Unlock()
	if needsSender {
		p.goroutines.startTask(p.runSender)
	}
}

func (p *sendPool) runSender() {
	for o := p.takeOutbox(); o != nil; o = p.takeOutbox() {
		o.sendWithoutBlocking()
	}
}

// takeOutbox returns nil if the caller must end.
func (p *sendPool) takeOutbox() (first *outbox) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		p.senderCount--
		return nil
	}
	first, p.queue[0], p.queue = p.queue[0], nil, p.queue[1:]
	if len(p.queue) > 0 {
		p.queue[0].Prefetch()
	}
	return first
}
