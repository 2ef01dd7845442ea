package rpc

import "context"

type scanBufferKey struct{}

// WithScanBufferBytes makes a client's scan with the returned context divide byteCount bytes among one page of every shard.
func WithScanBufferBytes(ctx context.Context, byteCount int) context.Context {
	return context.WithValue(ctx, scanBufferKey{}, byteCount)
}

// GetScanBufferBytes returns the byteCount of WithScanBufferBytes, or defaultBytes if ctx has none.
func GetScanBufferBytes(ctx context.Context, defaultBytes int) int {
	if byteCount, found := ctx.Value(scanBufferKey{}).(int); found {
		return byteCount
	}
	return defaultBytes
}
