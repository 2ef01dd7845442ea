// Package rootdiffdriver runs the benchmarks against rootdiff, through the public client.
package rootdiffdriver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

const (
	// requestTimeout outlasts every fault that a workload injects.
	requestTimeout = time.Minute
	startTimeout   = 5 * time.Minute
	// maxEndpointCount bounds the seed addresses of each client.
	maxEndpointCount = 8
)

// Config selects the cluster.
type Config struct {
	// Client names an existing cluster if it has Endpoints.
	Client client.Config
	// Local is the basis of the temporary cluster that is started otherwise.
	Local localcluster.Config
}

type store struct {
	clientConfig  client.Config
	info          bench.StoreInfo
	httpAddresses []string
	// addressesByZone has the gRPC addresses. zonedCount counts the connections that prefer a zone.
	addressesByZone map[string][]string
	zonedCount      atomic.Int64
	// local is nil with an existing cluster.
	local    *localcluster.Cluster
	restarts restartDetector
}

// New returns the driver for config.
func New(config Config) bench.Driver {
	return func(ctx context.Context, spec bench.ClusterSpec) (_ bench.Store, err error) {
		s := &store{clientConfig: config.Client, info: bench.StoreInfo{Name: "rootdiff", HasDoorbells: true, HasHTTP: true, HasNetDiffs: true}}
		if len(spec.Endpoints) > 0 {
			s.clientConfig.Endpoints, s.info.ClientCertificate = spec.Endpoints, spec.ClientCertificate
		} else if len(config.Client.Endpoints) == 0 {
			if err := s.startLocalCluster(ctx, config.Local, spec); err != nil {
				return nil, err
			}
		}
		if files := s.info.ClientCertificate; files.Certificate != "" {
			s.clientConfig.TLS, err = files.Load()
		}
		if err == nil {
			err = s.loadTopology(ctx)
		}
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.info.CacheBytes, s.info.HasTLS = s.readCacheLimit(ctx), s.clientConfig.TLS != nil
		s.clientConfig.Timeout, s.info.Endpoints = requestTimeout, s.clientConfig.Endpoints
		return s, nil
	}
}

func (s *store) startLocalCluster(ctx context.Context, config localcluster.Config, spec bench.ClusterSpec) (err error) {
	config.Temporary, config.NodeCount, config.ShardCount, config.Proxies = true, spec.NodeCount, spec.ShardCount, spec.NeedsIsolation && !config.PacketFilter
	config.RepairGrace, config.SlowDiskNodes = spec.RepairGrace, spec.SlowDiskNodes
	config.Retention = cmp.Or(spec.Retention, config.Retention)
	for zone := range spec.ZoneCount {
		config.Zones = append(config.Zones, fmt.Sprintf("zone%d", zone))
	}
	if spec.MaxRSSBytes > 0 {
		// The soft limit leaves room for the executable and for the garbage collector's overshoot.
		softLimitBytes := spec.MaxRSSBytes * 13 / 16
		config.MaxRSSBytes = spec.MaxRSSBytes
		config.ExtraArguments = append([]string{"--memory-limit", fmt.Sprint(softLimitBytes)}, config.ExtraArguments...)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	s.local, err = localcluster.Start(ctx, config)
	if err != nil {
		return err
	}
	s.clientConfig = client.Config{Endpoints: s.local.Endpoints()[:min(spec.NodeCount, maxEndpointCount)]}
	s.info.ClientCertificate = s.local.GetAdministratorFiles()
	return nil
}

func (s *store) loadTopology(ctx context.Context) error {
	connection, err := client.New(s.clientConfig)
	if err != nil {
		return err
	}
	defer connection.Close()
	topology, err := connection.GetTopology(ctx)
	if err != nil {
		return err
	}
	s.info.NodeCount, s.info.ShardCount, s.info.ReplicaCount = len(topology.Nodes), int(topology.ShardCount), int(topology.ReplicaCount)
	s.info.Retention = time.Duration(topology.RetentionMs) * time.Millisecond
	s.addressesByZone = map[string][]string{}
	for _, node := range topology.Nodes {
		s.httpAddresses, s.addressesByZone[node.Zone] = append(s.httpAddresses, node.HttpAddress), append(s.addressesByZone[node.Zone], node.GrpcAddress)
	}
	return nil
}

func (s *store) GetInfo() bench.StoreInfo { return s.info }

func (s *store) Connect(options bench.ConnectOptions) (bench.Connection, error) {
	if options.UsesHTTP {
		return s.connectOverHTTP(options), nil
	}
	config := s.clientConfig
	config.DialOptions = slices.Clip(config.DialOptions)
	if options.PrefersZone {
		zones := slices.Sorted(maps.Keys(s.addressesByZone))
		zone := zones[int(s.zonedCount.Add(1))%len(zones)]
		config.Endpoints = s.addressesByZone[zone]
		config.Zone = zone // scripts/build-release-bench.sh deletes this line for a client without zones.
	}
	if options.Dial != nil {
		config.DialOptions = append(config.DialOptions, grpc.WithContextDialer(options.Dial))
	}
	if options.OnStreamEnd != nil {
		config.DialOptions = append(config.DialOptions, grpc.WithChainStreamInterceptor(newWatchInterceptor(options.OnStreamEnd)))
	}
	opened, err := client.New(config)
	return connection{opened, options}, err
}

// newWatchInterceptor reports the end of every watch stream that had delivered a frame.
func newWatchInterceptor(onStreamEnd func(byServer bool)) grpc.StreamClientInterceptor {
	return func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		if err != nil || method != rootdiffv1.Replica_WatchFrames_FullMethodName {
			return stream, err
		}
		return &watchStream{ClientStream: stream, callContext: ctx, onEnd: onStreamEnd}, nil
	}
}

type watchStream struct {
	grpc.ClientStream
	callContext context.Context
	onEnd       func(byServer bool)
	hasFrame    bool
}

func (s *watchStream) RecvMsg(message any) error {
	// A handler gets all further frames within one call.
	if handler, isHandler := message.(func([]byte) error); isHandler {
		message = func(frame []byte) error {
			s.hasFrame = true
			return handler(frame)
		}
	}
	err := s.ClientStream.RecvMsg(message)
	if err != nil && s.hasFrame {
		s.onEnd(s.callContext.Err() == nil && status.Code(err) != codes.Canceled)
	}
	s.hasFrame = err == nil
	return err
}

func (s *store) GetCluster() bench.Cluster {
	if s.local == nil {
		return nil
	}
	return cluster{s.local}
}

func (s *store) Err() error {
	if s.local == nil {
		return nil
	}
	return s.local.Err()
}

func (s *store) Close() error {
	if s.local == nil {
		return nil
	}
	return s.local.Stop()
}
