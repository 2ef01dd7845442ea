package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/gateway"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// listeners runs the gRPC and HTTP servers. They start before the node has joined a cluster, so that
// it can be initialized and probed.
type listeners struct {
	grpc    *grpc.Server
	http    *http.Server
	health  *health.Server
	client  *client.Client
	reads   readPool
	gateway *gateway.Gateway
	// These services need the node's identity. gRPC requires them registered before it serves, so they
	// are filled in later and refused until then.
	transport struct{ peerpb.TransportServer }
	feed      struct{ peerpb.RootFeedServer }
}

// maxHealthRequestBytes bounds a request that needs no credential. It holds only the name of a service.
const maxHealthRequestBytes = 4 << 10

const drainTimeout = 500 * time.Millisecond

func startListeners(n *node) (_ *listeners, err error) {
	go growDescriptorTable()
	grpcListener, grpcErr := n.config.Environment.Listen(n.config.ListenAddress)
	httpListener, httpErr := n.config.Environment.Listen(n.config.HTTPListenAddress)
	defer func() {
		for _, listener := range []net.Listener{grpcListener, httpListener} {
			if err != nil && listener != nil {
				_ = listener.Close()
			}
		}
	}()
	if err := errors.Join(grpcErr, httpErr); err != nil {
		return nil, err
	}
	l := &listeners{health: health.NewServer(), reads: make(readPool)}
	l.client, err = client.New(client.Config{Endpoints: []string{n.config.AdvertiseAddress}, ReadAheadBytes: n.config.getReadAheadBytes(),
		DialOptions: append(slices.Clip(n.dialOptions), grpc.WithChainUnaryInterceptor(n.nameOwnCluster))})
	if err != nil {
		return nil, err
	}
	limitedGRPC, limitedHTTP := limitConnections(grpcListener, 5, true, n.health, n.logger), limitConnections(httpListener, 2, false, nil, n.logger)
	grpcListener, httpListener = limitedGRPC, limitedHTTP
	findConnection := func(local, remote net.Addr) net.Conn {
		return cmp.Or(limitedGRPC.FindConnection(local, remote), limitedHTTP.FindConnection(local, remote))
	}
	n.budget = admission.NewBudget(admission.BudgetConfig{LimitBytes: n.config.getClientBudgetBytes(), FindConnection: findConnection, Logger: n.logger})
	httpListener = n.budget.ChargeHeaders(httpListener)
	publicAPI := gateway.New(gateway.Config{Client: l.client, GetTopology: n.agent.GetTopology, Budget: n.budget, Scheduler: n.scheduler, Admission: &n.admission,
		GetRateBucket: n.agent.GetRateBucket, Logger: n.logger})
	l.gateway = publicAPI
	authenticator := &auth.Authenticator{
		IsRequired: n.certificates != nil, LookupToken: n.agent.LookupToken, HasCurrentTokens: n.agent.HasCurrentTokens, CheckTokenState: n.checkTokenState,
		CheckHeaders: n.newHandshakeHandle(),
	}

	var transport credentials.TransportCredentials
	if n.certificates != nil {
		transport = credentials.NewTLS(n.certificates.NewServerConfig())
		httpListener = tls.NewListener(httpListener, n.certificates.NewServerConfig())
	}
	reserveUpload := n.budget.NewUploadHandle(rootdiffv1.Store_Put_FullMethodName, rootdiffv1.Store_Batch_FullMethodName)
	trackStreams := grpc.ChainStreamInterceptor(n.budget.NewResponseInterceptor(auth.PeerMethodPrefix), n.budget.NewStreamUploadInterceptor(auth.PeerMethodPrefix))
	// trackStreams replaces SendMsg and RecvMsg, so the authenticator must wrap its stream to check for a revoked token.
	options := slices.Concat(rpc.NewServerOptions(), rpc.NewFramedServerOptions(transport, n.budget.NewChannelAccounts(auth.PeerMethodPrefix)), []grpc.ServerOption{trackStreams}, n.newLimitOptions(), authenticator.NewServerOptions(newConnectionHandle(limitedGRPC), reserveUpload), n.newStartupInterceptors())
	options = append(options, n.agent.NewFenceServerOptions()...)
	options = append(options, rpc.NewReceivePoolOption(n.budget.GetLimitBytes()))
	l.grpc = grpc.NewServer(options...)
	l.health.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	grpc_health_v1.RegisterHealthServer(n.budget.WrapRegistrar(l.grpc, maxHealthRequestBytes, auth.PeerMethodPrefix), l.health)
	reflection.Register(l.grpc)
	registrar := n.budget.WrapRegistrar(l.grpc, rpc.MaxMessageBytes, auth.PeerMethodPrefix)
	rootdiffv1.RegisterReplicaServer(registrar, &replicaService{node: n})
	rootdiffv1.RegisterOperationsServer(registrar, &operationsService{node: n})
	rootdiffv1.RegisterPushServer(registrar, pushService{node: n})
	peerpb.RegisterTransportServer(l.grpc, &l.transport)
	peerpb.RegisterRootFeedServer(l.grpc, &l.feed)
	peerpb.RegisterDiskSpaceServer(l.grpc, diskSpaceService{node: n})
	publicAPI.Register(registrar)
	n.agent.Register(registrar)
	peerpb.RegisterHistoryServer(l.grpc, historyService{node: n})

	l.http = &http.Server{
		Handler: n.budget.TrackLargeHeaders(n.newHTTPHandler(authenticator, publicAPI.Handler())), ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreamCount}, ErrorLog: slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
		ConnContext: addPeer, ConnState: admission.HandleConnectionState,
	}
	go func() { n.fail(fmt.Errorf("gRPC server stopped: %w", l.grpc.Serve(grpcListener))) }()
	go func() { n.fail(fmt.Errorf("HTTP server stopped: %w", l.http.Serve(httpListener))) }()
	return l, nil
}

// RegisterService implements grpc.ServiceRegistrar for the services that start late.
func (l *listeners) RegisterService(_ *grpc.ServiceDesc, service any) {
	switch service := service.(type) {
	case peerpb.TransportServer:
		l.transport.TransportServer = service
	case peerpb.RootFeedServer:
		l.feed.RootFeedServer = service
	}
}

// drain refuses new requests, and gives the accepted ones drainTimeout to finish. Streams do not
// finish, so it usually takes that long.
func (l *listeners) drain() {
	l.health.Shutdown()
	// The gateway's client knows only this node until its first request, so it needs the topology before
	// the listener closes. Without it, accepted requests end at the timeout below.
	topologyContext, cancelTopology := context.WithTimeout(context.Background(), drainTimeout)
	_, _ = l.client.GetTopology(topologyContext)
	cancelTopology()
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	isGRPCDrained := make(chan struct{})
	go func() { l.grpc.GracefulStop(); close(isGRPCDrained) }()
	_ = l.http.Shutdown(ctx) // After a timeout, stop closes the connections.
	select {
	case <-isGRPCDrained:
	case <-ctx.Done():
	}
}

func (l *listeners) stop() {
	_ = l.http.Close()
	l.grpc.Stop()
	_ = l.client.Close()
}

func (n *node) newHTTPHandler(authenticator *auth.Authenticator, publicAPI http.Handler) http.Handler {
	const anyRight = auth.Read | auth.Write | auth.Admin
	profiles := http.NewServeMux()
	profiles.HandleFunc("/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	operations := http.NewServeMux()
	operations.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		apierror.WriteHTTP(response, apierror.New(apierror.NotFound, "path %q does not exist; the API is under /v1/", request.URL.Path))
	})
	operations.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	operations.HandleFunc("GET /readyz", n.serveReadiness)
	// Metrics hold no key or value, and the alert for an isolated node needs them.
	metricsAuthenticator := *authenticator
	metricsAuthenticator.CheckTokenState = nil
	operations.Handle("GET /metrics", metricsAuthenticator.Authenticate(anyRight, n.metrics.newHandler()))
	operations.Handle("/debug/pprof/", authenticator.Authenticate(auth.Admin, profiles))
	publicAPI = authenticator.Authenticate(anyRight, publicAPI)

	policy := auth.OriginPolicy{AllowedOrigins: n.config.AllowedOrigins, RequireLoopbackHost: n.certificates == nil && !n.config.AllowInsecure}
	return policy.Enforce(gateway.KeepEventSourcesOpen(n.requireOwnCluster(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		// ServeMux would redirect keys that contain "//" or "..".
		switch {
		case !strings.HasPrefix(request.URL.Path, "/v1/"):
			operations.ServeHTTP(response, request)
		case hasEnded(n.gates.started):
			publicAPI.ServeHTTP(response, request)
		default:
			apierror.WriteHTTP(response, n.gates.getRefusal())
		}
	}))))
}
