package group

import (
	"context"
	"errors"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// errMayBeRunning marks a refusal that ends once the memberships of stopped processes have expired.
var errMayBeRunning = errors.New("a membership has not expired")

// indexSeekCursors returns nil for a seek to the start.
func indexSeekCursors(request *rootdiffv1.SeekConsumerRequest, clusterID client.ClusterID) (cursors map[uint32]client.CursorInfo, _ error) {
	if request.ToStart == (len(request.Cursors) > 0) {
		return nil, apierror.New(apierror.InvalidArgument, "the request has %d cursors and to_start %t, expected exactly one of them", len(request.Cursors), request.ToStart)
	}
	if request.ToStart {
		return nil, nil
	}
	cursors = map[uint32]client.CursorInfo{}
	for _, cursor := range request.Cursors {
		info, err := client.ParseCursor(client.Cursor(cursor))
		if err != nil {
			return nil, err
		}
		if _, isRepeated := cursors[info.Shard]; isRepeated || info.ClusterID != clusterID || len(info.LastKey) > 0 {
			return nil, apierror.New(apierror.InvalidArgument, "shard %d: expected one cursor, of a root of cluster %s", info.Shard, clusterID)
		}
		cursors[info.Shard] = info
	}
	return cursors, nil
}

// checkSeek refuses a group in which some process may still apply or confirm a batch.
func (g *group) checkSeek(cursors map[uint32]client.CursorInfo, now time.Time) error {
	if g.mode == modeOwn {
		return apierror.New(apierror.ConditionFailed, "the members of group %q store their own cursors, which only they can move", g.id.Name)
	}
	for id := range g.members {
		if g.isLive(id, now) {
			return errors.Join(apierror.New(apierror.ConditionFailed, "member %q of group %q is running; stop it first", id, g.id.Name), errMayBeRunning)
		}
	}
	if now.Before(g.waitUntil) {
		return errors.Join(apierror.New(apierror.Unavailable, "the coordinator does not know the members of group %q yet", g.id.Name), errMayBeRunning)
	}
	for _, state := range g.states[:len(g.shards)] {
		if _, found := cursors[state.Shard]; !found && cursors != nil {
			return apierror.New(apierror.InvalidArgument, "the request has no cursor for shard %d of group %q", state.Shard, g.id.Name)
		}
		if g.mode == modeExclusive && state.LeaseState != leaseFree {
			return apierror.New(apierror.ConditionFailed, "member %q of group %q may still apply a batch; if it has stopped, run: %s", state.Holder, g.id.Name,
				wire.FormatRemovalCommand(g.id.Name, state.Holder))
		}
	}
	if g.mode == modeFenced {
		return nil
	}
	return g.checkHoldersAreKnown()
}

// moveCursors follows checkSeek.
func (g *group) moveCursors(cursors map[uint32]client.CursorInfo, now time.Time) {
	g.releaseUnknownHolders()
	for _, state := range g.states[:len(g.shards)] {
		if state.LeaseState != leaseFree {
			g.setLeaseState(state, leaseFree, now)
		}
		cursor := ""
		if info, found := cursors[state.Shard]; found {
			info.Slot = wire.NewGroupSlotID(g.id.Name, g.id.Instance)
			cursor = string(info.GetCursor())
		}
		g.storeCursor(state, cursor, false) // The cursor of a root always fits.
		// No process has this lease, so a late receipt of the last one is ignored.
		state.LeaseId, state.CursorBatchNumber, state.ConfirmedBatchNumber = state.LeaseId+1, 0, 0
		g.markUnsaved(state)
	}
}

// SeekGroups replaces the stored cursors of each group with name and, unless it is nil, instance, or else of none. cursors is
// nil for a snapshot.
func (c *Coordinator) SeekGroups(name string, instance *string, cursors map[uint32]client.CursorInfo, now time.Time) (consumers []*rootdiffv1.ConsumerStatus, _ error) {
	var matches []*group
	for id, g := range c.groups {
		if id.Name == name && (instance == nil || id.Instance == *instance) {
			if err := g.checkSeek(cursors, now); err != nil {
				return nil, err
			}
			matches = append(matches, g)
		}
	}
	if len(matches) == 0 {
		return nil, apierror.New(apierror.NotFound, `no group has the name %q and the instance; see "rootdiff consumer list"`, name)
	}
	for _, g := range matches {
		if g.mode == modeFenced {
			c.applyRecovery(g, now) // The new cursors are known.
		}
		g.moveCursors(cursors, now)
		consumers = append(consumers, g.describeGroup(c.generations, now))
	}
	return consumers, nil
}

// SeekGroups waits for the memberships of a group that has just stopped to expire.
func (s *Service) SeekGroups(ctx context.Context, request *rootdiffv1.SeekConsumerRequest) (*rootdiffv1.SeekConsumerResponse, error) {
	cursors, err := indexSeekCursors(request, client.ClusterID(s.leader.GetState().ClusterId))
	if err != nil {
		return nil, err
	}
	response, deadline := &rootdiffv1.SeekConsumerResponse{}, time.Now().Add(wire.GroupLeaseDuration+wire.GroupHeartbeatInterval)
	for {
		var refusal error
		s.runLocked(func(now time.Time) {
			response.Consumers, refusal = s.coordinator.SeekGroups(request.Name, request.Instance, cursors, now)
		})
		if errors.Is(refusal, errMayBeRunning) && time.Now().Before(deadline) && wait.Sleep(ctx, batchWindow) {
			continue
		}
		if err := s.commitAnswers(ctx); err != nil {
			return nil, err
		}
		if refusal != nil {
			return nil, apierror.Convert(refusal)
		}
		return response, nil
	}
}
