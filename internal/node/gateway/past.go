package gateway

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// historyPageBytes bounds a page of versions: the oldest value, and the others up to one beyond the limit.
const historyPageBytes = wire.MaxStepBytes + 2*wire.MaxValueBytes

var errProofAtTime = apierror.New(apierror.InvalidArgument, "the request has both a proof and at, expected at most one of them")

// takeTime refuses an empty value, which would mean the present. It restores the plus sign of a zone, which a query decodes as a space.
func (q *query) takeTime(name string) string {
	text, found := q.takeOptional(name)
	if found && text == "" {
		q.fail(`parameter %q is empty, expected an RFC 3339 time or a duration such as "10m"`, name)
	}
	if index := len(text) - len("+00:00"); strings.Contains(text, "T") && index > 0 && text[index] == ' ' {
		return text[:index] + "+" + text[index+1:]
	}
	return text
}

// parseTime returns the zero time for an empty text.
func (g *Gateway) parseTime(ctx context.Context, name, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if _, _, err := wire.ParseTime(text); err != nil {
		return time.Time{}, newInvalidArgument("%s: %s", name, apierror.Convert(err).Message)
	}
	return g.client.ParseTime(ctx, text)
}

func (g *Gateway) readHistory(ctx context.Context, account *admission.Account, request *rootdiffv1.HistoryRequest, handle func(*client.KeyVersion) error) error {
	if err := auth.GetPrincipal(ctx).CheckKey(auth.Read, request.Key); err != nil {
		return err
	}
	since, err := g.parseTime(ctx, "since", request.Since)
	if err != nil {
		return err
	}
	if err := account.Reserve(ctx, admission.Bulk, historyPageBytes, readReserveTimeout); err != nil {
		return err
	}
	for version, err := range g.client.History(ctx, request.Key, since) {
		if err == nil {
			err = handle(&version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s storeServer) History(request *rootdiffv1.HistoryRequest, stream grpc.ServerStreamingServer[rootdiffv1.KeyVersion]) error {
	account := s.gateway.budget.OpenAccount(stream.Context(), nil)
	defer account.Close()
	sendMessage := newSendFunction(stream, account, dataPolicy)
	return convertError(s.gateway.readHistory(stream.Context(), account, request, func(version *client.KeyVersion) error {
		message := &rootdiffv1.KeyVersion{Kind: rootdiffv1.Change_Kind(version.Kind), Value: version.Value, Epoch: version.Position.Epoch,
			Generation: version.Position.Generation, Depth: uint32(version.Depth), Expired: version.IsExpired}
		if !version.Time.IsZero() {
			message.UnixMs = version.Time.UnixMilli()
		}
		encoded, err := proto.Marshal(message)
		if err != nil {
			return err
		}
		return sendMessage(encoded)
	}))
}

func (g *Gateway) serveHistory(e *httpCall) error {
	request := &rootdiffv1.HistoryRequest{Key: []byte(e.query.takeString("key")), Since: e.query.takeTime("since")}
	if err := e.query.finish(); err != nil {
		return err
	}
	var lines []byte
	err := g.readHistory(e.request.Context(), e.account, request, func(version *client.KeyVersion) error {
		if lines = append(jsonform.AppendKeyVersion(lines, version), '\n'); len(lines) < writeChunkBytes {
			return nil
		}
		chunk := lines
		lines = nil
		return e.writeLines(chunk)
	})
	if err != nil {
		return err
	}
	return e.writeLines(lines)
}
