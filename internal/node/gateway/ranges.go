package gateway

import (
	"bytes"
	"context"
	"net/http"
	"slices"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	maxRangeCount      = 1 << 16
	maxRangesBodyBytes = 8 << 20
	// keyRangeBytes is the size of a client.KeyRange, without its bounds.
	keyRangeBytes = 48
	// rangeOverheadBytes covers the forms of one range of a request, without its bounds.
	rangeOverheadBytes = 256
	// maxResponseHashBytes keeps a gRPC message of hashes, which can be larger than their records, below 4 MiB.
	maxResponseHashBytes = 1 << 20
)

var (
	rangeRecordsField = rpc.GetFieldNumber(&rootdiffv1.ReadRangesResponse{}, "records")
	rangeHashesField  = rpc.GetFieldNumber(&rootdiffv1.ReadRangesResponse{}, "hashes")
)

func (g *Gateway) readRanges(ctx context.Context, account *admission.Account, options client.RangeOptions, handle func(*client.RangePage) error) error {
	if err := auth.GetPrincipal(ctx).CheckFilter(auth.Read, options.Prefixes); err != nil {
		return err
	}
	if err := authorizeCursor(auth.GetPrincipal(ctx), options.To); err != nil {
		return err
	}
	if err := wire.CheckSize("range count", len(options.Ranges), maxRangeCount); err != nil {
		return err
	}
	byteCount := longDiffBytes
	for _, keys := range options.Ranges {
		byteCount += rangeOverheadBytes + 2*(len(keys.AfterKey)+len(keys.EndKey))
	}
	if err := account.Reserve(ctx, admission.Bulk, byteCount, readReserveTimeout); err != nil {
		return err
	}
	account.ReleaseRangeRequest()
	admission.ReleaseRangeRequest(ctx)
	return g.client.ReadRanges(ctx, options, handle)
}

func (s storeServer) ReadRanges(request *rootdiffv1.ReadRangesRequest, stream grpc.ServerStreamingServer[rootdiffv1.ReadRangesResponse]) error {
	account := s.gateway.budget.OpenAccount(stream.Context(), nil)
	defer account.Close()
	options := client.RangeOptions{Shard: request.Shard, To: client.Cursor(request.To), Prefixes: request.Prefixes, HashRatio: request.HashRatio}
	options.Ranges = slices.Grow(options.Ranges, len(request.Ranges))
	for _, keys := range request.Ranges {
		options.Ranges = append(options.Ranges, client.KeyRange{AfterKey: keys.AfterKey, EndKey: keys.EndKey})
	}
	sendMessage := newSendFunction(stream, account, dataPolicy)
	return convertError(s.gateway.readRanges(stream.Context(), account, options, func(page *client.RangePage) error {
		response := &rootdiffv1.ReadRangesResponse{Root: convertShardRoot(page.Root)}
		message := bulkencode.EncodeChanges(page.Records, func(buffer []byte, record *client.Change) []byte {
			return appendRecord(buffer, rangeRecordsField, record.Key, record.Value)
		})
		for _, hash := range page.Hashes {
			if len(message) >= maxResponseHashBytes {
				if err := sendMessage(rpc.AppendMessage(message, response)); err != nil {
					return err
				}
				message = nil
			}
			keys := &rootdiffv1.KeyRange{AfterKey: hash.AfterKey, EndKey: hash.EndKey}
			message = rpc.AppendField(message, rangeHashesField, &rootdiffv1.RangeHash{Range: keys, Hash: hash.Hash[:]})
		}
		response.Done = page.Done
		return sendMessage(rpc.AppendMessage(message, response))
	}))
}

// readRangeLines returns the ranges in the body of a POST, or all keys for a GET.
func (e *httpCall) readRangeLines(budget *admission.Budget) (ranges []client.KeyRange, err error) {
	if e.request.Method != http.MethodPost {
		return []client.KeyRange{{}}, nil
	}
	body, err := e.readBody("request body", maxRangesBodyBytes)
	if err != nil {
		return nil, err
	}
	lines := bytes.TrimSpace(body)
	rangeCount := min(bytes.Count(lines, []byte("\n"))+1, maxRangeCount)
	err = e.account.AdmitRangeRequest(budget.GetRequestBytes(0, cap(body)+rangeCount*keyRangeBytes))
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(lines) {
		if err := wire.CheckSize("range count", len(ranges)+1, maxRangeCount); err != nil {
			return nil, err
		}
		var decoded *jsonform.KeyRange
		var keys client.KeyRange
		err := decodeJSON(line, &decoded)
		if err == nil && decoded == nil {
			err = newInvalidArgument("expected an object, actual null")
		} else if err == nil {
			keys, err = decoded.Parse()
		}
		if err != nil {
			return nil, newInvalidArgument("range %d: %s", len(ranges), apierror.Convert(err).Message)
		}
		ranges = append(ranges, keys)
	}
	return ranges, nil
}

func (g *Gateway) serveRanges(e *httpCall) (err error) {
	options := client.RangeOptions{
		Shard: uint32(e.query.parseNumber("shard", e.pathArgument, 32)), To: client.Cursor(e.query.takeString("to")),
		Prefixes: e.query.takePrefixes(), HashRatio: uint32(e.query.takeNumber("hash_ratio", 32)),
	}
	e.takeCompression()
	if err := e.query.finish(); err != nil {
		return err
	}
	options.Ranges, err = e.readRangeLines(g.budget)
	if err != nil {
		return err
	}
	var lineCount uint64
	return g.readRanges(e.request.Context(), e.account, options, func(page *client.RangePage) error {
		lines := bulkencode.GrowForChanges(nil, page.Records)
		if e.streamType == "" {
			lines = append(jsonform.AppendRangesRoot(lines, &page.Root), '\n')
		}
		for _, record := range page.Records {
			lines = append(jsonform.AppendRecord(lines, record.Key, record.Value, false), '\n')
		}
		for index := range page.Hashes {
			lines = append(jsonform.AppendRangeHash(lines, &page.Hashes[index]), '\n')
		}
		lineCount += uint64(len(page.Records) + len(page.Hashes))
		if page.Done {
			lines = append(jsonform.AppendScanEnd(lines, lineCount), '\n')
		}
		return e.writeLines(lines)
	})
}
