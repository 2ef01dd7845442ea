package rpc

import "context"

type versionBaseKey struct{}

// VersionBase has the fields version_base and is_unconfirmed of a Topology.
type VersionBase struct {
	Value         uint64
	IsUnconfirmed bool
}

// WithVersionBase returns a context whose Follow uses at least versionBase, and requests a topology only if that is unconfirmed.
// It is for a node's embedded client, which may be older than a restore.
func WithVersionBase(ctx context.Context, versionBase VersionBase) context.Context {
	return context.WithValue(ctx, versionBaseKey{}, versionBase)
}

// GetVersionBase returns the argument of WithVersionBase.
func GetVersionBase(ctx context.Context) (versionBase VersionBase, isSet bool) {
	versionBase, isSet = ctx.Value(versionBaseKey{}).(VersionBase)
	return versionBase, isSet
}
