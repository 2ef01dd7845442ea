package rpc

import "context"

type unknownPositionKey struct{}

// WithUnknownPosition returns a context whose Follow reports its lag but not its cursors, so that a hold keeps all history.
// It is for a handler whose consumer stores each cursor at an unknown time after the handler has returned.
func WithUnknownPosition(ctx context.Context) context.Context {
	return context.WithValue(ctx, unknownPositionKey{}, true)
}

// IsPositionUnknown reports whether ctx derives from WithUnknownPosition.
func IsPositionUnknown(ctx context.Context) bool { return ctx.Value(unknownPositionKey{}) != nil }
