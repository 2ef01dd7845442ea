package rpc

import (
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// ClassifyUnansweredChange returns outcome_unknown for a call that was sent and got no response, which apierror.Convert
// would classify as unavailable, and otherwise err. server is the result of the call's grpc.Peer option.
func ClassifyUnansweredChange(err error, server *peer.Peer) error {
	// gRPC sets server.Addr only if it opened a stream. Only an error that a node returned has details.
	if failure := status.Convert(err); err != nil && server.Addr != nil && len(failure.Details()) == 0 {
		return apierror.New(apierror.OutcomeUnknown, "the change was sent to %s and may have been applied, but no response arrived: %s", server.Addr, failure.Message())
	}
	return err
}
