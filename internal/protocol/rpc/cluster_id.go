package rpc

import (
	"context"
	"encoding/hex"
	"strings"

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

// foreignRefusalSuffix is part of the protocol. A new error code would not do, since released clients must keep
// getting unauthenticated from a restored cluster.
const foreignRefusalSuffix = " (this node belongs to another cluster than the request)"

// MarkForeignRefusal adds to an unauthenticated error that its call names another cluster. It reveals no cluster ID.
func MarkForeignRefusal(err error) error {
	return apierror.New(apierror.Unauthenticated, "%s%s", apierror.Convert(err).Message, foreignRefusalSuffix)
}

// IsForeignRefusal reports whether err is from MarkForeignRefusal.
func IsForeignRefusal(err *apierror.Error) bool {
	return err.Code == apierror.Unauthenticated && strings.HasSuffix(err.Message, foreignRefusalSuffix)
}
