package multiraft

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCancelledMoveKeepsItsTargetsEntriesUntilTheyArePreserved(t *testing.T) {
	for name, interrupt := range map[string]func(*simulator){
		"uninterrupted": func(*simulator) {},
		"power loss":    func(s *simulator) { s.cutPower(4) },
		"second move":   func(s *simulator) { s.setDesiredNodes(0, 1, 2, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulator(t, 1, 4)
			var writtenIndex uint64
			var preserved []Entry
			s.preserveEntries = func(_ context.Context, log RemovedLog) {
				require.GreaterOrEqual(t, log.LastIndex, writtenIndex)
				require.ElementsMatch(t, []NodeID{1, 2, 3}, log.Voters)
				entries, err := log.ReadEntries(writtenIndex, writtenIndex)
				require.NoError(t, err)
				preserved = append(preserved, entries...)
			}
			s.bootstrap(map[GroupID][]NodeID{0: {1, 2, 3}})
			s.setDesiredNodes(0, 1, 2, 4)
			s.runUntil(5*time.Second, "a replica on node 4", func() bool { return s.findReplica(4, 0) != nil })
			s.findReplica(4, 0).group.SetHistoryProblem("partial")
			s.waitUntilCurrent(4)
			s.getNode(4).machines.flushInterval = 1 << 40
			s.write(0, 5)
			s.runFor(time.Second)
			writtenIndex = s.findReplica(4, 0).commitIndex

			s.getNode(4).applyStalledUntil = s.now + 30*time.Second
			s.setDesiredNodes(0, 1, 2, 3)
			s.runUntil(20*time.Second, "the removal", func() bool { return s.findReplica(4, 0) == nil })
			s.runFor(time.Second)
			interrupt(s)
			s.start(4)
			s.runFor(5 * time.Second)
			require.Empty(t, preserved)
			s.runFor(30 * time.Second)
			require.Len(t, preserved, 1)
			s.verifyConvergence()
			if s.findReplica(4, 0) == nil {
				require.Zero(t, s.getNode(4).process.log.GetGroup(0).GetSizeBytes())
			}
		})
	}
}

func TestSimulationOfRemovalsThatPreserveEntries(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newFaultSchedule(t, seed)
			s.preserveEntries = func(_ context.Context, log RemovedLog) {
				for index := log.FirstIndex; index <= log.LastIndex; index++ {
					_, err := log.ReadEntries(index, index)
					require.NoError(t, err)
				}
			}
			s.bootstrap(map[GroupID][]NodeID{0: s.drawNodes()})
			stopLoad := s.startLoad(40 * time.Millisecond)
			for range 60 {
				s.runFor(s.drawDuration(300 * time.Millisecond))
				s.setDesiredNodes(0, s.drawNodes()...)
				if node := s.nodes[s.random.IntN(len(s.nodes))]; s.random.IntN(3) == 0 {
					s.kill(node.id)
					s.start(node.id)
				}
			}
			stopLoad()
			s.verifyConvergence()
		})
	}
}
