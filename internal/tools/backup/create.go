package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// CreateOptions configures Create. The zero value gives a full, local backup of the present state.
type CreateOptions struct {
	S3 S3Config
	// Since is the URL of the backup to which the new one is an increment.
	Since string
	// Name is that of the consumer as which the backup is reported, so that a hold can keep its roots for the next increment.
	Name string
	// Shards selects the shards, or all if it is empty. ExcludedShards is then subtracted.
	Shards, ExcludedShards []uint32
	// At, unless it is zero, selects the state at that second.
	At         time.Time
	OnProgress ProgressFunc
	// OnNotice may be nil. It receives what does not keep the backup from being complete. Calls may be concurrent.
	OnNotice func(message string)
}

// creation is one call of Create.
type creation struct {
	CreateOptions
	store      *client.Client
	clusterID  client.ClusterID
	manifest   *Manifest
	location   location
	compressor *zstd.Encoder
	// parent has no manifest if every shard is written in full.
	parent link
}

// Create writes a backup that holds every write acknowledged before the call to url, which must have no files. It recomputes
// the root of each shard that it writes in full, and removes its files if it fails.
func Create(ctx context.Context, store *client.Client, url string, options CreateOptions) (_ *Manifest, err error) {
	c := &creation{CreateOptions: options, store: store}
	if err := wire.ValidateConsumerName("consumer name", c.Name); err != nil {
		return nil, err
	}
	if c.location, err = openEmptyLocation(ctx, url, c.S3); err != nil {
		return nil, err
	}
	if c.compressor, err = newCompressor(); err != nil {
		return nil, err
	}
	topology, err := store.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	c.clusterID = client.ClusterID(topology.ClusterId)
	c.manifest = &Manifest{
		Version: formatVersion, ClusterID: c.clusterID.String(), FormerShardCounts: topology.FormerShardCounts, VersionBase: topology.VersionBase,
		CreatedAt: time.Now().UTC().Truncate(time.Second), ShardCount: topology.ShardCount, At: c.At.UTC(), ExpiryRuleCount: topology.ExpiryRuleCount,
	}
	if err := c.openParent(ctx); err != nil {
		return nil, err
	}
	if err := c.selectRoots(ctx); err != nil {
		return nil, err
	}
	finishReports := c.startReports(ctx)
	err = c.writeFiles(ctx)
	finishReports(err == nil)
	if err != nil {
		return nil, err
	}
	return c.manifest, nil
}

func openEmptyLocation(ctx context.Context, url string, config S3Config) (location, error) {
	destination, err := openLocation(url, config)
	if err != nil {
		return nil, err
	}
	files, err := destination.listFiles(ctx)
	if len(files) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "%s contains %s, expected an empty or new directory", destination.describe(""), slices.Min(slices.Collect(maps.Keys(files))))
	}
	return destination, err
}

func (c *creation) reportNotice(format string, arguments ...any) {
	if c.OnNotice != nil {
		c.OnNotice(fmt.Sprintf(format, arguments...))
	}
}

// openParent refuses a chain with a missing file, on which no increment could be restored.
func (c *creation) openParent(ctx context.Context) error {
	if c.Since == "" {
		return nil
	}
	links, err := openChain(ctx, c.Since, c.S3)
	if err == nil {
		err = links.checkFileSizes(ctx)
	}
	switch {
	case err != nil:
		return fmt.Errorf("--since: %w", err)
	case links[0].ClusterID != c.manifest.ClusterID:
		c.reportNotice("the backup is full, because %s is of cluster %s", links[0].location.describe(""), links[0].ClusterID)
		return nil
	case len(links) == maxChainLength:
		c.reportNotice("the backup is full, because the chain has reached its limit of %d backups", maxChainLength)
	default:
		c.parent = links[0]
	}
	c.manifest.Slot = links[0].Slot
	return nil
}

// selectRoots lists the shards in the manifest, with their roots.
func (c *creation) selectRoots(ctx context.Context) error {
	shards, err := wire.SelectShards(c.Shards, c.manifest.ShardCount)
	for _, shard := range c.ExcludedShards {
		if err == nil {
			err = wire.ValidateShard(shard, c.manifest.ShardCount)
		}
	}
	if err != nil {
		return err
	}
	if shards = slices.DeleteFunc(shards, func(shard uint32) bool { return slices.Contains(c.ExcludedShards, shard) }); len(shards) == 0 {
		return apierror.New(apierror.InvalidArgument, "every shard is excluded, expected at least one in the backup")
	}
	var roots []client.ShardRoot
	if c.At.IsZero() {
		roots, err = c.store.ListShards(ctx, shards...)
	} else {
		roots, err = c.store.ListShardsAt(ctx, c.At, shards...)
	}
	if errors.Is(err, client.ErrUnavailable) {
		return fmt.Errorf("%w; --exclude-shards saves the other shards as a partial backup", err)
	}
	for _, root := range roots {
		c.manifest.Shards = append(c.manifest.Shards, Shard{Shard: root.Shard, Epoch: root.Position.Epoch, Generation: root.Position.Generation, Root: root.Root})
	}
	c.manifest.IsPartial = len(shards) < int(c.manifest.ShardCount)
	return err
}

func (c *creation) getCursor(shard *Shard) client.Cursor {
	return (&client.CursorInfo{ClusterID: c.clusterID, Shard: shard.Shard, Position: shard.getPosition(), Root: shard.Root}).GetCursor()
}

// findBase returns the parent's state of shard, or nil if no diff leads from there.
func (c *creation) findBase(shard *Shard) *Shard {
	if c.parent.Manifest == nil {
		return nil
	}
	if base := c.parent.findShard(shard.Shard); base != nil && base.getPosition().Compare(shard.getPosition()) <= 0 {
		return base
	}
	return nil
}

func (c *creation) writeFiles(ctx context.Context) (err error) {
	if c.manifest.RunID, err = c.location.prepare(); err != nil {
		return err
	}
	err = c.manifest.forEachShard(ctx, "copying", transferConcurrency, c.OnProgress, c.writeShard)
	if err == nil {
		err = c.recordParent()
	}
	var data []byte
	if err == nil {
		data, err = c.manifest.encode()
	}
	if err == nil {
		// After any other failure the manifest may exist, so its files must stay.
		if err = c.location.commitFile(ctx, manifestFileName, data); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout+time.Duration(len(c.manifest.Shards))*50*time.Millisecond)
	defer cancel()
	for _, shard := range c.manifest.Shards {
		if shard.FileSHA256 != "" {
			_ = c.location.removeFile(ctx, c.manifest.getFileName(shard.Shard)) // No manifest names it.
		}
	}
	return err
}

// recordParent leaves a backup without increments independent of its parent.
func (c *creation) recordParent() error {
	if c.parent.Manifest == nil {
		return nil
	}
	fullCount := len(slices.DeleteFunc(slices.Clone(c.manifest.Shards), func(shard Shard) bool { return shard.IsIncrement }))
	if fullCount > 0 {
		c.reportNotice("%d shards are written in full, because %s has no root of them that the cluster retains", fullCount, c.parent.location.describe(""))
	}
	if fullCount == len(c.manifest.Shards) {
		return nil
	}
	url, err := formatReference(c.location, c.parent.location)
	c.manifest.Parent = &Parent{URL: url, SHA256: c.parent.SHA256}
	return err
}

// writeShard writes a shard in full if its base has expired or was lost, so no chain ever breaks.
func (c *creation) writeShard(ctx context.Context, shard *Shard) error {
	if base := c.findBase(shard); base != nil {
		if err := c.writeShardFile(ctx, shard, base); !errors.Is(err, client.ErrResnapshotRequired) {
			return err
		}
	}
	return c.writeShardFile(ctx, shard, nil)
}

// writeShardFile completes shard once its file exists. base is nil for a full file.
func (c *creation) writeShardFile(ctx context.Context, shard, base *Shard) error {
	written, encodePage := *shard, encodeFullPage
	options := client.DiffOptions{Shard: shard.Shard, To: c.getCursor(shard)}
	if base != nil {
		written.IsIncrement, written.RecordCount, options.From, encodePage = true, base.RecordCount, c.getCursor(base), encodeIncrementPage
	}
	options.Encode = func(changes []client.Change) []byte { return encodePage(c.compressor, changes) }
	err := c.location.writeFile(ctx, c.manifest.getFileName(shard.Shard), func(output io.Writer) error {
		writer := &shardWriter{shard: &written, output: output, checksum: sha256.New()}
		if err := c.store.Diff(ctx, options, writer.writePage); err != nil {
			return err
		}
		return writer.finish()
	})
	if err == nil {
		*shard = written
	}
	return err
}
