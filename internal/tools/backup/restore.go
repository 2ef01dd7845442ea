package backup

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// RestoreResult describes a finished restore.
type RestoreResult struct {
	Manifest *Manifest
	// ClusterID and ShardCount are those of the cluster that was restored to.
	ClusterID  string
	ShardCount uint32
}

// Restore verifies the backup in directory, writes it to the cluster, and checks the result against
// the manifest's roots. It fails with ErrConditionFailed, before any write, if the cluster is the one
// that was backed up or has a record that the backup lacks. It can be repeated after an interruption.
func Restore(ctx context.Context, store *client.Client, directory string, onProgress ProgressFunc) (*RestoreResult, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	result := &RestoreResult{manifest, client.ClusterID(topology.ClusterId).String(), topology.ShardCount}
	if result.ClusterID == manifest.ClusterID {
		return nil, apierror.New(apierror.ConditionFailed, "the backup was made from this cluster (%s); restore it to a new cluster", manifest.ClusterID)
	}
	if err := manifest.verifyFiles(ctx, directory, onProgress); err != nil {
		return nil, err
	}
	onProgress("inspecting", 0, 0)
	if err := manifest.checkClusterIsSubset(ctx, store, directory); err != nil {
		return nil, err
	}
	if shardCounts := append(slices.Clone(manifest.FormerShardCounts), manifest.ShardCount); len(shardCounts) > 1 || manifest.ShardCount != topology.ShardCount {
		if err := store.RecordRestore(ctx, shardCounts); err != nil {
			return nil, fmt.Errorf("record the shard counts of the backup: %w", err)
		}
	}
	if err := manifest.writeRecords(ctx, store, directory, onProgress); err != nil {
		return nil, fmt.Errorf("%w; the restore is incomplete, run it again", err)
	}
	onProgress("checking", 0, 0)
	roots, err := manifest.readClusterRoots(ctx, store, topology.ShardCount)
	if err != nil {
		return nil, fmt.Errorf("%w; the restore is not checked, run it again", err)
	}
	for shard, expected := range manifest.Shards {
		if roots[shard] != expected.Root {
			return nil, fmt.Errorf("shard %d of the backup: expected root %s, actual %s; another client may have written during the restore", shard, expected.Root, roots[shard])
		}
	}
	return result, nil
}

// checkClusterIsSubset merges a scan of the cluster with the shard files, which are in key order too.
func (m *Manifest) checkClusterIsSubset(ctx context.Context, store *client.Client, directory string) error {
	readers := map[uint32]*shardReader{}
	defer func() {
		for _, reader := range readers {
			reader.close()
		}
	}()
	for record, err := range store.Scan(ctx, client.ScanOptions{}) {
		if err != nil {
			return err
		}
		shard := keyspace.LocateKey(record.Key, m.ShardCount)
		reader := readers[shard]
		if reader == nil {
			reader, err = m.openShardFile(directory, shard)
			if err != nil {
				return err
			}
			readers[shard] = reader
		}
		for found := true; found && bytes.Compare(reader.key, record.Key) < 0; {
			found, err = reader.readRecord()
			if err != nil {
				return err
			}
		}
		if !bytes.Equal(reader.key, record.Key) || !bytes.Equal(reader.value, record.Value) {
			return apierror.New(apierror.ConditionFailed, "the cluster holds other data: its record %.100q is not in the backup; restore to a new cluster", record.Key)
		}
	}
	return nil
}

// writeRecords never overwrites: a key that exists is from an earlier attempt, or else fails the check of the roots.
func (m *Manifest) writeRecords(ctx context.Context, store *client.Client, directory string, onProgress ProgressFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	done := func(_ client.WriteResult, err error) {
		if err != nil && apierror.Convert(err).Code != apierror.ConditionFailed {
			cancel(err)
		}
	}
	err := m.forEachShard(ctx, "writing", transferConcurrency, onProgress, func(ctx context.Context, shard uint32) error {
		return m.readShard(ctx, directory, shard, func(key, value []byte) error { return store.PutAsync(ctx, key, value, done, client.IfAbsent()) })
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
