// Package backup creates, verifies and restores backups. A backup has one compressed file per shard and a manifest, in a
// directory or in S3. The manifest is written last, so a backup exists once its manifest does.
//
// An incremental backup names its parent, and has for each shard either the changes since then or all records. Merging the
// files of such a chain by key gives each shard's root in the last manifest. A partial backup lacks some shards.
package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// formatVersion 2 added the fields that are omitted when empty, except VersionBase, which 3 added.
	formatVersion    = 3
	manifestFileName = "manifest.json"
	// maxManifestBytes exceeds the size at wire.MaxShardCount.
	maxManifestBytes = 64 << 20
)

// ErrDamaged is wrapped by every error about an incomplete or altered backup.
var ErrDamaged = errors.New("the backup is incomplete or damaged")

var runIDPattern = regexp.MustCompile(`^[a-z0-9]*$`)

// Manifest describes a backup.
type Manifest struct {
	Version    int       `json:"version"`
	ClusterID  string    `json:"cluster_id"`
	CreatedAt  time.Time `json:"created_at"`
	ShardCount uint32    `json:"shard_count"`
	// FormerShardCounts are those of the clusters from whose backups the cluster descends.
	FormerShardCounts []uint32 `json:"former_shard_counts,omitempty"`
	// VersionBase plus a shard's Generation is the Batch.Version of its root.
	VersionBase uint64 `json:"version_base,omitempty"`
	// ExpiryRuleCount is the number of the cluster's rules, which the backup lacks.
	ExpiryRuleCount uint32 `json:"expiry_rule_count,omitempty"`
	// At is set if the backup has the state at an earlier second.
	At time.Time `json:"at,omitzero"`
	// IsPartial is true if Shards lacks some.
	IsPartial bool `json:"is_partial,omitempty"`
	// RunID is part of the name of each shard's file.
	RunID string `json:"run_id,omitempty"`
	// Parent is set if any of Shards is an increment.
	Parent *Parent `json:"parent,omitempty"`
	// Slot is that of the consumer as which the backup was created.
	Slot *Slot `json:"slot,omitempty"`
	// Shards is in ascending order.
	Shards []Shard `json:"shards"`
	// SHA256 covers the compact JSON form of the manifest in which this field is empty.
	SHA256 string `json:"sha256"`
}

// Parent names the previous backup of a chain.
type Parent struct {
	// URL is relative to the backup, unless the two are in different stores.
	URL string `json:"url"`
	// SHA256 is that field of the parent's manifest.
	SHA256 string `json:"sha256"`
}

// Slot is a client.SlotID.
type Slot struct {
	NameHash uint64 `json:"name_hash,string"`
	Number   uint64 `json:"number,string"`
}

// Shard describes the state of one shard, and its file.
type Shard struct {
	Shard      uint32    `json:"shard"`
	Epoch      uint64    `json:"epoch"`
	Generation uint64    `json:"generation"`
	Root       tree.Hash `json:"root"`
	// RecordCount is that of the state, also in an increment.
	RecordCount int64  `json:"record_count"`
	FileBytes   int64  `json:"file_bytes"`
	FileSHA256  string `json:"file_sha256"`
	// IsIncrement is true if the file has the ChangeCount changes since the parent's root.
	IsIncrement bool  `json:"is_increment,omitempty"`
	ChangeCount int64 `json:"change_count,omitempty"`
}

func (s *Shard) getPosition() client.Position {
	return client.Position{Epoch: s.Epoch, Generation: s.Generation}
}

// SumShards returns the totals over all shards. fileBytes excludes the files of the parents.
func (m *Manifest) SumShards() (recordCount, fileBytes int64) {
	for _, shard := range m.Shards {
		recordCount, fileBytes = recordCount+shard.RecordCount, fileBytes+shard.FileBytes
	}
	return recordCount, fileBytes
}

// findShard returns nil if the backup lacks shard.
func (m *Manifest) findShard(shard uint32) *Shard {
	index, found := slices.BinarySearchFunc(m.Shards, shard, func(candidate Shard, shard uint32) int { return cmp.Compare(candidate.Shard, shard) })
	if !found {
		return nil
	}
	return &m.Shards[index]
}

// ListMissingShards returns the shards that a partial backup lacks.
func (m *Manifest) ListMissingShards() (shards []uint32) {
	for shard := range m.ShardCount {
		if m.findShard(shard) == nil {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (m *Manifest) getFileName(shard uint32) string {
	if m.RunID != "" {
		return fmt.Sprintf("shard-%04d.%s.zst", shard, m.RunID)
	}
	return fmt.Sprintf("shard-%04d.zst", shard)
}

func (m *Manifest) computeChecksum() (string, error) {
	unsealed := *m
	unsealed.SHA256 = ""
	data, err := json.Marshal(unsealed)
	checksum := sha256.Sum256(data)
	return hex.EncodeToString(checksum[:]), err
}

// encode sets SHA256.
func (m *Manifest) encode() (data []byte, err error) {
	if m.SHA256, err = m.computeChecksum(); err == nil {
		data, err = json.MarshalIndent(m, "", " ")
	}
	return append(data, '\n'), err
}

// validate checks the relations between the fields.
func (m *Manifest) validate() error {
	if m.ShardCount == 0 || m.ShardCount > wire.MaxShardCount || len(m.Shards) == 0 || m.IsPartial != (len(m.Shards) != int(m.ShardCount)) {
		return fmt.Errorf("it lists %d of %d shards", len(m.Shards), m.ShardCount)
	}
	if !runIDPattern.MatchString(m.RunID) {
		return fmt.Errorf("run_id is %q, expected lower-case letters and digits", m.RunID)
	}
	for index, shard := range m.Shards {
		if shard.Shard >= m.ShardCount || index > 0 && shard.Shard <= m.Shards[index-1].Shard {
			return fmt.Errorf("entry %d is shard %d, expected ascending shards below %d", index, shard.Shard, m.ShardCount)
		}
		if shard.IsIncrement && m.Parent == nil {
			return fmt.Errorf("shard %d is an increment, but there is no parent", shard.Shard)
		}
	}
	return nil
}

// noBackupError is the error for a location without any file.
type noBackupError struct{ error }

func (e noBackupError) Unwrap() error { return e.error }

func readManifest(ctx context.Context, source location) (*Manifest, error) {
	path := source.describe(manifestFileName)
	data, err := io.ReadAll(io.LimitReader(&fileReader{ctx: ctx, location: source, name: manifestFileName, buffer: make([]byte, 1<<20)}, maxManifestBytes))
	if err != nil {
		return nil, explainUnreadableManifest(ctx, source, err)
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
	if err := manifest.validate(); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	return &manifest, nil
}

func explainUnreadableManifest(ctx context.Context, source location, cause error) error {
	_, isLocal := source.(directory)
	if !isLocal && !errors.Is(cause, fs.ErrNotExist) {
		return cause
	}
	files, err := source.listFiles(ctx)
	switch {
	case err != nil:
		return err
	case !errors.Is(cause, fs.ErrNotExist):
		return cause
	case len(files) == 0:
		reason := "it has no files"
		if isLocal && files == nil {
			reason = "the path does not exist, so it is not a directory"
		}
		return noBackupError{apierror.New(apierror.InvalidArgument, "%s is not a backup: %s", source.describe(""), reason)}
	}
	return fmt.Errorf("%w: %s does not exist", ErrDamaged, source.describe(manifestFileName))
}
