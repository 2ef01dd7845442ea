package gateway

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// memberEventIDPrefix precedes the member ID in the event IDs of a stream whose cursors the cluster stores.
const memberEventIDPrefix = "member:"

var errShardsGained = apierror.New(apierror.Unavailable, "the member was assigned further shards; open the stream again at once, with the stored cursors")

// storesCursors reports whether the cluster stores the cursors of a group member.
func storesCursors(request *rootdiffv1.FollowRequest) bool {
	return request.Member == "" || wire.IsGeneratedMemberID(request.Member) || request.StoreCursors || request.FencedSink
}

// generateMemberID names a member after connection, which may be nil.
func generateMemberID(connection net.Conn) string {
	if connection == nil {
		return wire.GenerateMemberID("stream")
	}
	return wire.GenerateMemberID(connection.RemoteAddr().String())
}

// addGroupOptions makes a stream on connection, which may be nil, a member of a group.
//
// The stream of a member that stores its own cursors ends when it gains a shard, because the cursor in its
// request may be hours old by then. Its fixed ID keeps the shards for it until it has reconnected.
func addGroupOptions(options *client.FollowOptions, request *rootdiffv1.FollowRequest, connection net.Conn, endStream context.CancelCauseFunc,
	requestCursors func() error, sendAssignment func(*rootdiffv1.Assignment) error) error {
	options.Group, options.GroupMember, options.GroupRunID, options.NeedsKeepAlive = request.Group, request.Member, request.RunId, request.KeepAlive
	options.StoreCursors, options.FencedSink = storesCursors(request), request.FencedSink
	if request.Member == "" {
		options.GroupMember = generateMemberID(connection)
	}
	if options.StoreCursors {
		options.LoadCursors = nil
		if len(request.Cursors) > 0 {
			return newInvalidArgument("a group member that passes its own cursors needs a unique member ID of its choice, and neither store_cursors nor fenced_sink")
		}
	}
	var previousShards []uint32
	isFirst := true
	options.OnAssign = func(shards []uint32) {
		hasGainedShard := !isFirst && slices.ContainsFunc(shards, func(shard uint32) bool { return !slices.Contains(previousShards, shard) })
		previousShards, isFirst = shards, false
		if hasGainedShard && !options.StoreCursors {
			endStream(requestCursors())
		} else if err := sendAssignment(&rootdiffv1.Assignment{Shards: shards, Member: options.GroupMember}); err != nil {
			endStream(err)
		}
	}
	return nil
}

// EndGroupStreams ends the streams of group members, now and later, and waits briefly for them to leave. A stopping node calls it while
// it can still reach the coordinator, since an exclusive lease does not expire.
func (g *Gateway) EndGroupStreams() {
	g.endMembers(apierror.New(apierror.Unavailable, "this node is stopping"))
	ctx, cancel := context.WithTimeout(context.Background(), wire.GroupHeartbeatTimeout)
	defer cancel()
	for g.memberCount.Load() > 0 && wait.Sleep(ctx, wire.GroupHeartbeatTimeout/100) {
	}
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

// serveGroupFollow lets an EventSource resume by itself, as the same member, if the cluster stores the cursors.
func (g *Gateway) serveGroupFollow(e *httpCall, request *rootdiffv1.FollowRequest) error {
	lastEventID := e.request.Header.Get("Last-Event-ID")
	if !storesCursors(request) && lastEventID != "" {
		return errNotResumable
	}
	if member, found := strings.CutPrefix(lastEventID, memberEventIDPrefix); found && request.Member == "" && wire.IsGeneratedMemberID(member) {
		request.Member = member
	}
	eventID, fields := severalShardsID, jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	sink := e.newEventSink(dataPolicy)
	sink.appendAssignment = func(buffer []byte, assignment *rootdiffv1.Assignment) []byte {
		// Any other member is in the URL, and may have characters that an event ID cannot.
		if wire.IsGeneratedMemberID(assignment.Member) {
			eventID = memberEventIDPrefix + assignment.Member
			buffer = appendIDLine(buffer, eventID)
		}
		return endEvent(jsonform.AppendAssignment(append(buffer, "event: assignment\ndata: "...), assignment.Shards, assignment.Member))
	}
	return g.followChanges(e.request.Context(), request, sink, func(buffer []byte, batch *client.Batch) []byte {
		buffer = appendIDLine(buffer, eventID)
		return endEvent(jsonform.AppendBatch(append(buffer, "data: "...), batch, fields))
	})
}

func (g *Gateway) serveConfirm(e *httpCall) error {
	_, err := e.readForm(g.getFormLimitBytes())
	if err != nil {
		return err
	}
	confirmation := client.Confirmation{Group: e.query.takeString("group"), Prefixes: e.query.takePrefixes(), Member: e.query.takeString("member"),
		IsLeaving: e.query.takeBool("is_leaving"), RunID: e.query.takeString("run_id")}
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
