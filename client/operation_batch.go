package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// batchedMethod is a method that CallShards offers.
type batchedMethod struct {
	name   rootdiffv1.OperationMethod
	single operationMethod
}

var (
	getOperationMethod   = batchedMethod{rootdiffv1.OperationMethod_OPERATION_METHOD_GET, rootdiffv1.OperationsClient.GetOperation}
	beginOperationMethod = batchedMethod{rootdiffv1.OperationMethod_OPERATION_METHOD_BEGIN, rootdiffv1.OperationsClient.BeginOperation}
	deletePrefixMethod   = batchedMethod{rootdiffv1.OperationMethod_OPERATION_METHOD_DELETE_PREFIX, rootdiffv1.OperationsClient.DeletePrefixStep}
	revertMethod         = batchedMethod{rootdiffv1.OperationMethod_OPERATION_METHOD_REVERT, rootdiffv1.OperationsClient.RevertStep}
)

// StartSteps sends the first DeletePrefixStep, or for an undo the first RevertStep, of every shard, which is much faster than
// one call per shard. The results are indexed by shard. With an error, those of the unacknowledged steps are zero.
func (r *OperationRun) StartSteps(ctx context.Context, prefixes [][]byte) ([]StepResult, error) {
	requests := r.operation.newRequests()
	for index, request := range requests {
		shard := &r.shards[index]
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		shard.sequence++
		request.RunId, request.Sequence, request.FenceIndex = r.runID, shard.sequence, shard.fenceIndex
	}
	results, err := r.operation.startSteps(ctx, requests, prefixes, false)
	for index, request := range requests {
		r.shards[index].fenceIndex = request.FenceIndex
	}
	return results, err
}

// StartSteps returns the results of OperationRun.StartSteps, with Keys.
func (p *OperationPreview) StartSteps(ctx context.Context, prefixes [][]byte) ([]StepResult, error) {
	return p.operation.startSteps(ctx, p.operation.newRequests(), prefixes, true)
}

func (o *operation) startSteps(ctx context.Context, requests []*rootdiffv1.OperationRequest, prefixes [][]byte, isDryRun bool) ([]StepResult, error) {
	if err := wire.ValidatePrefixes(prefixes); err != nil {
		return make([]StepResult, len(requests)), err
	}
	method := deletePrefixMethod
	if o.reverts != nil {
		method = revertMethod
	}
	for _, request := range requests {
		request.Prefixes, request.DryRun = prefixes, isDryRun
	}
	responses, err := o.cluster.callShards(ctx, method, requests, !isDryRun)
	results := make([]StepResult, len(responses))
	for shard, response := range responses {
		results[shard] = newStepResult(response)
	}
	return results, err
}

// newRequests returns one request per shard.
func (o *operation) newRequests() []*rootdiffv1.OperationRequest {
	requests := make([]*rootdiffv1.OperationRequest, o.cluster.shardCount)
	for shard := range o.cluster.shardCount {
		requests[shard] = o.newRequest(shard)
	}
	return requests
}

// callShards is callOperations for requests to distinct shards, whose first attempts share a few calls per node.
// The responses are indexed by shard, and nil without a success. The error is ErrOutcomeUnknown if that of any shard is.
func (c *cluster) callShards(ctx context.Context, method batchedMethod, requests []*rootdiffv1.OperationRequest,
	changesKeys bool) ([]*rootdiffv1.OperationResponse, error) {
	ctx, cancel := c.client.withTimeout(ctx)
	defer cancel()
	requestsByNode := map[uint32][]*rootdiffv1.OperationRequest{}
	for _, request := range requests {
		nodeID := c.getFallbackReplica(fallbackKey{request.Shard, writeLane})
		if replicas := c.routing.Load().getReplicas(request.Shard); len(replicas) > 0 {
			nodeID = cmp.Or(nodeID, replicas[0])
		}
		requestsByNode[nodeID] = append(requestsByNode[nodeID], request)
	}
	responses, errs := make([]*rootdiffv1.OperationResponse, c.shardCount), make([]error, c.shardCount)
	batchSize := max(min(wire.MaxStepBytes/(proto.Size(requests[0])+1), wire.MaxOperationBatchRequests), 1)
	// A failure does not cancel the steps of other shards, whose outcomes would then be unknown.
	group := &errgroup.Group{}
	if !changesKeys {
		group, ctx = errgroup.WithContext(ctx)
	}
	singleCalls := make(chan struct{}, maxConcurrentShardCalls)
	for nodeID, nodeRequests := range requestsByNode {
		for batch := range slices.Chunk(nodeRequests, batchSize) {
			group.Go(func() error {
				for _, request := range c.attemptBatch(ctx, nodeID, method, batch, responses) {
					singleCalls <- struct{}{}
					group.Go(func() error {
						defer func() { <-singleCalls }()
						responses[request.Shard], errs[request.Shard] = c.callOperations(ctx, method.single, request, changesKeys)
						return errs[request.Shard]
					})
				}
				return nil
			})
		}
	}
	err := group.Wait()
	if index := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, ErrOutcomeUnknown) }); index >= 0 {
		err = errs[index]
	}
	return responses, err
}

// attemptBatch stores each successful response at the index of its shard, and returns the other requests.
func (c *cluster) attemptBatch(parent context.Context, nodeID uint32, method batchedMethod, requests []*rootdiffv1.OperationRequest,
	responses []*rootdiffv1.OperationResponse) (failed []*rootdiffv1.OperationRequest) {
	ctx, cancel := c.bindContext(parent)
	defer cancel(nil)
	var batch *rootdiffv1.OperationBatchResponse
	callBatch := func(stub rootdiffv1.OperationsClient, ctx context.Context, _ *rootdiffv1.OperationRequest,
		options ...grpc.CallOption) (_ *rootdiffv1.OperationResponse, err error) {
		batch, err = stub.CallShards(ctx, &rootdiffv1.OperationBatchRequest{Method: method.name, Requests: requests}, options...)
		return &rootdiffv1.OperationResponse{}, err
	}
	_, failure := c.attemptOperationCall(ctx, nodeID, new(attemptTimeout), callBatch, requests[0])
	for index, request := range requests {
		if len(batch.GetResponses()) != len(requests) {
			request.MayBeApplied, failed = failure == nil || failure.MayApply, append(failed, request)
		} else if response := batch.Responses[index]; response.Error != nil || response.IsFenced {
			request.MayBeApplied, failed = response.Error.GetMayApply(), append(failed, request)
		} else {
			responses[request.Shard] = response
		}
	}
	return failed
}
