// Package auth authenticates requests and decides what their sender may do.
package auth

import (
	"context"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// Rights is a set of permissions.
type Rights uint8

// The permissions. None implies another.
const (
	Read Rights = 1 << iota
	Write
	Admin
	// Peer is held by the cluster's own nodes only.
	Peer
)

func (r Rights) String() string {
	var names []string
	for bit, name := range []string{"read", "write", "admin", "peer"} {
		if r&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

// Principal is an authenticated sender. The zero value may do nothing.
type Principal struct {
	Name   string
	Rights Rights
	// Prefixes limits Read and Write to keys with one of them. Empty means all keys.
	Prefixes [][]byte
}

// Unrestricted is the principal of peers, and of every request to a node without authentication.
var Unrestricted = Principal{Name: "node", Rights: Read | Write | Admin | Peer}

type principalKey struct{}

// WithPrincipal returns a context that carries principal.
func WithPrincipal(ctx context.Context, principal Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// GetPrincipal returns the principal of a request's context, or the zero Principal.
func GetPrincipal(ctx context.Context) Principal {
	principal, _ := ctx.Value(principalKey{}).(Principal)
	return principal
}

// CheckRight returns permission_denied unless p has one of the rights in right, for whichever keys.
func (p Principal) CheckRight(right Rights) error {
	if p.Rights&right == 0 {
		return apierror.New(apierror.PermissionDenied, "credential %q lacks the %s right", p.Name, right)
	}
	return nil
}

// CheckKey returns permission_denied unless p has right on key.
func (p Principal) CheckKey(right Rights, key []byte) error {
	if !keyspace.MatchesKey(p.Prefixes, key) {
		return apierror.New(apierror.PermissionDenied, "credential %q is limited to prefixes %q, which exclude key %q", p.Name, p.Prefixes, key)
	}
	return p.CheckRight(right)
}

// CheckOperations returns permission_denied unless p may write the keys of operations, and read
// those that are only checked.
func (p Principal) CheckOperations(operations []wire.Operation) error {
	if len(p.Prefixes) == 0 && p.Rights&(Read|Write) == Read|Write {
		return nil
	}
	for index := range operations {
		right := Write
		// A check without a condition reveals nothing. Clients of release 0.1.0 send one as their fence.
		if operations[index].Kind == wire.OperationCheck && operations[index].Condition != wire.ConditionNone {
			right = Read
		}
		if err := p.CheckKey(right, operations[index].Key); err != nil {
			return err
		}
	}
	return p.CheckRight(Write)
}

// CheckFilter returns permission_denied unless p has right on every key that filter matches.
func (p Principal) CheckFilter(right Rights, filter [][]byte) error {
	if !keyspace.CoversFilter(p.Prefixes, filter) {
		return apierror.New(apierror.PermissionDenied, "credential %q is limited to prefixes %q, which do not cover the requested prefixes %q", p.Name, p.Prefixes, filter)
	}
	return p.CheckRight(right)
}
