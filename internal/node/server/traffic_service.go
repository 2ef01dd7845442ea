package server

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/traffic"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	defaultTopLimit, maxTopLimit = 20, 1000
	// topLimitFactor lengthens the list of each node, since a token's requests are spread over many.
	topLimitFactor = 5
	// topTimeout bounds the calls to all nodes, of which maxTopCallCount run at once.
	topTimeout      = 2 * time.Second
	maxTopCallCount = 128
)

// trafficService implements rootdiff.v1.Traffic.
type trafficService struct {
	rootdiffv1.UnimplementedTrafficServer
	node *node
}

func (s trafficService) ListTopKeys(ctx context.Context, request *rootdiffv1.ListTopRequest) (*rootdiffv1.ListTopKeysResponse, error) {
	limit, err := s.admitRequest(ctx, request)
	if err := cmp.Or(err, auth.GetPrincipal(ctx).CheckFilter(auth.Read, nil)); err != nil {
		return nil, err
	}
	keys := s.node.metrics.traffic.ListKeys()
	responses, missingNodeIDs := collectFromPeers(ctx, s.node, request, rootdiffv1.TrafficClient.ListTopKeys)
	for _, response := range responses {
		keys = append(keys, response.Keys...)
	}
	keys = traffic.MergeKeys(keys, limit)
	for _, key := range keys {
		key.Shard = keyspace.LocateKey(key.Key, s.node.agent.GetTopology().ShardCount)
	}
	return &rootdiffv1.ListTopKeysResponse{Keys: keys, MissingNodeIds: missingNodeIDs}, nil
}

func (s trafficService) ListTopTokens(ctx context.Context, request *rootdiffv1.ListTopRequest) (*rootdiffv1.ListTopTokensResponse, error) {
	limit, err := s.admitRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	tokens := s.node.metrics.traffic.ListTokens()
	responses, missingNodeIDs := collectFromPeers(ctx, s.node, request, rootdiffv1.TrafficClient.ListTopTokens)
	for _, response := range responses {
		tokens = append(tokens, response.Tokens...)
	}
	return &rootdiffv1.ListTopTokensResponse{Tokens: traffic.MergeTokens(tokens, limit), MissingNodeIds: missingNodeIDs}, nil
}

func (s trafficService) admitRequest(ctx context.Context, request *rootdiffv1.ListTopRequest) (limit int, err error) {
	err = auth.GetPrincipal(ctx).CheckRight(auth.Admin)
	if request.Limit > maxTopLimit {
		err = errors.Join(err, apierror.New(apierror.InvalidArgument, "limit is %d, expected at most %d", request.Limit, maxTopLimit))
	} else if s.node.agent.GetTopology() == nil {
		err = errors.Join(err, errNotInitialized)
	}
	if err != nil {
		return 0, apierror.Convert(err)
	}
	return int(cmp.Or(request.Limit, defaultTopLimit)), nil
}

// collectFromPeers returns the local lists of the other nodes, unless request asks only for that of n.
func collectFromPeers[Response any](ctx context.Context, n *node, request *rootdiffv1.ListTopRequest,
	method func(rootdiffv1.TrafficClient, context.Context, *rootdiffv1.ListTopRequest, ...grpc.CallOption) (Response, error)) (responses []Response, missingNodeIDs []uint32) {
	if request.LocalOnly {
		return nil, nil
	}
	request = &rootdiffv1.ListTopRequest{Limit: min(topLimitFactor*max(request.Limit, defaultTopLimit), maxTopLimit), LocalOnly: true}
	ctx, cancel := context.WithTimeout(rpc.WithClusterID(ctx, n.identity.ClusterID[:]), topTimeout)
	defer cancel()
	pool := rpc.NewPool(n.dialOptions...)
	defer pool.Close()
	var (
		mutex sync.Mutex
		calls errgroup.Group
	)
	calls.SetLimit(maxTopCallCount)
	for _, peer := range n.agent.GetTopology().Nodes {
		if peer.Id == n.identity.NodeID {
			continue
		}
		calls.Go(func() error {
			var response Response
			connection, err := pool.Get(peer.GrpcAddress)
			if err == nil {
				response, err = method(rootdiffv1.NewTrafficClient(connection), rpc.WithNodeID(ctx, peer.Id), request)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				responses = append(responses, response)
			} else {
				missingNodeIDs = append(missingNodeIDs, peer.Id)
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	slices.Sort(missingNodeIDs)
	return responses, missingNodeIDs
}

var wordStartPattern = regexp.MustCompile(`\B[A-Z]`)

// listOperationsByMethod names the methods of server that clients call, such as "list_shards". A StreamMeter counts Exchange.
func listOperationsByMethod(server *grpc.Server) map[string]string {
	operations := map[string]string{}
	for serviceName, service := range server.GetServiceInfo() {
		for _, method := range service.Methods {
			name := "/" + serviceName + "/" + method.Name
			if strings.HasPrefix(name, "/rootdiff.") && !strings.HasPrefix(name, auth.PeerMethodPrefix) && name != rootdiffv1.Replica_Exchange_FullMethodName {
				operations[name] = strings.ToLower(wordStartPattern.ReplaceAllString(method.Name, "_$0"))
			}
		}
	}
	return operations
}

// newTrafficInterceptors returns the interceptors that count the calls of clients. They must follow authentication.
func (l *listeners) newTrafficInterceptors(meter *traffic.Meter) []grpc.ServerOption {
	recordCall := func(ctx context.Context, method string, startedAt time.Time, err error) {
		if operation := l.operationsByMethod[method]; operation != "" && !isNodeStream(ctx) {
			meter.RecordCall(ctx, operation, startedAt, err)
		}
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			startedAt := time.Now()
			response, err := handler(ctx, request)
			recordCall(ctx, info.FullMethod, startedAt, err)
			return response, err
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			startedAt := time.Now()
			err := handler(service, stream)
			recordCall(stream.Context(), info.FullMethod, startedAt, err)
			return err
		}),
	}
}
