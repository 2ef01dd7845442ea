package check

import (
	"context"
	"errors"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// stopBesideDeadNodes kills dead and then stops target by a signal.
func (f *injection) stopBesideDeadNodes(target int, dead []int) error {
	for _, index := range dead {
		f.Kill(index)
	}
	f.sleepBetween(0, 500*time.Millisecond)
	return errors.Join(f.Terminate(target), f.RebootHost(target))
}

func (f *injection) rebootBesideDeadNode() error {
	target := f.drawNodes(1)[0]
	_, dead := f.drawShardPeers(target)
	err := errors.Join(f.stopBesideDeadNodes(target, dead), f.startNodes(target), f.confirmDisk(target))
	f.holdFault()
	return errors.Join(err, f.startNodes(dead...))
}

// restoreDiskOfCleanStop reboots a node beside a dead one, and lets the two commit while the other replicas of a shard are cut
// off. It then leaves only those running, together with the disk of the stop. One time in three they do not hear of the first
// start, and an operator confirms it.
func (f *injection) restoreDiskOfCleanStop() error {
	target := f.drawDiskTarget()
	lagging, current := f.drawShardPeers(target)
	err := errors.Join(f.stopBesideDeadNodes(target, current), f.GetDisk(target).SaveCopy())
	if err != nil {
		return err
	}
	isConfirmed, majority := f.random.IntN(3) == 0, slices.Concat(current, []int{target})
	if !isConfirmed {
		err = f.startNodes(majority...)
		f.sleepBetween(time.Second, 1500*time.Millisecond)
		f.GetNetwork().Partition(lagging, f.listOtherMembers(lagging))
	} else {
		f.addDetail("confirm-disk")
		f.GetNetwork().Partition(majority, f.listOtherMembers(majority))
		err = errors.Join(f.startNodes(majority...), f.confirmDisk(target))
	}
	f.sleepBetween(2500*time.Millisecond, 3*time.Second)
	for _, index := range majority {
		f.Kill(index)
	}
	f.GetNetwork().Heal()
	err = errors.Join(err, f.restoreDisk(target), f.startNodes(target))
	f.sleepBetween(1500*time.Millisecond, 2*time.Second)
	f.holdFault()
	return errors.Join(err, f.startNodes(current...))
}

// restoreDiskWithLeftoverMarker runs a node where it cannot reach its marker, and lets it commit while some replicas of a
// shard are dead. It then leaves only those running, together with the earlier disk and the marker that matches it.
func (f *injection) restoreDiskWithLeftoverMarker() error {
	target := f.drawDiskTarget()
	lagging, current := f.drawShardPeers(target)
	f.Kill(target)
	if err := errors.Join(f.GetDisk(target).SaveCopy(), f.SwapMarkerDirectory(target), f.startNodes(target)); err != nil {
		return err
	}
	f.sleepBetween(settleDuration, 2*time.Second)
	// The target needs all replicas for its recovery, and commits nothing before that ends.
	if f.run.CommitTimeout > 0 {
		if _, err := f.awaitHealth(f.ctx); err != nil {
			return err
		}
	}
	for _, index := range lagging {
		f.Kill(index)
	}
	f.sleepBetween(time.Second, 2*time.Second)
	replicas := slices.Concat(lagging, current, []int{target})
	f.awaitCommits(replicas)
	for _, index := range slices.Concat(current, []int{target}) {
		f.Kill(index)
	}
	err := errors.Join(f.GetDisk(target).RestoreCopy(), f.SwapMarkerDirectory(target), f.startNodes(target), f.startNodes(lagging...))
	f.sleepBetween(1500*time.Millisecond, 2*time.Second)
	f.awaitCommits(replicas)
	f.holdFault()
	return errors.Join(err, f.startNodes(current...))
}

// confirmDisk bypasses network faults.
func (f *injection) confirmDisk(index int) error {
	connection, err := f.DialNode(index)
	if err != nil {
		return err
	}
	defer connection.Close()
	return retryUntilSuccess(f.ctx, recoveryTimeout, func(ctx context.Context) error {
		_, err := rootdiffv1.NewAdminClient(connection).ConfirmDisk(ctx, &rootdiffv1.ConfirmDiskRequest{NodeId: f.getNodeID(index), IsMarkerDeleted: true})
		return err
	})
}
