package multiraft

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/recovery"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/timing"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// A host proves its disk by the sync marker, or else each replica recovers; see package recovery. Only ConfirmDisk
// skips a voter, which then lacks the recovery number that would defeat a leftover marker.

// diskProofWarningTicks is the interval between warnings about a recovery that waits. The first follows the start by
// timing.BootstrapTimeoutTicks.
const diskProofWarningTicks = int64(time.Minute / tickInterval)

// recoveryWait is the published part of a recovery that is polling.
type recoveryWait struct {
	state         recovery.State
	needsOperator bool
	awaitedNodes  []NodeID
}

// markUnprovenReplicas starts the recoveries that the disk needs. The marker may be written again only after it.
//
// Before format version 4 a run may have left a marker without a recovery number, or with a voter skipped. The marker
// of such a log therefore proves only a replica that can continue alone, for which no number would help.
func (h *Host) markUnprovenReplicas(records map[GroupID]replicaRecord, random *rand.Rand) error {
	log := h.config.Log
	isPossiblyOld := log.GetDiskState() == raftlog.PossiblyOld
	isMigrating := log.GetDiskState() != raftlog.Empty && h.record.version != nodeRecordVersion
	if !isPossiblyOld && !isMigrating || failpoint.IsActive("vote_from_old_disk") {
		return log.EnableMarker()
	}
	var batch raftlog.Batch
	h.record.wasPossiblyOld = h.record.wasPossiblyOld || isPossiblyOld
	batch.SetNodeMetadata(h.record.encode())
	unprovenCount := 0
	for _, id := range slices.Sorted(maps.Keys(records)) {
		if record := records[id]; !record.isRemoved && (isPossiblyOld || !record.canContinueAlone(&h.config)) {
			record.recoveryRecord.MarkUnproven(random)
			records[id] = record
			batch.SetMetadata(id, record.encode())
			unprovenCount++
		}
	}
	if err := log.Write(&batch); err != nil {
		return fmt.Errorf("mark %d replicas as unproven: %w", unprovenCount, err)
	}
	if isPossiblyOld {
		h.config.Logger.Warn("the disk may be old; replicas vote and serve once their peers have answered", "replica_count", unprovenCount)
	} else {
		h.config.Logger.Info("first start in this format; replicas vote and serve once their peers have answered", "replica_count", unprovenCount)
	}
	return log.EnableMarker()
}

// ConfirmDisk declares that the disk was not rolled back, so unproven replicas stop waiting for all their peers. If that
// is false, acknowledged writes can be lost. It fails while the marker of an earlier run may exist, unless isMarkerDeleted.
func (h *Host) ConfirmDisk(isMarkerDeleted bool) error {
	if isMarkerDeleted {
		h.config.Log.ForgetLeftoverMarkers()
	}
	if err := h.CheckLeftoverMarkers(); err != nil {
		return err
	}
	confirmation := recovery.Confirmation{WallTime: h.scheduler.getWallTime()}
	for _, w := range h.workers {
		w.post(func() { w.visitReplicas(func(r *replica) { r.confirmDisk(confirmation) }) })
	}
	return nil
}

// confirmDisk stores the confirmation too, because the recovery can outlast both the state Confirmed and the process.
func (r *replica) confirmDisk(confirmation recovery.Confirmation) {
	if !r.isClosed && r.mayBeRolledBack() {
		r.confirmedNumber = r.recoveryRecord.Number
		r.saveRecord()
	}
	r.stepRecovery(confirmation)
}

// mayBeRolledBack reports whether the replica is in a recovery for which no operator has confirmed the disk.
func (r *replica) mayBeRolledBack() bool {
	return !r.recovery.IsProven() && (r.confirmedNumber == 0 || r.confirmedNumber != r.recoveryRecord.Number)
}

// CheckLeftoverMarkers returns the error of ConfirmDisk, and confirms nothing.
func (h *Host) CheckLeftoverMarkers() error {
	h.forgetDefeatedMarkers()
	if markers := h.config.Log.ListLeftoverMarkers(); len(markers) > 0 {
		return fmt.Errorf("the disk of node %d is not confirmed, because a sync marker of an earlier run could later prove a restored copy current. "+
			"Delete these markers if they still exist, and run \"rootdiff node confirm-disk\" with --marker-deleted: %s", h.config.NodeID, strings.Join(markers, "; "))
	}
	return nil
}

// forgetDefeatedMarkers drops the leftover markers once all voters of all groups have logged a later recovery number.
// A bootstrap that is still due could repeat one that such a marker covers.
func (h *Host) forgetDefeatedMarkers() {
	if len(h.config.Log.ListLeftoverMarkers()) == 0 || !h.hasRestarted.Load() || !h.getRecord().hasBootstrappedShards {
		return
	}
	for _, group := range *h.groups.Load() {
		if wait := group.recoveryWait.Load(); wait != nil && wait.state != recovery.Repolling {
			return
		}
	}
	h.config.Log.ForgetLeftoverMarkers()
}

// tickDiskProof runs on the first worker.
func (h *Host) tickDiskProof(tickCount int64) {
	if tickCount%ticksPerSecond == 0 {
		h.forgetDefeatedMarkers()
	}
	if tickCount%diskProofWarningTicks == timing.BootstrapTimeoutTicks {
		if problem := h.DescribeDiskProofProblem(); problem != "" {
			h.config.Logger.Warn(problem)
		}
	}
}

func (r *replica) publishRecoveryWait() {
	var wait *recoveryWait
	if r.recovery.GetNonce() != 0 && !r.isClosed {
		wait = &recoveryWait{r.recovery.GetState(), r.canContinueAlone(&r.worker.host.config), r.listAwaitedNodes()}
	}
	r.group.recoveryWait.Store(wait)
}

// DescribeDiskProofProblem says what the unproven replicas wait for, and names the command that ends the wait. It returns ""
// if ConfirmDisk would release none.
func (h *Host) DescribeDiskProofProblem() string {
	var awaitedNodes []NodeID
	replicaCount, soleVoterCount := 0, 0
	for _, group := range *h.groups.Load() {
		if wait := group.recoveryWait.Load(); wait != nil && wait.state != recovery.Confirmed {
			replicaCount, awaitedNodes = replicaCount+1, append(awaitedNodes, wait.awaitedNodes...)
			if wait.needsOperator {
				soleVoterCount++
			}
		}
	}
	if replicaCount == 0 {
		return ""
	}
	slices.Sort(awaitedNodes)
	cause := fmt.Sprintf("%d replicas wait for nodes %v. Start those nodes. If one is lost or has lost its data, then",
		replicaCount, slices.Compact(awaitedNodes))
	if soleVoterCount > 0 {
		cause = fmt.Sprintf("%d replicas have no other voter to ask, and wait for an operator:", soleVoterCount)
	}
	return fmt.Sprintf("node %d cannot tell its disk from a restored copy, as after a reboot. %s %s", h.config.NodeID, cause, h.describeConfirmation())
}

func (h *Host) describeConfirmation() string {
	return fmt.Sprintf("unless the disk was restored from a copy or a snapshot, run `rootdiff node confirm-disk %d`", h.config.NodeID)
}
