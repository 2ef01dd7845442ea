package placement

import (
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// A forced metadata group may lack any suffix of its changes, and no survivor can tell which. Until an operator has repeated them, the
// state has IsUnconfirmed, and nothing happens that such a change could have prohibited:
//
//	A revocation               No token is accepted, except to read the topology; see CheckTokenLease.
//	The removal of a rule      No record expires; see GetExpiryPolicy.
//	A hold, a longer retention No root expires; see GetRetention. The holds then keep those roots; see registry.Table.CoverLostSlots.
//	A lease, a seek, a removal A stored cursor continues only with a process that has its lease; see recovery.go of package group.

func (s adminService) ConfirmMetadata(ctx context.Context, request *rootdiffv1.ConfirmMetadataRequest) (*rootdiffv1.ConfirmMetadataResponse, error) {
	return serveOnLeader(ctx, s, rootdiffv1.Admin_ConfirmMetadata_FullMethodName, request, (*leader).confirmMetadata)
}

func (l *leader) confirmMetadata(ctx context.Context, _ *rootdiffv1.ConfirmMetadataRequest) (*rootdiffv1.ConfirmMetadataResponse, error) {
	err := l.mutate(ctx, func(d *draft) error {
		if d.GetIsUnconfirmed() {
			d.IsUnconfirmed, d.isChanged = new(false), true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.awaitDistribution(ctx)
	return &rootdiffv1.ConfirmMetadataResponse{}, nil
}
