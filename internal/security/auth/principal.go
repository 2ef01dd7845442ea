// Package auth authenticates requests and decides what their sender may do.
package auth

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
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
	// Consumers has the consumer and group names that it may use besides Name. A final "*" matches any text.
	Consumers []string
	// IsToken is false for a certificate, whose Name may equal that of a token.
	IsToken bool
	// Revocation is nil for a certificate.
	Revocation *Revocation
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

// CheckKey returns permission_denied unless p has right on key, or too_large for an oversized key.
func (p Principal) CheckKey(right Rights, key []byte) error {
	if len(key) > wire.MaxKeyBytes {
		return wire.ValidateKey(key)
	}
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
		// A check without a condition reveals nothing.
		if operations[index].Kind == wire.OperationCheck && operations[index].Condition != wire.ConditionNone {
			right = Read
		}
		if err := p.CheckKey(right, operations[index].Key); err != nil {
			return err
		}
	}
	return p.CheckRight(Write)
}

// CheckFilter returns permission_denied unless p has right on every key that filter matches, or too_large for an oversized filter.
func (p Principal) CheckFilter(right Rights, filter [][]byte) error {
	if err := wire.ValidatePrefixes(filter); err != nil {
		return err
	}
	if !keyspace.CoversFilter(p.Prefixes, filter) {
		return apierror.New(apierror.PermissionDenied, "credential %q is limited to prefixes %q, which do not cover the requested prefixes %q", p.Name, p.Prefixes, filter)
	}
	return p.CheckRight(right)
}

// mayActAs reports whether p may move the cursors, lag and hold of the consumer or group called name.
func (p Principal) mayActAs(name string) bool {
	return p.Rights&Admin != 0 || name == p.Name || slices.ContainsFunc(p.Consumers, func(pattern string) bool {
		prefix, isWildcard := strings.CutSuffix(pattern, "*")
		return name == pattern || isWildcard && strings.HasPrefix(name, prefix)
	})
}

// CheckGroup returns permission_denied unless p may be a member of the group with that name and filter.
func (p Principal) CheckGroup(name string, filter [][]byte) error {
	if err := p.CheckFilter(Read, filter); err != nil {
		return err
	}
	if !p.mayActAs(name) {
		return apierror.New(apierror.PermissionDenied, `credential %q may not join group %.128q; use a token with that name, or one created with --consumer %.128[2]q`, p.Name, name)
	}
	return nil
}

// QualifyConsumerName returns the name under which the reports of p are listed: name if p may use it, and otherwise
// "TOKEN/name", which no other token has by default. Refusing the report would hide that consumer's lag.
func (p Principal) QualifyConsumerName(name string) string {
	if name == "" || len(name) > wire.MaxConsumerNameBytes || p.mayActAs(name) {
		return name
	}
	if qualified := p.Name + "/" + name; len(qualified) <= wire.MaxConsumerNameBytes {
		return qualified
	}
	return fmt.Sprintf("%s/%.16x", p.Name, sha256.Sum256([]byte(name)))
}
