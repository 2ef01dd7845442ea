package pgsink

import (
	"bytes"
	"context"
	"iter"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// hashCache lists a shard's rows for a reconciliation. SQL cannot compute a key's shard, so one scan of the table
// fills a hashFile for all shards.
type hashCache struct {
	pool       *pgxpool.Pool
	schema     *schema
	shardCount uint32

	// fileMutex is held exclusively while file is replaced.
	fileMutex sync.RWMutex
	file      *hashFile

	validMutex sync.Mutex
	// validAfterKeys has the shards whose records in file equal the table's after a key, which is nil before the first batch.
	validAfterKeys map[uint32][]byte
}

// readCopy is a client.CopyReader.
func (c *hashCache) readCopy(ctx context.Context, shard uint32, keys client.KeyRange) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		if shard >= c.shardCount {
			return // A shard of the cluster that a restore has replaced.
		}
		var err error
		c.fileMutex.RLock()
		if c.isValid(shard, keys) {
			defer c.fileMutex.RUnlock()
		} else {
			c.fileMutex.RUnlock()
			c.fileMutex.Lock()
			defer c.fileMutex.Unlock()
			if !c.isValid(shard, keys) {
				err = c.scanTable(ctx)
			}
		}
		if err == nil {
			err = c.file.visitRecords(shard, keys, func(record client.Record) bool { return yield(record, nil) })
		}
		if err != nil {
			yield(client.Record{}, err)
		}
	}
}

// isValid requires fileMutex.
func (c *hashCache) isValid(shard uint32, keys client.KeyRange) bool {
	c.validMutex.Lock()
	defer c.validMutex.Unlock()
	afterKey, found := c.validAfterKeys[shard]
	return c.file != nil && found && bytes.Compare(keys.AfterKey, afterKey) >= 0
}

// invalidateBatch follows each attempt to apply batch. The batches of one diff or reconciliation are in key order.
func (c *hashCache) invalidateBatch(batch *client.Batch) {
	c.validMutex.Lock()
	afterKey, found := c.validAfterKeys[batch.Shard]
	if batch.Done {
		delete(c.validAfterKeys, batch.Shard)
	} else if last := len(batch.Changes) - 1; found && last >= 0 && bytes.Compare(batch.Changes[last].Key, afterKey) > 0 {
		c.validAfterKeys[batch.Shard] = bytes.Clone(batch.Changes[last].Key)
	}
	isUnused := found && len(c.validAfterKeys) == 0
	c.validMutex.Unlock()
	if isUnused {
		c.discardFile()
	}
}

func (c *hashCache) discardFile() {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.closeFile()
}

func (c *hashCache) closeFile() {
	if c.file != nil {
		c.file.close()
		c.file = nil
	}
}

// scanTable replaces c.file, and requires fileMutex exclusively.
func (c *hashCache) scanTable(ctx context.Context) error {
	c.closeFile()
	// A batch that the scan does not see is committed, and therefore invalidated, after this.
	c.validMutex.Lock()
	c.validAfterKeys = make(map[uint32][]byte, c.shardCount)
	for shard := range c.shardCount {
		c.validAfterKeys[shard] = nil
	}
	c.validMutex.Unlock()
	file, err := createHashFile(c.shardCount)
	if err != nil {
		return err
	}
	var key, hash, previousKey []byte
	// The expression is tree.HashValue. A rejection, which is retried, and a NULL value get a hash that no value has.
	rows, _ := c.pool.Query(ctx, `SELECT `+c.schema.key.formatAsBytes()+`, sha256(decode('00', 'hex') || `+c.schema.value.formatAsBytes()+`) FROM `+c.schema.table+`
		UNION ALL SELECT key, NULL FROM `+c.schema.rejections+` ORDER BY 1, 2 NULLS FIRST`)
	_, err = pgx.ForEachRow(rows, []any{&key, &hash}, func() error {
		if bytes.Equal(key, previousKey) {
			return nil
		}
		previousKey = key
		valueHash := tree.Hash{1}
		copy(valueHash[:], hash)
		return file.appendRecord(key, &valueHash)
	})
	if err != nil {
		file.close()
		return err
	}
	c.file = file
	return nil
}
