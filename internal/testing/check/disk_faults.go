package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// stopDuration is enough for the threads of a process to stop after SIGSTOP.
	stopDuration     = 50 * time.Millisecond
	damagedFileCount = 4
	// exposingWriteCount lost writes include keys that no later write replaces.
	exposingWriteCount = 100
)

// drawDiskTarget returns the node whose data may be destroyed.
func (f *injection) drawDiskTarget() int {
	if f.damagedNode < 0 {
		return f.drawNodes(1)[0]
	}
	f.addDetail("node%d", f.damagedNode+1)
	return f.damagedNode
}

// copyDisk takes a point-in-time copy of a node's data, and lets the node move on from it.
func (f *injection) copyDisk(index int) error {
	err := f.Pause(index)
	wait.Sleep(f.ctx, stopDuration)
	err = errors.Join(err, f.GetDisk(index).SaveCopy(), f.Resume(index))
	f.sleepBetween(time.Second, 2*time.Second)
	return err
}

// restoreDisk replaces the data of a stopped node with the copy. Half of the time it also reboots.
func (f *injection) restoreDisk(index int) error {
	err := f.GetDisk(index).RestoreCopy()
	if f.random.IntN(2) == 0 {
		f.addDetail("no marker")
		err = errors.Join(err, f.RebootHost(index))
	}
	return err
}

func (f *injection) restoreOldDisk() error {
	index := f.drawDiskTarget()
	if err := f.copyDisk(index); err != nil {
		return err
	}
	f.Kill(index)
	err := errors.Join(f.restoreDisk(index), f.startNodes(index))
	f.holdFault()
	return err
}

// drawShardPeers returns the other replicas of one shard of target, in two halves.
func (f *injection) drawShardPeers(target int) (first, second []int) {
	var peers []int
	for _, shard := range f.random.Perm(len(f.status.Shards)) {
		if ids := f.status.Shards[shard].NodeIds; peers == nil && slices.Contains(ids, f.getNodeID(target)) {
			for _, id := range ids {
				if index := f.findIndex(f.status, id); index != target {
					peers = append(peers, index)
					f.addDetail("peer node%d", index+1)
				}
			}
		}
	}
	return peers[:len(peers)/2], peers[len(peers)/2:]
}

// awaitCommits waits, for up to Options.CommitTimeout, until each shard that has a replica on all of the nodes at indexes has
// acknowledged exposingWriteCount writes that were issued after this call.
func (f *injection) awaitCommits(indexes []int) {
	if f.run.CommitTimeout == 0 {
		return
	}
	start := f.run.getTime()
	if err := retryUntilSuccess(f.ctx, f.run.CommitTimeout, func(context.Context) error {
		counts := make([]int, len(f.status.Shards))
		f.run.record(func(h *History) {
			for _, write := range slices.Backward(h.Writes) {
				if write.Call < start {
					break
				}
				if write.Outcome == OutcomeChanged {
					counts[write.Shard]++
				}
			}
		})
		for shard, status := range f.status.Shards {
			lacksNode := slices.ContainsFunc(indexes, func(index int) bool { return !slices.Contains(status.NodeIds, f.getNodeID(index)) })
			if !lacksNode && counts[shard] < exposingWriteCount {
				return fmt.Errorf("shard %d acknowledged %d of %d writes within %s", shard, counts[shard], exposingWriteCount, f.run.CommitTimeout)
			}
		}
		return nil
	}); err != nil {
		f.addDetail("%v", err)
	}
}

// electFromOldDisk commits writes on a bare majority of one shard's replicas. It then leaves only the
// replicas that missed them running, together with one of the majority on an older disk.
func (f *injection) electFromOldDisk() error {
	target := f.drawDiskTarget()
	lagging, current := f.drawShardPeers(target)
	for _, index := range lagging {
		f.Kill(index)
	}
	if err := f.copyDisk(target); err != nil {
		return err
	}
	replicas := slices.Concat(lagging, current, []int{target})
	f.awaitCommits(replicas)
	for _, index := range slices.Concat(current, []int{target}) {
		f.Kill(index)
	}
	err := errors.Join(f.restoreDisk(target), f.startNodes(target), f.startNodes(lagging...))
	f.sleepBetween(1500*time.Millisecond, 2*time.Second)
	f.awaitCommits(replicas)
	f.holdFault()
	return errors.Join(err, f.startNodes(current...))
}

func (f *injection) eraseDisk() error {
	index := f.drawDiskTarget()
	f.Kill(index)
	f.damagedNode = -1
	err := errors.Join(f.GetDisk(index).Erase(), f.startNodes(index))
	f.holdFault()
	return err
}

// damageFiles flips one bit in each of a few files of a stopped node, and starts it.
func (f *injection) damageFiles(subdirectory string) error {
	index := f.drawDiskTarget()
	f.Kill(index)
	f.damagedNode, f.everDamagedNodes = index, append(f.everDamagedNodes, index)
	paths, err := f.listFiles(index, func(path string) bool {
		return strings.HasPrefix(path, subdirectory+"/") && filepath.Ext(path) != ".free" && filepath.Base(path) != "LOCK"
	})
	for _, pathIndex := range f.random.Perm(len(paths))[:min(len(paths), 1+f.random.IntN(damagedFileCount))] {
		err = errors.Join(err, f.flipBit(index, paths[pathIndex]))
	}
	err = errors.Join(err, f.startNodes(index))
	f.holdFault()
	return err
}

// damageCatalogs kills all nodes, and deletes, truncates or flips a bit in most of their catalogs. A catalog
// is a cache, so no node counts as damaged.
func (f *injection) damageCatalogs() (err error) {
	members := f.listMembers()
	for _, index := range members {
		f.Kill(index)
	}
	for _, index := range members {
		paths, listErr := f.listFiles(index, func(path string) bool {
			isCatalog, _ := filepath.Match("shards/*/catalog", path) // The pattern is valid.
			return isCatalog
		})
		err = errors.Join(err, listErr)
		for _, path := range paths {
			switch f.random.IntN(4) {
			case 0:
				err = errors.Join(err, f.GetDisk(index).RemoveFile(path))
			case 1:
				err = errors.Join(err, f.truncateFile(index, path))
			case 2:
				err = errors.Join(err, f.flipBit(index, path))
			}
		}
	}
	f.holdFault()
	return errors.Join(err, f.startNodes(members...))
}

// fillDisks leaves some nodes only their reserve of disk space, and half of the time none. A full node may also restart.
func (f *injection) fillDisks() error {
	indexes := f.drawNodes(1 + f.random.IntN(len(f.listMembers())))
	f.everFullNodes = append(f.everFullNodes, indexes...)
	fault := []DiskFault{FaultOnlyReserve, FaultNoSpace}[f.random.IntN(2)]
	f.addDetail("reserve is free: %t", fault == FaultOnlyReserve)
	err := f.setDiskFault(indexes, fault, true)
	f.sleepBetween(1500*time.Millisecond, 3*time.Second)
	f.holdFault()
	if f.random.IntN(3) == 0 {
		f.addDetail("then a restart")
		f.Kill(indexes[0])
		err = errors.Join(err, f.startNodes(indexes[0]))
		f.sleepBetween(time.Second, 2*time.Second)
	}
	return errors.Join(err, f.setDiskFault(indexes, fault, false))
}

func (f *injection) setDiskFault(indexes []int, fault DiskFault, isActive bool) (err error) {
	for _, index := range indexes {
		err = errors.Join(err, f.GetDisk(index).SetFault(fault, isActive))
	}
	return err
}

func (f *injection) listFiles(index int, isSelected func(path string) bool) ([]string, error) {
	paths, err := f.GetDisk(index).ListFiles()
	return slices.DeleteFunc(paths, func(path string) bool { return !isSelected(path) }), err
}

func (f *injection) truncateFile(index int, path string) error {
	data, err := f.GetDisk(index).ReadFile(path)
	if err != nil {
		return err
	}
	return f.GetDisk(index).TruncateFile(path, f.random.IntN(len(data)+1))
}

func (f *injection) flipBit(index int, path string) error {
	data, err := f.GetDisk(index).ReadFile(path)
	usedBytes := len(bytes.TrimRight(data, "\x00"))
	if err != nil || usedBytes == 0 {
		return err
	}
	offset := f.random.IntN(usedBytes)
	data[offset] ^= 1 << f.random.IntN(8)
	f.addDetail("%s/%s at %d of %d", filepath.Base(filepath.Dir(path)), filepath.Base(path), offset, usedBytes)
	return f.GetDisk(index).SetByte(path, offset, data[offset])
}
