package multiraft

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

// peerHandler passes what the transport receives to the workers.
type peerHandler struct{ *Host }

func (h peerHandler) HandleMessages(from NodeID, packets [][]byte) {
	lastHeard, found := h.lastHeard.Load(from)
	if !found {
		lastHeard, _ = h.lastHeard.LoadOrStore(from, new(atomic.Int64))
	}
	lastHeard.(*atomic.Int64).Store(int64(h.getTimestamp()))

	buffer := eventBufferPool.Get().(*[]event)
	defer eventBufferPool.Put(buffer)
	messages := (*buffer)[:0]
	for _, packet := range packets {
		err := splitPacket(packet, func(kind messageKind, group GroupID, data []byte) {
			if kind != kindHealth {
				messages = append(messages, event{group: group, from: from, data: data})
			} else if sendReply := h.handleHealthProbe(from, data); sendReply != nil {
				messages = append(messages, event{group: group, run: sendReply})
			}
		})
		if err != nil {
			h.config.Logger.Error("dropping the rest of a malformed packet", "peer", from, "error", err)
		}
	}
	for _, w := range h.workers {
		w.postMessages(messages)
	}
	clear(messages)
	*buffer = messages
}

var eventBufferPool = sync.Pool{New: func() any { return new([]event) }}

// decodePeerMessage returns false for a message that is malformed, or not from the node from to this one.
func (h *Host) decodePeerMessage(from NodeID, data []byte, storage *messageStorage) (_ message, isValid bool) {
	m, err := decodeMessage(data, storage)
	if err != nil {
		h.config.Logger.Error("dropping a malformed message", "peer", from, "bytes", len(data), "error", err)
	}
	return m, err == nil && m.from.GetNodeID() == from && m.to.GetNodeID() == h.config.NodeID
}

// getLastHeard returns the time of the latest packet from node, or 0.
func (h *Host) getLastHeard(node NodeID) timestamp {
	if lastHeard, found := h.lastHeard.Load(node); found {
		return timestamp(lastHeard.(*atomic.Int64).Load())
	}
	return 0
}

// GetPeerSilence returns the time since the latest packet from node, or since the host started.
// A node is heard regularly only by the leaders and followers of its replicas, and by candidates.
func (h *Host) GetPeerSilence(node NodeID) time.Duration {
	return time.Duration(h.getTimestamp() - max(h.getLastHeard(node), timestamp(h.startTime.UnixNano())))
}

// HandleSnapshot copies through a pipe, so that a replica can abort a transfer
// without waiting for the network.
func (h peerHandler) HandleSnapshot(ctx context.Context, _ NodeID, header []byte, body io.Reader) error {
	reader, writer := io.Pipe()
	defer context.AfterFunc(h.stopped, func() { _ = reader.Close() })()
	result := make(chan error, 1)
	h.receiveSnapshot(header, reader, func(err error) {
		result <- err
		_ = reader.Close()
	})
	_, err := io.Copy(writer, body)
	_ = writer.CloseWithError(err)
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-h.stopped.Done():
		return ErrClosed
	}
}

func (h peerHandler) HandlePeerEvent(node NodeID, event transport.PeerEvent) {
	if event == transport.PeerReachable {
		return
	}
	for _, w := range h.workers {
		w.post(func() {
			w.visitReplicas(func(r *replica) { r.handleUnreachableNode(node, event == transport.PeerGone) })
		})
	}
}
