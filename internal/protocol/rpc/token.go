package rpc

import (
	"context"
	"strings"

	"google.golang.org/grpc/credentials"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// TokenSource is NewTokenCredentials for a token that can change.
type TokenSource func() string

// NewTokenCredentials sends token as a bearer token with every call. It also works in plaintext, so
// the caller must check each address with ValidateTokenAddress.
func NewTokenCredentials(token string) credentials.PerRPCCredentials {
	return TokenSource(func() string { return token })
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (getToken TokenSource) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + getToken()}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (TokenSource) RequireTransportSecurity() bool { return false }

// ValidateToken refuses a token that gRPC cannot send, which would make every node seem unavailable.
func ValidateToken(token string) error {
	if index := strings.IndexFunc(token, func(character rune) bool { return character < ' ' || character > '~' }); index >= 0 {
		return apierror.New(apierror.InvalidArgument, "byte %d of the token is %#02x: expected printable ASCII", index, token[index])
	}
	return nil
}

// ValidateTokenAddress refuses an address to which a token would travel over a network in plaintext.
func ValidateTokenAddress(address string, hasTLS bool) error {
	if !hasTLS && !IsLoopback(address) {
		return apierror.New(apierror.InvalidArgument, "address %s is not a loopback address: a token requires TLS", address)
	}
	return nil
}
