package auth

import (
	"context"
	"crypto/tls"
	"strings"
	"time"

	"google.golang.org/grpc/tap"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

// tokenStateInterval is how often a running request calls CheckTokenState.
const tokenStateInterval = time.Second

// Authenticator finds the principal of a request.
type Authenticator struct {
	// IsRequired refuses requests without a credential. Otherwise they are unrestricted.
	IsRequired bool
	// LookupToken returns a principal with a Revocation.
	LookupToken func(secret string) (Principal, bool)
	// HasCurrentTokens is false while LookupToken may miss a valid token. Clients retry the resulting
	// unavailable on another node, whereas unauthenticated is final.
	HasCurrentTokens func() bool
	// CheckTokenState, unless nil, fails while LookupToken may have missed a revocation. No token is then accepted.
	CheckTokenState func() error
	// CheckHeaders, unless nil, can refuse a gRPC call before its credential is examined.
	CheckHeaders tap.ServerInHandle
	// OnRefusal, unless nil, gets the error of each request whose credential is not accepted.
	OnRefusal func(error)
}

var (
	// ErrUnknownToken refuses a token that does not exist.
	ErrUnknownToken    = apierror.New(apierror.Unauthenticated, "the token is unknown or revoked")
	errUnverifiedToken = apierror.New(apierror.Unavailable, "this node does not know the token, and is starting or cannot reach the metadata leader")
	// ErrUnconfirmedTokens is the result of CheckTokenState after a recovery of the metadata. A known token still gets the topology.
	ErrUnconfirmedTokens = apierror.New(apierror.Unavailable,
		`a recovery may have lost the revocation of this token; no token is accepted until an administrator runs "rootdiff cluster confirm-metadata" with the certificate`)
)

// tokenRejectedError is the cause of a request's cancellation once its token is no longer accepted.
type tokenRejectedError struct{ error }

func (e tokenRejectedError) Unwrap() error { return e.error }

// authenticate returns a context that carries the principal, and that is cancelled with
// a tokenRejectedError when its token is no longer accepted. A token takes precedence over a certificate.
func (a *Authenticator) authenticate(ctx context.Context, authorization string, connection *tls.ConnectionState) (context.Context, context.CancelFunc, error) {
	if authorization == "" {
		principal, err := a.findCertificatePrincipal(connection)
		return WithPrincipal(ctx, principal), func() {}, err
	}
	scheme, secret, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, nil, apierror.New(apierror.Unauthenticated, `the authorization header must be "Bearer TOKEN"`)
	}
	isCurrent := a.HasCurrentTokens() // It is read first, so that it holds for the lookup.
	principal, found := a.LookupToken(secret)
	if !found && !isCurrent {
		return nil, nil, errUnverifiedToken
	} else if !found {
		return nil, nil, ErrUnknownToken
	} else if err := a.checkTokenState(); err != nil {
		return nil, nil, err
	}
	principal.IsToken = true
	return a.watchToken(context.WithValue(WithPrincipal(ctx, principal), authenticatorKey{}, a))
}

// authenticatorKey has the *Authenticator in the context of a request with a token.
type authenticatorKey struct{}

// DetachContext returns a context for work that outlasts the request of ctx. It still ends when the request's token is no longer accepted.
func DetachContext(ctx context.Context) (context.Context, context.CancelFunc, error) {
	if a, hasToken := ctx.Value(authenticatorKey{}).(*Authenticator); hasToken {
		return a.watchToken(context.WithoutCancel(ctx))
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	return ctx, cancel, nil
}

// watchToken returns a child of ctx that is cancelled when the token of its principal is no longer accepted.
func (a *Authenticator) watchToken(ctx context.Context) (context.Context, context.CancelFunc, error) {
	principal := GetPrincipal(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	if err := principal.Revocation.addRequest(ctx, cancel); err != nil {
		cancel(nil)
		return nil, nil, err
	}
	var checkToken func()
	checkToken = func() {
		if err := a.checkTokenState(); err != nil {
			cancel(tokenRejectedError{err})
		} else if ctx.Err() == nil {
			time.AfterFunc(tokenStateInterval, checkToken)
		}
	}
	firstCheck := time.AfterFunc(tokenStateInterval, checkToken)
	return ctx, func() { firstCheck.Stop(); principal.Revocation.removeRequest(ctx); cancel(nil) }, nil
}

func (a *Authenticator) reportRefusal(err error) {
	if a.OnRefusal != nil {
		a.OnRefusal(err)
	}
}

func (a *Authenticator) checkTokenState() error {
	if a.CheckTokenState == nil {
		return nil
	}
	return a.CheckTokenState()
}

func (a *Authenticator) findCertificatePrincipal(connection *tls.ConnectionState) (Principal, error) {
	if !a.IsRequired {
		return Unrestricted, nil
	}
	if connection != nil && len(connection.VerifiedChains) > 0 {
		switch leaf := connection.VerifiedChains[0][0]; {
		case certificate.HasRole(leaf, certificate.RoleNode):
			return Unrestricted, nil
		case certificate.HasRole(leaf, certificate.RoleAdmin):
			return Principal{Name: leaf.Subject.CommonName, Rights: Read | Write | Admin}, nil
		}
	}
	return Principal{}, apierror.New(apierror.Unauthenticated, "the request has neither a token nor an administrator's certificate")
}
