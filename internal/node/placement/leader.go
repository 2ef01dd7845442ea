package placement

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

const (
	// maxBatchedMutations bounds the queue of mutations, all of which go into one log entry.
	maxBatchedMutations = 1024
	distributionTimeout = 2 * time.Second
	// maxEntryBytes leaves room for the rest of a Raft message. An entry that the transport drops would never commit, nor would any later one.
	maxEntryBytes = transport.MaxMessageBytes - 1<<20
)

// errNotLeader means that the request had no effect, or is safe to repeat, and should go to another node.
var errNotLeader = apierror.New(apierror.NotLeader, "the node does not lead the metadata group")

var errLeaderChanged = apierror.New(apierror.OutcomeUnknown, "the metadata group changed its leader; the change may still take effect")

// mutation edits a draft. One that fails must leave the draft unchanged.
type mutation struct {
	edit func(*draft) error
	// isRequest means that a caller relies on the result, even if the draft stays unchanged.
	isRequest bool
	result    chan error
}

// leader is one term of metadata leadership: the only writer of the state, and what nodes reported in the term.
type leader struct {
	agent     *Agent
	machine   *machine
	ctx       context.Context // Ends with the term.
	cancel    context.CancelFunc
	startedAt time.Time

	mutations chan mutation
	// roundDue starts the controller's next round early.
	roundDue chan struct{}
	// proposalSemaphore allows one entry in flight, so that each is computed from the state that it applies to.
	proposalSemaphore chan struct{}
	proposals         chan multiraft.Proposal
	joinCount         atomic.Int32
	initCallCount     atomic.Int32
	hasMoves          atomic.Bool
	// peakMeanWriteRate and plannedAt belong to planRound.
	peakMeanWriteRate float64
	plannedAt         time.Time

	groups        *group.Service
	consumers     *registry.Leader
	rateAllocator quota.Allocator
	tokenActivity quota.Activity

	mutex sync.Mutex
	// listeningSince is the time from which silence counts against a node.
	listeningSince time.Time
	// majoritySilentAt is the last round in which half or more of the nodes that are not dead were silent.
	majoritySilentAt time.Time
	heartbeats       map[uint32]heartbeat
	// tokenQuorums ascends in version and time. Only the first can be older than revocationDelay.
	tokenQuorums []tokenQuorum
	// replacementTimes has, by the new disk's ID, when this leader first saw a record with HasReplacedLeaseHolder.
	replacementTimes map[uint64]time.Time
}

func startLeader(m *machine) *leader {
	l := &leader{
		agent: m.agent, machine: m, mutations: make(chan mutation, maxBatchedMutations), proposals: make(chan multiraft.Proposal, 1),
		proposalSemaphore: make(chan struct{}, 1), roundDue: make(chan struct{}, 1), startedAt: time.Now(), listeningSince: time.Now(), heartbeats: map[uint32]heartbeat{}, replacementTimes: map[uint64]time.Time{},
	}
	l.ctx, l.cancel = context.WithCancel(m.agent.ctx)
	clockBound := m.getClockBound()
	l.groups = group.NewService(l.ctx, leaderAccess{l}, m.listGroups, clockBound)
	l.consumers = registry.NewLeader(l.ctx, leaderAccess{l}, m.slots, l.groups, clockBound, m.agent.config.Logger)
	m.agent.leader.Store(l)
	m.agent.startWorker(l.runMutations)
	m.agent.startWorker(l.runController)
	m.agent.startWorker(func() { l.consumers.Run(heartbeatInterval) })
	return l
}

func (l *leader) stop() {
	l.agent.leader.CompareAndSwap(l, nil)
	l.cancel()
}

// mutate runs edit on the next state and returns once that state is committed and published on this node.
// A refusal, or an edit that changes nothing, also waits for a quorum, because a deposed leader's state is old.
func (l *leader) mutate(ctx context.Context, edit func(*draft) error) error {
	return l.submitMutation(ctx, mutation{edit: edit, isRequest: true})
}

func (l *leader) submitMutation(ctx context.Context, m mutation) error {
	m.result = make(chan error, 1)
	if l.ctx.Err() != nil {
		return errNotLeader
	}
	select {
	case l.mutations <- m:
	default:
		return apierror.New(apierror.Overloaded, "%d metadata changes are already queued", maxBatchedMutations)
	}
	select {
	case err := <-m.result:
		return err
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return apierror.New(apierror.OutcomeUnknown, "the metadata group did not confirm the change in time, or changed its leader; it may still take effect")
}

// awaitDistribution waits until every node that is not known to be down has the current state, so that a
// change is in force everywhere when its request returns. It gives up in time for the caller to get the
// result, since the change is committed either way. It returns the members that have not confirmed it.
func (l *leader) awaitDistribution(ctx context.Context) (unconfirmedIDs []uint32) {
	ctx, cancel := shortenDeadline(ctx, distributionTimeout)
	defer cancel()
	state := l.agent.getState()
	holders := listLeaseHolders(state)
	isPending := func(record *peerpb.NodeRecord) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		h, found := l.heartbeats[record.Node.Id]
		return !found && record.State != nodeRemoved || !h.hasConfirmed(record, state.Version) && !h.isDisconnected && time.Since(h.receivedAt) < livenessTimeout
	}
	for slices.ContainsFunc(holders, isPending) && wait.Sleep(ctx, 5*time.Millisecond) {
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, record := range listMembers(state) {
		if !l.heartbeats[record.Node.Id].hasSavedTokens(state.Version) {
			unconfirmedIDs = append(unconfirmedIDs, record.Node.Id)
		}
	}
	return unconfirmedIDs
}

func (l *leader) runMutations() {
	for {
		select {
		case first := <-l.mutations:
			batch := []mutation{first}
			for range len(l.mutations) {
				batch = append(batch, <-l.mutations)
			}
			l.commitMutations(batch)
		case <-l.ctx.Done():
			return
		}
	}
}

func (l *leader) commitMutations(batch []mutation) {
	l.proposalSemaphore <- struct{}{}
	defer func() { <-l.proposalSemaphore }()
	d := newDraft(l.agent.getState())
	results := make([]error, len(batch))
	for index, m := range batch {
		results[index] = m.edit(d)
	}
	entry := &peerpb.MetadataEntry{BaseVersion: l.machine.getVersion()}
	if d.isChanged {
		// The machine is empty before the first change, which therefore also carries the founding state.
		entry.Delta = computeDelta(d.ClusterState, entry.BaseVersion)
	}
	if d.isChanged || slices.ContainsFunc(batch, func(m mutation) bool { return m.isRequest }) {
		if !l.propose(entry) {
			failure := cmp.Or(checkEntrySize(proto.Size(entry)), error(errLeaderChanged))
			for index := range results {
				results[index] = failure
			}
		}
	}
	for index, m := range batch {
		m.result <- results[index]
	}
}

func checkEntrySize(byteCount int) error {
	return wire.CheckSize("size in bytes of the metadata change", byteCount, maxEntryBytes)
}

// propose reports whether entry is known to have been applied. The caller holds proposalSemaphore.
func (l *leader) propose(entry *peerpb.MetadataEntry) bool {
	entry.FormatVersion = wire.LatestFormatVersion
	data, err := proto.Marshal(entry)
	if err != nil || l.ctx.Err() != nil {
		return false
	}
	err = checkEntrySize(len(data))
	if err != nil {
		l.agent.config.Logger.Error("cannot replicate a metadata entry", "error", err)
		return false
	}
	result := make(chan bool, 1)
	l.proposals <- multiraft.Proposal{Data: data, Context: result}
	l.machine.group.Wake()
	select {
	case isApplied := <-result:
		return isApplied
	case <-l.ctx.Done():
		return false
	}
}

// getCurrentLeader returns nil once Raft has deposed this node, or has stopped confirming it. a.leader ends only behind
// the machine's earlier calls, and a blocked Raft worker updates no status. On a stalled disk the node would
// otherwise go on taking the heartbeats that its successor needs.
func (a *Agent) getCurrentLeader() *leader {
	l := a.leader.Load()
	if l == nil {
		return nil
	}
	if status := l.machine.group.GetStatus(); !status.IsLeader || min(time.Since(status.ConfirmedAt), time.Since(l.startedAt)) > parentHedgeDelay {
		return nil
	}
	return l
}
