package transfer

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
)

// maxConcurrentShards bounds the shards whose leaders select keys at a time.
const maxConcurrentShards = 64

// Stepper is a client.OperationRun or a client.OperationPreview.
type Stepper interface {
	StartSteps(ctx context.Context, prefixes [][]byte) ([]client.StepResult, error)
	DeletePrefixStep(context.Context, client.StepOptions) (client.StepResult, error)
	RevertStep(context.Context, client.StepOptions) (client.StepResult, error)
}

// Steps describes a bulk write whose keys the shards select: a prefix deletion or an undo.
type Steps struct {
	// Method is a method expression of Stepper.
	Method   func(Stepper, context.Context, client.StepOptions) (client.StepResult, error)
	Shards   []ShardCursor
	Prefixes [][]byte
}

// StepTotals counts the keys of acknowledged steps.
type StepTotals struct {
	ChangedCount int64 `json:"changed_count"`
	// SkippedCount counts the keys that another writer changed first.
	SkippedCount int64 `json:"skipped_count"`
}

// Run sends every step to stepper, and calls onStep with the results, one at a time. A keysPerSecond of 0 means no limit.
// After an error, steps that the totals do not count may have applied.
func (s Steps) Run(ctx context.Context, stepper Stepper, keysPerSecond uint, onStep func(client.StepResult)) (totals StepTotals, _ error) {
	_, isPreview := stepper.(*client.OperationPreview)
	var mutex sync.Mutex
	var mayHaveWritten bool
	addResult := func(result client.StepResult, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		totals = StepTotals{totals.ChangedCount + result.ChangedCount, totals.SkippedCount + result.SkippedCount}
		mayHaveWritten = mayHaveWritten || !isPreview && mayHaveChanged(result, err)
		onStep(result)
	}
	var nextSteps []client.StepOptions
	var err error
	if keysPerSecond == 0 {
		var results []client.StepResult
		results, err = stepper.StartSteps(ctx, s.Prefixes)
		for shard, result := range results {
			addResult(result, err)
			if len(result.LastKey) > 0 {
				nextSteps = append(nextSteps, client.StepOptions{Shard: uint32(shard), AfterKey: result.LastKey})
			}
		}
	} else {
		for _, shard := range s.Shards {
			nextSteps = append(nextSteps, client.StepOptions{Shard: shard.Shard})
		}
	}
	// A step's key count is known only afterwards, so the concurrent steps share one burst.
	limiter := newLimiter(keysPerSecond)
	concurrency := max(min(maxConcurrentShards, len(nextSteps), limiter.Burst()), 1)
	if err == nil {
		err = visitConcurrently(ctx, nextSteps, concurrency, func(ctx context.Context, _ int, options client.StepOptions) error {
			options.Prefixes, options.MaxKeys = s.Prefixes, limiter.Burst()/concurrency
			for {
				result, err := s.Method(stepper, ctx, options)
				addResult(result, err)
				if err == nil {
					err = limiter.WaitN(ctx, int(result.ChangedCount))
				}
				if err != nil || len(result.LastKey) == 0 {
					return err
				}
				options.AfterKey = result.LastKey
			}
		})
	}
	if err != nil {
		err = markPartialFailure(ctx, cmp.Or(context.Cause(ctx), err), mayHaveWritten)
	}
	return totals, err
}

// mayHaveChanged reports whether steps with this result changed a key, or still can.
func mayHaveChanged(result client.StepResult, err error) bool {
	return result.ChangedCount > 0 || errors.Is(err, client.ErrOutcomeUnknown)
}

// visitConcurrently returns the first error, which cancels the other visits.
func visitConcurrently[Item any](ctx context.Context, items []Item, concurrency int, visit func(ctx context.Context, index int, item Item) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index, item := range items {
		group.Go(func() error { return visit(ctx, index, item) })
	}
	return group.Wait()
}
