package backup

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// transferConcurrency is the number of shards that are read from or written to a cluster at once.
const transferConcurrency = 16

// ProgressFunc is told that a stage has handled recordCount more records and is about fraction done.
// Calls may be concurrent.
type ProgressFunc func(stage string, recordCount int64, fraction float64)

func (f ProgressFunc) report(stage string, recordCount int64, fraction float64) {
	if f != nil {
		f(stage, recordCount, fraction)
	}
}

// ReadOptions configures Verify and Restore. The zero value suits a local backup.
type ReadOptions struct {
	S3 S3Config
	// AllowsPartial accepts a backup that lacks some shards. Without it, such a backup gets ErrConditionFailed.
	AllowsPartial bool
	OnProgress    ProgressFunc
}

// forEachShard runs handle concurrently, with each element of m.Shards, until one call fails.
func (m *Manifest) forEachShard(ctx context.Context, stage string, concurrency int, onProgress ProgressFunc, handle func(context.Context, *Shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	var doneCount atomic.Int64
	for index := range m.Shards {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err := handle(ctx, &m.Shards[index]); err != nil {
				return err
			}
			onProgress.report(stage, m.Shards[index].RecordCount, float64(doneCount.Add(1))/float64(len(m.Shards)))
			return nil
		})
	}
	return group.Wait()
}

// Verify checks every checksum and recomputes every root of the backup at url, through its chain and without a cluster.
func Verify(ctx context.Context, url string, options ReadOptions) (*Manifest, error) {
	links, err := openChain(ctx, url, options.S3)
	if err == nil {
		err = links.checkCompleteness(options.AllowsPartial)
	}
	if err != nil {
		return nil, err
	}
	return links[0].Manifest, links.verifyFiles(ctx, options.OnProgress)
}

func (c chain) verifyFiles(ctx context.Context, onProgress ProgressFunc) error {
	return c[0].forEachShard(ctx, "verifying", runtime.GOMAXPROCS(0), onProgress, func(ctx context.Context, expected *Shard) error {
		var builder tree.Builder
		var recordCount int64
		err := c.readShard(ctx, expected.Shard, func(record *shardReader) error {
			recordCount++
			if keyShard := keyspace.LocateKey(record.key, c[0].ShardCount); keyShard != expected.Shard {
				return record.newError(fmt.Errorf("key %q belongs to shard %d", record.key, keyShard))
			}
			if err := builder.Add(record.key, tree.HashValue(record.value)); err != nil {
				return record.newError(err)
			}
			return nil
		})
		if actual := builder.Finish(); err == nil && (actual != expected.Root || recordCount != expected.RecordCount) {
			return fmt.Errorf("%w: %s: expected %d records with root %s, actual %d with root %s",
				ErrDamaged, c[0].location.describe(c[0].getFileName(expected.Shard)), expected.RecordCount, expected.Root, recordCount, actual)
		}
		return err
	})
}
