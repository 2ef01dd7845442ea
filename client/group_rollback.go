package client

import (
	"context"
	"maps"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// If all disks are restored from images, the leases and the stored cursors go back with the shards. A shard's next holder then
// continues without any sign, and only the member that delivered a lost root can tell. So a member compares the shard's current
// root with the newest that it has delivered, whenever a lease or the membership ends.

func (m *groupMember) newRollbackError(shard uint32, current, newest wire.Root) error {
	return apierror.New(apierror.Resnapshot, `shard %d went back in time: its position is %s, and this member has delivered %s; `+
		`empty the copy, run "rootdiff consumer remove" for group %q and start again`, shard, current.Position, newest.Position, m.options.Group)
}

// scheduleRootChecks requires the mutex.
func (m *groupMember) scheduleRootChecks(endedShards []uint32) {
	for _, shard := range endedShards {
		if newest := m.newestRoots[shard]; newest.Generation > 0 {
			m.unverifiedRoots[shard] = newest
			wait.Notify(m.isRootCheckDue)
		}
	}
}

// runRootChecks returns once a shard has lost one of unverifiedRoots, or ctx ends.
func (m *groupMember) runRootChecks(ctx context.Context) error {
	for {
		select {
		case <-m.isRootCheckDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		m.mutex.Lock()
		roots := m.unverifiedRoots
		m.unverifiedRoots = map[uint32]wire.Root{}
		m.mutex.Unlock()
		if err := m.verifyRoots(ctx, roots); err != nil {
			return err
		}
	}
}

// verifyNewestRoots follows a refusal of the member, which a coordinator that went back in time may not know.
func (m *groupMember) verifyNewestRoots(ctx context.Context) error {
	ctx, cancel := m.cluster.client.withTimeout(ctx)
	defer cancel()
	m.mutex.Lock()
	roots := maps.Clone(m.newestRoots)
	m.leaseEnd = time.Now() // No handler call starts during the check.
	m.mutex.Unlock()
	maps.DeleteFunc(roots, func(_ uint32, root wire.Root) bool { return root.Generation == 0 })
	return m.verifyRoots(ctx, roots)
}

// verifyRoots fails only if a shard has lost its element of roots. It waits for an unavailable shard until ctx ends.
func (m *groupMember) verifyRoots(ctx context.Context, roots map[uint32]wire.Root) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	calls := map[uint32]*readCall{}
	for shard := range roots {
		calls[shard] = m.cluster.startRootRead(ctx, shard)
	}
	for shard, call := range calls {
		answer, err := waitForRoot(ctx, call)
		if current := (wire.Root{Position: answer.Position, Hash: answer.Root}); err == nil && !current.Covers(roots[shard]) {
			return m.newRollbackError(shard, current, roots[shard])
		}
	}
	return nil
}
