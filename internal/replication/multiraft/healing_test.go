package multiraft

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// injectLastingFault injects a fault that overlaps the later ones, or ends earlier ones. Only node 1 is ever damaged.
func (f *faultSchedule) injectLastingFault() {
	node := f.nodes[f.random.IntN(len(f.nodes))]
	kind := f.random.IntN(15)
	f.newLogger(node).Debug("injecting a fault", "kind", kind)
	switch kind {
	case 0:
		f.kill(node.id)
	case 1, 2:
		for _, index := range f.random.Perm(len(f.nodes))[:node.id] {
			f.cutPower(f.nodes[index].id)
		}
	case 3:
		f.isolate(node.id)
	case 4:
		link := f.drawNodes()
		f.blockedLinks[[2]NodeID{link[0], link[1]}] = true
	case 5:
		f.setDesiredNodes(0, f.drawNodes()...)
	case 6:
		if r := f.findReplica(1, 0); r != nil {
			f.getNode(1).machines.corrupt[0] = true
			r.group.ReportDamage(ErrDamaged)
		}
	case 7:
		if node.process != nil {
			f.withdrawNode(node.id)
		}
	case 8, 9:
		f.start(node.id)
	case 10:
		f.heal()
	case 11:
		f.healAllFaults()
	case 12:
		node.pausedUntil = max(node.pausedUntil, f.now+f.drawDuration(4*time.Second))
	case 13:
		node.diskStalledUntil = max(node.diskStalledUntil, f.now+f.drawDuration(4*time.Second))
	case 14:
		f.lossRate = 0.4 * f.random.Float64()
	}
}

func (f *faultSchedule) healAllFaults() {
	for _, index := range f.random.Perm(len(f.nodes)) {
		f.runFor(f.drawDuration(100 * time.Millisecond))
		f.start(f.nodes[index].id)
	}
	for _, node := range f.nodes {
		f.runFor(max(node.pausedUntil, node.diskStalledUntil, f.now) - f.now)
	}
	f.lossRate = 0
	f.heal()
}

// The limit leaves 300 ms of the promised 2 s to the delivery of the root.
func TestGroupCommitsSoonAfterOverlappingFaultsHeal(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultSchedule(t, seed)
			f.bootstrap(map[GroupID][]NodeID{0: f.drawNodes()})
			f.startLoad(10 * time.Millisecond)
			for range 8 {
				f.injectLastingFault()
				f.runFor(f.drawDuration([]time.Duration{100 * time.Millisecond, 2 * time.Second}[f.random.IntN(2)]))
			}
			f.healAllFaults()
			require.Less(t, f.write(0, 1), 1700*time.Millisecond)
		})
	}
}
