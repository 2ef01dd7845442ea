package placement

import (
	"cmp"
	"context"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// leaderAccess implements metadata.Leader.
type leaderAccess struct{ leader *leader }

func (a leaderAccess) GetState() *peerpb.ClusterState { return a.leader.agent.getState() }

func (a leaderAccess) GetAppliedIndex() uint64 {
	m := a.leader.machine
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.appliedIndex
}

func (a leaderAccess) GetStandbyIndex() uint64 {
	if a.GetState().GetConfig().GetStandbySite() == "" {
		return math.MaxUint64
	}
	return a.leader.machine.group.GetStandbyIndex()
}

func (a leaderAccess) ListNodeReports() map[uint32]*peerpb.NodeReport {
	return a.leader.getReports(time.Now())
}

func (a leaderAccess) Propose(ctx context.Context, entry *peerpb.MetadataEntry) error {
	l := a.leader
	l.proposalSemaphore <- struct{}{}
	defer func() { <-l.proposalSemaphore }()
	if cmp.Or(l.ctx.Err(), ctx.Err()) != nil {
		return errNotLeader
	}
	entry.BaseVersion = l.machine.getVersion()
	if entry.Delta != nil {
		d := newDraft(l.agent.getState())
		d.setHolds(entry.Delta.Holds.GetRecords())
		entry.Delta = computeDelta(d.ClusterState, entry.BaseVersion)
	}
	if !l.propose(entry) {
		return cmp.Or(checkEntrySize(proto.Size(entry)), error(errLeaderChanged))
	}
	return nil
}

func (a leaderAccess) ConfirmLeadership(ctx context.Context) error {
	l, result := a.leader, make(chan error, 1)
	l.machine.group.ReadIndex(func(err error) { result <- err })
	select {
	case err := <-result:
		if err == nil && l.ctx.Err() == nil {
			return nil
		}
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	return errNotLeader
}
