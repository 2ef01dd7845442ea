package gateway

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// addGroupOptions makes a stream a member of a group.
//
// The stream of a member that stores its own cursors ends when it gains a shard, because the cursor in its
// request may be hours old by then. Its fixed ID keeps the shards for it until it has reconnected.
func addGroupOptions(options *client.FollowOptions, request *rootdiffv1.FollowRequest, endStream context.CancelCauseFunc, sendAssignment func(*rootdiffv1.Assignment) error) error {
	options.Group, options.GroupMember, options.StoreCursors = request.Group, request.Member, request.Member == ""
	options.NeedsKeepAlive = request.KeepAlive
	if request.KeepAlive && request.Member == "" {
		options.GroupMember = rand.Text()
	}
	if options.StoreCursors {
		options.LoadCursors = nil
		if len(request.Cursors) > 0 {
			return newInvalidArgument("a group member that passes its own cursors needs a unique member ID")
		}
	}
	var previousShards []uint32
	isFirst := true
	options.OnAssign = func(shards []uint32) {
		hasGainedShard := !isFirst && slices.ContainsFunc(shards, func(shard uint32) bool { return !slices.Contains(previousShards, shard) })
		previousShards, isFirst = shards, false
		if hasGainedShard && !options.StoreCursors {
			endStream(apierror.New(apierror.Unavailable, "member %q was assigned further shards; open the stream again at once, with the stored cursors", request.Member))
		} else if err := sendAssignment(&rootdiffv1.Assignment{Shards: shards, Member: options.GroupMember}); err != nil {
			endStream(err)
		}
	}
	return nil
}

// endWhenUnreachable ends the stream of a member whose machine is lost or cut off, until ctx ends. The stream's heartbeats
// give its kernel something to acknowledge; TCP by itself would retransmit them for 15 minutes.
func endWhenUnreachable(ctx context.Context, connection net.Conn, endStream context.CancelCauseFunc) {
	for wait.Sleep(ctx, wire.GroupHeartbeatInterval/2) {
		if rpc.GetUnacknowledgedTime(connection) >= wire.GroupLeaseDuration-wire.GroupHeartbeatInterval {
			endStream(wire.ErrMemberUnreachable)
		}
	}
}

// serveGroupFollow sends no resumable event IDs. EventSource still resumes by itself if the cluster stores the cursors.
func (g *Gateway) serveGroupFollow(e *httpCall, request *rootdiffv1.FollowRequest) error {
	if request.Member != "" && e.request.Header.Get("Last-Event-ID") != "" {
		return errNotResumable
	}
	ids, fields := &eventIDs{vacatedID: severalShardsID}, jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	sink := e.newEventSink(dataPolicy)
	sink.appendAssignment = func(buffer []byte, assignment *rootdiffv1.Assignment) []byte {
		return endEvent(jsonform.AppendAssignment(append(buffer, "event: assignment\ndata: "...), assignment.Shards, assignment.Member))
	}
	return g.followChanges(e.request.Context(), request, sink, func(buffer []byte, batch *client.Batch) []byte {
		buffer = ids.appendID(buffer, batch.Shard, batch.Cursor)
		return endEvent(jsonform.AppendBatch(append(buffer, "data: "...), batch, fields))
	})
}

func (g *Gateway) serveConfirm(e *httpCall) error {
	_, err := e.readForm(g.getFormLimitBytes())
	if err != nil {
		return err
	}
	confirmation := client.Confirmation{Group: e.query.takeString("group"), Prefixes: e.query.takePrefixes(), Member: e.query.takeString("member")}
	for _, cursor := range e.query.takeList("cursor") {
		confirmation.Cursors = append(confirmation.Cursors, client.Cursor(cursor))
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	ctx := e.request.Context()
	if err := auth.GetPrincipal(ctx).CheckGroup(confirmation.Group, confirmation.Prefixes); err != nil {
		return err
	}
	if err := g.client.ConfirmCursors(ctx, confirmation); err != nil {
		return err
	}
	e.writeJSON(http.StatusOK, []byte("{}"))
	return nil
}
