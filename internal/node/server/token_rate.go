package server

import (
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// admitTokenRate charges a valid write to the rate limit of the stream's token, if that has one.
func (e *exchangeHandler) admitTokenRate(request *wire.ShardWrite, now time.Time) error {
	bucket := e.node.agent.GetRateBucket(e.principal)
	if bucket == nil {
		return nil
	}
	totalCount, totalBytes, reader := 0, 0, &e.transactions
	for reader.Reset(request.Transactions); reader.Next(); {
		writeCount, byteCount := quota.MeasureOperations(reader.Operations)
		totalCount, totalBytes = totalCount+writeCount, totalBytes+byteCount
	}
	return bucket.Admit(now, totalCount, totalBytes)
}

// executeWithinRate charges a step of an operation to the rate limit of its token. A step that selects its keys itself
// is charged afterwards, for their number.
func (s *operationsService) executeWithinRate(call *operationCall, execute func() (*rootdiffv1.OperationResponse, error)) (*rootdiffv1.OperationResponse, error) {
	bucket := s.node.agent.GetRateBucket(call.principal)
	if bucket == nil || call.Sequence == 0 {
		return execute()
	}
	if err := bucket.Admit(time.Now(), call.RecordCount, call.recordBytes); err != nil {
		return nil, err
	}
	response, err := execute()
	if err == nil && call.RecordCount == 0 {
		bucket.Charge(time.Now(), int(response.ChangedCount), 0)
	}
	return response, err
}
