// Package gateway serves the public any-node API, rootdiff.v1.Store over gRPC and /v1/ over HTTP, on
// an embedded Go client.
//
// That client has the node's own rights. Both protocols therefore reach it only through the functions
// in operations.go and follow.go, which authorize each request with the auth.Principal of its context.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/quota"
	"github.com/fourwinds-freight/rootdiff/internal/node/traffic"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// Config configures a Gateway.
type Config struct {
	Client *client.Client
	// GetTopology returns the node's own topology, without a request.
	GetTopology func() *rootdiffv1.Topology
	// HasCurrentState, unless nil, is false while GetTopology may lack a change that the cluster has acknowledged.
	HasCurrentState func() bool
	// GetRateBucket returns the limit of a token, or nil. It and GetFairShare are called only for a token.
	GetRateBucket func(auth.Principal) *quota.Bucket
	GetFairShare  func(auth.Principal) *quota.FairShare
	// Budget and Scheduler are required, and Admission and Traffic may be nil.
	Budget    *admission.Budget
	Scheduler *admission.Scheduler
	Admission *admission.Controller
	Traffic   *traffic.Meter
	Logger    *slog.Logger
}

// Gateway is safe for concurrent use. Its streams end when their requests do, or when its client closes.
type Gateway struct {
	client    *client.Client
	budget    *admission.Budget
	scheduler *admission.Scheduler
	admission *admission.Controller
	traffic   *traffic.Meter
	logger    *slog.Logger
	// These are as in Config.
	getRateBucket   func(auth.Principal) *quota.Bucket
	getFairShare    func(auth.Principal) *quota.FairShare
	getTopology     func() *rootdiffv1.Topology
	hasCurrentState func() bool
	// streamCount is the number of open Watch and Follow streams.
	streamCount atomic.Int64
	// memberCount is the number of streams that are in a group. They end with memberLifetime.
	memberCount    atomic.Int64
	memberLifetime context.Context
	endMembers     context.CancelCauseFunc
	parkedPolls    parkedSessions
	// pendingWriteBytes is the size of the keys and values of the unanswered writes.
	pendingWriteBytes atomic.Int64
	// pendingDecodedBytes adds the memory of their decoded operations.
	pendingDecodedBytes atomic.Int64
	// httpWriteCount is the number of unanswered HTTP writes, including those whose body has not arrived.
	httpWriteCount atomic.Int64
}

// New returns a Gateway.
func New(config Config) *Gateway {
	g := &Gateway{client: config.Client, budget: config.Budget, scheduler: config.Scheduler, admission: config.Admission, logger: cmp.Or(config.Logger, slog.Default()),
		getTopology: config.GetTopology, hasCurrentState: config.HasCurrentState,
		getRateBucket: config.GetRateBucket, getFairShare: config.GetFairShare, traffic: config.Traffic}
	g.memberLifetime, g.endMembers = context.WithCancelCause(context.Background())
	return g
}

// HasUnansweredWrites reports whether the gateway has accepted a write that it has not answered.
func (g *Gateway) HasUnansweredWrites() bool {
	return g.pendingDecodedBytes.Load() > 0 || g.httpWriteCount.Load() > 0
}

// Register registers rootdiff.v1.Store with a server that has rpc.NewServerOptions.
func (g *Gateway) Register(server grpc.ServiceRegistrar) {
	rootdiffv1.RegisterStoreServer(server, storeServer{gateway: g})
}

// Handler serves every path under /v1/. It must get paths as they were sent: http.ServeMux would
// redirect those with "//", "." or "..", which are valid in keys.
func (g *Gateway) Handler() http.Handler { return http.HandlerFunc(g.serveHTTP) }
