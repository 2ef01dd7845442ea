package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// transferConcurrency is the number of shards that are read from or written to a cluster at once.
const transferConcurrency = 16

// forEachShard runs handle concurrently until one call fails. Each call fills in or reads m.Shards[shard].
func (m *Manifest) forEachShard(ctx context.Context, stage string, concurrency int, onProgress ProgressFunc, handle func(ctx context.Context, shard uint32) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	var doneCount atomic.Int64
	for shard := range m.ShardCount {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err := handle(ctx, shard); err != nil {
				return err
			}
			onProgress(stage, m.Shards[shard].RecordCount, float64(doneCount.Add(1))/float64(m.ShardCount))
			return nil
		})
	}
	return group.Wait()
}

// Create writes a backup that holds every write acknowledged before the call to directory, which
// must be absent or empty. It recomputes each root, and removes its files if it fails.
func Create(ctx context.Context, store *client.Client, directory string, onProgress ProgressFunc) (*Manifest, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "%s contains %s, expected an empty or new directory", directory, entries[0].Name())
	}
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	manifest := &Manifest{Version: formatVersion, ClusterID: client.ClusterID(topology.ClusterId).String(), FormerShardCounts: topology.FormerShardCounts,
		CreatedAt: time.Now().UTC().Truncate(time.Second), ShardCount: topology.ShardCount, Shards: make([]Shard, topology.ShardCount)}
	roots, err := store.ListShards(ctx)
	if err != nil {
		return nil, err
	}
	compressor, err := newCompressor()
	if err != nil {
		return nil, err
	}
	if err := fsync.CreateDirectory(vfs.Default, directory); err != nil {
		return nil, err
	}
	isCreated := make([]bool, manifest.ShardCount)
	err = manifest.forEachShard(ctx, "copying", transferConcurrency, onProgress, func(ctx context.Context, shard uint32) error {
		writer, err := createShardFile(directory, shard)
		if err != nil {
			return err
		}
		defer writer.file.Close()
		isCreated[shard] = true
		manifest.Shards[shard], err = copyShard(ctx, store, roots[shard], compressor, writer)
		return err
	})
	if err == nil {
		manifest.SHA256, err = manifest.computeChecksum()
	}
	if err != nil {
		for shard := range manifest.ShardCount {
			if isCreated[shard] {
				_ = os.Remove(getShardPath(directory, shard))
			}
		}
		return nil, err
	}
	return manifest, atomicfile.WriteJSON(filepath.Join(directory, manifestFileName), manifest)
}

func copyShard(ctx context.Context, store *client.Client, root client.ShardRoot, compressor *zstd.Encoder, writer *shardWriter) (Shard, error) {
	shard := Shard{Shard: root.Shard, Epoch: root.Position.Epoch, Generation: root.Position.Generation, Root: root.Root}
	encode := func(changes []client.Change) []byte { return encodePage(compressor, changes) }
	err := store.Diff(ctx, client.DiffOptions{Shard: root.Shard, To: root.Cursor, Encode: encode}, func(page client.Page) error {
		shard.RecordCount += int64(page.ChangeCount)
		return writer.writePage(page)
	})
	if err != nil {
		return shard, err
	}
	err = writer.finish(&shard)
	return shard, err
}

// Verify checks every checksum and recomputes every root of the backup in directory, without a cluster.
func Verify(ctx context.Context, directory string, onProgress ProgressFunc) (*Manifest, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	return manifest, manifest.verifyFiles(ctx, directory, onProgress)
}

func (m *Manifest) verifyFiles(ctx context.Context, directory string, onProgress ProgressFunc) error {
	return m.forEachShard(ctx, "verifying", runtime.GOMAXPROCS(0), onProgress, func(ctx context.Context, shard uint32) error {
		var builder tree.Builder
		var recordCount int64
		path, expected := getShardPath(directory, shard), m.Shards[shard]
		err := m.readShard(ctx, directory, shard, func(key, value []byte) error {
			recordCount++
			if keyShard := keyspace.LocateKey(key, m.ShardCount); keyShard != shard {
				return fmt.Errorf("%w: %s: key %q belongs to shard %d", ErrDamaged, path, key, keyShard)
			}
			if err := builder.Add(key, tree.HashValue(value)); err != nil {
				return fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
			}
			return nil
		})
		if actual := builder.Finish(); err == nil && (actual != expected.Root || recordCount != expected.RecordCount) {
			return fmt.Errorf("%w: %s: expected %d records with root %s, actual %d with root %s", ErrDamaged, path, expected.RecordCount, expected.Root, recordCount, actual)
		}
		return err
	})
}

// readShard calls handle with each record of a shard file. The arguments are reused.
func (m *Manifest) readShard(ctx context.Context, directory string, shard uint32, handle func(key, value []byte) error) error {
	reader, err := m.openShardFile(directory, shard)
	if err != nil {
		return err
	}
	defer reader.close()
	for ctx.Err() == nil {
		if found, err := reader.readRecord(); !found {
			return err
		}
		if err := handle(reader.key, reader.value); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
