package server

import (
	"cmp"
	"context"
	"sync"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxBatchedStepKeys bounds the response to a batch of dry runs to 4 MiB of keys.
const maxBatchedStepKeys = 16

func (s *operationsService) CallShards(ctx context.Context, batch *rootdiffv1.OperationBatchRequest) (*rootdiffv1.OperationBatchResponse, error) {
	if err := wire.CheckSize("request count of a batch", len(batch.Requests), wire.MaxOperationBatchRequests); err != nil {
		return nil, err
	}
	var serve func(context.Context, *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error)
	switch batch.Method {
	case rootdiffv1.OperationMethod_OPERATION_METHOD_GET:
		serve = s.GetOperation
	case rootdiffv1.OperationMethod_OPERATION_METHOD_BEGIN:
		serve = s.BeginOperation
	case rootdiffv1.OperationMethod_OPERATION_METHOD_DELETE_PREFIX:
		serve = s.DeletePrefixStep
	case rootdiffv1.OperationMethod_OPERATION_METHOD_REVERT:
		serve = s.RevertStep
	case rootdiffv1.OperationMethod_OPERATION_METHOD_READ_PAST:
		serve = s.readPastInBatch
	default:
		return nil, apierror.New(apierror.InvalidArgument, "method is %s, expected GET, BEGIN, DELETE_PREFIX, REVERT or READ_PAST", batch.Method)
	}
	responses := make([]*rootdiffv1.OperationResponse, len(batch.Requests))
	var calls sync.WaitGroup
	for index, request := range batch.Requests {
		request.MaxKeys = min(cmp.Or(request.MaxKeys, maxBatchedStepKeys), maxBatchedStepKeys)
		calls.Go(func() { responses[index], _ = serve(ctx, request) }) // Each failure is in its response.
	}
	calls.Wait()
	return &rootdiffv1.OperationBatchResponse{Responses: responses}, nil
}
