package rpc

import (
	"context"
	"encoding/hex"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// ParseClusterID is the inverse of hex.EncodeToString for a cluster ID. No cluster has the zero ID.
func ParseClusterID(text string) (clusterID [16]byte, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(clusterID) || [16]byte(decoded) == clusterID {
		return clusterID, apierror.New(apierror.InvalidArgument, `cluster ID is %.80q, expected the 32 hexadecimal digits that "rootdiff status" prints`, text)
	}
	return [16]byte(decoded), nil
}

// WithClusterID names the cluster that the calls made with the returned context are meant for. A peer's
// address may have passed to a node of another cluster with the same CA, such as a restored copy.
func WithClusterID(ctx context.Context, clusterID []byte) context.Context {
	return metadata.AppendToOutgoingContext(ctx, wire.ClusterIDHeader, hex.EncodeToString(clusterID))
}

// CheckClusterID refuses an incoming call that names another cluster than clusterID. One that names none passes.
func CheckClusterID(ctx context.Context, clusterID []byte) error {
	return CheckClusterHeader(metadata.ValueFromIncomingContext(ctx, wire.ClusterIDHeader), clusterID)
}

// CheckClusterHeader refuses a request unless each of its values of wire.ClusterIDHeader is clusterID, which is empty
// for a node without a cluster. It precedes authentication, so its error does not reveal clusterID.
func CheckClusterHeader(values []string, clusterID []byte) error {
	for _, value := range values {
		if len(clusterID) > 0 && strings.EqualFold(value, hex.EncodeToString(clusterID)) {
			continue
		}
		if _, err := ParseClusterID(value); err != nil {
			return err
		}
		if len(clusterID) == 0 {
			return apierror.New(apierror.Unavailable, "expected a node of cluster %s, but this node belongs to no cluster yet", value)
		}
		return apierror.New(apierror.Unavailable,
			"expected a node of cluster %s, but this node belongs to another cluster; if that is a restored copy, restart the program to use it", value)
	}
	return nil
}
