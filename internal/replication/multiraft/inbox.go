package multiraft

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/prefetch"
)

// maxInboxMessages bounds an inbox; Raft's flow control bounds the messages' bytes.
const maxInboxMessages = 1 << 16

// event is a function, or else a peer's message. The worker decodes that, so that no decoded form is allocated or
// passes between processors.
type event struct {
	run func()
	// group, whose replica is prefetched, is set unless a function concerns no single group.
	group GroupID
	from  NodeID
	data  []byte
}

// post runs a function on the worker, unless the host has stopped by then.
func (w *worker) post(run func()) { w.postEvent(event{run: run, group: MetadataGroup}, true) }

// postEvent leaves an event that is not urgent for the next round that has another cause, at the latest a tick.
func (w *worker) postEvent(posted event, isUrgent bool) {
	w.inboxMutex.Lock()
	w.inbox = append(w.inbox, posted)
	needsWake := isUrgent && !w.isWoken
	w.isWoken = w.isWoken || isUrgent
	w.inboxMutex.Unlock()
	if needsWake {
		w.host.scheduler.wakeWorker(w)
	}
}

// postMessages queues those of a peer's messages that belong to this worker.
func (w *worker) postMessages(messages []event) {
	w.inboxMutex.Lock()
	previousCount := len(w.inbox)
	for i := range messages {
		if w.host.getWorker(messages[i].group) == w && len(w.inbox) < maxInboxMessages {
			w.inbox = append(w.inbox, messages[i])
		}
	}
	needsWake := !w.isWoken && len(w.inbox) > previousCount
	w.isWoken = w.isWoken || needsWake
	w.inboxMutex.Unlock()
	if needsWake {
		w.host.scheduler.wakeWorker(w)
	}
}

func (w *worker) handleInbox() {
	w.inboxMutex.Lock()
	inbox := w.inbox
	w.inbox, w.isWoken = w.spareInbox, false
	w.inboxMutex.Unlock()
	w.now = w.host.getTimestamp()
	for events := range slices.Chunk(inbox, prefetchedReplicaCount) {
		w.prefetchEvents(events)
		for i := range events {
			if events[i].run != nil {
				events[i].run()
			} else {
				w.handleEncodedMessage(events[i].from, events[i].data)
			}
		}
	}
	clear(inbox)
	w.spareInbox = inbox[:0]
}

func (w *worker) prefetchEvents(events []event) {
	var slots [prefetchedReplicaCount]*groupSlot
	for i := range events {
		prefetch.ReadSlice(events[i].data[:min(len(events[i].data), typicalMessageBytes)])
		if slots[i] = w.slots[events[i].group]; slots[i] != nil {
			prefetch.Read(slots[i])
		}
	}
	replicas := make([]*replica, 0, prefetchedReplicaCount)
	for _, slot := range slots[:len(events)] {
		if slot != nil && slot.replica != nil {
			replicas = append(replicas, slot.replica)
		}
	}
	w.prefetchReplicas(replicas)
}

func (w *worker) handleEncodedMessage(from NodeID, data []byte) {
	m, isValid := w.host.decodePeerMessage(from, data, &w.incomingMessage)
	if !isValid {
		return
	}
	_, w.isRaftMessageRetained = m.body.(raftMessage)
	if w.routeMessage(m); w.isRaftMessageRetained {
		w.incomingMessage.raftFields = nil
	}
}
