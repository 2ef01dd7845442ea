package client

import (
	"context"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// The methods in this file implement rpc.Membership.

func (m *groupMember) RequestRenewal(since time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.heartbeatStartedAt.Before(since) {
		wait.Notify(m.isRenewalDue)
	}
}

func (m *groupMember) WaitForRenewal(ctx context.Context, since time.Time) error {
	m.RequestRenewal(since)
	for {
		m.mutex.Lock()
		needsRestart, isRenewed := m.needsRestart, !m.leaseEnd.Before(since.Add(wire.GroupLeaseDuration))
		m.mutex.Unlock()
		if needsRestart {
			return errLeaseExpired
		} else if isRenewed {
			return nil
		}
		select {
		case <-m.isRenewed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (m *groupMember) ScheduleRestart() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.needsRestart = true
	wait.Notify(m.isRenewalDue)
	return errLeaseExpired
}

func (m *groupMember) IsAssignmentFinal(shards []uint32) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Without a lease, a stand-by cannot know whether any member reads the group's shards.
	return m.isAssignmentComplete && !m.needsRestart && slices.Equal(m.assignedShards, shards) && (len(shards) > 0 || time.Now().Before(m.leaseEnd))
}
