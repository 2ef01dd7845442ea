package multiraft

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/transfer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// maxPacketBytes is the size at which a packet is sent before the round ends. Its buffers then stay in the processor's
// cache, and the receiver works on it while the round goes on.
const maxPacketBytes = 192 << 10

// packet collects one round's messages for one peer and class.
type packet struct {
	to    NodeID
	class transport.Class
	data  []byte
}

// worker is the event loop of a subset of the groups.
type worker struct {
	host        *Host
	wakeSignal  chan struct{}
	batchWindow atomic.Int64
	// roundStartedAt is a timestamp, or 0 between rounds.
	roundStartedAt atomic.Int64

	inboxMutex         sync.Mutex // Guards the fields below.
	inbox              []event
	proposers, readers []*replica
	// isWoken is true if the inbox has an event that has woken the worker.
	isWoken bool

	// The remaining fields belong to the goroutine in runRound.
	random     *rand.Rand
	slots      map[GroupID]*groupSlot
	placements map[GroupID]placement
	// replicas is replaced, not modified, on removal, so it may be ranged over meanwhile.
	replicas   []*replica
	isShutDown bool

	now, tickedAt, nextTickAt timestamp
	// Ticks up to deferredUntil have no timer, and run at the start of the next round.
	deferredUntil timestamp
	tickCount     int64
	roundNumber   uint64
	spareInbox    []event
	dirtyReplicas []*replica
	packets       []packet
	// outgoingMessage backs the Raft messages of the fast path.
	outgoingMessage raftMessageFields
	incomingMessage messageStorage
	// isRaftMessageRetained is false if only the fast path has seen the latest incoming Raft message.
	isRaftMessageRetained bool
	// readyQueues holds the machine queues that have got work since the last hand-off.
	readyQueues     []*machineQueue
	spareApplyTasks freeList[applyTask]
	spareWrites     freeList[pendingWrite]

	batch  raftlog.Batch
	writes []*pendingWrite
	// batchCallbacks run once batch and all earlier ones are durable, before the callbacks of writes.
	batchCallbacks []func()
	// writeStartTicks holds the tick at which each batch in flight was appended.
	writeStartTicks   []int64
	slowDiskUntilTick int64
	stallState
	transferView transfer.View

	// replayQueue holds the replicas that wait for a step of their replay; replayStepCount steps are running.
	replayQueue                            []*replica
	replayStepCount, urgentReplayStepCount int

	logGrowth logGrowth

	proposalState
	readRoundState
	backlogState
	coldReadState
}

func newWorker(host *Host, random *rand.Rand) *worker {
	return &worker{
		host: host, random: random, wakeSignal: make(chan struct{}, 1),
		slots: map[GroupID]*groupSlot{}, placements: map[GroupID]placement{},
	}
}

// runRound does all work that is due. It returns the time of the next round, or 0
// if only an event can cause work.
func (w *worker) runRound() (deadline timestamp) {
	if w.host.stopped.Err() != nil {
		w.shutDown()
		return 0
	}
	defer func() {
		// Raft has no way to return a storage error.
		if cause := recover(); cause != nil {
			failure, isLogFailure := cause.(logReadFailure)
			if !isLogFailure {
				panic(cause)
			}
			w.host.fail(failure.err)
		}
	}()
	defer w.endRound(w.beginRound())
	w.roundNumber++
	w.runDeferredTicks()
	w.handleInbox()
	w.handleDirtyReplicas()
	w.startReadyQueues()
	if w.now >= w.nextTickAt {
		w.tick(w.now)
		w.handleDirtyReplicas()
	}
	w.collectProposals()
	w.collectReads()
	w.handleDirtyReplicas()
	w.startReplaySteps()
	w.sendBacklog()
	w.startColdReads()
	w.sendPackets()
	w.appendBatch()
	w.startReadyQueues()

	w.deferredUntil = w.findTickDeferral()
	if len(w.replicas) == 0 {
		return 0
	}
	return min(max(w.nextTickAt, w.deferredUntil), w.getProposalDeadline(), w.getReadDeadline(), w.getBacklogDeadline())
}

func (w *worker) handleDirtyReplicas() {
	for i := 0; i < len(w.dirtyReplicas); i++ {
		r := w.dirtyReplicas[i]
		r.handleReady()
		r.isDirty = false
	}
	clear(w.dirtyReplicas)
	w.dirtyReplicas = w.dirtyReplicas[:0]
}

func (w *worker) visitReplicas(visit func(*replica)) {
	for replicas := range slices.Chunk(w.replicas, prefetchedReplicaCount) {
		w.prefetchReplicas(replicas)
		for _, r := range replicas {
			if !r.isClosed {
				visit(r)
			}
		}
	}
}

// send adds a message to this round's packet for its receiver.
func (w *worker) send(class transport.Class, m message) {
	to := m.to.GetNodeID()
	index := slices.IndexFunc(w.packets, func(p packet) bool { return p.to == to && p.class == class })
	if index < 0 {
		// Reslicing keeps the buffer of an earlier round.
		index = len(w.packets)
		w.packets = slices.Grow(w.packets, 1)[:index+1]
		w.packets[index].to, w.packets[index].class = to, class
	}
	p := &w.packets[index]
	previousBytes := len(p.data)
	if class == transport.Probe && previousBytes == 0 {
		prefix := m
		prefix.body = padding(probePaddingBytes)
		p.data = appendMessage(p.data, prefix)
		previousBytes = len(p.data)
	}
	p.data = appendMessage(p.data, m)
	w.sentBytes += len(p.data) - previousBytes
	if len(p.data) >= maxPacketBytes {
		w.sendPacket(p)
	}
}

func (w *worker) sendPackets() {
	for i := range w.packets {
		w.sendPacket(&w.packets[i])
	}
	w.packets = w.packets[:0]
}

// sendPacket ignores a full queue: every message may be lost, and Raft repairs gaps.
func (w *worker) sendPacket(p *packet) {
	if len(p.data) > 0 {
		w.host.config.Transport.Send(p.to, p.class, p.data)
	}
	p.data = p.data[:0]
	if cap(p.data) > 2*maxPacketBytes {
		p.data = nil
	}
}

// shutDown closes every replica, and reports to the host once the machines are closed.
func (w *worker) shutDown() {
	if w.isShutDown {
		return
	}
	w.isShutDown = true
	closing := newCountdown(w.host.openWorkers.Done)
	w.visitReplicas(func(r *replica) {
		r.requestFlush()
		r.close()
	})
	for _, slot := range w.slots {
		slot.queue.push(closing.add())
	}
	w.startReadyQueues()
	closing.finish()
}
