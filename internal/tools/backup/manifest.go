// Package backup creates, verifies and restores backups. A backup is a directory with one compressed
// file per shard and a manifest. The manifest is written last, so only a complete backup has one.
package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// formatVersion 2 added FormerShardCounts.
	formatVersion    = 2
	manifestFileName = "manifest.json"
)

// ErrDamaged is wrapped by every error about an incomplete or altered backup.
var ErrDamaged = errors.New("the backup is incomplete or damaged")

// Manifest describes a backup.
type Manifest struct {
	Version    int       `json:"version"`
	ClusterID  string    `json:"cluster_id"`
	CreatedAt  time.Time `json:"created_at"`
	ShardCount uint32    `json:"shard_count"`
	// FormerShardCounts are those of the clusters from whose backups the cluster descends.
	FormerShardCounts []uint32 `json:"former_shard_counts,omitempty"`
	// Shards is indexed by shard.
	Shards []Shard `json:"shards"`
	// SHA256 covers the compact JSON form of the manifest in which this field is empty.
	SHA256 string `json:"sha256"`
}

// Shard describes the state of one shard and the file that holds it.
type Shard struct {
	Shard       uint32    `json:"shard"`
	Epoch       uint64    `json:"epoch"`
	Generation  uint64    `json:"generation"`
	Root        tree.Hash `json:"root"`
	RecordCount int64     `json:"record_count"`
	FileBytes   int64     `json:"file_bytes"`
	FileSHA256  string    `json:"file_sha256"`
}

// ProgressFunc is told that a stage has handled recordCount more records and is about fraction done.
// Calls may be concurrent.
type ProgressFunc func(stage string, recordCount int64, fraction float64)

// SumShards returns the totals over all shards.
func (m *Manifest) SumShards() (recordCount, fileBytes int64) {
	for _, shard := range m.Shards {
		recordCount, fileBytes = recordCount+shard.RecordCount, fileBytes+shard.FileBytes
	}
	return recordCount, fileBytes
}

func (m *Manifest) computeChecksum() (string, error) {
	unsealed := *m
	unsealed.SHA256 = ""
	data, err := json.Marshal(unsealed)
	checksum := sha256.Sum256(data)
	return hex.EncodeToString(checksum[:]), err
}

func readManifest(directory string) (*Manifest, error) {
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return nil, apierror.New(apierror.InvalidArgument, "%s is not a directory", directory)
	}
	path := filepath.Join(directory, manifestFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s does not exist", ErrDamaged, path)
	} else if err != nil {
		return nil, err
	}
	// Version is decoded even if another field has a type of a later version.
	var manifest Manifest
	err = json.Unmarshal(data, &manifest)
	if (manifest.Version < 1 || manifest.Version > formatVersion) && (err == nil || manifest.Version != 0) {
		return nil, fmt.Errorf("%s: expected format version 1 to %d, actual %d", path, formatVersion, manifest.Version)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	if checksum, err := manifest.computeChecksum(); err != nil || checksum != manifest.SHA256 {
		return nil, fmt.Errorf("%w: %s: expected checksum %s, actual %s", ErrDamaged, path, manifest.SHA256, checksum)
	}
	if manifest.ShardCount == 0 || len(manifest.Shards) != int(manifest.ShardCount) {
		return nil, fmt.Errorf("%w: %s lists %d of %d shards", ErrDamaged, path, len(manifest.Shards), manifest.ShardCount)
	}
	return &manifest, nil
}
