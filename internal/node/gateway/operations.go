package gateway

import (
	"cmp"
	"context"
	"strings"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

func newInvalidArgument(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

func checkPendingBytes(pendingBytes, limitBytes int64) error {
	if pendingBytes > limitBytes {
		return apierror.New(apierror.Overloaded, "this node's unanswered writes would hold %d bytes, limit is %d", pendingBytes, limitBytes)
	}
	return nil
}

func sumOperationBytes(operations []client.Operation) int {
	_, byteCount := quota.MeasureOperations(operations)
	return byteCount
}

// addPendingWrites counts operations with byteCount bytes of keys and values as unanswered until release, or returns overloaded.
func (g *Gateway) addPendingWrites(byteCount, operationCount int) (release func(), _ error) {
	writeBytes, decodedBytes := int64(byteCount), int64(byteCount+operationCount*rpc.DecodedMessageBytes)
	release = func() {
		g.pendingWriteBytes.Add(-writeBytes)
		g.pendingDecodedBytes.Add(-decodedBytes)
	}
	err := cmp.Or(checkPendingBytes(g.pendingWriteBytes.Add(writeBytes), maxPendingWriteBytes),
		checkPendingBytes(g.pendingDecodedBytes.Add(decodedBytes), g.budget.GetLimitBytes()/4*3))
	if err != nil {
		release()
	}
	return release, err
}

// admitRate counts operations in the traffic of principal, and charges them to the rate limit of a token.
func (g *Gateway) admitRate(principal auth.Principal, now time.Time, operations []client.Operation) error {
	writeCount, byteCount := quota.MeasureOperations(operations)
	if g.traffic.RecordWrites(principal, writeCount, byteCount); !principal.IsToken {
		return nil
	}
	return g.getRateBucket(principal).Admit(now, writeCount, byteCount)
}

// waitForTurn admits a request that writes byteCount bytes; see quota.FairShare.
func (g *Gateway) waitForTurn(ctx context.Context, byteCount int, isWriteBack bool) (endTurn func(), _ error) {
	principal := auth.GetPrincipal(ctx)
	if !principal.IsToken || principal.CheckRight(auth.Write) != nil {
		return func() {}, nil
	}
	return g.getFairShare(principal).AdmitRequest(ctx, principal.Name, byteCount, isWriteBack)
}

// writeOperations requires that the caller has reserved the memory of operations.
func (g *Gateway) writeOperations(ctx context.Context, operations []client.Operation, options *rootdiffv1.WriteOptions) (client.WriteResult, error) {
	principal := auth.GetPrincipal(ctx)
	if err := principal.CheckOperations(operations); err != nil {
		return client.WriteResult{}, err
	}
	release, err := g.addPendingWrites(sumOperationBytes(operations), len(operations))
	if err != nil {
		return client.WriteResult{}, err
	}
	defer release()
	if err := g.admitRate(principal, time.Now(), operations); err != nil {
		return client.WriteResult{}, err
	}
	endTurn, err := g.waitForTurn(ctx, sumOperationBytes(operations), options.GetDepth() > 0)
	if err != nil {
		return client.WriteResult{}, err
	}
	defer endTurn()
	writeOptions := []client.WriteOption{client.WithDepth(options.GetDepth())}
	if key := options.GetIdempotencyKey(); key != "" {
		writeOptions = append(writeOptions, client.WithIdempotencyKey(key))
	}
	return g.client.Batch(ctx, operations, writeOptions...)
}

// getRecord reads the latest value if atText is empty.
func (g *Gateway) getRecord(ctx context.Context, account *admission.Account, key []byte, atText string) (record client.Record, err error) {
	if err := auth.GetPrincipal(ctx).CheckKey(auth.Read, key); err != nil {
		return client.Record{}, err
	}
	at, err := g.parseTime(ctx, "at", atText)
	if err != nil {
		return client.Record{}, err
	}
	err = readWithinBudget(ctx, account, admission.Interactive, shortReadBytes, readReserveTimeout, func(grow func(int) error) (err error) {
		var read client.Record
		if at.IsZero() {
			read, err = g.client.Get(ctx, key)
		} else {
			read, err = g.client.GetAt(ctx, key, at)
		}
		err = cmp.Or(err, grow(len(read.Value)))
		if err == nil {
			record = read
		}
		return err
	})
	return record, err
}

func (g *Gateway) getProvenRecord(ctx context.Context, account *admission.Account, key []byte) (record client.ProvenRecord, err error) {
	principal := auth.GetPrincipal(ctx)
	if err := principal.CheckRight(auth.Read); err != nil {
		return client.ProvenRecord{}, err
	}
	if principal.CheckFilter(auth.Read, nil) != nil {
		return client.ProvenRecord{}, apierror.New(apierror.PermissionDenied, "a proof reveals adjacent keys, and credential %q is limited to prefixes %q", principal.Name, principal.Prefixes)
	}
	err = readWithinBudget(ctx, account, admission.Interactive, shortReadBytes, readReserveTimeout, func(grow func(int) error) error {
		read, err := g.client.GetWithProof(ctx, key)
		err = cmp.Or(err, grow(len(read.Value)+len(read.Proof)))
		if err == nil {
			record = read
		}
		return err
	})
	return record, err
}

// admitScan authorizes request, and reserves byteCount bytes for it.
func (g *Gateway) admitScan(ctx context.Context, account *admission.Account, request *rootdiffv1.ScanRequest, byteCount int) (options client.ScanOptions, err error) {
	if err := auth.GetPrincipal(ctx).CheckFilter(auth.Read, [][]byte{request.Prefix}); err != nil {
		return options, err
	}
	if err := account.Reserve(ctx, admission.Bulk, byteCount, readReserveTimeout); err != nil {
		return options, err
	}
	options = client.ScanOptions{Prefix: request.Prefix, AfterKey: request.AfterKey, Limit: request.Limit, KeysOnly: request.KeysOnly, Reverse: request.Reverse}
	options.At, err = g.parseTime(ctx, "at", request.At)
	return options, err
}

func (g *Gateway) countRecords(ctx context.Context, account *admission.Account, request *rootdiffv1.ScanRequest) (uint64, error) {
	options, err := g.admitScan(ctx, account, request, countBytes)
	if err != nil {
		return 0, err
	}
	return g.client.Count(ctx, options)
}

func (g *Gateway) scanRecords(ctx context.Context, account *admission.Account, request *rootdiffv1.ScanRequest, encoder bulkencode.RecordEncoder) (recordCount uint64, err error) {
	byteCount := min(allShardScanBytes, g.budget.GetMaxBulkBytes())
	if _, isOneShard := keyspace.LocatePrefix(request.Prefix, 1); isOneShard {
		byteCount = oneShardScanBytes
	} else {
		ctx = rpc.WithScanBufferBytes(ctx, byteCount/2)
	}
	options, err := g.admitScan(ctx, account, request, byteCount)
	if err != nil {
		return 0, err
	}
	meter := bulkMeter{scheduler: g.scheduler}
	return encoder.WriteRecords(func(yield func(client.Record, error) bool) {
		for record, err := range g.client.Scan(ctx, options) {
			if err == nil {
				err = meter.admitBytes(ctx, len(record.Key)+len(record.Value))
			}
			if !yield(record, err) {
				return
			}
		}
	})
}

// listShards returns the current roots and the zero time if atText is empty.
func (g *Gateway) listShards(ctx context.Context, shards []uint32, atText string) (roots []client.ShardRoot, at time.Time, err error) {
	selected, err := g.selectShards(ctx, wire.ShardSelection{Shards: shards})
	if err != nil {
		return nil, at, err
	}
	account := g.budget.OpenAccount(ctx, nil)
	defer account.Close()
	byteCount := len(selected) * rootReadBytes
	err = account.Reserve(ctx, admission.GetPriority(byteCount), byteCount, readReserveTimeout)
	if err == nil {
		at, err = g.parseTime(ctx, "at", atText)
	}
	switch {
	case err != nil:
	case at.IsZero():
		roots, err = g.client.ListShards(ctx, shards...)
	default:
		roots, err = g.client.ListShardsAt(ctx, at, shards...)
	}
	return roots, at, err
}

func authorizeShards(ctx context.Context, shards []uint32) error {
	if err := auth.GetPrincipal(ctx).CheckRight(auth.Read); err != nil {
		return err
	}
	return wire.CheckSize("shard list length", len(shards), wire.MaxShardCount)
}

func (g *Gateway) locateKey(ctx context.Context, key []byte) (uint32, error) {
	if err := auth.GetPrincipal(ctx).CheckRight(auth.Read); err != nil {
		return 0, err
	}
	return g.client.Locate(ctx, key)
}

// authorizeCursor checks the filter inside a cursor. A cursor without one, between two diffs, only
// names a root, as does a bare root; the client refuses whatever else does not parse. Hashed prefixes cannot be
// checked, and need not be: the request's own filter selects the keys.
func authorizeCursor(principal auth.Principal, cursor client.Cursor) error {
	info, err := client.ParseCursor(cursor)
	if err != nil || info.ArePrefixesHashed || len(info.Prefixes) == 0 && len(info.LastKey) == 0 {
		return nil
	}
	return principal.CheckFilter(auth.Read, info.Prefixes)
}

// readDiff passes handle the pages that encode has encoded, as client.DiffOptions.Encode.
func (g *Gateway) readDiff(ctx context.Context, account *admission.Account, request *rootdiffv1.DiffRequest, isJSON bool, encode func([]client.Change) []byte, handle func(client.Page) error) error {
	principal := auth.GetPrincipal(ctx)
	options := client.DiffOptions{
		Shard: request.Shard, From: client.Cursor(request.From), To: client.Cursor(request.To),
		Prefixes: request.Prefixes, FormerPrefixes: request.FormerPrefixes, KeysOnly: request.KeysOnly, OldValues: request.OldValues,
	}
	if err := principal.CheckFilter(auth.Read, options.Prefixes); err != nil {
		return err
	}
	if err := cmp.Or(authorizeCursor(principal, options.From), authorizeCursor(principal, options.To)); err != nil {
		return err
	}
	priority := admission.Interactive
	if options.From == "" {
		priority = admission.Bulk
	}
	meter := bulkMeter{scheduler: g.scheduler}
	return readWithinBudget(ctx, account, priority, shortDiffBytes, admission.NoTimeout, func(grow func(int) error) error {
		// A page is not encoded without the memory for that. After one such page the handler gets the error too.
		options.Encode = func(changes []client.Change) []byte {
			if grow(estimateEncodedBytes(changes, isJSON)) != nil {
				return nil
			}
			return encode(changes)
		}
		return g.client.Diff(auth.ForwardQuotaName(ctx), options, func(page client.Page) error {
			if err := grow(getDiffBytes(&page)); err != nil {
				recycle.RecycleBuffer(page.Encoded)
				return err
			}
			if !page.Done || priority == admission.Bulk {
				if err := meter.admitBytes(ctx, len(page.Encoded)); err != nil {
					return err
				}
			}
			options.From = page.Cursor
			return handle(page)
		})
	})
}

// indexCursors returns copies of cursors by shard, which keep no request in memory.
func indexCursors(cursors []string) (map[uint32]client.Cursor, error) {
	cursorsByShard := map[uint32]client.Cursor{}
	for _, cursor := range cursors {
		info, err := client.ParseCursor(client.Cursor(cursor))
		if err != nil {
			return nil, err
		}
		if _, found := cursorsByShard[info.Shard]; found {
			return nil, newInvalidArgument("more than one cursor is for shard %d", info.Shard)
		}
		cursorsByShard[info.Shard] = client.Cursor(strings.Clone(cursor))
	}
	return cursorsByShard, nil
}

func (g *Gateway) watchRoots(ctx context.Context, request *rootdiffv1.WatchRequest, sink streamSink, encode func([]byte, []client.Doorbell) []byte) error {
	if err := g.reserveWatch(ctx, sink.account, wire.ShardSelection{Shards: request.Shards}); err != nil {
		return err
	}
	cursors, err := indexCursors(request.Cursors)
	if err != nil {
		return err
	}
	options := client.WatchOptions{Shards: request.Shards, ReuseDoorbells: true}
	for _, cursor := range cursors {
		options.Cursors = append(options.Cursors, cursor)
	}
	// With a limit of one byte, doorbells wait in the client, which coalesces them.
	return g.runStream(ctx, sink, 1, func(ctx context.Context, outbox *outbox) error {
		options.OnHeartbeat = outbox.setHeartbeat
		return g.client.Watch(ctx, options, func(ctx context.Context, doorbells []client.Doorbell) error {
			return outbox.appendData(ctx, func(buffer []byte) []byte { return encode(buffer, doorbells) })
		})
	})
}
