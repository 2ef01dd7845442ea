package gateway

import (
	"context"
	"errors"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const stateCheckInterval = 20 * time.Millisecond

// batchEncoder appends a batch in the protocol of a request.
type batchEncoder func([]byte, *client.Batch) []byte

// followOutput is a stream or a poll session. Its append methods wait for the consumer, and their calls do not overlap.
type followOutput interface {
	rpc.PageQuota
	appendBatch(context.Context, *client.Batch) error
	appendAssignment(context.Context, *rootdiffv1.Assignment) error
	// requestCursors follows the gain of a shard by a member with its own cursors. The follow ends with its error.
	requestCursors(context.Context) error
	setHeartbeat(staleShards []uint32)
	addWarning(warning string)
}

// streamOutput is the followOutput of a Follow stream.
type streamOutput struct {
	pageQuota
	*outbox
	sink   streamSink
	encode batchEncoder
}

func (o streamOutput) appendBatch(ctx context.Context, batch *client.Batch) error {
	return o.appendData(ctx, func(buffer []byte) []byte { return o.encode(bulkencode.GrowForChanges(buffer, batch.Changes), batch) })
}

func (o streamOutput) appendAssignment(ctx context.Context, assignment *rootdiffv1.Assignment) error {
	return o.appendData(ctx, func(buffer []byte) []byte { return o.sink.appendAssignment(buffer, assignment) })
}

func (o streamOutput) requestCursors(context.Context) error { return errShardsGained }

func getFollowedShards(request *rootdiffv1.FollowRequest) wire.ShardSelection {
	return wire.ShardSelection{Shards: request.Shards, PartitionIndex: request.PartitionIndex, PartitionCount: request.PartitionCount, Prefixes: request.Prefixes}
}

func (g *Gateway) followChanges(ctx context.Context, request *rootdiffv1.FollowRequest, sink streamSink, encode batchEncoder) error {
	follow, err := g.admitFollow(ctx, request, sink.account)
	if err != nil {
		return err
	}
	return g.runStream(ctx, sink, streamChunkBytes, func(ctx context.Context, outbox *outbox) error {
		return follow.run(ctx, streamOutput{pageQuota{sink.account, sink.isJSON}, outbox, sink, encode})
	})
}

// admittedFollow is a follow that is authorized and has its memory.
type admittedFollow struct {
	gateway *Gateway
	request *rootdiffv1.FollowRequest
	account *admission.Account
	cursors map[uint32]client.Cursor
	// It keeps cursorCount cursors per shard, each with cursorBytes for its filter.
	cursorCount, cursorBytes int
}

func authorizeFollow(ctx context.Context, request *rootdiffv1.FollowRequest) error {
	principal := auth.GetPrincipal(ctx)
	if err := principal.CheckFilter(auth.Read, request.Prefixes); err != nil || request.Group == "" {
		return err
	}
	return principal.CheckGroup(request.Group, request.Prefixes)
}

// admitFollow takes the cursors out of a request without a group.
func (g *Gateway) admitFollow(ctx context.Context, request *rootdiffv1.FollowRequest, account *admission.Account) (_ *admittedFollow, err error) {
	if err := authorizeFollow(ctx, request); err != nil {
		return nil, err
	}
	follow, initialCursorCount := &admittedFollow{gateway: g, request: request, account: account, cursorCount: 1}, 1
	if request.Group != "" {
		follow.cursorCount, initialCursorCount = groupCursorCount, 0
	}
	follow.cursorBytes, err = g.reserveFollow(ctx, account, getFollowedShards(request), initialCursorCount)
	if err == nil {
		err = reserveRequestCursors(account, request)
	}
	if err == nil {
		follow.cursors, err = indexCursors(request.Cursors)
	}
	if err != nil {
		return nil, err
	}
	for _, cursor := range follow.cursors {
		if err := authorizeCursor(auth.GetPrincipal(ctx), cursor); err != nil {
			return nil, err
		}
	}
	if request.Group == "" {
		request.Cursors = nil
	}
	return follow, nil
}

// loadCursors lets go of the request's cursors unless a group may assign their shards later. Any other follow loads them again only
// to look for a later cursor than a refused one.
func (f *admittedFollow) loadCursors(context.Context) (map[uint32]client.Cursor, error) {
	cursors := f.cursors
	if f.request.Group == "" {
		f.cursors = nil
	}
	return cursors, nil
}

// run returns once ctx ends, or the follow or output fails.
func (f *admittedFollow) run(ctx context.Context, output followOutput) error {
	g, request := f.gateway, f.request
	options := client.FollowOptions{
		Shards: request.Shards, Partition: client.Partition{Index: request.PartitionIndex, Count: request.PartitionCount},
		Prefixes: request.Prefixes, FormerPrefixes: request.FormerPrefixes, KeysOnly: request.KeysOnly, OldValues: request.OldValues, ReuseBytes: true,
		AllowResnapshot: request.AllowResnapshot, StandbyOnly: request.StandbyOnly, ConsumerName: auth.GetPrincipal(ctx).QualifyConsumerName(request.ConsumerName), DeferConfirmation: true,
		OnHeartbeat: output.setHeartbeat, LoadCursors: f.loadCursors,
	}
	if request.Group != "" || request.Member != "" || request.KeepAlive || request.StoreCursors || request.FencedSink {
		var cancel context.CancelCauseFunc
		ctx, cancel = wait.BindContext(ctx, g.memberLifetime, func() error { return context.Cause(g.memberLifetime) })
		defer cancel(nil)
		g.memberCount.Add(1)
		defer g.memberCount.Add(-1)
		connection := f.account.FindConnection()
		go endWhenUnreachable(ctx, connection, cancel)
		options.OnError = func(err error) {
			if _, isBlocked := errors.AsType[*client.BlockedGroupError](err); isBlocked {
				output.addWarning(err.Error())
			} else {
				g.logger.Warn("a group member is retrying", "group", request.Group, "error", err)
			}
		}
		assignedCount := 0
		if err := addGroupOptions(&options, request, connection, cancel, func() error { return output.requestCursors(ctx) }, func(assignment *rootdiffv1.Assignment) error {
			if err := f.account.ReserveResident((len(assignment.Shards) - assignedCount) * groupCursorCount * f.cursorBytes); err != nil {
				return err
			}
			assignedCount = len(assignment.Shards)
			return output.appendAssignment(ctx, assignment)
		}); err != nil {
			return err
		}
	}
	meter, keyCharges := bulkMeter{scheduler: g.scheduler}, keyCursorCharges{}
	// This node may have missed a restore. A group needs the metadata leader in any case, whereas other follows must work without it.
	for request.FencedSink && g.hasCurrentState != nil && !g.hasCurrentState() && wait.Sleep(ctx, stateCheckInterval) {
	}
	isUnconfirmed := g.hasCurrentState != nil && !g.hasCurrentState()
	ctx = rpc.WithVersionBase(ctx, rpc.VersionBase{Value: g.getTopology().GetVersionBase(), IsUnconfirmed: isUnconfirmed})
	return g.client.Follow(rpc.WithPageQuota(auth.ForwardQuotaName(ctx), output), options, func(ctx context.Context, batch *client.Batch) error {
		err := keyCharges.updateCharge(f.account, batch, f.cursorCount)
		if err == nil && (!batch.CaughtUp || batch.SnapshotEnd) {
			err = meter.admitChanges(ctx, batch.Changes)
		}
		if err == nil {
			err = output.appendBatch(ctx, batch)
		}
		if err != nil {
			return client.StopFollow(err)
		}
		return nil
	})
}
