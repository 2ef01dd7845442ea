package placement

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// mutatingMethods are the administrative changes, except Init, whose request ID makes it idempotent.
var mutatingMethods = []string{
	rootdiffv1.Admin_Drain_FullMethodName,
	rootdiffv1.Admin_Remove_FullMethodName,
	rootdiffv1.Admin_SetConfig_FullMethodName,
	rootdiffv1.Admin_SwitchOver_FullMethodName,
	rootdiffv1.Admin_RemoveConsumer_FullMethodName,
	rootdiffv1.Admin_SeekConsumer_FullMethodName,
	rootdiffv1.Admin_AddExpiryRule_FullMethodName,
	rootdiffv1.Admin_RemoveExpiryRule_FullMethodName,
	rootdiffv1.Admin_HoldConsumer_FullMethodName,
	rootdiffv1.Admin_ReleaseConsumer_FullMethodName,
	rootdiffv1.Admin_CreateToken_FullMethodName,
	rootdiffv1.Admin_SetToken_FullMethodName,
	rootdiffv1.Admin_RevokeToken_FullMethodName,
	rootdiffv1.Admin_ConfirmDisk_FullMethodName,
	rootdiffv1.Admin_Recover_FullMethodName,
	rootdiffv1.Admin_ConfirmMetadata_FullMethodName,
	peerpb.Placement_ConfirmDisk_FullMethodName,
}

// ReportUnknownOutcome is a grpc.UnaryClientInterceptor. It returns outcome_unknown for an administrative
// change that was sent and got no response, which apierror.Convert would classify as unavailable.
func ReportUnknownOutcome(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if !slices.Contains(mutatingMethods, method) {
		return invoke(ctx, method, request, response, connection, options...)
	}
	var server peer.Peer
	err := invoke(ctx, method, request, response, connection, append(slices.Clip(options), grpc.Peer(&server))...)
	return rpc.ClassifyUnansweredChange(err, &server)
}
