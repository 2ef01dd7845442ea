package gateway

import (
	"context"
	"net/http"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// addGroupOptions makes a stream a member of a group.
//
// The stream of a member that stores its own cursors ends when it gains a shard, because the cursor in its
// request may be hours old by then. Its fixed ID keeps the shards for it until it has reconnected.
func addGroupOptions(options *client.FollowOptions, request *rootdiffv1.FollowRequest, endStream context.CancelCauseFunc, sendAssignment func([]uint32) error) error {
	options.Group, options.GroupMember, options.StoreCursors = request.Group, request.Member, request.Member == ""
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
		} else if err := sendAssignment(shards); err != nil {
			endStream(err)
		}
	}
	return nil
}

// serveGroupFollow sends no resumable event IDs. EventSource still resumes by itself if the cluster stores the cursors.
func (g *Gateway) serveGroupFollow(e *exchange, request *rootdiffv1.FollowRequest) error {
	if request.Member != "" && e.request.Header.Get("Last-Event-ID") != "" {
		return errNotResumable
	}
	ids, fields := &eventIDs{}, jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	sink := e.newEventSink(dataPolicy)
	sink.appendAssignment = func(buffer []byte, shards []uint32) []byte {
		return endEvent(jsonform.AppendAssignment(append(buffer, "event: assignment\ndata: "...), shards))
	}
	return g.followChanges(e.request.Context(), request, sink, func(buffer []byte, batch *client.Batch) []byte {
		buffer = ids.appendID(buffer, batch.Shard, batch.Cursor)
		return endEvent(jsonform.AppendBatch(append(buffer, "data: "...), batch, fields))
	})
}

func (g *Gateway) serveConfirm(e *exchange) error {
	if err := e.readForm(); err != nil {
		return err
	}
	group, prefixes := e.query.takeString("group"), e.query.takePrefixes()
	var cursors []client.Cursor
	for _, cursor := range e.query.takeList("cursor") {
		cursors = append(cursors, client.Cursor(cursor))
	}
	if err := e.query.finish(); err != nil {
		return err
	}
	ctx := e.request.Context()
	if err := auth.GetPrincipal(ctx).CheckFilter(auth.Read, prefixes); err != nil {
		return err
	}
	if err := g.client.ConfirmCursors(ctx, group, prefixes, cursors); err != nil {
		return err
	}
	e.writeJSON(http.StatusOK, []byte("{}"))
	return nil
}
