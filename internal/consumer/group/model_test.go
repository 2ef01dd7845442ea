package group

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const modelShardCount, modelKeyCount = 2, 3

// modelState has the value of each key, or 0 for none.
type modelState [modelKeyCount]int

type modelBatch struct {
	receipt    wire.Receipt
	isSnapshot bool
	generation uint64
	values     map[int]int
}

// modelProcess passes its batches to a consumer, which applies them in order and at any later time.
type modelProcess struct {
	*process
	isRunning bool
	resumesAt time.Time
	queue     []modelBatch
	// unsentReceipts are those of applied batches.
	unsentReceipts []string
	// adoptLateAnswer, unless nil, is the answer to the heartbeat in flight.
	adoptLateAnswer func()
}

// model runs members whose requests are lost, delayed and reordered, and whose clocks mean nothing.
type model struct {
	*harness
	random   *rand.Rand
	isFenced bool
	// reopens lets a consumer outlive its process, with its queue.
	reopens bool
	// recovers lets the metadata go back to survivingTable, which is nil until the group has a record.
	recovers       bool
	survivingTable Table
	states         [modelShardCount][]modelState // By generation.
	processes      []*modelProcess
	delayed        []*rootdiffv1.GroupHeartbeat
	// The sink ignores versions unless isFenced.
	sink     [modelShardCount]modelState
	versions [modelShardCount][modelKeyCount]uint64
}

func (m *model) addProcess(member string) *modelProcess {
	m.processes = append(m.processes, &modelProcess{process: m.newProcess(member, m.isFenced), isRunning: true})
	m.processes[len(m.processes)-1].defersConfirmation = m.reopens
	return m.processes[len(m.processes)-1]
}

// sendUnreliably returns false if the sender gets no answer.
func (m *model) sendUnreliably(request *rootdiffv1.GroupHeartbeat) (_ Result, isAnswered bool) {
	switch m.random.IntN(12) {
	case 0:
		m.delayed = append(m.delayed, request)
	case 1:
		m.sendRequest(request)
	case 2:
		m.applyRequest(request) // A failover may precede its commit.
	default:
		return m.sendRequest(request), true
	}
	return Result{}, false
}

func (m *model) renewMembership(p *modelProcess) {
	if p.adoptLateAnswer != nil {
		p.adoptLateAnswer()
		p.adoptLateAnswer = nil
	}
	heartbeat := p.buildHeartbeat()
	heartbeat.NeedsLeases = m.random.IntN(4) == 0
	result, isAnswered := m.sendUnreliably(heartbeat)
	if isAnswered && result.Err != nil {
		p.isRunning = false
	} else if isAnswered {
		p.adoptLateAnswer = func() { p.adoptAnswer(heartbeat, result.Assignment) }
	}
}

func (m *model) readBatch(p *modelProcess, shard uint32) {
	lease, states := p.leases.GetLease(shard), m.states[shard]
	if lease == nil {
		return
	}
	from, to := getOldestGeneration(lease.Position.Cursor), uint64(len(states)-1)
	if lease.Position.Cursor == "" {
		receipt := lease.NewReceipt(buildCursor(shard, to))
		receipt.StartsSnapshot = true
		result, isAnswered := m.sendUnreliably(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Cursors: []string{receipt.String()}})
		if isAnswered && result.Err == nil {
			lease.RecordStored(receipt)
		}
		return
	}
	batch := modelBatch{isSnapshot: lease.Position.StartsSnapshot, generation: to, values: map[int]int{}}
	if batch.isSnapshot {
		batch.generation = from
	}
	for key, value := range states[batch.generation] {
		hasChanged := slices.ContainsFunc(states[from:batch.generation], func(state modelState) bool { return state[key] != value })
		if hasChanged || batch.isSnapshot && value != 0 {
			batch.values[key] = value
		}
	}
	batch.receipt = lease.NewReceipt(buildCursor(shard, batch.generation))
	mayChangeCopy := batch.isSnapshot || len(batch.values) > 0
	lease.RecordBatch(batch.receipt, mayChangeCopy)
	lease.IsCaughtUp = lease.IsCaughtUp || !batch.isSnapshot
	p.queue = append(p.queue, batch)
	for _, other := range m.processes {
		isPending := func(queued modelBatch) bool {
			return queued.receipt.Shard == shard && (queued.isSnapshot || len(queued.values) > 0)
		}
		if !m.isFenced && other != p {
			require.False(m, slices.ContainsFunc(other.queue, isPending), "shard %d has the members %s and %s", shard, p.member, other.member)
		}
	}
}

func (m *model) applyBatch(p *modelProcess) {
	batch := p.queue[0]
	shard := batch.receipt.Shard
	p.queue, p.unsentReceipts = p.queue[1:], append(p.unsentReceipts, batch.receipt.String())
	if batch.isSnapshot && !m.isFenced {
		m.sink[shard] = modelState{}
	}
	for key, value := range batch.values {
		if !m.isFenced || batch.generation >= m.versions[shard][key] {
			m.sink[shard][key], m.versions[shard][key] = value, batch.generation
		}
	}
}

// stopProcess declares that p applies no further batch, unless the sink is fenced.
func (m *model) stopProcess(p *modelProcess) {
	p.isRunning = false
	if !m.isFenced {
		p.queue = nil
	}
}

func (m *model) runStep() {
	p, shard := m.processes[len(m.processes)-1-m.random.IntN(min(len(m.processes), 3))], uint32(m.random.IntN(modelShardCount))
	// A paused process neither sends nor applies anything.
	if m.random.IntN(60) == 0 {
		p.resumesAt = m.now.Add(time.Duration(m.random.Int64N(int64(3 * wire.GroupLeaseDuration))))
	}
	switch action := m.random.IntN(100); {
	case action < 10:
		state := m.states[shard][len(m.states[shard])-1]
		state[m.random.IntN(modelKeyCount)] = m.random.IntN(3)
		m.states[shard] = append(m.states[shard], state)
	case action < 20:
		m.now = m.now.Add(time.Duration(m.random.IntN(400)) * time.Millisecond)
		m.saveChanges(true)
	case action < 21 && m.recovers && len(m.table) > 0:
		if m.survivingTable != nil && m.random.IntN(2) == 0 {
			m.delayed = nil // No request outlasts a recovery.
			m.recoverMetadata(m.survivingTable)
		}
		m.survivingTable = maps.Clone(m.table)
	case action < 21:
		m.replaceCoordinator()
	case action < 23 && len(m.delayed) > 0:
		index := m.random.IntN(len(m.delayed))
		m.sendRequest(m.delayed[index])
		m.delayed = slices.Delete(m.delayed, index, index+1)
	case action < 24 && m.random.IntN(2) == 0:
		m.addProcess(fmt.Sprint(m.processCount))
	case action < 25:
		m.declareStopped(p.member, m.random.IntN(2) == 0)
	case action < 26 && m.reopens:
		m.reopenProcess(p.member)
	case m.now.Before(p.resumesAt):
	case action < 32 && len(p.queue) > 0:
		m.applyBatch(p)
	case action < 40 && len(p.unsentReceipts) > 0:
		m.sendUnreliably(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Cursors: p.unsentReceipts[len(p.unsentReceipts)-1:]})
		p.unsentReceipts = p.unsentReceipts[:len(p.unsentReceipts)-1]
	case !p.isRunning:
	case action == 40 && m.random.IntN(2) == 0:
		p.isRunning = false
		m.sendUnreliably(p.buildLastHeartbeat())
	case action < 62:
		m.renewMembership(p)
	case action < 74:
		p.leases.ActivateLeases()
	default:
		m.readBatch(p, shard)
	}
}

func (m *model) reopenProcess(member string) {
	var queue []modelBatch
	for _, p := range m.processes {
		if p.member == member {
			queue, p.queue, p.isRunning = append(queue, p.queue...), nil, false
		}
	}
	m.addProcess(member).queue = queue
}

func (m *model) declareStopped(member string, restarts bool) {
	for _, p := range m.processes {
		if p.member == member || member == wire.UnknownMemberID && p.member != "last" {
			m.stopProcess(p)
		}
	}
	if restarts {
		m.addProcess(member)
	} else if _, err := m.coordinator.RemoveMember(groupName, nil, member, m.now); err == nil {
		m.saveChanges(false)
	}
}

// finish runs one new member, and removes only those that the coordinator names.
func (m *model) finish() {
	last := m.addProcess("last")
	for range 60 {
		m.now = m.now.Add(wire.GroupHeartbeatInterval)
		require.NoError(m, last.renew())
		for _, blocker := range last.blockers {
			m.declareStopped(blocker.Member, false)
		}
		for shard := range uint32(modelShardCount) {
			m.readBatch(last, shard)
		}
		for len(last.queue) > 0 {
			m.applyBatch(last)
		}
	}
	for _, p := range m.processes {
		for len(p.queue) > 0 {
			m.applyBatch(p)
		}
	}
}

func TestCopyEndsEqualToTheRoot(t *testing.T) {
	for _, name := range []string{"exclusive", "fenced", "reopened", "recovered"} {
		for seed := range uint64(600) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				m := &model{harness: newHarness(t, modelShardCount), random: rand.New(rand.NewPCG(seed, 0)), isFenced: name == "fenced",
					reopens: name == "reopened" || name == "recovered", recovers: name == "recovered"}
				for shard := range m.states {
					m.states[shard] = []modelState{{}, {1, 2}}
				}
				m.addProcess("a")
				m.addProcess("b")
				for range 50 << m.random.IntN(6) {
					m.runStep()
				}
				m.finish()
				for shard, states := range m.states {
					require.Equal(t, states[len(states)-1], m.sink[shard], "shard %d", shard)
				}
			})
		}
	}
}
