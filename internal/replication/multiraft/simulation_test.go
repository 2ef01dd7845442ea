package multiraft

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	scheduleCount = flag.Uint64("simulation.schedules", defaultScheduleCount, "number of random fault schedules")
	firstSeed     = flag.Uint64("simulation.seed", 0, "seed of the first schedule")
)

// faultSchedule injects random faults within the promised limits: at most one node
// lacks acknowledged data at a time, and no node reboots while a lost replica is being
// replaced, since that stalls until an operator confirms the disk.
type faultSchedule struct {
	*simulator
	replicaCount int
	backups      map[NodeID]backup
	// isRepairing is true from a loss of data until the cluster is healthy again.
	isRepairing, isRepairingWipe bool
}

type backup struct {
	disk     simulatedDisk
	replicas []ReplicaID
}

// listServingReplicas returns a node's replica of each group, or 0.
func (f *faultSchedule) listServingReplicas(node NodeID) (ids []ReplicaID) {
	for _, group := range f.listGroups() {
		ids = append(ids, 0)
		if r := f.findReplica(node, group); r != nil && r.isServing {
			ids[len(ids)-1] = r.id
		}
	}
	return ids
}

func (f *faultSchedule) takeBackup(node NodeID) {
	f.backups[node] = backup{f.copyDisk(node), f.listServingReplicas(node)}
}

func (f *faultSchedule) drawNodes() (nodes []NodeID) {
	for _, index := range f.random.Perm(len(f.nodes) - len(f.listStandbyNodes()))[:f.replicaCount] {
		nodes = append(nodes, f.nodes[index].id)
	}
	return nodes
}

func (f *faultSchedule) restartLater(id NodeID) {
	f.schedule(f.drawDuration(1500*time.Millisecond), func() { f.start(id) })
}

func (f *faultSchedule) injectFault() {
	node, groups := f.nodes[f.random.IntN(len(f.nodes))], f.listGroups()
	group := groups[f.random.IntN(len(groups))]
	isHealthy := f.isHealthy() && !slices.ContainsFunc(f.nodes, func(n *simulatedNode) bool { return n.process == nil })
	if isHealthy {
		f.isRepairing, f.isRepairingWipe = false, false
	}
	switch f.random.IntN(18) {
	case 0, 1:
		f.kill(node.id)
		f.restartLater(node.id)
	case 2:
		for _, other := range f.nodes {
			if !f.isRepairingWipe && (other == node || node.id == 1) {
				f.cutPower(other.id)
				f.restartLater(other.id)
			}
		}
	case 3:
		f.isolate(node.id)
		f.schedule(f.drawDuration(2*time.Second), f.heal)
	case 4:
		for range len(f.nodes) {
			link := f.drawNodes()
			f.blockedLinks[[2]NodeID{link[0], link[1]}] = true
		}
		f.schedule(f.drawDuration(2*time.Second), f.heal)
	case 5:
		node.pausedUntil = max(node.pausedUntil, f.now+f.drawDuration(2*time.Second))
	case 6:
		node.diskStalledUntil = f.now + f.drawDuration(2500*time.Millisecond)
	case 7, 8:
		f.setDesiredNodes(group, f.drawNodes()...)
	case 9:
		f.takeBackup(node.id)
	case 10, 11:
		// A disk from before a replica's creation loses that replica, as a wipe does.
		replicas := f.listServingReplicas(node.id)
		losesReplica := slices.Contains(replicas, 0) || !slices.Equal(replicas, f.backups[node.id].replicas)
		if isHealthy || !f.isRepairing && !losesReplica {
			f.isRepairing, f.isRepairingWipe = true, losesReplica
			f.replaceDisk(node.id, f.backups[node.id].disk)
			f.restartLater(node.id)
		}
	case 12:
		if isHealthy {
			f.isRepairing, f.isRepairingWipe = true, true
			f.wipeDisk(node.id)
			f.restartLater(node.id)
		}
	case 13:
		if r := f.findReplica(node.id, group); r != nil && !f.isRepairing {
			f.isRepairing = true
			r.group.ReportDamage(errors.New("bad checksum"))
		}
	case 14:
		node.machines.afterRestore = func() {
			f.schedule(f.drawDuration(2*time.Millisecond), func() {
				f.kill(node.id)
				f.restartLater(node.id)
			})
		}
	case 15:
		f.lossRate, f.maxDelay = f.random.Float64()*0.15, f.drawDuration(30*time.Millisecond)
	case 16, 17:
		if isHealthy {
			f.isRepairing = true
			f.injectMinorityRollback(group)
		}
	}
}

// injectMinorityRollback commits on a bare majority and rolls back one of its members.
// Then the others that hold those entries fail, at a random point of its recovery.
func (f *faultSchedule) injectMinorityRollback(group GroupID) {
	nodes := slices.Clone(f.desired[group])
	f.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	target, lagging, holders := nodes[0], nodes[1:1+len(nodes)/2], nodes[1+len(nodes)/2:]
	disk := f.copyDisk(target)
	for _, id := range lagging {
		f.isolate(id)
	}
	f.runFor(f.drawDuration(1500 * time.Millisecond))
	f.replaceDisk(target, disk)
	f.start(target)
	f.heal()
	f.runFor(f.drawDuration(100 * time.Millisecond))
	for _, id := range holders {
		f.kill(id)
	}
	if f.random.IntN(2) == 0 {
		f.kill(target)
		f.start(target)
	}
	f.runFor(f.drawDuration(2 * time.Second))
	for _, id := range holders {
		f.start(id)
	}
}

func newFaultSchedule(t *testing.T, seed uint64) *faultSchedule {
	f := &faultSchedule{replicaCount: 3, backups: map[NodeID]backup{}}
	if seed%4 == 3 {
		f.replicaCount = 5
	}
	f.simulator = newSimulator(t, seed, f.replicaCount+int(seed%3))
	if seed%2 == 0 {
		f.retentionBytes, f.maxLogBytes = 2<<10, 8<<10
	}
	return f
}

func runSchedule(t *testing.T, seed uint64) *simulator {
	f := newFaultSchedule(t, seed)
	f.injectFaultsAndVerify()
	return f.simulator
}

// injectFaultsAndVerify checks safety during random faults, then liveness after them.
func (f *faultSchedule) injectFaultsAndVerify() {
	f.bootstrap(map[GroupID][]NodeID{0: f.drawNodes(), 1: f.drawNodes()})
	for _, node := range f.nodes {
		f.takeBackup(node.id)
	}

	stopLoad := f.startLoad(20 * time.Millisecond)
	for range 20 {
		f.runFor(f.drawDuration(time.Second))
		f.injectFault()
	}
	f.lossRate, f.maxDelay = 0, time.Millisecond
	for _, node := range f.nodes {
		node.machines.afterRestore = nil
	}
	f.runFor(2500 * time.Millisecond)
	f.waitUntilHealthy()
	stopLoad()
	f.verifyConvergence()
}

// TestSimulation runs one subtest per seed. To repeat one with logs:
//
//	go test ./internal/replication/multiraft -run TestSimulation$ -simulation.seed 17 -simulation.schedules 1 -simulation.log
func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed)
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(2) {
		first, second := runSchedule(t, seed), runSchedule(t, seed)
		require.Equal(t, first.histories, second.histories)
		require.Equal(t, first.sequence, second.sequence)
		require.Positive(t, first.acknowledgedCount)
		require.Positive(t, first.readCount)
	}
}
