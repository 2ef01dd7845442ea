package client

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// If all disks are restored from images, the leases and the stored cursors go back with the shards. A shard's next holder then
// continues without any sign, and only the member that delivered a lost root can tell. So a member checks that the shard still has
// the newest root that it has delivered, whenever a lease or the membership ends.

// deliveredRoot is the target of a batch that the handler got.
type deliveredRoot struct {
	wire.Root
	// currentAt is a time at or after which the root was current, or zero. It is on the wall clock, which runs during a system suspend.
	currentAt time.Time
	// retention is the cluster's at the delivery.
	retention time.Duration
	// diffEndedAt is when the shard's last batch with Done was delivered. The next diff selects its target after that.
	diffEndedAt time.Time
}

// recordDeliveredRoot requires the mutex.
func (m *groupMember) recordDeliveredRoot(batch *Batch) {
	root := deliveredRoot{Root: wire.Root{Position: batch.Position, Hash: batch.Root}, retention: m.retention,
		diffEndedAt: m.newestRoots[batch.Shard].diffEndedAt}
	if root.diffEndedAt.Before(m.activatedAt) {
		root.diffEndedAt = m.activatedAt
	}
	if batch.CaughtUp {
		root.currentAt = root.diffEndedAt.Round(0)
	}
	if batch.Done {
		root.diffEndedAt = time.Now()
	}
	m.newestRoots[batch.Shard] = root
}

func (m *groupMember) newRollbackError(shard uint32, current, newest wire.Root) error {
	return apierror.New(apierror.Resnapshot, `shard %d went back in time: its position is %s, and it lacks the root at %s that this member has delivered; `+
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
		m.unverifiedRoots = map[uint32]deliveredRoot{}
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
	maps.DeleteFunc(roots, func(_ uint32, root deliveredRoot) bool { return root.Generation == 0 })
	return m.verifyRoots(ctx, roots)
}

// verifyRoots fails only if a shard has lost its element of roots without a recovery, after which the shard itself refuses
// the stored cursors. It waits for an unavailable shard until ctx ends.
func (m *groupMember) verifyRoots(ctx context.Context, roots map[uint32]deliveredRoot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	calls := map[uint32]*readCall{}
	for shard := range roots {
		calls[shard] = m.cluster.startRootRead(ctx, shard)
	}
	for shard, call := range calls {
		answer, err := waitForRoot(ctx, call)
		current, root := wire.Root{Position: answer.Position, Hash: answer.Root}, roots[shard]
		if err == nil && current != root.Root && (!current.Covers(root.Root) || m.isRefusedBeforeExpiry(ctx, shard, root)) && !m.wasRecovered(ctx, shard, root) {
			return m.newRollbackError(shard, current, root.Root)
		}
	}
	return nil
}

// wasRecovered reports whether "cluster recover" has restarted shard since root, so that the shard refuses this member's stored cursors.
func (m *groupMember) wasRecovered(ctx context.Context, shard uint32, root deliveredRoot) bool {
	topology, _ := m.cluster.client.GetTopology(ctx) // Without it, the loss counts as a rollback.
	if m.options.StandbyOnly {
		return topology.GetStandbyLossGenerations()[shard] > root.Generation
	}
	return topology.GetRecoveryGenerations()[shard] > root.Generation
}

// isRefusedBeforeExpiry finds a lost root whose position the shard has passed again. The shard gives the same refusal for
// an expired root, so it counts only within half of the retention, both the former and the present one.
func (m *groupMember) isRefusedBeforeExpiry(ctx context.Context, shard uint32, root deliveredRoot) bool {
	store := m.cluster.client
	cursor := (&CursorInfo{ClusterID: m.cluster.id, Shard: shard, Position: root.Position, Root: root.Hash}).encode()
	err := store.Diff(ctx, DiffOptions{Shard: shard, From: cursor, To: cursor, Prefixes: m.prefixes}, func(Page) error { return nil })
	if !errors.Is(err, ErrResnapshotRequired) {
		return false
	}
	topology, err := store.GetTopology(ctx)
	return err == nil && time.Since(root.currentAt) < min(root.retention, time.Duration(topology.RetentionMs)*time.Millisecond)/2
}
