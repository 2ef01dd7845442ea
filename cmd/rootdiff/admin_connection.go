package main

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// silentEndpointDelay bounds the delay that a silent endpoint adds to an Admin call.
const silentEndpointDelay = time.Second

const redialDelay = 20 * time.Millisecond

// callAdmin makes an Admin call within --timeout. method is a method expression of rootdiffv1.AdminClient. A node
// that answers unavailable has changed nothing, so the call is repeated with the next endpoint.
func callAdmin[Request, Response any](ctx context.Context, global *globalFlags,
	method func(rootdiffv1.AdminClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (Response, error) {
	return callService(ctx, global, rootdiffv1.NewAdminClient, method, request)
}

// callService is callAdmin for the service whose client newClient returns.
func callService[Client, Request, Response any](ctx context.Context, global *globalFlags, newClient func(grpc.ClientConnInterface) Client,
	method func(Client, context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (response Response, firstError error) {
	ctx, cancel := context.WithTimeout(ctx, global.timeout)
	defer cancel()
	config, err := global.loadClientConfig()
	if err != nil {
		return response, err
	}
	pool, err := newAdminPool(config)
	if err != nil {
		return response, err
	}
	defer pool.Close()
	endpoints, err := global.selectEndpoints(ctx, pool, config)
	if err != nil {
		return response, err
	}
	for _, endpoint := range endpoints {
		connection, err := pool.Get(endpoint)
		if err == nil {
			response, err = method(newClient(connection), global.nameCluster(ctx), request)
		}
		if err == nil {
			return response, nil
		}
		failure := apierror.Convert(err)
		if failure.Code != apierror.Unavailable {
			return response, failure
		}
		firstError = cmp.Or[error](firstError, failure)
	}
	return response, firstError
}

func newAdminPool(config client.Config) (*rpc.Pool, error) {
	options := []grpc.DialOption{grpc.WithChainUnaryInterceptor(placement.ReportUnknownOutcome)}
	if config.TLS != nil {
		options = append(options, grpc.WithTransportCredentials(rpc.NewClientCredentials(config.TLS)))
	}
	if config.Token != "" {
		for _, endpoint := range config.Endpoints {
			if err := rpc.ValidateTokenAddress(endpoint, config.TLS != nil); err != nil {
				return nil, err
			}
		}
		options = append(options, grpc.WithPerRPCCredentials(rpc.NewTokenCredentials(config.Token)))
	}
	return rpc.NewPool(options...), nil
}

// nameCluster adds the command's cluster ID, if it has one yet, to the calls of ctx.
func (g *globalFlags) nameCluster(ctx context.Context) context.Context {
	if g.clusterID == (client.ClusterID{}) {
		return ctx
	}
	return rpc.WithClusterID(ctx, g.clusterID[:])
}

// identifyEndpoint asks the IP addresses of endpoint in turn, until one answers.
func identifyEndpoint(ctx context.Context, pool *rpc.Pool, endpoint string) (*rootdiffv1.IdentifyClusterResponse, error) {
	for {
		connection, err := pool.Get(endpoint)
		if err != nil {
			return nil, err
		}
		response, err := rootdiffv1.NewDiscoveryClient(connection).IdentifyCluster(ctx, &rootdiffv1.IdentifyClusterRequest{})
		if err == nil || ctx.Err() != nil {
			return response, err
		}
		if pool.Reset(endpoint, connection); !rpc.HasUntriedIPAddress(endpoint) || !wait.Sleep(ctx, redialDelay) {
			return nil, err
		}
	}
}

// selectEndpoints returns, in their order, the endpoints that answer for the selected cluster, which the command then
// keeps. If none is selected, it returns those that belong to no cluster, as "cluster init" needs.
func (g *globalFlags) selectEndpoints(ctx context.Context, pool *rpc.Pool, config client.Config) ([]string, error) {
	ctx, cancel := context.WithCancel(g.nameCluster(ctx))
	defer cancel()
	census := rpc.ClusterCensus{
		Addresses: slices.Compact(slices.Sorted(slices.Values(config.Endpoints))), HasClusterID: g.clusterID != client.ClusterID{}, HasToken: config.Token != "",
	}
	type answer struct {
		endpoint string
		response *rootdiffv1.IdentifyClusterResponse
		err      error
	}
	answers := make(chan answer, len(census.Addresses))
	for _, endpoint := range census.Addresses {
		go func() {
			response, err := identifyEndpoint(ctx, pool, endpoint)
			answers <- answer{endpoint, response, err}
		}()
	}
	responses := map[string]*rootdiffv1.IdentifyClusterResponse{}
	listEndpoints := func() []string {
		clusterID := census.SelectCluster()
		return slices.DeleteFunc(slices.Clone(config.Endpoints), func(endpoint string) bool {
			return responses[endpoint] == nil || !bytes.Equal(responses[endpoint].ClusterId, clusterID)
		})
	}
	delayEnd := time.After(min(silentEndpointDelay, g.timeout/4))
	for pendingCount := len(census.Addresses); pendingCount > 0 && (delayEnd != nil || len(listEndpoints()) == 0); {
		select {
		case <-delayEnd:
			delayEnd = nil
		case answer := <-answers:
			pendingCount--
			if answer.err != nil {
				census.AddFailure(apierror.Convert(answer.err))
				continue
			}
			responses[answer.endpoint] = answer.response
			census.AddAnswer(answer.endpoint, answer.response.ClusterId, answer.response.NodeAddresses)
			census.ResolveHostNames(ctx, silentEndpointDelay)
		}
	}
	endpoints := listEndpoints()
	if len(endpoints) == 0 {
		return nil, census.ExplainFailure()
	}
	copy(g.clusterID[:], census.SelectCluster())
	return endpoints, nil
}
