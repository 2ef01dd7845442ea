package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// A poll's cursors alone decide its answer, so any node can serve it. Starting a follow costs a read per shard, though, and a
// group's member must outlast a request. So the node keeps the follow as a session, which the next poll continues if it
// has the cursors of the last response, or the continuation that stands for them. Ending a session at any time costs only work.

const defaultPollWait, maxPollWait = 30 * time.Second, 5 * time.Minute

// pollKey is equal for the polls that may share a session.
type pollKey [sha256.Size]byte

func computePollKey(ctx context.Context, request *rootdiffv1.FollowRequest, isJSON bool) pollKey {
	cursors := request.Cursors
	request.Cursors = nil
	defer func() { request.Cursors = cursors }()
	principal := auth.GetPrincipal(ctx)
	encoded := fmt.Appendf(nil, "%q %d %q %q %t", principal.Name, principal.Rights, principal.Prefixes, principal.Consumers, isJSON)
	return sha256.Sum256(rpc.AppendMessage(encoded, request))
}

func hasStoredCursors(request *rootdiffv1.FollowRequest) bool {
	return request.Group != "" && storesCursors(request)
}

var errNotContinued = apierror.New(apierror.NotFound, "this node does not have the continuation; poll again with the cursors")

// pollBatches returns the encoded batches, and the remaining fields of the response. It may modify request.
func (g *Gateway) pollBatches(ctx context.Context, request *rootdiffv1.FollowRequest, continuation string, timeout time.Duration, isJSON bool,
	encode batchEncoder) ([]byte, *rootdiffv1.PollResponse, error) {
	if timeout < 0 || timeout > maxPollWait {
		return nil, nil, newInvalidArgument("wait is %s, expected 0 to %s", timeout, maxPollWait)
	}
	if continuation != "" && len(request.Cursors) > 0 {
		return nil, nil, newInvalidArgument("the poll has both a continuation and cursors, expected at most one of them")
	}
	if err := authorizeFollow(ctx, request); err != nil {
		return nil, nil, err
	}
	arrivedAt, cursors, key := time.Now(), request.Cursors, computePollKey(ctx, request, isJSON)
	if hasStoredCursors(request) {
		g.parkedPolls.requestRenewals(key, arrivedAt) // They overlap with the confirmation.
		if err := g.confirmLastResponse(ctx, request); err != nil {
			return nil, nil, err
		}
		request.Cursors = nil
	}
	if request.Group != "" && request.Member == "" {
		// A member joins only under an ID that its consumer has, since this response may be lost.
		account := g.budget.OpenAccount(ctx, nil)
		defer account.Close()
		return nil, &rootdiffv1.PollResponse{Assignment: &rootdiffv1.Assignment{Member: generateMemberID(account.FindConnection())}}, nil
	}
	// The limit does not apply to a member whose new session replaces a parked one.
	if request.Group != "" && continuation == "" && !g.parkedPolls.hasSession(key) {
		if err := g.parkedPolls.admitMember(g.budget.GetLimitBytes()); err != nil {
			return nil, nil, err
		}
	}
	session := g.parkedPolls.takeSession(key, cursors, continuation)
	for isNew := session == nil; ; isNew = true {
		if isNew && continuation != "" {
			return nil, nil, errNotContinued
		}
		if isNew {
			var err error
			if session, err = g.startPollSession(ctx, request, isJSON, encode); err != nil {
				return nil, nil, err
			}
		}
		batches, response, err := session.collectResponse(ctx, arrivedAt, arrivedAt.Add(timeout))
		if err != nil {
			// An earlier session may have ended for a reason of its own, such as its replacement. A refused cursor is this poll's too.
			if session.close(); isNew || ctx.Err() != nil || errors.Is(err, apierror.Resnapshot) {
				return nil, nil, err
			}
			continue
		}
		if !hasStoredCursors(request) {
			response.Continuation = rand.Text()
		}
		g.parkedPolls.parkSession(session, key, response.Continuation, g.budget.GetLimitBytes())
		return batches, response, nil
	}
}

// confirmLastResponse ignores the cursors of another cluster or of a removed group. The member then joins, and gets snapshots.
func (g *Gateway) confirmLastResponse(ctx context.Context, request *rootdiffv1.FollowRequest) error {
	if len(request.Cursors) == 0 {
		return nil
	}
	confirmation := client.Confirmation{Group: request.Group, Prefixes: request.Prefixes}
	for _, cursor := range request.Cursors {
		confirmation.Cursors = append(confirmation.Cursors, client.Cursor(cursor))
	}
	err := g.client.ConfirmCursors(ctx, confirmation)
	if errors.Is(err, apierror.Resnapshot) || errors.Is(err, apierror.NotFound) {
		return nil
	}
	return err
}

func (s storeServer) Poll(ctx context.Context, request *rootdiffv1.PollRequest) (*rootdiffv1.PollResponse, error) {
	timeout := defaultPollWait
	if request.WaitMs != nil {
		timeout = time.Duration(*request.WaitMs) * time.Millisecond
	}
	// The session must not keep the memory of the message.
	follow := proto.CloneOf(cmp.Or(request.Follow, new(rootdiffv1.FollowRequest)))
	batches, response, err := s.gateway.pollBatches(ctx, follow, request.Continuation, timeout, false, newBatchMessageEncoder(follow))
	if err != nil {
		return nil, convertError(err)
	}
	response.ProtoReflect().SetUnknown(batches) // They are encoded already.
	return response, nil
}

// takeWait accepts a duration such as 500ms, or a number of seconds.
func (q *query) takeWait(defaultWait time.Duration) time.Duration {
	text, found := q.takeOptional("wait")
	if !found {
		return defaultWait
	}
	duration := text
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		duration += "s"
	}
	timeout, err := time.ParseDuration(duration)
	if err != nil {
		q.fail(`parameter "wait" is %q, expected a duration such as 10s`, text)
	}
	return timeout
}

func (g *Gateway) servePoll(e *httpCall) error {
	if _, err := e.readStreamForm(g.getFormLimitBytes()); err != nil {
		return err
	}
	request, continuation, timeout := e.query.takeFollowRequest(), e.query.takeString("continuation"), e.query.takeWait(defaultPollWait)
	if err := e.query.finish(); err != nil {
		return err
	}
	fields := jsonform.Fields{KeysOnly: request.KeysOnly, OldValues: request.OldValues}
	batches, response, err := g.pollBatches(e.request.Context(), request, continuation, timeout, true, func(buffer []byte, batch *client.Batch) []byte {
		return append(jsonform.AppendBatch(buffer, batch, fields), ',')
	})
	if err != nil {
		return err
	}
	defer recycle.RecycleBuffer(batches)
	body := append(append(make([]byte, 0, len(batches)+256), `{"batches":[`...), bytes.TrimSuffix(batches, []byte(","))...)
	body = strconv.AppendBool(append(body, `],"caught_up":`...), response.CaughtUp)
	if response.Continuation != "" {
		body = jsonform.AppendString(append(body, `,"continuation":`...), response.Continuation)
	}
	if heartbeat := response.Heartbeat; heartbeat != nil {
		body = jsonform.AppendHeartbeat(append(body, `,"heartbeat":`...), heartbeat.StaleShards, heartbeat.ElapsedMs, heartbeat.Warning)
	}
	if assignment := response.Assignment; assignment != nil {
		body = jsonform.AppendAssignment(append(body, `,"assignment":`...), assignment.Shards, assignment.Member)
	}
	e.writeJSON(http.StatusOK, append(body, '}'))
	return nil
}
