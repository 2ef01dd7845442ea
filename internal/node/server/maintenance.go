package server

import (
	"context"
	"log/slog"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
)

const maintenanceInterval = time.Second

// runMaintenance watches the disk and the memory until ctx ends.
func (n *node) runMaintenance(ctx context.Context) {
	go runDiskProbes(ctx, n.fs.FS, n.config.DataDirectory, n.fail)
	go n.sampleWriteRates(ctx)
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	var memory goheap.IdleReleaser
	for {
		memory.ReleaseIfDue()
		n.measureDiskSpace()
		if n.isDiskFull.Load() {
			n.reportFullDisk(ctx)
			// Leaderships that no peer with space can take stay here, and keep serving reads.
			handoverContext, cancel := context.WithTimeout(ctx, reportTimeout)
			_ = n.host.AvoidLeadership(handoverContext, fullDiskLifetime)
			cancel()
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-n.fs.blocked:
		}
	}
}

// runCertificateReloads applies renewals, revocations and expiries until ctx ends. It runs from before the
// listeners open, and apart from the maintenance, which needs a cluster and can block on the disk.
func (n *node) runCertificateReloads(ctx context.Context, logger *slog.Logger) {
	for hasFailed := false; wait.Sleep(ctx, maintenanceInterval); {
		err := n.certificates.Reload()
		if err != nil && !hasFailed {
			logger.Warn("cannot reload certificates; keeping the previous ones", "error", err)
		}
		hasFailed = err != nil
	}
}
