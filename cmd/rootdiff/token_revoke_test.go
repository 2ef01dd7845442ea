package main

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// mockRevocation has the token "billing", whose revocation node 3 does not confirm before the second check.
type mockRevocation struct {
	rootdiffv1.UnimplementedAdminServer
	revokeCount, checkCount atomic.Int32
	checkError              error
}

func (m *mockRevocation) RevokeToken(_ context.Context, request *rootdiffv1.RevokeTokenRequest) (*rootdiffv1.RevokeTokenResponse, error) {
	m.revokeCount.Add(1)
	if request.Name != "billing" {
		return nil, apierror.New(apierror.NotFound, "token %q does not exist", request.Name)
	}
	return &rootdiffv1.RevokeTokenResponse{UnconfirmedNodeIds: []uint32{3}, RemainingWaitMs: 605_000, TokensVersion: 9}, nil
}

func (m *mockRevocation) CheckRevocation(context.Context, *rootdiffv1.CheckRevocationRequest) (*rootdiffv1.RevokeTokenResponse, error) {
	return &rootdiffv1.RevokeTokenResponse{UnconfirmedNodeIds: []uint32{3}, IsCertain: m.checkCount.Add(1) > 1, TokensVersion: 9}, m.checkError
}

func TestTokenRevokeSucceedsOnlyOnceTheRevocationIsCertain(t *testing.T) {
	for _, test := range []struct {
		arguments                       string
		checkError                      error
		expectedExitCode                int
		expectedOutput, expectedMessage string
	}{
		{"billing", nil, 7, "", "nodes [3] have not confirmed it. If they run, they may accept the token for up to 11m0s"},
		{"billing --wait 1m", nil, 0, "Token \"billing\" is revoked.\n", ""},
		{"billing --wait 1m", apierror.New(apierror.Unauthenticated, "own token"), 7, "", "own token"},
		{"absent", nil, 7, "", "for as long as they reach each other"},
		{"absent --wait 1m", nil, 3, "", "does not exist"},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, mock := grpc.NewServer(), &mockRevocation{checkError: test.checkError}
		registerMockNode(server, mock)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)

		output, err := (&mockAdmin{address: listener.Addr().String()}).runCommand("", "token revoke --force "+test.arguments)
		require.Equal(t, test.expectedOutput, output, test.arguments)
		require.EqualValues(t, 1, mock.revokeCount.Load(), "a repeated call would revoke a new token of the same name")
		if test.expectedExitCode == 0 {
			require.NoError(t, err)
			continue
		}
		require.Equal(t, test.expectedExitCode, getExitCode(err), test.arguments)
		require.ErrorContains(t, err, test.expectedMessage)
	}
}
