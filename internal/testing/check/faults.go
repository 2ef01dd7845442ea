package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

// faultKind is one kind of fault. When inject returns every member runs, and the caller heals the network.
type faultKind struct {
	name   string
	inject func(*injection) error
	// needsHooks marks the faults that need a node binary from test/planted.
	needsHooks bool
	// needsSmallLimits marks those that have no effect on a node whose data fits its memory.
	needsSmallLimits bool
	// needsWrites marks those that have no effect if writes stop first.
	needsWrites bool
	// needsSettling marks those after which a status from before the fault must not count as recovery.
	needsSettling bool
	// needsSites marks those for a cluster with Options.HasSites, and needsOneSite those for any other.
	needsSites, needsOneSite bool
}

var faultKinds = []faultKind{
	{name: "kill", inject: (*injection).killMinority},
	{name: "pause", inject: (*injection).pauseNode},
	{name: "graceful_restart", inject: (*injection).restartGracefully},
	{name: "reboot", inject: (*injection).rebootNode, needsSettling: true},
	{name: "planned_reboot", inject: (*injection).rebootBesideDeadNode, needsSettling: true},
	{name: "cluster_restart", inject: func(f *injection) error { return f.restartNodes(f.listMembers(), false) }},
	{name: "cluster_reboot", inject: func(f *injection) error { return f.restartNodes(f.listMembers(), true) }, needsSettling: true},
	{name: "interrupted_recovery", inject: (*injection).interruptRecovery, needsWrites: true, needsSettling: true},
	{name: "power_loss", inject: func(f *injection) error { return f.cutPower(f.drawNodes(1)) }, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "cluster_power_loss", inject: func(f *injection) error { return f.cutPower(f.listMembers()) }, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "isolation", inject: (*injection).isolateNode},
	{name: "partition", inject: (*injection).partitionNodes},
	{name: "one_way_partition", inject: (*injection).blockOneWay},
	{name: "client_partition", inject: (*injection).partitionClients},
	{name: "delay", inject: (*injection).delayNodes},
	{name: "packet_loss", inject: (*injection).losePackets, needsWrites: true},
	{name: "old_disk", inject: (*injection).restoreOldDisk, needsWrites: true, needsSettling: true},
	{name: "old_disk_election", inject: (*injection).electFromOldDisk, needsWrites: true, needsSettling: true},
	{name: "restored_stop", inject: (*injection).restoreDiskOfCleanStop, needsWrites: true, needsSettling: true},
	{name: "leftover_marker", inject: (*injection).restoreDiskWithLeftoverMarker, needsWrites: true, needsSettling: true},
	{name: "empty_disk", inject: (*injection).eraseDisk, needsSettling: true},
	{name: "damaged_segment", inject: func(f *injection) error { return f.damageFiles("shards") }, needsSettling: true},
	{name: "bit_rot", inject: (*injection).injectBitRot, needsSettling: true},
	{name: "damaged_log", inject: func(f *injection) error { return f.damageFiles("log") }, needsSettling: true},
	{name: "damaged_catalog", inject: (*injection).damageCatalogs},
	{name: "slow_sync", inject: (*injection).stallSyncs, needsHooks: true, needsWrites: true},
	{name: "failed_sync", inject: newSyncFault(FaultFailedSync), needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "failed_flush", inject: newSyncFault(FaultFailedFlush), needsHooks: true, needsSmallLimits: true, needsWrites: true, needsSettling: true},
	{name: "stutter", inject: (*injection).stutterNode, needsWrites: true},
	{name: "frozen_disk", inject: newDiskFault(FaultStalledSyncs, 1200*time.Millisecond, 200*time.Millisecond), needsHooks: true, needsWrites: true},
	{name: "stalled_reads", inject: newDiskFault(FaultStalledReads, 0, 0), needsHooks: true, needsSmallLimits: true, needsWrites: true},
	{name: "stalled_flushes", inject: newDiskFault(FaultStalledFlushes, 0, 0), needsHooks: true, needsSmallLimits: true, needsWrites: true},
	{name: "stalled_statfs", inject: (*injection).stallSpaceQuery, needsHooks: true},
	{name: "no_descriptors", inject: newDiskFault(FaultNoDescriptors, 0, 0), needsHooks: true, needsSmallLimits: true, needsWrites: true},
	{name: "disk_full", inject: (*injection).fillDisks, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "clock_jump", inject: (*injection).jumpClocks, needsHooks: true},
	{name: "add_node", inject: (*injection).addNode, needsSettling: true, needsOneSite: true},
	{name: "drain_node", inject: (*injection).drainNode, needsSettling: true},
	{name: "remove_node", inject: func(f *injection) error { return f.removeNode(false) }, needsSettling: true, needsOneSite: true},
	{name: "replace_node", inject: func(f *injection) error { return f.removeNode(true) }, needsSettling: true, needsOneSite: true},
	{name: "lost_quorum", inject: (*injection).loseQuorum, needsSettling: true},
	{name: "cut_site_link", inject: (*injection).cutSiteLink, needsSites: true, needsWrites: true},
	{name: "switchover", inject: (*injection).switchSites, needsSites: true, needsWrites: true, needsSettling: true},
	{name: "lost_site", inject: (*injection).loseSite, needsSites: true, needsSettling: true},
	{name: "overlap", inject: (*injection).overlapNetworkFault, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "power_loss_in_repair", inject: (*injection).cutPowerDuringRepair, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "power_loss_in_move", inject: (*injection).cutPowerDuringMove, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "power_loss_after_kill", inject: (*injection).cutPowerAfterKill, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "zone_loss_in_move", inject: (*injection).loseZoneDuringMove, needsHooks: true, needsWrites: true, needsSettling: true},
	{name: "repair_on_low_disks", inject: (*injection).damageFilesOnLowDisks, needsHooks: true, needsWrites: true, needsSettling: true},
}

// ListFaults returns the names of the fault kinds.
func ListFaults() (names []string) {
	for _, kind := range faultKinds {
		names = append(names, kind.name)
	}
	return names
}

// ListSiteFaults returns the names of the fault kinds that need Options.HasSites.
func ListSiteFaults() (names []string) {
	for _, kind := range faultKinds {
		if kind.needsSites {
			names = append(names, kind.name)
		}
	}
	return names
}

// injection is one fault in progress.
type injection struct {
	*faultyCluster
	ctx context.Context
	// status is from just before the fault.
	status *rootdiffv1.StatusResponse
}

func (f *injection) addDetail(format string, arguments ...any) {
	f.details = append(f.details, fmt.Sprintf(format, arguments...))
}

func (f *injection) sleepBetween(low, high time.Duration) {
	wait.Sleep(f.ctx, drawDuration(f.random, low, high))
}

// holdFault lets the fault last, and stops writes partway if the convergence check follows.
func (f *injection) holdFault() {
	f.sleepBetween(100*time.Millisecond, 2*time.Second)
	if f.pausesWrites {
		f.run.isPaused.Store(true)
	}
	f.sleepBetween(100*time.Millisecond, 1500*time.Millisecond)
}

func (f *injection) drawNodes(count int) []int { return f.drawAmong(f.listMembers(), count) }

func (f *injection) drawAmong(members []int, count int) []int {
	f.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	for _, index := range members[:count] {
		f.addDetail("node%d", index+1)
	}
	return members[:count]
}

func (f *injection) listOtherMembers(indexes []int) []int {
	return slices.DeleteFunc(f.listMembers(), func(index int) bool { return slices.Contains(indexes, index) })
}

func (f *injection) startNodes(indexes ...int) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, f.Restart(index))
	}
	return err
}

// restartNodes kills the nodes and starts them again. A reboot also loses their sync markers.
func (f *injection) restartNodes(indexes []int, isReboot bool) (err error) {
	for _, index := range indexes {
		f.Kill(index)
	}
	for _, index := range indexes {
		if isReboot {
			err = errors.Join(err, f.RebootHost(index))
		}
	}
	f.holdFault()
	return errors.Join(err, f.startNodes(indexes...))
}

func (f *injection) killMinority() error {
	return f.restartNodes(f.drawNodes((f.run.ReplicaCount-1)/2), false)
}

// rebootNode also kills the node again while it recovers.
func (f *injection) rebootNode() error {
	indexes := f.drawNodes(1)
	if err := f.restartNodes(indexes, true); err != nil {
		return err
	}
	f.sleepBetween(0, 300*time.Millisecond)
	return f.startNodes(indexes...)
}

// interruptRecovery restarts or reboots all nodes, and then any of them again while they elect leaders and replay their logs.
func (f *injection) interruptRecovery() error {
	err := f.restartNodes(f.listMembers(), f.random.IntN(2) == 0)
	for range 4 {
		f.sleepBetween(0, 600*time.Millisecond)
		err = errors.Join(err, f.startNodes(f.drawNodes(1+f.random.IntN(len(f.listMembers())))...))
	}
	return err
}

func (f *injection) pauseNode() error {
	index := f.drawNodes(1)[0]
	err := f.Pause(index)
	f.holdFault()
	return errors.Join(err, f.Resume(index))
}

func (f *injection) restartGracefully() error {
	index := f.drawNodes(1)[0]
	err := f.Terminate(index)
	f.sleepBetween(0, time.Second)
	return errors.Join(err, f.startNodes(index))
}

// cutPower makes the nodes discard their unsynced writes, and reboots them.
func (f *injection) cutPower(indexes []int) error {
	losses, err := f.CutPower(f.ctx, indexes)
	if err != nil {
		return err
	}
	for position, index := range indexes {
		f.addDetail("node%d lost %s", index+1, losses[position])
	}
	return f.restartNodes(indexes, true)
}

// stallSyncs blocks the syncs of some nodes for at least 600 ms. Two times in three a partition or a kill follows,
// so that shards elect leaders while those disks still count as slow.
func (f *injection) stallSyncs() error {
	indexes := f.drawNodes(1 + f.random.IntN(len(f.listMembers())))
	setStalled := func(isStalled bool) error { return f.setDiskFault(indexes, FaultStalledSyncs, isStalled) }
	if err := setStalled(true); err != nil {
		return err
	}
	f.sleepBetween(600*time.Millisecond, 2*time.Second)
	switch f.random.IntN(3) {
	case 0:
		f.addDetail("then a partition")
		return errors.Join(setStalled(false), f.partitionNodes())
	case 1:
		f.addDetail("then a kill")
		return errors.Join(setStalled(false), f.killMinority())
	}
	f.holdFault()
	return setStalled(false)
}

// jumpClocks sets the wall clocks of some nodes up to a month off. They stay that way.
func (f *injection) jumpClocks() error {
	for _, index := range f.drawNodes(1 + f.random.IntN(len(f.listMembers()))) {
		offsetSeconds := []int{30, 3600, 30 * 86400}[f.random.IntN(3)] * (2*f.random.IntN(2) - 1)
		f.addDetail("%+d s", offsetSeconds)
		f.recordClockJump(index)
		if err := f.SetClockOffset(index, time.Duration(offsetSeconds)*time.Second); err != nil {
			return err
		}
	}
	f.holdFault()
	return nil
}

func (f *injection) isolateNode() error {
	f.GetNetwork().Isolate(f.drawNodes(1)[0])
	f.holdFault()
	return nil
}

// partitionNodes lets clients reach both sides, so that they can read from a deposed leader.
func (f *injection) partitionNodes() error {
	side := f.drawNodes(1 + f.random.IntN(len(f.listMembers())/2))
	f.GetNetwork().Partition(side, f.listOtherMembers(side))
	f.sleepBetween(0, 2*time.Second)
	f.holdFault()
	return nil
}

func (f *injection) blockOneWay() error {
	senders := f.drawNodes(1)
	receivers := f.listOtherMembers(senders)
	if f.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
		f.addDetail("inbound")
	}
	f.GetNetwork().Block(senders, receivers)
	f.holdFault()
	return nil
}

// partitionClients withholds responses, so that clients retry writes that were applied.
func (f *injection) partitionClients() error {
	nodes := f.drawNodes(1 + f.random.IntN(len(f.listMembers())))
	f.GetNetwork().Block(nodes, []int{linkfault.Clients})
	f.sleepBetween(0, time.Second)
	if f.random.IntN(2) == 0 {
		f.GetNetwork().Block([]int{linkfault.Clients}, nodes)
	}
	f.holdFault()
	return nil
}

func (f *injection) delayNodes() error {
	for _, index := range f.drawNodes(1 + f.random.IntN(2)) {
		delay := drawDuration(f.random, 10*time.Millisecond, 600*time.Millisecond).Round(time.Millisecond)
		f.addDetail("%s", delay)
		f.GetNetwork().SetDelay(index, delay)
	}
	f.holdFault()
	return nil
}

func (f *injection) losePackets() error {
	for _, index := range f.drawNodes(1 + f.random.IntN(len(f.listMembers()))) {
		lossPercent := 1 + f.random.IntN(30)
		f.addDetail("%d%% loss", lossPercent)
		f.GetNetwork().SetLoss(index, lossPercent)
	}
	f.sleepBetween(time.Second, 2*time.Second)
	f.holdFault()
	return nil
}

func (f *injection) getNodeID(index int) uint32 {
	for _, node := range f.status.Nodes {
		if f.findIndex(f.status, node.Id) == index {
			return node.Id
		}
	}
	return 0
}

func (f *injection) addNode() error {
	index, err := f.AddNode()
	f.addDetail("new node%d", index+1)
	f.holdFault()
	return err
}

func (f *injection) drainNode() error {
	return f.drainNodeDuring(func() error {
		f.sleepBetween(0, time.Second)
		return f.restartNodes(f.drawNodes(1), false)
	})
}

// drainNodeDuring calls inject while replicas move, and then returns the drained node to service.
func (f *injection) drainNodeDuring(inject func() error) error {
	id := f.getNodeID(f.drawNodes(1)[0])
	setDraining := func(isDraining bool) error {
		return f.callAdmin(f.ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: id, Cancel: !isDraining})
			return err
		})
	}
	if err := setDraining(true); err != nil {
		return err
	}
	return errors.Join(inject(), setDraining(false))
}

// removeNode retires a live or dead node. It adds one first if the node is dead or the cluster would shrink.
func (f *injection) removeNode(isDead bool) error {
	index := f.drawDiskTarget()
	id := f.getNodeID(index)
	f.mutex.Lock()
	f.retired[index] = true
	f.mutex.Unlock()
	if isDead {
		f.Kill(index)
	}
	if isDead || len(f.listMembers()) < f.run.NodeCount {
		if err := f.addNode(); err != nil {
			return err
		}
	}
	err := f.callAdmin(f.ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		response, err := admin.Remove(ctx, &rootdiffv1.RemoveRequest{NodeId: id})
		if err == nil && !response.IsRemoved {
			return fmt.Errorf("node%d still hosts %d groups", index+1, response.RemainingGroupCount)
		}
		return err
	})
	f.Kill(index)
	f.damagedNode = -1
	return errors.Join(err, f.GetDisk(index).Erase())
}
