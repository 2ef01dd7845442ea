package client

import (
	"bytes"
	"context"
	"iter"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// clockShardCount is the number of shards that GetTime asks, so that it outlasts the outage of a few.
const clockShardCount = 3

var readPastMethod = batchedMethod{rootdiffv1.OperationMethod_OPERATION_METHOD_READ_PAST, rootdiffv1.OperationsClient.ReadPast}

// KeyVersion is a key's state from one root on.
type KeyVersion struct {
	// Change has no OldValue.
	Change
	Position Position
	// Time is when the root was published, which is in the same second as the write. It is zero for a value that was written
	// before the retention period, or before the cluster had format version 4.
	Time time.Time
	// IsBulk is true if an undo, an import or a prefix deletion wrote the version. If one of the last two began before the
	// retention period, it is also true for other versions that were written while it ran.
	IsBulk bool
}

// GetTime returns the cluster's time, which follows the clocks of a majority of a shard's replicas.
func (c *Client) GetTime(ctx context.Context) (time.Time, error) {
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return time.Time{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		result *rootdiffv1.PastResult
		err    error
	}
	answers := make(chan answer, min(clockShardCount, cluster.shardCount))
	for shard := range uint32(cap(answers)) {
		go func() {
			result, err := cluster.readPast(ctx, shard, &rootdiffv1.PastQuery{Kind: rootdiffv1.PastQuery_KIND_CLOCK})
			answers <- answer{result, err}
		}()
	}
	for range cap(answers) {
		first := <-answers
		if err = first.err; err == nil {
			return time.UnixMilli(first.result.GetClockUnixMs()).UTC(), nil
		}
	}
	return time.Time{}, err
}

// ParseTime returns the whole second that text names, in UTC. text is an RFC 3339 time, or a duration ago such as "10m",
// which counts from GetTime and not from this machine's clock.
func (c *Client) ParseTime(ctx context.Context, text string) (time.Time, error) {
	at, age, err := wire.ParseTime(text)
	if err == nil && at.IsZero() {
		at, err = c.GetTime(ctx)
	}
	if err != nil {
		return time.Time{}, err
	}
	return time.Unix(at.Add(-age).Unix(), 0).UTC(), nil
}

// ListShardsAt is ListShards for the past. Each root has exactly the shard's writes from before at, which is rounded down to a
// whole second, and every call returns the same one. It fails with ErrResnapshotRequired if at is before the retention period,
// and with ErrInvalidArgument if it is in the future.
func (c *Client) ListShardsAt(ctx context.Context, at time.Time, shards ...uint32) ([]ShardRoot, error) {
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	shards, err = wire.SelectShards(shards, cluster.shardCount)
	if err != nil {
		return nil, err
	}
	return cluster.resolveTime(ctx, at, shards)
}

// resolveTime returns the roots in the order of shards, which are distinct.
func (c *cluster) resolveTime(ctx context.Context, at time.Time, shards []uint32) ([]ShardRoot, error) {
	query := &rootdiffv1.PastQuery{Kind: rootdiffv1.PastQuery_KIND_ROOT, UnixSeconds: new(at.Unix())}
	requests := make([]*rootdiffv1.OperationRequest, len(shards))
	for index, shard := range shards {
		requests[index] = &rootdiffv1.OperationRequest{Shard: shard, Query: query}
	}
	responses, err := c.callShards(ctx, readPastMethod, requests, false)
	if err != nil {
		return nil, err
	}
	roots := make([]ShardRoot, len(shards))
	for index, shard := range shards {
		result := responses[shard].GetPast()
		if roots[index], err = c.parseShardRoot(shard, result.GetRoot()); err != nil {
			return nil, err
		}
		roots[index].Leader = result.GetLeader()
	}
	return roots, nil
}

func (c *cluster) readPast(ctx context.Context, shard uint32, query *rootdiffv1.PastQuery) (*rootdiffv1.PastResult, error) {
	response, err := c.callOperations(ctx, readPastMethod.single, &rootdiffv1.OperationRequest{Shard: shard, Query: query}, false)
	return response.GetPast(), err
}

func (c *Client) readPastOfKey(ctx context.Context, query *rootdiffv1.PastQuery) (*rootdiffv1.PastResult, error) {
	if err := wire.ValidateKey(query.Key); err != nil {
		return nil, err
	}
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.readPast(ctx, keyspace.LocateKey(query.Key, cluster.shardCount), query)
}

// GetAt is Get at the root that ListShardsAt returns.
func (c *Client) GetAt(ctx context.Context, key []byte, at time.Time) (Record, error) {
	key = bytes.Clone(key)
	result, err := c.readPastOfKey(ctx, &rootdiffv1.PastQuery{Kind: rootdiffv1.PastQuery_KIND_VALUE, UnixSeconds: new(at.Unix()), Key: key})
	if err != nil {
		return Record{}, err
	}
	if result.GetValue() == nil {
		return Record{}, apierror.New(apierror.NotFound, "key %q did not exist at %s", key, at.UTC().Format(time.RFC3339))
	}
	return Record{Key: key, Value: result.Value, ValueHash: tree.HashValue(result.Value)}, nil
}

// History returns the retained versions of key, oldest first, up to at least the last acknowledged write. A value that was
// replaced before its shard published the next root has none. An error is the last element.
//
// If since is zero, a value from before the retention period comes first, as an add at the oldest retained root. Otherwise the
// versions follow the root that ListShardsAt returns for since.
func (c *Client) History(ctx context.Context, key []byte, since time.Time) iter.Seq2[KeyVersion, error] {
	key = bytes.Clone(key)
	return func(yield func(KeyVersion, error) bool) {
		query := &rootdiffv1.PastQuery{Kind: rootdiffv1.PastQuery_KIND_VERSIONS, Key: key}
		if !since.IsZero() {
			query.UnixSeconds = new(since.Unix())
		}
		for isLast := false; !isLast; isLast = query.After == nil {
			result, err := c.readPastOfKey(ctx, query)
			if err != nil {
				yield(KeyVersion{}, err)
				return
			}
			for _, message := range result.GetVersions() {
				if !yield(newKeyVersion(key, message), nil) {
					return
				}
			}
			query.After = result.GetRoot()
		}
	}
}

func newKeyVersion(key []byte, message *rootdiffv1.PastVersion) KeyVersion {
	version := KeyVersion{
		Change:   Change{Kind: ChangeKind(message.Kind), Depth: uint8(message.Depth), IsExpired: message.Expired, Key: bytes.Clone(key), Value: message.Value},
		Position: Position{Epoch: message.Epoch, Generation: message.Generation},
		IsBulk:   message.IsBulk,
	}
	if message.UnixMs != 0 {
		version.Time = time.UnixMilli(message.UnixMs).UTC()
	}
	return version
}
