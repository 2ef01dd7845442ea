package rpc

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// nodeIDHeader is the metadata entry in which a call names the node that it is meant for.
const nodeIDHeader = "rootdiff-node"

// WithNodeID names the node that the calls made with the returned context are meant for. Its host name may still lead
// to an IP address that has passed to another node.
func WithNodeID(ctx context.Context, nodeID uint32) context.Context {
	return metadata.AppendToOutgoingContext(ctx, nodeIDHeader, strconv.FormatUint(uint64(nodeID), 10))
}

// Recipient is the identity of a node that receives calls. Only Address, which it advertises, is set before it has joined.
type Recipient struct {
	ClusterID []byte
	NodeID    uint32
	Address   string
}

// CheckHeaders refuses a gRPC call that names another cluster or node.
func (r Recipient) CheckHeaders(headers metadata.MD) error {
	if err := CheckClusterHeader(headers[wire.ClusterIDHeader], r.ClusterID); err != nil {
		refusal := apierror.Convert(err)
		refusal.IsMisdirected = refusal.Code == apierror.Unavailable && (len(r.ClusterID) > 0 || !r.isDialled(headers))
		return refusal
	}
	for _, expected := range headers[nodeIDHeader] {
		if expected != strconv.FormatUint(uint64(r.NodeID), 10) {
			refusal := apierror.New(apierror.Unavailable, "expected node %.10s, but its address leads to node %d", strconv.QuoteToASCII(expected), r.NodeID)
			refusal.IsMisdirected = !r.isDialled(headers)
			return refusal
		}
	}
	return nil
}

// isDialled reports whether the caller has dialled the address of r. Its topology is then out of date, and not its
// connection, which may also carry calls that are meant for r.
func (r Recipient) isDialled(headers metadata.MD) bool {
	authorities := headers[":authority"]
	return len(authorities) == 1 && authorities[0] == r.Address
}
