package check

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

// role is a set of rights. On a local cluster each has its own token, and an actor uses the least that it needs,
// so a request that the client makes by itself must not need more. An external cluster has one credential for all.
type role int

const (
	roleReadWrite role = iota
	roleRead
	roleWrite
	rolePrefixWrite
	roleCount
)

// createTokens gives the clients of the run the CA, no certificate, and a token for each role.
func (c *faultyCluster) createTokens(ctx context.Context) error {
	r := c.run
	requests := [roleCount]*rootdiffv1.CreateTokenRequest{
		roleReadWrite:   {Rights: []string{"read", "write"}},
		roleRead:        {Rights: []string{"read"}, Consumers: []string{"check*", "held"}},
		roleWrite:       {Rights: []string{"write"}},
		rolePrefixWrite: {Rights: []string{"write"}, Prefixes: [][]byte{[]byte(r.keyPrefix)}},
	}
	attemptCount := 0
	for index, request := range requests {
		if err := c.callAdmin(ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			attemptCount++ // A failed attempt may have used its name.
			request.Name = fmt.Sprintf("check-%d", attemptCount)
			response, err := admin.CreateToken(ctx, request)
			r.tokens[index] = response.GetSecret()
			return err
		}); err != nil {
			return err
		}
	}
	r.Client.TLS, r.Client.Token = c.GetAdministratorTLS(), r.tokens[roleReadWrite]
	r.Client.TLS.Certificates = nil
	return nil
}

func (r *run) newClient() (*client.Client, error) { return r.newRoleClient(roleReadWrite) }

func (r *run) newRoleClient(role role, dialOptions ...grpc.DialOption) (*client.Client, error) {
	config := r.Client
	config.DialOptions = slices.Concat(config.DialOptions, dialOptions)
	if r.cluster != nil {
		config.Token = r.tokens[role]
	}
	// Every call has the deadline of recordHistory, so Timeout bounds only the flush in Close.
	config.Endpoints, config.Timeout = r.getEndpoints(), readTimeout
	return client.New(config)
}
