package placement

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// startTokenRequest returns the context of a request with secret, which runs until that ends.
func (n *testNode) startTokenRequest(t *testing.T, secret string) context.Context {
	authenticator := &auth.Authenticator{IsRequired: true, LookupToken: n.agent.LookupToken, HasCurrentTokens: n.agent.HasCurrentTokens}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer "+secret)
	contexts := make(chan context.Context)
	go authenticator.Authenticate(auth.Read, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		contexts <- request.Context()
		<-request.Context().Done()
	})).ServeHTTP(httptest.NewRecorder(), request)
	return <-contexts
}

func TestRevocationEndsRunningRequestsBeforeItIsConfirmed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, _, secret := startTokenCluster(t)
		var revoked, kept []context.Context
		for _, node := range c.nodes {
			revoked = append(revoked, node.startTokenRequest(t, secret))
		}
		other, err := c.nodes[0].getAdmin().CreateToken(c.newContext(testTimeout), &rootdiffv1.CreateTokenRequest{Name: "other", Rights: []string{"read"}})
		require.NoError(t, err)
		for index, node := range c.nodes {
			require.NoError(t, revoked[index].Err())
			kept = append(kept, node.startTokenRequest(t, other.Secret))
		}
		status := c.revokeReader()
		c.waitUntil("a certain revocation", func() bool { return c.checkRevocation(status.TokensVersion).IsCertain })
		for index := range c.nodes {
			require.ErrorIs(t, context.Cause(revoked[index]), apierror.Unauthenticated)
			require.NoError(t, kept[index].Err())
		}
	})
}
