package multiraft

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// Snapshots in flight, per node. Those to another site count separately, so that a slow link holds up no repair.
	maxSendingSnapshots   = 8
	maxReceivingSnapshots = 16
	snapshotRetryTicks    = ticksPerSecond / 4
	// rebuildRetryTicks applies if both the leader and the receiver lack history. Each snapshot interrupts the receiver's repair.
	rebuildRetryTicks = 10 * ticksPerSecond
	// snapshotTrailerBytes is the padded size of the trailer that ends a snapshot's body.
	snapshotTrailerBytes = 1024
	snapshotBufferBytes  = 256 << 10
)

type snapshotHeader struct {
	group    GroupID
	from, to ReplicaID
	term     uint64
	// minimumIndex is a lower bound on the snapshot's index.
	minimumIndex uint64
}

// snapshotTrailer holds what is known only after WriteSnapshot has returned.
type snapshotTrailer struct {
	entry entryID
	// configuration is committed, and at least as new as entry.
	configuration *configuration
}

func (t snapshotTrailer) appendTo(buffer []byte) []byte {
	return appendConfiguration(wire.AppendUvarints(buffer, t.entry.term, t.entry.index), t.configuration)
}

func readSnapshotTrailer(decoder *wire.Decoder) snapshotTrailer {
	return snapshotTrailer{readEntryID(decoder), readConfiguration(decoder)}
}

func (h snapshotHeader) encode() []byte {
	return wire.AppendUvarints(nil, packetVersion, uint64(h.group), uint64(h.from), uint64(h.to), h.term, h.minimumIndex)
}

func decodeSnapshotHeader(data []byte) (snapshotHeader, error) {
	d := wire.NewDecoder(data)
	if version := d.ReadUvarint(); version != packetVersion {
		return snapshotHeader{}, fmt.Errorf("expected snapshot version %d, actual %d", packetVersion, version)
	}
	header := snapshotHeader{GroupID(d.ReadUvarint()), ReplicaID(d.ReadUvarint()), ReplicaID(d.ReadUvarint()), d.ReadUvarint(), d.ReadUvarint()}
	return header, d.Err()
}

func acquireSlot(count *atomic.Int32, limit int32) bool {
	if count.Add(1) > limit {
		count.Add(-1)
		return false
	}
	return true
}

// sendSnapshot handles Raft's request for a snapshot. Raft repeats a refused
// request with the next heartbeat. A transfer outlives the sender's leadership.
func (r *replica) sendSnapshot(to ReplicaID, minimumIndex uint64) {
	p := r.findPeer(to)
	if p == nil || p.isReceivingSnapshot {
		return
	}
	if p.reply.flags&flagDamaged != 0 && r.configuration.IsLearner(to) && !slices.Contains(r.getPlacement().listHosts(), to.GetNodeID()) {
		r.getNode().ReportSnapshot(uint64(to), raft.SnapshotFailure)
		return
	}
	r.startSnapshot(p, minimumIndex)
}

// startSnapshot reports the result to Raft, which ignores it unless it has requested a snapshot.
func (r *replica) startSnapshot(p *peer, minimumIndex uint64) {
	w, host, to := r.worker, r.worker.host, p.id
	sendingCount := &host.sendingSnapshots
	if p.isRemote {
		sendingCount = &host.sendingRemoteSnapshots
	}
	if !r.hasOpenMachine() || !r.isPeerLive(p) || p.reply.flags&flagRestoring != 0 ||
		w.tickCount < p.snapshotRetryTick || !acquireSlot(sendingCount, maxSendingSnapshots) {
		r.getNode().ReportSnapshot(uint64(to), raft.SnapshotFailure)
		return
	}
	p.isReceivingSnapshot, p.pinnedIndex, p.isCaughtUp = true, minimumIndex+1, false
	r.publishCaughtUpNodes()
	r.updateRetention()
	handle, header := r.machine, snapshotHeader{r.slot.id, r.id, to, r.term, minimumIndex}
	writeBody := func(body io.Writer) error { return r.writeSnapshot(handle, body) }
	host.scheduler.sendSnapshot(handle.closing, to.GetNodeID(), header.encode(), writeBody, func(err error) {
		sendingCount.Add(-1)
		status := raft.SnapshotFinish
		if err == nil {
			host.counters.snapshotsSent.Add(1)
		} else {
			status = raft.SnapshotFailure
			r.logger.Debug("sending a snapshot failed", "node", to.GetNodeID(), "error", err)
		}
		w.post(func() {
			p.isReceivingSnapshot, p.snapshotRetryTick = false, w.tickCount+snapshotRetryTicks
			if p.reply.flags&flagDamaged != 0 && !r.hasCompleteHistory() {
				p.snapshotRetryTick = w.tickCount + rebuildRetryTicks
			}
			if r.findPeer(to) == p {
				r.getNode().ReportSnapshot(uint64(to), status)
			}
		})
	})
}

// writeSnapshot runs on the transfer's goroutine.
func (r *replica) writeSnapshot(handle *machineHandle, body io.Writer) error {
	handle.snapshotMutex.RLock()
	defer handle.snapshotMutex.RUnlock()
	if handle.closing.Err() != nil {
		return ErrClosed
	}
	index, err := handle.WriteSnapshot(body)
	if errors.Is(err, ErrDamaged) {
		r.group.ReportDamage(err)
	}
	if err != nil {
		return err
	}
	term, err := r.log.Term(index)
	if err != nil {
		return fmt.Errorf("term of snapshot index %d: %w", index, err)
	}
	// While the machine is open, the log is still this replica's.
	if handle.closing.Err() != nil {
		return ErrClosed
	}
	trailer := snapshotTrailer{entryID{term, index}, r.group.configuration.Load()}.appendTo(nil)
	if len(trailer) > snapshotTrailerBytes {
		return fmt.Errorf("snapshot trailer has %d bytes; the limit is %d", len(trailer), snapshotTrailerBytes)
	}
	_, err = body.Write(append(trailer, make([]byte, snapshotTrailerBytes-len(trailer))...))
	return err
}

// snapshotReader strips the trailer. It withholds the machine's last byte until the
// trailer is decoded, so that Restore cannot succeed without it.
type snapshotReader struct {
	source  *bufio.Reader
	trailer *snapshotTrailer
}

func (s *snapshotReader) Read(buffer []byte) (int, error) {
	withheld := snapshotTrailerBytes
	if s.trailer == nil {
		withheld++
		data, err := s.source.Peek(withheld + 1)
		switch {
		case errors.Is(err, io.EOF) && len(data) >= snapshotTrailerBytes:
			decoder := wire.NewDecoder(data[len(data)-snapshotTrailerBytes:])
			trailer := readSnapshotTrailer(&decoder)
			if err := decoder.Err(); err != nil {
				return 0, fmt.Errorf("snapshot trailer: %w", err)
			}
			s.trailer, withheld = &trailer, snapshotTrailerBytes
		case errors.Is(err, io.EOF):
			return 0, io.ErrUnexpectedEOF
		case err != nil:
			return 0, err
		}
	}
	available := s.source.Buffered() - withheld
	if available == 0 {
		return 0, io.EOF
	}
	return s.source.Read(buffer[:min(len(buffer), available)])
}

// receiveSnapshot calls done once the snapshot is restored or refused, unless the host stops.
func (h *Host) receiveSnapshot(encodedHeader []byte, body io.ReadCloser, done func(error)) {
	header, err := decodeSnapshotHeader(encodedHeader)
	if err != nil {
		done(err)
		return
	}
	w := h.getWorker(header.group)
	w.post(func() {
		slot := w.slots[header.group]
		if slot == nil || slot.replica == nil || slot.replica.id != header.to {
			done(fmt.Errorf("group %d: replica %d does not exist", header.group, header.to))
		} else if err := slot.replica.beginRestore(header, body, done); err != nil {
			done(fmt.Errorf("group %d: %w", header.group, err))
		}
	})
}

// beginRestore closes the machine and restores it. The replica goes on voting meanwhile.
func (r *replica) beginRestore(header snapshotHeader, body io.ReadCloser, done func(error)) error {
	host := r.worker.host
	r.handleReady()
	switch {
	case r.node == nil || !r.hasOpenMachine() && r.machineState != machineDamaged:
		return errors.New("replica cannot restore a snapshot now")
	case header.term != r.term || r.leadership != nil:
		return fmt.Errorf("expected a snapshot of term %d, actual %d", r.term, header.term)
	case r.damage != nil && header.minimumIndex < r.getBaseIndex():
		return fmt.Errorf("snapshot index %d is below the log's base index %d", header.minimumIndex, r.getBaseIndex())
	case r.damage == nil && header.minimumIndex <= r.commitIndex:
		// Raft answers with its commit index, from which the leader continues.
		r.step(&pb.Message{
			Type: pb.MsgSnap.Enum(), From: new(uint64(header.from)), To: new(uint64(r.id)), Term: new(header.term),
			Snapshot: newSnapshotPlaceholder(header.minimumIndex),
		})
		return fmt.Errorf("snapshot index %d is not above commit index %d", header.minimumIndex, r.commitIndex)
	case !acquireSlot(&host.receivingSnapshots, maxReceivingSnapshots):
		return fmt.Errorf("node is already receiving %d snapshots", maxReceivingSnapshots)
	}
	r.machineState = machineRestoring
	r.publishStatus()
	r.failReads(ErrNoLeader)
	ctx, cancel := context.WithCancel(context.Background())
	r.flushAndCloseMachine(ctx)
	r.cancelRestore = func() {
		cancel()
		_ = body.Close()
	}
	r.hasBegunRestore = true
	r.saveRecord()
	isRebuild := r.damage != nil
	r.runWhenDurable(func() { r.restoreMachine(ctx, body, isRebuild, done) })
	return nil
}

func (r *replica) restoreMachine(ctx context.Context, body io.Reader, isRebuild bool, done func(error)) {
	host := r.worker.host
	if r.isClosed {
		host.receivingSnapshots.Add(-1)
		done(ErrClosed)
		return
	}
	r.slot.queue.pushLong(func() {
		reader := &snapshotReader{source: bufio.NewReaderSize(body, snapshotBufferBytes)}
		err := host.config.Machines.Restore(ctx, r.slot.id, reader)
		if err == nil {
			_, err = io.Copy(io.Discard, reader)
		}
		host.receivingSnapshots.Add(-1)
		r.worker.post(func() { r.finishRestore(reader.trailer, isRebuild, err, done) })
	})
}

// finishRestore restarts Raft from the log and whichever state the machine now has.
// After a crash before the log record, the machine is ahead of the log. That is harmless:
// its state is committed, and the entries up to its index are stored but not applied.
func (r *replica) finishRestore(trailer *snapshotTrailer, isRebuild bool, err error, done func(error)) {
	r.cancelRestore = nil
	if r.isClosed {
		done(ErrClosed)
		return
	}
	r.machineState = machineOpening
	r.stopNode()
	r.runWhenDurable(func() {
		if err != nil {
			r.logger.Warn("restoring a snapshot failed", "error", err)
		} else if !r.isClosed {
			r.worker.host.counters.snapshotsReceived.Add(1)
			if isRebuild {
				r.clearDamage()
			}
			r.installSnapshot(trailer)
		}
		r.runWhenDurable(func() { r.openMachine(func() { done(err) }) })
	})
}

// installSnapshot moves the log to a committed entry. Raft is stopped, and the log
// shows all of the replica's entries.
func (r *replica) installSnapshot(trailer *snapshotTrailer) {
	entry := trailer.entry
	if term, err := r.log.Term(entry.index); entry.index > r.commitIndex && (err != nil || term != entry.term) {
		r.worker.batch.Reset(r.slot.id, entry.index, entry.term)
		r.lastEntry, r.pendingConfigurations = entry, nil
	}
	if entry.term > r.term {
		r.term, r.vote = entry.term, 0
	}
	r.commitIndex = max(r.commitIndex, entry.index)
	r.saveHardState()
	r.saveRecord()
	r.adoptConfiguration(trailer.configuration)
}
