package placement

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
)

// Config holds the settings and dependencies of an Agent.
type Config struct {
	FS vfs.FS
	// Directory holds the identity, the local copy of the metadata and the metadata replica.
	Directory string
	// GRPCAddress and HTTPAddress are the advertised addresses.
	GRPCAddress, HTTPAddress string
	Zone, Site               string
	// Release is the version of the program.
	Release string
	// JoinAddresses may include GRPCAddress.
	JoinAddresses []string
	// ClusterID, unless zero, is the only cluster that the node may belong to.
	ClusterID [16]byte
	// DialOptions follow rpc.NewDialOptions on connections to peers, and carry the peer credential.
	DialOptions []grpc.DialOption
	// GetLoad is called after Start, about once per second.
	GetLoad func() Load
	// GetHeldBytes returns the disk space that the roots from a generation on take in a local replica beyond
	// the retention period. It is called only while there are holds.
	GetHeldBytes func(shard uint32, fromGeneration, toGeneration uint64) uint64
	// GetSlotVersion returns ReplicaReport.slot_version and slot_generation of a local replica, or zeros.
	GetSlotVersion func(shard uint32) (version, generation uint64)
	// OnFatal is called at most once, when the node must stop: it was removed, another live process
	// has its node ID, or its replicas could not be bootstrapped. It must not wait for Close.
	OnFatal func(error)
	Logger  *slog.Logger
}

// Load is what a node reports to the controller besides the state of its Raft groups.
type Load struct {
	// WriteCounts holds the cumulative number of writes that each hosted shard replica has applied,
	// as leader or follower. A count may restart from zero.
	WriteCounts map[uint32]uint64
	// Contents describes each hosted shard replica.
	Contents                      map[uint32]ShardContents
	FreeDiskBytes, TotalDiskBytes uint64
	// IsDiskFull is true while the node refuses writes for lack of space.
	IsDiskFull bool
	// DiskWait is the age of the oldest file operation that has not returned.
	DiskWait time.Duration
	// HealthProblem says why the node is unhealthy, or is empty.
	HealthProblem   string
	SubscriberCount int
	ExpiryStatuses  []*rootdiffv1.ExpiryStatus
}

// ShardContents is the size of a replica and the generation of its latest published root.
type ShardContents struct{ KeyCount, DiskBytes, Generation uint64 }

// Identity names a node's data directory. It never changes.
type Identity struct {
	ClusterID [16]byte
	NodeID    uint32
	// DiskID is random, and new after the data directory was wiped.
	DiskID uint64
}

// Stats is a snapshot of an agent's gauges.
type Stats struct {
	TopologyVersion uint64
	FormatVersion   uint32
	// SyncAge is the time since the metadata leader last answered this node, or since it started.
	SyncAge          time.Duration
	IsMetadataLeader bool
	// StandbyLag is the age of this node's most outdated standby replica, or on the metadata leader that of any node's.
	StandbyLag time.Duration

	// HasClusterStats is true on the metadata leader once the nodes have had time to report. The remaining fields require it.
	HasClusterStats                                                   bool
	NodeCount, LiveNodeCount                                          int
	LeaderlessShardCount, UnderReplicatedShardCount, MovingShardCount int
	registry.Stats
}
