// Package server wires the packages of one node together and serves its gRPC and HTTP listeners.
package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/catchup"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/push"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/node/expiry"
	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
	"github.com/fourwinds-freight/rootdiff/internal/node/raftobserver"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// The subdirectories of a data directory.
const (
	logDirectory     = "log"
	shardsDirectory  = "shards"
	clusterDirectory = "cluster"
)

const handoverTimeout = 3 * time.Second

// node holds the components of a running node.
type node struct {
	config       Config
	logger       *slog.Logger
	certificates *certificate.Node // nil without TLS.
	dialOptions  []grpc.DialOption
	dialLimiter  rpc.DialLimiter
	agent        *placement.Agent
	listeners    *listeners
	metrics      *metrics
	// fs holds the data directory.
	fs         *waitingFS
	reserve    *diskReserve
	fullDisks  fullDisks
	admission  admission.Controller
	scheduler  *admission.Scheduler
	health     *health.Monitor
	withdrawal withdrawal
	gates      *startupGates
	// fail stops the node with an error.
	fail context.CancelCauseFunc
	// closers run in reverse order.
	closers []func() error

	// The fields below are set before gates.started closes, and do not change afterwards.
	identity  placement.Identity
	log       *raftlog.Log
	history   *history.Environment
	shards    *shard.Manager
	transport *transport.GRPC
	host      *multiraft.Host
	relay     *doorbell.Relay
	catchup   *catchup.Service
	pushes    *push.Service
	sweeper   *expiry.Sweeper
	eraser    *eraser
	// budget bounds the memory held for clients.
	budget *admission.Budget
	// reportPool carries the reports of a full disk.
	reportPool *rpc.Pool

	isStopping, isDiskFull atomic.Bool
	diskUsage              atomic.Pointer[vfs.DiskUsage]
}

// Run runs a node until ctx ends, which stops it gracefully, or until it fails.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	config.Environment = cmp.Or(config.Environment, newSystemEnvironment(config.SourceAddress))
	if err := config.Environment.FS.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return err
	}
	lock, err := config.Environment.FS.Lock(filepath.Join(config.DataDirectory, "LOCK"))
	if err != nil {
		return fmt.Errorf("lock %s, which another node may be using: %w", config.DataDirectory, err)
	}
	defer lock.Close()
	if err := migrateDataDirectory(config.Environment, config.DataDirectory); err != nil {
		return fmt.Errorf("migrate %s to format version %d: %w", config.DataDirectory, wire.LatestFormatVersion, err)
	}
	return runUntilLogIsIntact(ctx, config)
}

func runNode(parent context.Context, config Config) (err error) {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	n := &node{config: config, logger: config.Logger, fail: fail, metrics: newMetrics(), gates: newStartupGates(), health: health.NewMonitor(time.Now())}
	n.fs = newWaitingFS(ctx, monitoredFS{config.Environment.FS, ctx, n.health, fail}, config.Logger)
	n.reserve = openDiskReserve(config.Environment, config.DataDirectory)
	n.fs.isAbandoned, n.fs.reserve, n.fs.getAccess = n.abandonShardFile, n.reserve, n.getReserveAccess
	n.scheduler = admission.NewScheduler(ctx, &n.admission, runtime.GOMAXPROCS(0), config.Environment.ReadCPUTimes)
	defer func() {
		n.isStopping.Store(true)
		for _, closer := range slices.Backward(n.closers) {
			// A stop ends the writes that wait for space, none of which was acknowledged.
			if closeErr := closer(); err == nil && !isOutOfSpace(closeErr) {
				err = closeErr
			}
		}
	}()
	err = n.start(ctx)
	if err == nil {
		n.logger.Info("node started", "grpc_address", config.AdvertiseAddress, "http_address", config.getAdvertisedHTTPAddress())
		go n.runHealth(ctx)
		go n.runLogScrub(ctx)
		go n.runLogRestoration(ctx)
		n.runMaintenance(ctx)
	}
	switch {
	case ctx.Err() == nil:
		return err
	case parent.Err() == nil:
		return context.Cause(ctx)
	case hasEnded(n.gates.started):
		n.isStopping.Store(true)
		n.listeners.gateway.EndGroupStreams()
		n.handOverLeaderships(context.WithoutCancel(ctx))
		n.listeners.drain()
	}
	return nil
}

func (n *node) handOverLeaderships(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	if err := n.host.TransferLeaderships(ctx); err != nil {
		n.logger.Warn("some leaderships were not handed over", "error", err)
	}
}

func (n *node) addCloser(closer io.Closer) { n.closers = append(n.closers, closer.Close) }

func (n *node) addCleanup(cleanup func()) {
	n.closers = append(n.closers, func() error { cleanup(); return nil })
}

func (n *node) getPath(name string) string { return filepath.Join(n.config.DataDirectory, name) }

func (n *node) start(ctx context.Context) (err error) {
	config := &n.config
	n.dialOptions = []grpc.DialOption{rpc.WithDialer(config.Environment.Dial), rpc.WithDialLimiter(&n.dialLimiter), grpc.WithUserAgent(nodeUserAgent)}
	if !config.TLS.IsEmpty() {
		if err := n.loadCertificates(ctx); err != nil {
			return err
		}
		n.dialOptions = append(n.dialOptions, rpc.WithCredentials(n.certificates.NewPeerCredentials()))
		go n.runCertificateReloads(ctx, n.logger)
	}
	n.agent, err = placement.NewAgent(placement.Config{
		FS: n.fs, Directory: n.getPath(clusterDirectory),
		GRPCAddress: config.AdvertiseAddress, HTTPAddress: config.getAdvertisedHTTPAddress(), Site: config.Site, Zone: config.Zone, Release: config.Release,
		JoinAddresses: config.JoinAddresses, ClusterID: config.ClusterID, DialOptions: n.dialOptions,
		GetLoad: n.getLoad, GetHeldBytes: n.getHeldBytes, GetSlotVersion: n.getSlotVersion, OnFatal: n.fail, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	n.dialOptions = append(slices.Clip(n.dialOptions), n.agent.NewFenceDialOptions()...)
	hadIdentity := n.agent.HasIdentity()
	n.gates.isMember.Store(hadIdentity)
	if hadIdentity {
		n.scheduler.RecordRestart(time.Now())
	}
	// The agent and the listeners start first and stop first.
	defer n.addCleanup(n.agent.Close)
	n.listeners, err = startListeners(n)
	if err != nil {
		return err
	}
	defer n.addCleanup(n.listeners.stop)

	if !hadIdentity {
		if _, err := n.agent.AwaitIdentity(ctx); err != nil {
			return err
		}
	}
	n.identity = n.agent.GetIdentity()
	n.logger = n.logger.With("node", n.identity.NodeID)
	slots := doorbell.NewSlots(wire.MaxShardCount)
	if err := n.openShards(slots); err != nil {
		return err
	}
	// The check of a stored identity can wait for the seeds, so the stores open meanwhile. The log must not, since a
	// second process with this identity may share its marker.
	if hadIdentity {
		if _, err := n.agent.AwaitIdentity(ctx); err != nil {
			return err
		}
	}
	if err := n.openLog(hadIdentity); err != nil {
		return err
	}
	if err := n.startDataPath(slots); err != nil {
		return err
	}
	n.startSweeper(ctx)
	n.startEraser(ctx)
	n.metrics.registerComponents(n)
	n.transport.Register(n.listeners)
	n.relay.RegisterPeerService(n.listeners)
	close(n.gates.started)
	go n.gates.awaitRecovery(ctx, n.listShardGroups())
	return n.agent.Start(n.host)
}

// openLog opens the write-ahead log. A node that may have voted before and has lost its log gets a
// lostLogError.
func (n *node) openLog(hadIdentity bool) (err error) {
	environment := n.config.Environment
	n.log, err = raftlog.Open(raftlog.Config{
		FS: n.fs, Directory: n.getPath(logDirectory), Logger: n.logger, IsDiskLow: n.isDiskLow, GetFileSize: environment.GetFileSize,
		ObserveSync: n.history.ObserveLogSync,
		MarkerPath:  getMarkerPath(n.config.MarkerDirectory, n.identity, environment.Host.BootID), Host: environment.Host, GetDirectoryID: environment.GetDirectoryID,
		AttachmentID: cmp.Or(getAttachmentID(n.getPath(logDirectory)), getAttachmentID(n.config.DataDirectory)), IsSoleCopy: n.agent.GetReplicaCount() == 1,
	})
	if errors.Is(err, raftlog.ErrDamaged) {
		return n.newLostLogError(err, hadIdentity)
	} else if err != nil {
		return err
	}
	n.addCloser(n.log)
	if state := n.log.GetDiskState(); hadIdentity == (state == raftlog.Empty) {
		return n.newLostLogError(fmt.Errorf("the write-ahead log (%s) and the node's identity (present: %t) do not belong together", state, hadIdentity), hadIdentity)
	}
	return nil
}

// openShards also starts to open the stores of the shards that this node should lead.
func (n *node) openShards(slots *doorbell.Slots) (err error) {
	historyConfig := n.config.getHistoryConfig()
	historyConfig.FS, historyConfig.JitterSeed, historyConfig.Logger = n.fs, rand.Uint64(), n.logger
	historyConfig.ScrubPeriod, historyConfig.IsDiskLow, historyConfig.GetWritableBytes = n.config.ScrubPeriod, n.isDiskLow, n.getWritableBytes
	historyConfig.Yield, historyConfig.MaxOpenFiles = n.scheduler.Yield, getDescriptorShare(maxOpenFileCount, 2)
	historyConfig.GetRetention = func() time.Duration { return n.agent.GetRetention().Period }
	historyConfig.GetReserveBytes = n.reserve.getHeldBytes
	n.history = history.NewEnvironment(historyConfig)
	n.addCloser(n.history)
	n.shards, err = shard.NewManager(shard.Config{
		FS: n.fs, Directory: n.getPath(shardsDirectory), History: n.history, Publisher: slots,
		GetRetention:          n.agent.GetRetention,
		ErasureDelay:          n.config.ErasureDelay,
		IdempotencyIndexBytes: n.config.getIdempotencyIndexBytes(),
		LacksBacklogSpace:     n.lacksBacklogSpace,
		ObserveCommit:         n.metrics.observeCommit, OnFatal: n.fail,
	})
	if err != nil {
		return err
	}
	var preferredShards []uint32
	for shardIndex, replicas := range n.agent.GetTopology().GetShards() {
		if slices.Index(replicas.GetNodeIds(), n.identity.NodeID) == 0 {
			preferredShards = append(preferredShards, uint32(shardIndex))
		}
	}
	n.addCleanup(n.shards.PreloadStores(preferredShards))
	return nil
}

func (n *node) startDataPath(slots *doorbell.Slots) (err error) {
	n.measureDiskSpace()
	n.reportPool = rpc.NewPool(n.dialOptions...)
	n.addCleanup(n.reportPool.Close)

	n.transport = transport.NewGRPC(transport.Config{
		NodeID: n.identity.NodeID, ClusterID: hex.EncodeToString(n.identity.ClusterID[:]), Resolve: n.agent.ResolveAddress,
		DialOptions: n.dialOptions, Dial: n.config.Environment.Dial, DialLimiter: &n.dialLimiter, Logger: n.logger,
	})
	n.addCleanup(n.transport.Close)
	defer n.addCleanup(n.startRepairs())
	n.host, err = multiraft.NewHost(n.newHostConfig(n.agent.WrapMachineFactory(n.shards), n.agent.GetReplicaCount() == 1))
	if err != nil {
		return err
	}
	n.addCloser(n.host)

	feedPool := rpc.NewPool(n.dialOptions...)
	n.addCleanup(feedPool.Close)
	n.relay = doorbell.NewRelay(doorbell.Config{
		NodeID: n.identity.NodeID, Slots: slots, GetTopology: n.agent.GetTopology, GetReplicaStatus: n.getReplicaStatus,
		GetRetention: n.agent.GetRetention, Pool: feedPool, Admission: &n.admission, Logger: n.logger,
	})
	n.addCleanup(n.relay.Close)
	n.startPushes(slots)
	n.catchup = catchup.NewService(catchup.Config{
		GetShard:        func(shardIndex uint32) (catchup.Shard, error) { return n.getServingReplica(shardIndex) },
		Scheduler:       n.scheduler,
		GetMinimumDepth: slots.GetMinimumDepth,
		Standby:         standbyAccess{n},
		CacheBytes:      n.config.CacheBytes / 4, MaxUndeliveredBytes: n.config.getMaxUndeliveredBytes(), Logger: n.logger,
	})
	n.addCleanup(n.catchup.Close)
	return nil
}

func (n *node) newHostConfig(machines multiraft.MachineFactory, trustsSoleVoter bool) multiraft.Config {
	return multiraft.Config{
		NodeID: n.identity.NodeID, Log: n.log, Transport: n.transport, Machines: machines, PreserveEntries: n.shards.PreserveEntries,
		Health: raftobserver.Health{Monitor: n.health, Transport: n.transport}, Load: raftobserver.Load{Controller: &n.admission},
		Logger: n.logger, OnFatal: n.handleLogFailure, IsDiskLow: n.isDiskLow, TrustSoleVoter: trustsSoleVoter,
		IsDiskExhausted: n.isDiskBlocked, GetLocation: n.agent.GetLocation, IsRemote: n.agent.IsRemote,
		IsRefusable: func(group multiraft.GroupID, data []byte) bool {
			return group == multiraft.MetadataGroup || shard.IsRefusableEntry(data)
		},
	}
}

func (n *node) listShardGroups() []*multiraft.Group {
	return slices.DeleteFunc(n.host.ListGroups(), func(group *multiraft.Group) bool { return group.GetID() == multiraft.MetadataGroup })
}

func (n *node) getReplicaStatus(shardIndex uint32) (_ doorbell.ReplicaStatus, hosted bool) {
	replica := n.shards.GetReplica(shardIndex)
	if replica == nil {
		return doorbell.ReplicaStatus{}, false
	}
	status := replica.GetPublishedStatus()
	return doorbell.ReplicaStatus{IsLeader: status.IsLeader, ConfirmedAt: status.ConfirmedAt}, status.Serving
}

func (n *node) getHeldBytes(shardIndex uint32, fromGeneration, toGeneration uint64) uint64 {
	replica := n.shards.GetReplica(shardIndex)
	if replica == nil {
		return 0
	}
	return uint64(replica.GetStore().GetHeldBytes(history.Hold{FromGeneration: fromGeneration, ToGeneration: toGeneration}))
}

// getReportedProblem adds a hung disk, which the monitor misses if the peers' disks hang too.
func (n *node) getReportedProblem() string {
	problem := n.health.GetProblem()
	if problem == "" && n.isDiskHung() {
		return fmt.Sprintf("a file operation has lasted over %s", hungDiskTimeout)
	}
	return problem
}

func (n *node) getLoad() placement.Load {
	usage := n.diskUsage.Load()
	load := placement.Load{
		WriteCounts: map[uint32]uint64{}, Contents: map[uint32]placement.ShardContents{}, FreeDiskBytes: usage.AvailBytes, TotalDiskBytes: usage.TotalBytes,
		IsDiskFull: n.isDiskFull.Load(), HealthProblem: n.getReportedProblem(), SubscriberCount: n.relay.Stats().SubscriberCount,
		DiskWait: n.getLongestDiskWait(), ExpiryStatuses: n.sweeper.ListStatuses(),
	}
	for shardIndex, replica := range n.shards.ListReplicas() {
		load.WriteCounts[shardIndex] = replica.GetWriteCount()
		stats := replica.GetStore().Stats()
		load.Contents[shardIndex] = placement.ShardContents{
			KeyCount: uint64(stats.KeyCount), DiskBytes: uint64(stats.DiskBytes), Generation: replica.GetStore().GetCurrentRoot().Generation,
		}
	}
	return load
}
