package check

import (
	"errors"
	"slices"
	"time"
)

// continueWrites runs an early stage of a fault, so that only a later one stops the writes.
func (f *injection) continueWrites(stage func() error) error {
	pausesWrites := f.pausesWrites
	f.pausesWrites = false
	defer func() { f.pausesWrites = pausesWrites }()
	return stage()
}

// overlapNetworkFault injects a fault of nodes or disks while the network has one, which the restarted nodes still meet.
// The two are drawn independently, so shards may lose their quorum.
func (f *injection) overlapNetworkFault() error {
	networkFaults := []faultKind{
		{name: "isolation", inject: (*injection).isolateNode},
		{name: "partition", inject: (*injection).partitionNodes},
		{name: "one_way_partition", inject: (*injection).blockOneWay},
		{name: "delay", inject: (*injection).delayNodes},
		{name: "packet_loss", inject: (*injection).losePackets},
	}
	nodeFaults := []faultKind{
		{name: "kill", inject: (*injection).killMinority},
		{name: "reboot", inject: (*injection).rebootNode},
		{name: "interrupted_recovery", inject: (*injection).interruptRecovery},
		{name: "power_loss", inject: (*injection).cutPowerOfSomeNodes},
		{name: "old_disk", inject: (*injection).restoreOldDisk},
		{name: "damaged_segment", inject: func(f *injection) error { return f.damageFiles("shards") }},
		{name: "failed_sync", inject: newSyncFault(FaultFailedSync)},
		{name: "disk_full", inject: (*injection).fillDisks},
	}
	for _, kinds := range [][]faultKind{networkFaults, nodeFaults} {
		kind := kinds[f.random.IntN(len(kinds))]
		f.addDetail("%s", kind.name)
		if err := f.continueWrites(func() error { return kind.inject(f) }); err != nil {
			return err
		}
	}
	f.holdFault()
	return nil
}

// cutPowerOfSomeNodes first waits until every node runs its fault hooks.
func (f *injection) cutPowerOfSomeNodes() error {
	if err := f.awaitPath(f.ctx, "/livez"); err != nil {
		return err
	}
	return f.cutPower(f.drawNodes(1 + f.random.IntN(len(f.listMembers()))))
}

// cutPowerTwice hits the work that an earlier stage has started, and then its resumption.
func (f *injection) cutPowerTwice() error {
	f.sleepBetween(0, 500*time.Millisecond)
	if err := f.continueWrites(f.cutPowerOfSomeNodes); err != nil {
		return err
	}
	f.sleepBetween(0, 1500*time.Millisecond)
	return f.cutPowerOfSomeNodes()
}

func (f *injection) cutPowerDuringRepair() error {
	if err := f.continueWrites(func() error { return f.damageFiles("shards") }); err != nil {
		return err
	}
	return f.cutPowerTwice()
}

// cutPowerAfterKill lets all nodes start from what their killed processes left unsynced, and then drops that unless they have synced it.
func (f *injection) cutPowerAfterKill() error {
	for _, index := range f.listMembers() {
		f.Kill(index)
	}
	if err := errors.Join(f.startNodes(f.listMembers()...), f.awaitPath(f.ctx, "/livez")); err != nil {
		return err
	}
	f.sleepBetween(0, time.Second)
	return f.cutPower(f.listMembers())
}

func (f *injection) cutPowerDuringMove() error { return f.drainNodeDuring(f.cutPowerTwice) }

// loseZoneDuringMove cuts the power or the network of all nodes of a zone while a node drains, for long enough that a short
// repair grace ends. A node without a zone is its own.
func (f *injection) loseZoneDuringMove() error {
	return f.drainNodeDuring(func() error {
		f.sleepBetween(0, 500*time.Millisecond)
		nodes, drawn := f.ListNodes(), f.drawNodes(1)[0]
		lost := slices.DeleteFunc(f.listMembers(), func(index int) bool {
			return index != drawn && (nodes[index].Zone == "" || nodes[index].Zone != nodes[drawn].Zone)
		})
		f.addDetail("%d nodes of zone %q", len(lost), nodes[drawn].Zone)
		if f.random.IntN(2) == 0 {
			f.addDetail("partition")
			f.GetNetwork().Partition(lost, f.listOtherMembers(lost))
			f.sleepBetween(time.Second, 10*time.Second)
			f.holdFault()
			f.GetNetwork().Heal()
			return nil
		}
		if _, err := f.CutPower(f.ctx, lost); err != nil {
			return err
		}
		f.sleepBetween(time.Second, 10*time.Second)
		return f.restartNodes(lost, true)
	})
}

// damageFilesOnLowDisks leaves all nodes only their reserve of disk space while one has damaged files, and then cuts the power.
func (f *injection) damageFilesOnLowDisks() error {
	members := f.listMembers()
	f.everFullNodes = append(f.everFullNodes, members...)
	if err := f.setDiskFault(members, FaultOnlyReserve, true); err != nil {
		return err
	}
	if err := f.cutPowerDuringRepair(); err != nil {
		return err
	}
	return errors.Join(f.awaitPath(f.ctx, "/livez"), f.setDiskFault(members, FaultOnlyReserve, false))
}
