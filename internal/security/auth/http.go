package auth

import (
	"errors"
	"net/http"
	"net/url"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// Authenticate returns a handler that refuses unauthenticated requests and those whose principal has
// none of rights, and passes the others to next with their principal in the context.
func (a *Authenticator) Authenticate(rights Rights, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ctx, cancel, err := a.authenticate(request.Context(), request.Header.Get("Authorization"), request.TLS)
		if err != nil {
			a.reportRefusal(err)
			if errors.Is(err, apierror.Unauthenticated) {
				response.Header().Set("WWW-Authenticate", "Bearer")
			}
			apierror.WriteHTTP(response, err)
			return
		}
		defer cancel()
		if err := GetPrincipal(ctx).CheckRight(rights); err != nil {
			apierror.WriteHTTP(response, err)
			return
		}
		next.ServeHTTP(response, request.WithContext(ctx))
	})
}

// OriginPolicy keeps web pages of other origins away from a node.
type OriginPolicy struct {
	// AllowedOrigins get CORS headers, for example "https://docks.example.com".
	AllowedOrigins []string
	// RequireLoopbackHost refuses a Host header that is not a loopback name. It stops a page from
	// reaching an unauthenticated node by pointing its own DNS name at 127.0.0.1.
	RequireLoopbackHost bool
}

// Enforce returns a handler that applies the policy before next.
func (p OriginPolicy) Enforce(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		origin, header := request.Header.Get("Origin"), response.Header()
		header.Add("Vary", "Origin")
		switch {
		case p.RequireLoopbackHost && !rpc.IsLoopback(request.Host):
			apierror.WriteHTTP(response, apierror.New(apierror.PermissionDenied, "host %q is not a loopback name, which a node without TLS requires", request.Host))
		case slices.Contains(p.AllowedOrigins, origin):
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Expose-Headers", "*")
			if request.Method != http.MethodOptions {
				next.ServeHTTP(response, request)
				return
			}
			header.Set("Access-Control-Allow-Methods", "*")
			header.Set("Access-Control-Allow-Headers", "Authorization, *")
			header.Set("Access-Control-Max-Age", "600")
			response.WriteHeader(http.StatusNoContent)
		case isCrossOrigin(request, origin):
			apierror.WriteHTTP(response, apierror.New(apierror.PermissionDenied, "a page from another origin (%q) may not use this node; see serve --allow-origin", origin))
		default:
			next.ServeHTTP(response, request)
		}
	})
}

// isCrossOrigin also covers GET requests, which http.CrossOriginProtection always admits.
func isCrossOrigin(request *http.Request, origin string) bool {
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	parsed, err := url.Parse(origin)
	return origin != "" && (err != nil || parsed.Host != request.Host)
}
