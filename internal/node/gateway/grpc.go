package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/tree"
)

var followBatchesField = rpc.GetFieldNumber(&rootdiffv1.FollowResponse{}, "batches")

// storeServer implements rootdiff.v1.Store.
type storeServer struct {
	rootdiffv1.UnimplementedStoreServer
	gateway *Gateway
}

// convertError returns err in the form that gRPC turns into a status with an error code.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	return apierror.Convert(err)
}

func (s storeServer) Put(ctx context.Context, request *rootdiffv1.PutRequest) (*rootdiffv1.WriteResponse, error) {
	operation := &rootdiffv1.Operation{Kind: rootdiffv1.Operation_KIND_PUT, Key: request.Key, Value: request.Value, Condition: request.Condition}
	return s.Batch(ctx, &rootdiffv1.BatchRequest{Operations: []*rootdiffv1.Operation{operation}, Options: request.Options})
}

func (s storeServer) Delete(ctx context.Context, request *rootdiffv1.DeleteRequest) (*rootdiffv1.WriteResponse, error) {
	account := s.gateway.budget.OpenAccount(ctx, nil)
	defer account.Close()
	// The registrar reserves only for Put, Batch and WriteMany, which are uploads. The request is already in memory, so it must not wait.
	byteCount := proto.Size(request)
	if err := account.ReserveRequest(ctx, admission.GetPriority(byteCount), byteCount, 0); err != nil {
		return nil, err
	}
	operation := &rootdiffv1.Operation{Kind: rootdiffv1.Operation_KIND_DELETE, Key: request.Key, Condition: request.Condition}
	return s.Batch(ctx, &rootdiffv1.BatchRequest{Operations: []*rootdiffv1.Operation{operation}, Options: request.Options})
}

func (s storeServer) Batch(ctx context.Context, request *rootdiffv1.BatchRequest) (*rootdiffv1.WriteResponse, error) {
	operations, err := parseOperations(request.Operations)
	if err != nil {
		return nil, err
	}
	result, err := s.gateway.writeOperations(ctx, operations, request.Options)
	if err != nil {
		return nil, convertError(err)
	}
	return &rootdiffv1.WriteResponse{Shard: result.Shard, Epoch: result.Position.Epoch, Generation: result.Position.Generation, Changed: result.Changed}, nil
}

func parseOperations(messages []*rootdiffv1.Operation) (_ []client.Operation, err error) {
	operations := make([]client.Operation, len(messages))
	for index, message := range messages {
		if operations[index], err = parseOperation(index, message); err != nil {
			return nil, err
		}
	}
	return operations, nil
}

func parseOperation(index int, message *rootdiffv1.Operation) (client.Operation, error) {
	operation := client.Operation{Key: message.Key, Value: message.Value}
	switch message.Kind {
	case rootdiffv1.Operation_KIND_PUT:
		operation.Kind = client.OperationPut
	case rootdiffv1.Operation_KIND_DELETE:
		operation.Kind = client.OperationDelete
	case rootdiffv1.Operation_KIND_CHECK:
		operation.Kind = client.OperationCheck
	default:
		return operation, newInvalidArgument("operation %d: kind is %s, expected KIND_PUT, KIND_DELETE or KIND_CHECK", index, message.Kind)
	}
	if operation.Kind != client.OperationPut && len(operation.Value) > 0 {
		return operation, newInvalidArgument("operation %d: %s takes no value", index, message.Kind)
	}
	switch condition := message.Condition; {
	case condition == nil:
	case condition.GetAbsent():
		operation.Condition = client.ConditionAbsent
	case condition.GetPresent():
		operation.Condition = client.ConditionPresent
	case len(condition.GetValueHash()) == len(tree.Hash{}):
		operation.Condition, operation.ValueHash = client.ConditionValueHash, tree.Hash(condition.GetValueHash())
	default:
		return operation, newInvalidArgument("operation %d: a condition must be absent = true, present = true or a value_hash of %d bytes", index, len(tree.Hash{}))
	}
	return operation, nil
}

func (s storeServer) Get(ctx context.Context, request *rootdiffv1.GetRequest) (*rootdiffv1.GetResponse, error) {
	account := s.gateway.budget.OpenAccount(ctx, nil)
	defer account.Close()
	if !request.WithProof {
		record, err := s.gateway.getRecord(ctx, account, request.Key, request.At)
		if err != nil {
			return nil, convertError(err)
		}
		return &rootdiffv1.GetResponse{Value: record.Value, ValueHash: record.ValueHash[:], Found: true}, nil
	}
	if request.At != "" {
		return nil, errProofAtTime
	}
	record, err := s.gateway.getProvenRecord(ctx, account, request.Key)
	if err != nil {
		return nil, convertError(err)
	}
	response := &rootdiffv1.GetResponse{Found: record.Found, Proof: record.Proof, Root: convertShardRoot(record.Root)}
	if record.Found {
		response.Value, response.ValueHash = record.Value, record.ValueHash[:]
	}
	return response, nil
}

func convertShardRoot(root client.ShardRoot) *rootdiffv1.ShardRoot {
	return &rootdiffv1.ShardRoot{
		Shard: root.Shard, Epoch: root.Position.Epoch, Generation: root.Position.Generation,
		Root: root.Root[:], Cursor: string(root.Cursor), Leader: root.Leader,
	}
}

func (s storeServer) ListShards(ctx context.Context, request *rootdiffv1.ListShardsRequest) (*rootdiffv1.ListShardsResponse, error) {
	roots, at, err := s.gateway.listShards(ctx, request.Shards, request.At)
	if err != nil {
		return nil, convertError(err)
	}
	response := &rootdiffv1.ListShardsResponse{}
	if !at.IsZero() {
		response.Time = at.Format(time.RFC3339)
	}
	for _, root := range roots {
		response.Shards = append(response.Shards, convertShardRoot(root))
	}
	return response, nil
}

func (s storeServer) Locate(ctx context.Context, request *rootdiffv1.LocateRequest) (*rootdiffv1.LocateResponse, error) {
	shard, err := s.gateway.locateKey(ctx, request.Key)
	if err != nil {
		return nil, convertError(err)
	}
	return &rootdiffv1.LocateResponse{Shard: shard}, nil
}

func (s storeServer) Scan(request *rootdiffv1.ScanRequest, stream grpc.ServerStreamingServer[rootdiffv1.ScanResponse]) error {
	account := s.gateway.budget.OpenAccount(stream.Context(), nil)
	defer account.Close()
	if request.Count {
		recordCount, err := s.gateway.countRecords(stream.Context(), account, request)
		if err != nil {
			return convertError(err)
		}
		return stream.Send(&rootdiffv1.ScanResponse{Count: &recordCount})
	}
	encoder := bulkencode.RecordEncoder{AppendRecord: appendScannedRecord, Write: newSendFunction(stream, account, dataPolicy)}
	_, err := s.gateway.scanRecords(stream.Context(), account, request, encoder)
	return convertError(err)
}

func (s storeServer) Diff(request *rootdiffv1.DiffRequest, stream grpc.ServerStreamingServer[rootdiffv1.DiffResponse]) error {
	account := s.gateway.budget.OpenAccount(stream.Context(), nil)
	defer account.Close()
	sendMessage := newSendFunction(stream, account, dataPolicy)
	encode := func(changes []client.Change) []byte {
		return diffFields.appendChanges(bulkencode.GrowForChanges(nil, changes), changes, request.UseColumns)
	}
	return convertError(s.gateway.readDiff(stream.Context(), account, request, false, encode, func(page client.Page) error {
		response := &rootdiffv1.DiffResponse{Cursor: string(page.Cursor), Done: page.Done}
		if page.Done {
			response.Root = page.Root[:]
		}
		return sendMessage(rpc.AppendMessage(page.Encoded, response))
	}))
}

func (s storeServer) Watch(request *rootdiffv1.WatchRequest, stream grpc.ServerStreamingServer[rootdiffv1.WatchResponse]) error {
	account := s.gateway.budget.OpenAccount(stream.Context(), nil)
	defer account.Close()
	sink := streamSink{
		account: account,
		appendHeartbeat: func(buffer []byte, heartbeat *rootdiffv1.Heartbeat) []byte {
			return rpc.AppendMessage(buffer, &rootdiffv1.WatchResponse{Heartbeat: heartbeat})
		},
		send: newSendFunction(stream, account, watchPolicy),
	}
	return convertError(s.gateway.watchRoots(stream.Context(), request, sink, func(buffer []byte, doorbells []client.Doorbell) []byte {
		response := &rootdiffv1.WatchResponse{Doorbells: make([]*rootdiffv1.Doorbell, len(doorbells))}
		for index := range doorbells {
			doorbell := &doorbells[index]
			response.Doorbells[index] = &rootdiffv1.Doorbell{
				Shard: doorbell.Shard, Epoch: doorbell.Position.Epoch, Generation: doorbell.Position.Generation,
				Root: doorbell.Root[:], Cursor: string(doorbell.Cursor()), Depth: uint32(doorbell.Depth),
			}
			if doorbell.PriorRoot != (tree.Hash{}) {
				response.Doorbells[index].PriorRoot = doorbell.PriorRoot[:]
			}
		}
		return rpc.AppendMessage(buffer, response)
	}))
}

func (s storeServer) Follow(request *rootdiffv1.FollowRequest, stream grpc.ServerStreamingServer[rootdiffv1.FollowResponse]) error {
	account := s.gateway.budget.OpenAccount(stream.Context(), nil)
	defer account.Close()
	sink := streamSink{
		account: account,
		appendHeartbeat: func(buffer []byte, heartbeat *rootdiffv1.Heartbeat) []byte {
			return rpc.AppendMessage(buffer, &rootdiffv1.FollowResponse{Heartbeat: heartbeat})
		},
		appendAssignment: func(buffer []byte, assignment *rootdiffv1.Assignment) []byte {
			return rpc.AppendMessage(buffer, &rootdiffv1.FollowResponse{Assignments: []*rootdiffv1.Assignment{assignment}})
		},
		send: newSendFunction(stream, account, dataPolicy),
	}
	return convertError(s.gateway.followChanges(stream.Context(), request, sink, newBatchMessageEncoder(request)))
}

// newBatchMessageEncoder returns a function that appends a batch as a field of a FollowResponse or a PollResponse.
func newBatchMessageEncoder(request *rootdiffv1.FollowRequest) batchEncoder {
	return func(buffer []byte, batch *client.Batch) []byte {
		message := &rootdiffv1.ChangeBatch{
			Shard: batch.Shard, PreviousCursor: string(batch.PreviousCursor), Cursor: string(batch.Cursor),
			SnapshotBegin: batch.SnapshotBegin, SnapshotEnd: batch.SnapshotEnd, CaughtUp: batch.CaughtUp, Depth: uint32(batch.Depth), Version: batch.Version,
		}
		if batch.Done {
			message.Root = batch.Root[:]
		}
		encoded := batchFields.appendChanges(rpc.AppendMessage(bulkencode.GrowForChanges(nil, batch.Changes), message), batch.Changes, request.UseColumns)
		defer recycle.RecycleBuffer(encoded)
		return protowire.AppendBytes(protowire.AppendTag(buffer, followBatchesField, protowire.BytesType), encoded)
	}
}

// newSendFunction returns a function that takes ownership of an encoded message and sends it on stream.
// After a timeout the handler must return, which ends the blocked send.
func newSendFunction(stream grpc.ServerStream, account *admission.Account, policy sendPolicy) func([]byte) error {
	return func(message []byte) error {
		onSent := func() { recycle.RecycleBuffer(message) }
		sent := make(chan error, 1)
		go func() {
			sent <- stream.SendMsg(account.TrackMessage(rpc.Raw(message), onSent))
		}()
		select {
		case err := <-sent:
			return err
		case <-time.After(policy.timeout):
			return newSlowReaderError(policy.timeout)
		}
	}
}
