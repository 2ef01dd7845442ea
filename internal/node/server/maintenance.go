package server

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
)

const maintenanceInterval = time.Second

// runMaintenance watches the disk and the memory, and reloads certificates until ctx ends.
func (n *node) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	hasReloadFailed := false
	var memory goheap.IdleReleaser
	for {
		n.updateHealth()
		memory.ReleaseIfDue()
		if n.measureDiskSpace(); n.isDiskFull.Load() {
			n.reportFullDisk(ctx)
			// Leaderships that no peer with space can take stay here, and keep serving reads.
			handoverContext, cancel := context.WithTimeout(ctx, reportTimeout)
			_ = n.host.TransferLeaderships(handoverContext)
			cancel()
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-n.fs.blocked:
		}
		if n.certificates != nil {
			err := n.certificates.Reload()
			if err != nil && !hasReloadFailed {
				n.logger.Warn("cannot reload certificates; keeping the previous ones", "error", err)
			}
			hasReloadFailed = err != nil
		}
	}
}
