package client

import (
	"context"
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// WriteOption modifies a write. Put and Delete take at most one condition; in a Batch, set
// Operation.Condition instead. The zero value has no effect.
type WriteOption struct {
	condition      ConditionKind
	hasDepth       bool
	depth          uint8
	valueHash      tree.Hash
	idempotencyKey string
}

// IfAbsent fails the write with ErrConditionFailed if its key exists.
func IfAbsent() WriteOption { return WriteOption{condition: ConditionAbsent} }

// IfPresent fails the write with ErrConditionFailed unless its key exists.
func IfPresent() WriteOption { return WriteOption{condition: ConditionPresent} }

// IfValueHash fails the write with ErrConditionFailed unless its key has a value with valueHash.
func IfValueHash(valueHash tree.Hash) WriteOption {
	return WriteOption{condition: ConditionValueHash, valueHash: valueHash}
}

// ReportReplacement sets WriteResult.Replaced, and takes the place of a condition.
func ReportReplacement() WriteOption { return WriteOption{condition: wire.ConditionAny} }

// WithIdempotencyKey makes a repeat of the write, by any client within 10 minutes, return the first
// result. A different write to the shard with the same key fails with ErrInvalidArgument.
func WithIdempotencyKey(key string) WriteOption { return WriteOption{idempotencyKey: key} }

// WithDepth sets the write-back depth in place of the context's. Above 32 the write fails with
// ErrWriteLoop.
func WithDepth(depth uint32) WriteOption {
	return WriteOption{hasDepth: true, depth: uint8(min(depth, math.MaxUint8))}
}

// mergeWriteOptions combines options with the depth of ctx. Later ones win, except that no condition
// replaces another.
func mergeWriteOptions(ctx context.Context, options []WriteOption) (merged WriteOption) {
	for index := range options {
		option := &options[index]
		if merged.condition == ConditionNone {
			merged.condition, merged.valueHash = option.condition, option.valueHash
		} else if option.condition != ConditionNone && (option.condition != merged.condition || option.valueHash != merged.valueHash) {
			merged.condition = wire.ConditionConflict
		}
		if option.hasDepth {
			merged.hasDepth, merged.depth = true, option.depth
		}
		if option.idempotencyKey != "" {
			merged.idempotencyKey = option.idempotencyKey
		}
	}
	if !merged.hasDepth {
		merged.depth = GetDepth(ctx)
	}
	return merged
}

type depthKey struct{}

// GetDepth returns the write-back depth of writes made with ctx: 0 outside a handler.
func GetDepth(ctx context.Context) uint8 {
	depth, _ := ctx.Value(depthKey{}).(uint8)
	return depth
}

// WithCause returns a context for writes caused by a change or doorbell of depth causeDepth. In a batch
// handler, WithCause(ctx, change.Depth) ends a write-back loop even while outside writes continue.
func WithCause(ctx context.Context, causeDepth uint8) context.Context {
	return context.WithValue(ctx, depthKey{}, min(causeDepth, math.MaxUint8-1)+1)
}

// causeContexts caches WithCause(parent, depth) for the common case of equal consecutive depths.
type causeContexts struct {
	parent, last context.Context
	lastDepth    uint8
}

func (c *causeContexts) getContext(causeDepth uint8) context.Context {
	if c.last == nil || c.lastDepth != causeDepth {
		c.last, c.lastDepth = WithCause(c.parent, causeDepth), causeDepth
	}
	return c.last
}
