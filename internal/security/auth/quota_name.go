package auth

import (
	"context"

	"google.golang.org/grpc/metadata"
)

// quotaNameHeader has the quota name of the client for which a node makes a call with its own credential.
const quotaNameHeader = "rootdiff-quota-name-bin"

// GetQuotaName returns the name whose share of the limits a request uses, or "" for an administrator, who may use all.
func GetQuotaName(ctx context.Context) string {
	principal := GetPrincipal(ctx)
	if principal.Rights&Admin == 0 {
		return principal.Name
	}
	names := metadata.ValueFromIncomingContext(ctx, quotaNameHeader)
	if principal.Rights&Peer == 0 || len(names) == 0 {
		return ""
	}
	return names[0]
}

// ForwardQuotaName charges the calls that a node makes with the returned context to the request of ctx.
func ForwardQuotaName(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, quotaNameHeader, GetQuotaName(ctx))
}
