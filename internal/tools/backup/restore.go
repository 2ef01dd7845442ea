package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// RestoreResult describes a finished restore.
type RestoreResult struct {
	Manifest *Manifest
	// ClusterID and ShardCount are those of the cluster that was restored to.
	ClusterID  string
	ShardCount uint32
}

// Restore verifies the backup at url, writes it to the cluster, and checks the result against
// the manifest's roots. It fails with ErrConditionFailed, before any write, if the cluster is the one
// that was backed up, has expiry rules, or has a record that the backup lacks. It can be repeated after an interruption.
func Restore(ctx context.Context, store *client.Client, url string, options ReadOptions) (*RestoreResult, error) {
	links, err := openChain(ctx, url, options.S3)
	if err == nil {
		err = links.checkCompleteness(options.AllowsPartial)
	}
	if err != nil {
		return nil, err
	}
	manifest, onProgress := links[0].Manifest, options.OnProgress
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	result := &RestoreResult{manifest, client.ClusterID(topology.ClusterId).String(), topology.ShardCount}
	if result.ClusterID == manifest.ClusterID {
		return nil, apierror.New(apierror.ConditionFailed, "the backup was made from this cluster (%s); restore it to a new cluster", manifest.ClusterID)
	}
	if topology.ExpiryRuleCount > 0 {
		return nil, apierror.New(apierror.ConditionFailed, `the cluster has %d expiry rules, which could delete restored records; run "rootdiff expiry remove", and add them afterwards`,
			topology.ExpiryRuleCount)
	}
	if err := links.verifyFiles(ctx, onProgress); err != nil {
		return nil, err
	}
	onProgress.report("inspecting", 0, 0)
	if err := links.checkClusterIsSubset(ctx, store); err != nil {
		return nil, err
	}
	if shardCounts := append(slices.Clone(manifest.FormerShardCounts), manifest.ShardCount); len(shardCounts) > 1 || manifest.ShardCount != topology.ShardCount {
		if err := store.RecordRestore(ctx, shardCounts); err != nil {
			return nil, fmt.Errorf("record the shard counts of the backup: %w", err)
		}
	}
	if err := manifest.raiseVersions(ctx, store, topology.VersionBase); err != nil {
		return nil, fmt.Errorf("raise the versions above those of the backup's cluster: %w", err)
	}
	if _, err := store.BeginOperation(ctx, client.OperationOptions{ID: wire.RestoreStartID}); err != nil {
		return nil, fmt.Errorf("record the start of the restore: %w", err)
	}
	if err = links.writeRecords(ctx, store, onProgress); err == nil {
		_, err = store.BeginOperation(ctx, client.OperationOptions{ID: wire.RestoreEndID})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; the restore is incomplete, run it again", err)
	}
	onProgress.report("checking", 0, 0)
	roots, err := manifest.readClusterRoots(ctx, store, topology.ShardCount)
	if err != nil {
		return nil, fmt.Errorf("%w; the restore is not checked, run it again", err)
	}
	for _, expected := range manifest.Shards {
		if shard := expected.Shard; roots[shard] != expected.Root {
			return nil, fmt.Errorf("shard %d of the backup: expected root %s, actual %s; another client may have written during the restore", shard, expected.Root, roots[shard])
		}
	}
	return result, nil
}

// raiseVersions makes the versions of store, whose base is versionBase, exceed all that the backup's cluster can have reached.
func (m *Manifest) raiseVersions(ctx context.Context, store *client.Client, versionBase uint64) error {
	// A version rises by less than 1 per microsecond, except that a recovery skips at least this many generations.
	const recoveryMargin = 1 << 24
	var highestVersion uint64
	for _, shard := range m.Shards {
		highestVersion = max(highestVersion, m.VersionBase+shard.Generation)
	}
	// Records are from an earlier restore, which has raised the versions. Consumers that have started since would not learn of another rise.
	for _, err := range store.Scan(ctx, client.ScanOptions{Limit: 1, KeysOnly: true}) {
		if err != nil || versionBase > highestVersion {
			return err
		}
	}
	return store.RaiseVersions(ctx, highestVersion+uint64(max(time.Since(m.CreatedAt).Microseconds(), 0))+recoveryMargin)
}

// checkClusterIsSubset merges a scan of the cluster with the shards' records, which are in key order too. It ignores the keys of
// the shards that a partial backup lacks. A long chain takes several scans, each for some of the shards.
func (c chain) checkClusterIsSubset(ctx context.Context, store *client.Client) error {
	const maxOpenFileCount = 1024
	for shards := range slices.Chunk(c[0].Shards, maxOpenFileCount/len(c)) {
		if err := c.compareWithCluster(ctx, store, shards[0].Shard, shards[len(shards)-1].Shard); err != nil {
			return err
		}
	}
	return nil
}

func (c chain) compareWithCluster(ctx context.Context, store *client.Client, firstShard, lastShard uint32) error {
	mergers := map[uint32]*shardMerger{}
	defer func() {
		for _, merger := range mergers {
			merger.close()
		}
	}()
	for record, err := range store.Scan(ctx, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		shard := keyspace.LocateKey(record.Key, c[0].ShardCount)
		if shard < firstShard || shard > lastShard || c[0].findShard(shard) == nil {
			continue
		}
		merger := mergers[shard]
		if merger == nil {
			merger, err = c.openShard(ctx, shard, len(c)*windowBytes)
			if err != nil {
				return err
			}
			mergers[shard] = merger
		}
		for found := true; found && (merger.record == nil || bytes.Compare(merger.record.key, record.Key) < 0); {
			found, err = merger.readRecord()
			if err != nil {
				return err
			}
		}
		if merger.record == nil || !bytes.Equal(merger.record.key, record.Key) || !bytes.Equal(merger.record.value, record.Value) {
			return apierror.New(apierror.ConditionFailed, "the cluster holds other data: its record %.100q is not in the backup; restore to a new cluster", record.Key)
		}
	}
	return nil
}

// writeRecords never overwrites: a key that exists is from an earlier attempt, or else fails the check of the roots.
func (c chain) writeRecords(ctx context.Context, store *client.Client, onProgress ProgressFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	done := func(_ client.WriteResult, err error) {
		if err != nil && apierror.Convert(err).Code != apierror.ConditionFailed {
			cancel(err)
		}
	}
	err := c[0].forEachShard(ctx, "writing", transferConcurrency, onProgress, func(ctx context.Context, shard *Shard) error {
		return c.readShard(ctx, shard.Shard, func(record *shardReader) error {
			return store.PutAsync(ctx, record.key, record.value, done, client.IfAbsent())
		})
	})
	if err == nil {
		err = store.Flush(ctx)
	}
	if cause := context.Cause(ctx); cause != nil {
		return cause
	}
	return err
}

// readClusterRoots returns the roots of the cluster's records when divided into the backup's shards.
func (m *Manifest) readClusterRoots(ctx context.Context, store *client.Client, clusterShardCount uint32) ([]tree.Hash, error) {
	roots := make([]tree.Hash, m.ShardCount)
	if clusterShardCount == m.ShardCount {
		published, err := store.ListShards(ctx)
		for _, root := range published {
			roots[root.Shard] = root.Root
		}
		return roots, err
	}
	builders := make([]tree.Builder, m.ShardCount)
	for record, err := range store.Scan(ctx, client.ScanOptions{}) {
		if err == nil {
			err = builders[keyspace.LocateKey(record.Key, m.ShardCount)].Add(record.Key, tree.HashValue(record.Value))
		}
		if err != nil {
			return nil, err
		}
	}
	for shard := range builders {
		roots[shard] = builders[shard].Finish()
	}
	return roots, nil
}
