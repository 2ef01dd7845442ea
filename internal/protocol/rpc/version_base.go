package rpc

import "context"

type versionBaseKey struct{}

// WithVersionBase returns a context whose Follow uses at least this Topology.version_base, without a request for it.
// It is for a node's embedded client, which may be older than a restore.
func WithVersionBase(ctx context.Context, versionBase uint64) context.Context {
	return context.WithValue(ctx, versionBaseKey{}, versionBase)
}

// GetVersionBase returns the argument of WithVersionBase.
func GetVersionBase(ctx context.Context) (versionBase uint64, isSet bool) {
	versionBase, isSet = ctx.Value(versionBaseKey{}).(uint64)
	return versionBase, isSet
}
