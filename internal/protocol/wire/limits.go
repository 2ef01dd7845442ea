package wire

import (
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// Limits on input.
const (
	MaxKeyBytes            = 4 << 10
	MaxValueBytes          = 1 << 20
	MaxBatchOperations     = 1000
	MaxBatchBytes          = 2 << 20 // Keys and values of one transaction.
	MaxShardWriteBytes     = 3 << 20 // Packed transactions of one ShardWrite.
	MaxIdempotencyKeyBytes = 256
	MaxPrefixCount         = 256
	MaxShardCount          = 4096
	// A WriteMany or GetMany of the public API has at most MaxRequestItems writes or keys, and MaxRequestOperations in all.
	MaxRequestItems, MaxRequestOperations = 10_000, 100_000
	// MaxDepth is the deepest write-back that is accepted.
	MaxDepth = 32
	// MaxUnacknowledgedWrites bounds the results that a session retains.
	MaxUnacknowledgedWrites = 64
)

// SessionLifetime is the least time for which a shard keeps an unused session or an idempotency key.
// A write that was first sent less than this long ago and gets session_expired was not applied.
const SessionLifetime = 10 * time.Minute

// ClusterIDHeader is the gRPC metadata entry and the HTTP header that names the cluster a request is meant for.
const ClusterIDHeader = "rootdiff-cluster"

// CheckSize returns too_large if actual exceeds limit.
func CheckSize(subject string, actual, limit int) error {
	if actual > limit {
		return apierror.New(apierror.TooLarge, "%s is %d, limit is %d", subject, actual, limit)
	}
	return nil
}

// ValidateKey refuses an empty or oversized key.
func ValidateKey(key []byte) error {
	if len(key) == 0 {
		return apierror.New(apierror.InvalidArgument, "key is empty")
	}
	return CheckSize("key size in bytes", len(key), MaxKeyBytes)
}

// ValidatePrefixes refuses too many prefixes or an oversized one.
func ValidatePrefixes(prefixes [][]byte) error {
	for _, prefix := range prefixes {
		if err := CheckSize("prefix size in bytes", len(prefix), MaxKeyBytes); err != nil {
			return err
		}
	}
	return CheckSize("prefix count", len(prefixes), MaxPrefixCount)
}

// SelectShards validates shards and returns them sorted and distinct. Empty means all.
func SelectShards(shards []uint32, shardCount uint32) ([]uint32, error) {
	if len(shards) == 0 {
		all := make([]uint32, shardCount)
		for shard := range shardCount {
			all[shard] = shard
		}
		return all, nil
	}
	shards = slices.Compact(slices.Sorted(slices.Values(shards)))
	return shards, ValidateShard(shards[len(shards)-1], shardCount)
}

// ValidateShard refuses a shard that the cluster does not have.
func ValidateShard(shard, shardCount uint32) error {
	if shard >= shardCount {
		return apierror.New(apierror.InvalidArgument, "shard %d does not exist: the cluster has shards 0 to %d", shard, shardCount-1)
	}
	return nil
}
