package server

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/apierror"
)

const (
	maintenanceInterval = time.Second
	// maxReserveBytes leaves room to flush what is in memory and to compact.
	maxReserveBytes = 4 << 30
)

// runMaintenance watches the disk and reloads certificates until ctx ends.
func (n *node) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	hasReloadFailed := false
	for {
		n.updateHealth()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if n.certificates != nil {
			err := n.certificates.Reload()
			if err != nil && !hasReloadFailed {
				n.logger.Warn("cannot reload certificates; keeping the previous ones", "error", err)
			}
			hasReloadFailed = err != nil
		}
		if n.checkDiskSpace() {
			n.handOverLeaderships(ctx)
		}
	}
}

func getReserveBytes(usage *vfs.DiskUsage) uint64 { return min(usage.TotalBytes/20, maxReserveBytes) }

func isDiskFull(usage *vfs.DiskUsage) bool { return usage.AvailBytes < getReserveBytes(usage) }

// checkDiskSpace refuses writes while the free space is below the reserve.
func (n *node) checkDiskSpace() (isFull bool) {
	usage, err := vfs.Default.GetDiskUsage(n.config.DataDirectory)
	if err != nil {
		n.fail(err)
	}
	isFull = isDiskFull(&usage)
	if previous := n.diskUsage.Swap(&usage); isFull != (previous != nil && isDiskFull(previous)) {
		n.logger.Warn("free disk space crossed the reserve", "refusing_writes", isFull, "free_bytes", usage.AvailBytes, "reserve_bytes", getReserveBytes(&usage))
	}
	var refusal *apierror.Error
	if isFull {
		refusal = apierror.New(apierror.DiskFull, "node %d has %d free bytes, below its reserve of %d", n.identity.NodeID, usage.AvailBytes, getReserveBytes(&usage))
	}
	n.shards.SetWriteRefusal(refusal)
	return isFull
}
