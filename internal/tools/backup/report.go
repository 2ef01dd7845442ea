package backup

import (
	"context"
	"sync"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// A named chain is a consumer whose store of cursors is its last manifest. A run continues its parent's slot, and advances
// that only once its own manifest is durable. A failed report can cost a full backup, but never a wrong one.

// startReports keeps the slot open at the parent's roots until finish, which moves it to the new ones if isCommitted.
func (c *creation) startReports(ctx context.Context) (finish func(isCommitted bool)) {
	if c.Name == "" {
		c.manifest.Slot = nil
		return func(bool) {}
	}
	var previous client.SlotID
	if c.manifest.Slot != nil {
		previous = client.SlotID(*c.manifest.Slot)
	}
	reporter := c.store.NewCursorReporter(c.Name, previous)
	c.manifest.Slot = new(Slot(reporter.GetSlot()))
	var bases, targets []client.Cursor
	for index := range c.manifest.Shards {
		shard := &c.manifest.Shards[index]
		bases, targets = append(bases, c.getCursor(shard)), append(targets, c.getCursor(shard))
		if base := c.findBase(shard); base != nil {
			bases[index] = c.getCursor(base)
		}
	}
	reportContext, stopReports := context.WithCancel(ctx)
	var reports sync.WaitGroup
	reports.Go(func() {
		for isDue := true; isDue; isDue = wait.Sleep(reportContext, wire.ConsumerReportInterval) {
			_ = reporter.Report(reportContext, bases, false) // The final report says whether the slot is recorded.
		}
	})
	return func(isCommitted bool) {
		stopReports()
		reports.Wait()
		if !isCommitted {
			return
		}
		if err := reporter.Report(ctx, targets, true); err != nil {
			c.reportNotice("the backup is complete, but was not reported as consumer %q, so a hold may not keep its roots: %v", c.Name, err)
		}
	}
}
