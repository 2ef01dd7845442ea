package shard

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
)

// stepCooldownFactor limits the steps to a quarter of the time of a shard that has other writers.
const stepCooldownFactor = 3

// OperationRequest is a validated rootdiffv1.OperationRequest, which documents the fields.
type OperationRequest struct {
	operation.Header
	MayBeApplied bool
	// Start, and the roots of the revert target, may be nil.
	Start, From, To *wire.Root

	Records     []byte
	RecordCount int

	// Prefixes are sorted and disjoint.
	Prefixes [][]byte
	AfterKey []byte
	MaxKeys  int
	IsDryRun bool
}

// stepScheduler lets one step of a shard run at a time. Its permit guards the other fields.
type stepScheduler struct {
	permit chan struct{}
	// cooldownEnd applies if the proposer's queuedCommandCount is no longer the one from the start of the last step.
	cooldownEnd        time.Time
	queuedCommandCount uint64
}

// GetOperation returns the current status of the request's operation, once it has checked that the request's roots are retained.
func (r *Replica) GetOperation(ctx context.Context, request *OperationRequest) (operation.Status, error) {
	if _, err := r.checkRoots(ctx, request); err != nil {
		return operation.Status{}, err
	}
	return r.operations.GetStatus(request.ID), nil
}

// ProposeOperation begins a run, or stores request.Records in a step. A Begin takes its turn among the steps, so it fences none
// that has arrived before it, and a stream of short operations cannot starve a long one.
func (r *Replica) ProposeOperation(ctx context.Context, request *OperationRequest) (operation.Outcome, error) {
	return r.runStep(ctx, request, func() (operation.Outcome, time.Duration, error) {
		write := newOperationWrite(&operation.Command{Header: request.Header, Changes: request.Records}, request.RecordCount)
		r.Propose(write, time.Now())
		outcome, err := write.operation.wait()
		return outcome, write.operation.applyDuration, err
	})
}

// SelectionStep restores the next keys of an undo, or deletes those of a prefix deletion. A dry run returns them instead.
func (r *Replica) SelectionStep(ctx context.Context, request *OperationRequest) (outcome operation.Outcome, keys [][]byte, err error) {
	if request.IsDryRun {
		page, err := r.selectPage(ctx, request)
		if err != nil {
			return outcome, nil, err
		}
		for _, change := range page.changes {
			keys = append(keys, change.Key)
		}
		outcome.Result = operation.Result{ChangedCount: uint64(len(keys)), SkippedCount: page.skippedCount, LastKey: page.lastKey}
		return outcome, keys, nil
	}
	outcome, err = r.runStep(ctx, request, func() (operation.Outcome, time.Duration, error) {
		page, err := r.selectPage(ctx, request)
		if err != nil {
			return operation.Outcome{}, 0, err
		}
		// Only a log entry prevents an earlier attempt from applying later.
		if len(page.changes) == 0 && !request.MayBeApplied {
			return operation.Outcome{Result: operation.Result{SkippedCount: page.skippedCount, LastKey: page.lastKey}, FenceIndex: request.FenceIndex}, 0, nil
		}
		return r.proposePage(request, page)
	})
	return outcome, nil, err
}

// runStep calls execute in the step's turn, unless the outcome is known. execute also returns for how long it has delayed other writes.
func (r *Replica) runStep(ctx context.Context, request *OperationRequest, execute func() (operation.Outcome, time.Duration, error)) (operation.Outcome, error) {
	scheduler := &r.steps
	select {
	case scheduler.permit <- struct{}{}:
		defer func() { <-scheduler.permit }()
	case <-ctx.Done():
		return operation.Outcome{}, r.newStepTimeoutError(ctx)
	}
	queuedCommandCount, err := r.proposer.checkLeader()
	if err != nil {
		return operation.Outcome{}, err
	}
	if outcome, isFound := r.operations.FindOutcome(&request.Header); isFound {
		return outcome, nil
	}
	if delay := time.Until(scheduler.cooldownEnd); queuedCommandCount != scheduler.queuedCommandCount && delay > 0 && !wait.Sleep(ctx, delay) {
		return operation.Outcome{}, r.newStepTimeoutError(ctx)
	}
	outcome, writeDelay, err := execute()
	scheduler.cooldownEnd, scheduler.queuedCommandCount = time.Now().Add(stepCooldownFactor*writeDelay), queuedCommandCount
	return outcome, err
}

func (r *Replica) newStepTimeoutError(ctx context.Context) error {
	return apierror.New(apierror.Unavailable, "shard %d: the step did not start: %v", r.shard, ctx.Err())
}

// proposePage holds back all other writes while it drops the keys that have changed since their selection. So a step applies however
// busy its shard and its keys are. Safety does not depend on that, but on the position in the command.
func (r *Replica) proposePage(request *OperationRequest, page *selectedPage) (_ operation.Outcome, writeDelay time.Duration, _ error) {
	pageBytes := page.getSize()
	r.manager.pendingBytes.Add(pageBytes)
	defer r.manager.pendingBytes.Add(-pageBytes)
	barrier := newOperationWrite(nil, 0)
	r.Propose(barrier, time.Now())
	if _, err := barrier.operation.wait(); err != nil {
		refusal := *apierror.Convert(err)
		refusal.MayApply = false
		return operation.Outcome{}, 0, &refusal
	}
	if err := r.dropChangedKeys(request, page); err != nil {
		r.proposer.endBarrier(barrier.operation, nil)
		return operation.Outcome{}, time.Since(barrier.operation.proposedAt), err
	}
	command := operation.Command{Header: request.Header, IsSelected: true, ExpectedPosition: page.root.Position,
		SkippedCount: page.skippedCount, LastKey: page.lastKey}
	for _, change := range page.changes {
		command.Changes = wire.AppendChange(command.Changes, change)
	}
	step := newOperationWrite(&command, len(page.changes))
	r.proposer.endBarrier(barrier.operation, step)
	writeDelay = time.Since(barrier.operation.proposedAt)
	outcome, err := step.operation.wait()
	return outcome, writeDelay + step.operation.applyDuration, err
}
