package pgsink

import (
	"bytes"
	"encoding/binary"
	"os"
	"sort"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// hashBlockBytes is the size from which a shard's buffer is written to the file.
const hashBlockBytes = 8 << 10

// hashFile holds keys and value hashes in a temporary file, in blocks of one shard each.
// A record is its key's length as a uvarint, the key, and the hash.
type hashFile struct {
	file      *os.File
	byteCount int64
	shards    []shardBlocks
}

// shardBlocks has a shard's records in key order: first blocks, then buffer.
type shardBlocks struct {
	blocks []hashBlock
	buffer []byte
}

type hashBlock struct {
	lastKey   []byte
	offset    int64
	byteCount int
}

func createHashFile(shardCount uint32) (*hashFile, error) {
	file, err := os.CreateTemp("", "rootdiff-sink-")
	if err != nil {
		return nil, err
	}
	// A killed process then leaves no file.
	if err := os.Remove(file.Name()); err != nil {
		_ = file.Close()
		return nil, err
	}
	return &hashFile{file: file, shards: make([]shardBlocks, shardCount)}, nil
}

func (f *hashFile) close() { _ = f.file.Close() }

// appendRecord requires ascending keys.
func (f *hashFile) appendRecord(key []byte, valueHash *tree.Hash) error {
	shard := &f.shards[keyspace.LocateKey(key, uint32(len(f.shards)))]
	shard.buffer = append(append(binary.AppendUvarint(shard.buffer, uint64(len(key))), key...), valueHash[:]...)
	if len(shard.buffer) < hashBlockBytes {
		return nil
	}
	byteCount, err := f.file.Write(shard.buffer)
	shard.blocks, shard.buffer = append(shard.blocks, hashBlock{bytes.Clone(key), f.byteCount, byteCount}), shard.buffer[:0]
	f.byteCount += int64(byteCount)
	return err
}

// visitRecords calls visit with the shard's records in keys while it returns true. It is safe for concurrent use.
func (f *hashFile) visitRecords(shardIndex uint32, keys client.KeyRange, visit func(client.Record) bool) error {
	shard := &f.shards[shardIndex]
	firstIndex := sort.Search(len(shard.blocks), func(index int) bool { return bytes.Compare(shard.blocks[index].lastKey, keys.AfterKey) > 0 })
	for _, block := range shard.blocks[firstIndex:] {
		data := make([]byte, block.byteCount)
		if _, err := f.file.ReadAt(data, block.offset); err != nil || !visitBlock(data, keys, visit) {
			return err
		}
	}
	visitBlock(shard.buffer, keys, visit)
	return nil
}

// visitBlock reports whether the next block must be visited too.
func visitBlock(data []byte, keys client.KeyRange, visit func(client.Record) bool) bool {
	for len(data) > 0 {
		keyLength, keyOffset := binary.Uvarint(data)
		hashOffset := keyOffset + int(keyLength)
		record := client.Record{Key: data[keyOffset:hashOffset], ValueHash: tree.Hash(data[hashOffset:])}
		data = data[hashOffset+len(record.ValueHash):]
		if bytes.Compare(record.Key, keys.AfterKey) > 0 && (!keys.Contains(record.Key) || !visit(record)) {
			return false
		}
	}
	return true
}
