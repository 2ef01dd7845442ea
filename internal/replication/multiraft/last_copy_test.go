package multiraft

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// versionCopy is one node's copy of one old version of group 0.
type versionCopy struct {
	// isReadable covers the live store and the retired ones. isIncomplete is what the live store reports, so a
	// copy with neither has damage that no read has found yet.
	isReadable, isIncomplete bool
}

// copyModel tracks a version that only one node can read at first, and checks that no step removes its last readable copy.
type copyModel struct {
	*faultSchedule
	// copies is indexed by node ID.
	copies []versionCopy
}

// copyFactory follows the contract of MachineFactory: only Destroy deletes what is readable.
type copyFactory struct {
	*testFactory
	model *copyModel
	own   *versionCopy
}

func (f copyFactory) Open(group *Group) (StateMachine, error) {
	if f.own.isIncomplete {
		group.SetHistoryProblem("partial")
	}
	return f.testFactory.Open(group)
}

func (f copyFactory) Restore(ctx context.Context, id GroupID, snapshot io.Reader) error {
	f.own.isIncomplete = true
	return f.testFactory.Restore(ctx, id, snapshot)
}

func (f copyFactory) Retire(id GroupID) error {
	f.own.isIncomplete = true
	return f.testFactory.Destroy(id)
}

func (f copyFactory) Destroy(id GroupID) error {
	*f.own = versionCopy{isIncomplete: true}
	if !slices.ContainsFunc(f.model.copies, func(other versionCopy) bool { return other.isReadable }) {
		f.model.reportViolation("the last readable copy of a version was deleted")
	}
	return f.testFactory.Destroy(id)
}

func newCopyModel(t *testing.T, seed uint64) (m *copyModel, holder NodeID) {
	m = &copyModel{faultSchedule: newFaultSchedule(t, seed)}
	m.copies = make([]versionCopy, len(m.nodes)+1)
	m.wrapMachines = func(node *simulatedNode) MachineFactory { return copyFactory{node.machines, m, &m.copies[node.id]} }
	nodes := m.drawNodes()
	holder = nodes[m.random.IntN(len(nodes))]
	m.copies[holder].isReadable = true
	m.bootstrap(map[GroupID][]NodeID{0: nodes})
	return m, holder
}

// repairCopies completes each incomplete replica that has a running member with a readable copy.
func (m *copyModel) repairCopies() {
	for _, r := range m.listReplicas(0) {
		own := &m.copies[r.id.GetNodeID()]
		if own.isIncomplete && r.hasOpenMachine() && slices.ContainsFunc(listNodes(r.configuration.Members), func(node NodeID) bool {
			return m.copies[node].isReadable && m.getNode(node).process != nil
		}) {
			*own = versionCopy{isReadable: true}
			r.group.SetHistoryProblem("")
		}
	}
}

func (m *copyModel) verifyRepairs() {
	m.runUntil(time.Minute, "healthy groups with all history", func() bool {
		m.repairCopies()
		return m.isHealthy() && !slices.ContainsFunc(m.desired[0], func(node NodeID) bool { return m.copies[node].isIncomplete })
	})
	m.verifyConvergence()
	require.True(m.t, slices.ContainsFunc(m.desired[0], func(node NodeID) bool { return m.copies[node].isReadable }))
}

// moveOff replaces node by one that is no member, if there is one.
func (m *copyModel) moveOff(node NodeID) {
	for _, target := range m.nodes {
		index := slices.Index(m.desired[0], node)
		if index >= 0 && !slices.Contains(m.desired[0], target.id) && target.process != nil && m.findReplica(target.id, 0) == nil {
			m.setDesiredNodes(0, slices.Replace(slices.Clone(m.desired[0]), index, index+1, target.id)...)
		}
	}
}

func TestSimulationKeepsTheLastReadableCopy(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, _ := newCopyModel(t, seed)
			stopLoad := m.startLoad(40 * time.Millisecond)
			for range 20 {
				m.runFor(m.drawDuration(time.Second))
				node := m.nodes[m.random.IntN(len(m.nodes))]
				switch m.random.IntN(7) {
				case 0, 1:
					if r := m.findReplica(node.id, 0); r != nil {
						r.group.ReportDamage(errors.New("transient read error"))
					}
				case 2, 3:
					m.moveOff(node.id)
				case 4:
					m.kill(node.id)
					m.schedule(m.drawDuration(5*time.Second), func() { m.start(node.id) })
				case 5:
					node.logSpaceBytes = 1
				case 6:
					m.repairCopies()
				}
			}
			stopLoad()
			// A restart ends the damage, which may have closed every replica.
			for _, node := range m.nodes {
				m.kill(node.id)
				m.start(node.id)
			}
			m.verifyRepairs()
		})
	}
}
