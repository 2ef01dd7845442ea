package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// maxChainLength bounds the files that a shard's merge reads at once.
const maxChainLength = 32

// link is one backup of a chain.
type link struct {
	*Manifest
	location location
}

// chain is a backup, followed by its ancestors.
type chain []link

// openChain reads the manifests, and checks that each is the one that its child names.
func openChain(ctx context.Context, url string, config S3Config) (chain, error) {
	source, err := openLocation(url, config)
	if err != nil {
		return nil, err
	}
	manifest, err := readManifest(ctx, source)
	if err != nil {
		return nil, err
	}
	links := chain{{manifest, source}}
	for child := links[0]; child.Parent != nil; child = links[len(links)-1] {
		if len(links) == maxChainLength {
			return nil, fmt.Errorf("%w: the chain has more than %d backups", ErrDamaged, maxChainLength)
		}
		parent, err := child.openParent(ctx, config)
		if err != nil {
			return nil, fmt.Errorf("parent of %s: %w", child.location.describe(""), err)
		}
		links = append(links, parent)
	}
	return links, nil
}

func (l link) openParent(ctx context.Context, config S3Config) (parent link, err error) {
	parent.location, err = resolveReference(l.location, l.Parent.URL, config)
	if err != nil {
		return parent, err
	}
	parent.Manifest, err = readManifest(ctx, parent.location)
	switch {
	case errors.As(err, new(noBackupError)):
		return parent, fmt.Errorf("%w: %s does not exist", ErrDamaged, parent.location.describe(""))
	case err != nil:
		return parent, err
	case parent.SHA256 != l.Parent.SHA256:
		return parent, fmt.Errorf("%w: %s is another backup: expected checksum %s, actual %s", ErrDamaged, parent.location.describe(""), l.Parent.SHA256, parent.SHA256)
	}
	for _, shard := range l.Shards {
		if shard.IsIncrement && parent.findShard(shard.Shard) == nil {
			return parent, fmt.Errorf("%w: %s lacks shard %d", ErrDamaged, parent.location.describe(""), shard.Shard)
		}
	}
	return parent, nil
}

// checkCompleteness refuses a partial backup, unless the caller has asked for one.
func (c chain) checkCompleteness(allowsPartial bool) error {
	if c[0].IsPartial && !allowsPartial {
		return apierror.New(apierror.ConditionFailed, "the backup is partial: it has %d of %d shards; pass --allow-partial to use it all the same", len(c[0].Shards), c[0].ShardCount)
	}
	return nil
}

// selectLinks returns the backups whose files make up shard, back to its full one.
func (c chain) selectLinks(shard uint32) chain {
	return c[:1+slices.IndexFunc(c, func(l link) bool { return !l.findShard(shard).IsIncrement })]
}

// checkFileSizes is the part of a verification that reads no shard's file.
func (c chain) checkFileSizes(ctx context.Context) error {
	for depth, l := range c {
		sizes, err := l.location.listFiles(ctx)
		if err != nil {
			return err
		}
		for _, shard := range c[0].Shards {
			if depth >= len(c.selectLinks(shard.Shard)) {
				continue
			}
			name, expected := l.getFileName(shard.Shard), l.findShard(shard.Shard).FileBytes
			if actual, found := sizes[name]; !found {
				return fmt.Errorf("%w: %s: %w", ErrDamaged, l.location.describe(name), fs.ErrNotExist)
			} else if actual != expected {
				return fmt.Errorf("%w: %s: expected %d bytes, actual %d", ErrDamaged, l.location.describe(name), expected, actual)
			}
		}
	}
	return nil
}

// shardMerger iterates over the records of one shard in key order. It reads each file to its end, and so compares its checksum.
type shardMerger struct {
	// record is the reader at the current record, or nil before the first and after the last.
	record  *shardReader
	readers []*shardReader
	// pending has the readers that have not ended, by key and then from the newest.
	pending []*shardReader
	// consumedKey is a buffer of readRecord.
	consumedKey []byte
}

// openShard reads at most about bufferBytes ahead, over all files.
func (c chain) openShard(ctx context.Context, shard uint32, bufferBytes int) (*shardMerger, error) {
	m, links := &shardMerger{}, c.selectLinks(shard)
	for depth, l := range links {
		reader, err := l.openShardFile(ctx, shard, depth, bufferBytes/len(links))
		if err == nil {
			m.readers, m.pending = append(m.readers, reader), slices.Insert(m.pending, 0, reader)
			err = m.advanceFirstReader()
		}
		if err != nil {
			m.close()
			return nil, err
		}
	}
	return m, nil
}

func (m *shardMerger) close() {
	for _, reader := range m.readers {
		reader.close()
	}
}

// advanceFirstReader restores the order of pending. The full file has most records, so it mostly stays first.
func (m *shardMerger) advanceFirstReader() error {
	reader := m.pending[0]
	if found, err := reader.readRecord(); !found {
		m.pending = m.pending[1:]
		return err
	}
	for index := 1; index < len(m.pending); index++ {
		next := m.pending[index]
		if cmp.Or(bytes.Compare(reader.key, next.key), cmp.Compare(reader.depth, next.depth)) < 0 {
			break
		}
		m.pending[index-1], m.pending[index] = next, reader
	}
	return nil
}

// readRecord returns false after the last record.
func (m *shardMerger) readRecord() (found bool, err error) {
	for {
		if m.record != nil {
			m.consumedKey, m.record = append(m.consumedKey[:0], m.record.key...), nil
			for len(m.pending) > 0 && bytes.Equal(m.pending[0].key, m.consumedKey) {
				if err := m.advanceFirstReader(); err != nil {
					return false, err
				}
			}
		}
		if len(m.pending) == 0 {
			return false, nil
		}
		if m.record = m.pending[0]; !m.record.isDelete {
			return true, nil
		}
	}
}

// readShard calls handle with the reader at each record of a shard.
func (c chain) readShard(ctx context.Context, shard uint32, handle func(record *shardReader) error) error {
	const bufferBytes = 8 << 20
	merger, err := c.openShard(ctx, shard, bufferBytes)
	if err != nil {
		return err
	}
	defer merger.close()
	for ctx.Err() == nil {
		if found, err := merger.readRecord(); !found {
			return err
		}
		if err := handle(merger.record); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}
