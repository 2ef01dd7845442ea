package multiraft

import (
	"bytes"
	"container/heap"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/node/raftobserver"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

var (
	isLogEnabled = flag.Bool("simulation.log", false, "print the simulated nodes' logs")
	randomStream = flag.Uint64("simulation.stream", 1, "the random stream of every seed; each value gives every test another schedule")
)

const maxWakeDelay = 100 * time.Microsecond

type simulatedEvent struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventHeap []simulatedEvent

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].time < h[j].time || h[i].time == h[j].time && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(event any) { *h = append(*h, event.(simulatedEvent)) }
func (h *eventHeap) Pop() any {
	event := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return event
}

// simulator runs real hosts and logs on one goroutine, with simulated time, network and disks.
type simulator struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Duration
	events   eventHeap
	sequence uint64
	// nodes[i] has node ID i+1.
	nodes          []*simulatedNode
	desired        map[GroupID][]NodeID
	desiredVersion uint64
	// The node standbyID, unless 0, is in another site and has a standby replica of each group. Its packets take remoteDelay more, and
	// those of the Bulk class share remoteBytesPerSecond unless that is 0.
	standbyID            NodeID
	remoteDelay          time.Duration
	remoteBytesPerSecond int

	lossRate         float64
	maxDelay         time.Duration
	blockedLinks     map[[2]NodeID]bool
	linkBusyUntil    map[[3]uint32]time.Duration
	bulkStatuses     map[[2]NodeID]transport.BulkStatus
	snapshotDuration time.Duration
	// longTaskDuration, unless 0, replaces maxDelay for the long tasks of a machine queue.
	longTaskDuration time.Duration
	// dropMessage, if set, filters every message.
	dropMessage func(message) bool

	// isBusy makes the hosts that start propose in rounds, and their followers defer entries.
	isBusy bool

	trustsSoleVoter   bool
	markerDirectories []*vfs.MemFS
	// wrapMachines, if set, decorates the factory of each process that starts.
	wrapMachines func(*simulatedNode) MachineFactory
	// preserveEntries is Config.PreserveEntries of each process that starts.
	preserveEntries func(context.Context, RemovedLog)

	retentionBytes, maxLogBytes int64
	checker
}

// simulatedDisk is what survives a power loss.
type simulatedDisk struct {
	fs       *vfs.MemFS
	machines *testFactory
}

type simulatedNode struct {
	id NodeID
	simulatedDisk
	// markerFS is the marker directory of the next run. Only cutPower and reboot also start a new boot.
	markerFS  *vfs.MemFS
	bootCount int
	// process is nil while the node is down.
	process                       *simulatedProcess
	pausedUntil, diskStalledUntil time.Duration
	// A sync takes syncDuration on average, and at least minSyncDuration.
	syncDuration, minSyncDuration time.Duration
	applyStalledUntil             time.Duration
	// retransmissionRate is the share of the node's packets, in either direction, that block their link for 200 ms.
	retransmissionRate float64
	// logSpaceBytes, unless 0, is the log size beyond which the disk is low on space.
	logSpaceBytes   int64
	isDiskExhausted bool
	// wallTime, unless zero, is the time at which the wall clock stands still.
	wallTime time.Time
	// clockOffset differs between nodes and between restarts.
	clockOffset time.Duration
}

// simulatedProcess is the scheduler and transport of one run of a node.
type simulatedProcess struct {
	transport.Transport
	simulator         *simulator
	node              *simulatedNode
	host              *Host
	log               *raftlog.Log
	monitor           *health.Monitor
	deadlines         map[*worker]time.Duration
	isSyncPending     bool
	areWorkersBlocked bool
	hasRebuilt        bool
	// workerDiskReadCount counts the entries that workers have read from the disk.
	workerDiskReadCount uint64
}

func newSimulator(t *testing.T, seed uint64, nodeCount int) *simulator {
	s := &simulator{
		t: t, random: rand.New(rand.NewPCG(seed, *randomStream)), maxDelay: time.Millisecond, snapshotDuration: 20 * time.Millisecond,
		blockedLinks: map[[2]NodeID]bool{}, linkBusyUntil: map[[3]uint32]time.Duration{},
	}
	s.checker = checker{simulator: s, histories: map[GroupID]*groupHistory{}}
	for index := range nodeCount {
		node := &simulatedNode{id: NodeID(index + 1), markerFS: vfs.NewMem(), syncDuration: 2 * time.Millisecond}
		node.simulatedDisk = simulatedDisk{vfs.NewCrashableMem(), newTestFactory(&s.checker)}
		s.nodes = append(s.nodes, node)
	}
	return s
}

// bootstrap starts every node, creates the groups and waits for their leaders.
func (s *simulator) bootstrap(groups map[GroupID][]NodeID) {
	s.desired = groups
	for _, node := range s.nodes {
		s.startProcess(node, groups)
	}
	s.waitUntilHealthy()
}

func (s *simulator) getNode(id NodeID) *simulatedNode { return s.nodes[id-1] }

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + s.random.Int64N(int64(limit)))
}

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.sequence++
	heap.Push(&s.events, simulatedEvent{s.now + delay, s.sequence, run})
}

func (s *simulator) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		event := heap.Pop(&s.events).(simulatedEvent)
		s.now = event.time
		event.run()
	}
	s.now = end
}

// runUntil returns the simulated time that condition took to hold.
func (s *simulator) runUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	s.t.Helper()
	start := s.now
	for !condition() {
		if s.now-start > timeout {
			s.t.Fatalf("at %v, after %v, expected %s:\n%s", s.now, timeout, description, s.describeReplicas())
		}
		s.runFor(10 * time.Millisecond)
	}
	return s.now - start
}

func (s *simulator) newLogger(node *simulatedNode) *slog.Logger {
	if !*isLogEnabled {
		return slog.New(slog.DiscardHandler)
	}
	useSimulatedTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, s.now)
		}
		return attribute
	}
	options := &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: useSimulatedTime}
	return slog.New(slog.NewTextHandler(os.Stdout, options)).With("host", node.id)
}

func (s *simulator) startProcess(node *simulatedNode, bootstrapGroups map[GroupID][]NodeID) {
	logger := s.newLogger(node)
	log, err := raftlog.Open(raftlog.Config{
		FS: node.fs, Directory: "log", MarkerFS: node.markerFS, MarkerPath: fmt.Sprint("marker/", node.bootCount), Logger: logger,
		Host:           raftlog.HostIdentity{MachineID: "machine", HostName: "host", BootID: fmt.Sprint(node.bootCount)},
		GetDirectoryID: func(string) string { return s.getDirectoryID(node.markerFS) },
		ManualSync:     true, CacheBytes: 4 << 10, MaxFileBytes: 16 << 10, RetentionBytes: s.retentionBytes,
	})
	require.NoError(s.t, err)
	logger.Debug("starting", "disk", log.GetDiskState())
	p := &simulatedProcess{simulator: s, node: node, log: log, deadlines: map[*worker]time.Duration{}}
	node.process, node.clockOffset = p, node.clockOffset+s.drawDuration(time.Hour)
	p.monitor = health.NewMonitor(p.getTime())
	config := Config{
		NodeID: node.id, Log: log, Transport: p, Machines: node.machines, Logger: logger, MaxLogBytes: s.maxLogBytes, PreserveEntries: s.preserveEntries,
		IsDiskLow:       func() bool { return node.logSpaceBytes > 0 && log.Stats().RetainedBytes > node.logSpaceBytes },
		IsRemote:        func(id NodeID) bool { return (id == s.standbyID) != (node.id == s.standbyID) },
		IsDiskExhausted: func() bool { return node.isDiskExhausted },
		TrustSoleVoter:  len(s.nodes) == 1 || s.trustsSoleVoter,
		Health:          raftobserver.Health{Monitor: p.monitor, Transport: p}, Load: raftobserver.Load{},
		OnFatal: func(err error) { s.reportViolation("node %d failed: %v", node.id, err) },
	}
	if s.wrapMachines != nil {
		config.Machines = s.wrapMachines(node)
	}
	config.Machines = rebuildRecorder{config.Machines, p}
	if s.isBusy {
		controller := new(admission.Controller)
		config.Load, node.machines.isDeferring = raftobserver.Load{Controller: controller}, true
		p.reportQueueing(controller)
	}
	p.host, err = newHost(config, p, 1+int(node.id%2), s.random.Uint64(), func() {})
	require.NoError(s.t, err)
	p.host.bootstrapGroups(bootstrapGroups, func() {})
	for _, id := range s.listGroups() {
		p.host.SetDesiredNodes(id, s.desiredVersion, s.desired[id], s.listStandbyNodes()...)
	}
	p.scheduleSync()
}

func (s *simulator) start(id NodeID) {
	if node := s.getNode(id); node.process == nil {
		s.startProcess(node, nil)
	}
}

func (s *simulator) copyDisk(id NodeID) simulatedDisk {
	disk := s.getNode(id).simulatedDisk
	return simulatedDisk{disk.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: s.random}), disk.machines.cloneDisk()}
}

// kill ends a process. The operating system keeps its files and refuses connections.
func (s *simulator) kill(id NodeID) {
	node := s.getNode(id)
	if node.process == nil {
		return
	}
	s.newLogger(node).Debug("killed")
	node.process, node.simulatedDisk = nil, s.copyDisk(id)
	for _, other := range s.nodes {
		if p := other.process; p != nil && !s.blockedLinks[[2]NodeID{id, other.id}] {
			p.schedule(s.drawDuration(5*s.maxDelay), func() { peerHandler{p.host}.HandlePeerEvent(id, transport.PeerGone) })
		}
	}
}

// cutPower also loses unsynced data and the sync marker, and tells no peer.
func (s *simulator) cutPower(id NodeID) {
	node := s.getNode(id)
	s.newLogger(node).Debug("lost power")
	node.fs = cloneAfterPowerLoss(s.t, node.fs, s.random.IntN(100), s.random)
	node.process, node.machines, node.markerFS = nil, node.machines.cloneDisk(), vfs.NewMem()
	node.bootCount++
}

// replaceDisk kills a node and gives it a copy of an earlier disk. The marker stays.
func (s *simulator) replaceDisk(id NodeID, disk simulatedDisk) {
	s.kill(id)
	s.getNode(id).simulatedDisk = disk
	s.getNode(id).simulatedDisk = s.copyDisk(id)
}

func (s *simulator) wipeDisk(id NodeID) {
	machines := s.getNode(id).machines.cloneDisk()
	clear(machines.images)
	clear(machines.corrupt)
	s.replaceDisk(id, simulatedDisk{vfs.NewCrashableMem(), machines})
}

func (s *simulator) isolate(id NodeID) {
	for _, other := range s.nodes {
		s.blockedLinks[[2]NodeID{id, other.id}], s.blockedLinks[[2]NodeID{other.id, id}] = true, true
	}
}

func (s *simulator) heal() { clear(s.blockedLinks) }

func (s *simulator) listStandbyNodes() []NodeID {
	if s.standbyID == 0 {
		return nil
	}
	return []NodeID{s.standbyID}
}

func (s *simulator) setDesiredNodes(group GroupID, nodes ...NodeID) {
	s.desired[group] = nodes
	s.desiredVersion++
	for _, node := range s.nodes {
		if node.process != nil {
			node.process.host.SetDesiredNodes(group, s.desiredVersion, nodes, s.listStandbyNodes()...)
		}
	}
}

// schedule runs a function unless the process has ended. A pause delays it.
func (p *simulatedProcess) schedule(delay time.Duration, run func()) {
	p.simulator.schedule(delay, func() {
		switch remaining := p.node.pausedUntil - p.simulator.now; {
		case p.node.process != p:
		case remaining > 0:
			p.schedule(remaining, run)
		default:
			run()
		}
	})
}

func (p *simulatedProcess) getTime() time.Time {
	return time.Unix(1_000_000, 0).Add(p.simulator.now + p.node.clockOffset)
}

func (p *simulatedProcess) wakeWorker(w *worker) {
	p.scheduleRound(w, p.simulator.drawDuration(maxWakeDelay))
}

func (p *simulatedProcess) scheduleRound(w *worker, delay time.Duration) {
	deadline := p.simulator.now + delay
	if earlier, found := p.deadlines[w]; found && earlier <= deadline {
		return
	}
	p.deadlines[w] = deadline
	p.schedule(delay, func() {
		if p.deadlines[w] != deadline || p.areWorkersBlocked {
			return
		}
		delete(p.deadlines, w)
		previousReadCount := p.log.Stats().DiskReadCount
		next := w.runRound()
		p.workerDiskReadCount += p.log.Stats().DiskReadCount - previousReadCount
		if next != 0 {
			p.scheduleRound(w, max(time.Microsecond, time.Duration(next-p.host.getTimestamp())))
		}
		// A bootstrap appends from outside the worker's batch.
		if len(w.writeStartTicks) > 0 || p.log.Stats().PendingBytes > 0 {
			p.scheduleSync()
		}
	})
}

func (p *simulatedProcess) scheduleSync() {
	if p.isSyncPending {
		return
	}
	p.isSyncPending = true
	duration := p.node.syncDuration/2 + p.simulator.drawDuration(p.node.syncDuration)
	p.schedule(max(duration, p.node.minSyncDuration, p.node.diskStalledUntil-p.simulator.now), func() {
		p.isSyncPending = false
		require.NoError(p.simulator.t, p.log.Sync())
	})
}

func (p *simulatedProcess) runQueues(queues ...*machineQueue) {
	for _, queue := range queues {
		p.runQueue(queue)
	}
}

func (p *simulatedProcess) runQueue(queue *machineQueue) {
	maxDelay := p.simulator.maxDelay
	if queue.hasLongTask {
		maxDelay = max(maxDelay, p.simulator.longTaskDuration)
	}
	p.schedule(max(p.simulator.drawDuration(maxDelay), p.node.applyStalledUntil-p.simulator.now), func() {
		tasks, _ := queue.takeTasks()
		queue.runTasks(tasks)
	})
}

func (p *simulatedProcess) startTask(task func()) { p.schedule(0, task) }

func (p *simulatedProcess) stop() {}

// Send loses and delays packets, but keeps their order within a class.
func (p *simulatedProcess) Send(to NodeID, class transport.Class, message []byte) bool {
	s, from := p.simulator, p.node.id
	receiver, packet := s.getNode(to).process, s.filterPacket(slices.Clone(message))
	if receiver == nil || len(packet) == 0 || s.blockedLinks[[2]NodeID{from, to}] || s.random.Float64() < s.lossRate {
		return true
	}
	link := [3]uint32{from, to, uint32(class)}
	s.linkBusyUntil[link] = max(s.linkBusyUntil[link], s.now+s.drawDuration(s.maxDelay))
	if rate := max(p.node.retransmissionRate, receiver.node.retransmissionRate); rate > 0 && s.random.Float64() < rate {
		s.linkBusyUntil[link] = max(s.linkBusyUntil[link], s.now+200*time.Millisecond)
	}
	var distance time.Duration
	if from == s.standbyID || to == s.standbyID {
		distance = s.remoteDelay
		if class == transport.Bulk && s.remoteBytesPerSecond > 0 {
			s.linkBusyUntil[link] += time.Duration(len(packet)) * time.Second / time.Duration(s.remoteBytesPerSecond)
		}
	}
	receiver.schedule(s.linkBusyUntil[link]-s.now+distance, func() { peerHandler{receiver.host}.HandleMessages(from, [][]byte{packet}) })
	return true
}

func (s *simulator) filterPacket(packet []byte) (filtered []byte) {
	if s.dropMessage == nil {
		return packet
	}
	messages, err := decodePacket(packet)
	require.NoError(s.t, err)
	for _, m := range slices.DeleteFunc(messages, s.dropMessage) {
		filtered = appendMessage(filtered, m)
	}
	return filtered
}

// sendSnapshot reads the snapshot at once and delivers it after snapshotDuration, at times truncated.
func (p *simulatedProcess) sendSnapshot(ctx context.Context, to NodeID, header []byte, writeBody func(io.Writer) error, done func(error)) {
	s, errBroken := p.simulator, errors.New("connection is broken")
	p.schedule(0, func() {
		var body bytes.Buffer
		if err := writeBody(&body); err != nil {
			done(err)
			return
		}
		p.schedule(s.snapshotDuration, func() {
			receiver := s.getNode(to).process
			if receiver == nil || ctx.Err() != nil || s.blockedLinks[[2]NodeID{p.node.id, to}] {
				done(errBroken)
				return
			}
			reader := io.Reader(&body)
			if s.random.Float64() < 2*s.lossRate {
				reader = io.MultiReader(io.LimitReader(&body, s.random.Int64N(int64(body.Len()))), iotest.ErrReader(errBroken))
			}
			isDone := false
			finish := func(err error) {
				if !isDone {
					isDone = true
					done(err)
				}
			}
			p.schedule(2*time.Second, func() { finish(transport.ErrStalled) })
			receiver.host.receiveSnapshot(header, io.NopCloser(reader), func(err error) { p.schedule(0, func() { finish(err) }) })
		})
	})
}
