package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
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
		n.sizeReserve()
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

// runLogRestoration writes deleted log files again until ctx ends. A sync checks only the file of its own frame.
func (n *node) runLogRestoration(ctx context.Context) {
	for wait.Sleep(ctx, maintenanceInterval) {
		err := n.log.RestoreMissingFiles()
		if err != nil && n.log.GetFailure() != nil {
			n.handleLogFailure(err)
		} else if err != nil {
			n.logger.Warn("could not check that the log files exist", "error", err)
		}
	}
}

// loadCertificates waits while the certificate is not yet valid, as when the clock has not been set after a boot.
func (n *node) loadCertificates(ctx context.Context) (err error) {
	warning := rate.Sometimes{Interval: time.Minute}
	for {
		n.certificates, err = certificate.LoadNode(n.config.TLS, n.config.getAdvertisedHost())
		switch {
		case err == nil || errors.Is(err, certificate.ErrExpired):
			return err // A supervisor repeats this start, which a renewal or the clock may cure.
		case !errors.Is(err, certificate.ErrNotYetValid):
			return newConfigError("%v", err)
		}
		warning.Do(func() { n.logger.Warn("waiting for the certificate to become valid", "error", err) })
		if !wait.Sleep(ctx, maintenanceInterval) {
			return ctx.Err()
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
