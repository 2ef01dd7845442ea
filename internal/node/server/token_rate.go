package server

import (
	"context"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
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

// messageTurns admits the writes of one message of a token; see quota.FairShare. A wait holds up only that token's connection.
type messageTurns struct {
	isBulk bool
	// isRecorded is set by the first write that is no write-back.
	isRecorded bool
	// waitContext is nil unless the writes need turns.
	waitContext context.Context
	endWait     context.CancelFunc
}

// turnReceiver ends a write's turn with its result.
type turnReceiver struct {
	*outbox
	endTurn func()
}

// AddResult implements shard.ResultReceiver.
func (r *turnReceiver) AddResult(id uint64, result shard.Result, refusal *apierror.Error) {
	r.endTurn()
	r.outbox.AddResult(id, result, refusal)
}

// waitForTurn sets the receiver of write, which the caller must propose unless there is an error.
func (e *exchangeHandler) waitForTurn(write *shard.Write, now time.Time) error {
	share, turns := e.node.agent.GetFairShare(e.principal), &e.turns
	if !turns.isRecorded {
		turns.isRecorded = turns.isBulk || !write.IsWriteBack
		if share.RecordWrite(now, e.principal.Name, turns.isBulk, write.IsWriteBack) {
			turns.waitContext, turns.endWait = context.WithTimeout(e.ctx, quota.MaxTurnWait)
		}
	}
	if turns.waitContext == nil {
		return nil
	}
	endTurn, err := share.WaitForTurn(turns.waitContext, e.principal.Name, len(write.Transactions))
	write.Receiver = &turnReceiver{e.outbox, endTurn}
	return err
}

// endMessage follows the last write of the message.
func (t *messageTurns) endMessage() {
	if t.endWait != nil {
		t.endWait()
	}
}

// executeWithinRate charges a step of an operation to the rate limit of its token. A step that selects its keys itself
// is charged afterwards, for their number.
func (s *operationsService) executeWithinRate(ctx context.Context, call *operationCall, execute func() (*rootdiffv1.OperationResponse, error)) (*rootdiffv1.OperationResponse, error) {
	s.node.metrics.traffic.RecordWrites(call.principal, call.RecordCount, call.recordBytes)
	if call.Sequence == 0 {
		return execute()
	}
	// Like a write-back, a small step does not make its token light.
	endTurn, err := s.node.agent.GetFairShare(call.principal).AdmitRequest(ctx, call.principal.Name, call.recordBytes, true)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	bucket := s.node.agent.GetRateBucket(call.principal)
	if err := bucket.Admit(time.Now(), call.RecordCount, call.recordBytes); err != nil {
		return nil, err
	}
	response, err := execute()
	if err == nil && call.RecordCount == 0 {
		bucket.Charge(time.Now(), int(response.ChangedCount), 0)
	}
	return response, err
}
