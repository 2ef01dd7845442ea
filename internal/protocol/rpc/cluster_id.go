package rpc

import (
	"context"
	"encoding/hex"

	"google.golang.org/grpc/metadata"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// WithClusterID names the cluster that the calls made with the returned context are meant for. A peer's
// address may have passed to a node of another cluster with the same CA, such as a restored copy.
func WithClusterID(ctx context.Context, clusterID []byte) context.Context {
	return metadata.AppendToOutgoingContext(ctx, wire.ClusterIDHeader, hex.EncodeToString(clusterID))
}

// CheckClusterID refuses an incoming call that names another cluster than clusterID. One that names
// none passes, so that nodes that do not send the ID yet keep working during a rolling upgrade.
func CheckClusterID(ctx context.Context, clusterID []byte) error {
	for _, expected := range metadata.ValueFromIncomingContext(ctx, wire.ClusterIDHeader) {
		if actual := hex.EncodeToString(clusterID); actual != expected {
			return apierror.New(apierror.Unavailable, "expected a node of cluster %q, actual %q", expected, actual)
		}
	}
	return nil
}
