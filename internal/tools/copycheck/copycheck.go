// Package copycheck recomputes the roots of a consumer's copy, and checks saved proofs, without a cluster.
// With one, it also names the keys that differ.
package copycheck

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/tree"
)

type edit struct {
	key       []byte
	valueHash tree.Hash
	isDelete  bool
	sequence
	// streamShard is the edit's "shard" field, or nil.
	streamShard *uint32
}

// sequence orders edits and snapshots. Lines with a version may come in any order, as from the files of a group's members.
// A line without one follows every line that was loaded before it, unless it predates versions.
type sequence struct {
	// version is the line's own, or else the highest so far of its shard.
	version    uint64
	hasVersion bool
	// predatesVersions marks the output of an earlier release. Its version is 0, and it precedes every line that has one.
	predatesVersions bool
	// batch counts the cursor lines before the line.
	batch int
}

// precedes is false for two lines of one version, which describe the same state.
func (s sequence) precedes(other sequence) bool {
	if s.hasVersion && (other.hasVersion || other.predatesVersions) || s.predatesVersions && other.hasVersion {
		return s.version < other.version
	}
	return s.batch < other.batch
}

// Copy is the state that a sequence of records and changes leads to. It holds the key and value hash
// of each one in a selected shard.
type Copy struct {
	shardCount      uint32
	edits           map[uint32][]edit
	batch           int
	highestVersions map[uint32]uint64
	// snapshots holds the start of the last snapshot, by "shard" field.
	snapshots    map[uint32]sequence
	lastSnapshot sequence
}

// ShardState is what a Copy holds of one shard.
type ShardState struct {
	Root        tree.Hash
	RecordCount int
}

// New returns an empty copy of some of the shardCount shards. It ignores the keys of the others.
func New(shardCount uint32, shards []uint32) *Copy {
	c := &Copy{shardCount: shardCount, edits: map[uint32][]edit{}, highestVersions: map[uint32]uint64{}, snapshots: map[uint32]sequence{}}
	for _, shard := range shards {
		c.edits[shard] = nil
	}
	return c
}

// Load applies an export, or the JSON output of diff or follow. Higher versions win, and then later lines.
func (c *Copy) Load(ctx context.Context, input io.Reader, options recordfile.Options) error {
	options.IgnoreUnknownFields = true
	c.batch++
	return recordfile.Read(ctx, input, options, func(entries []recordfile.Entry) error {
		for _, entry := range entries {
			current := sequence{entry.Version, entry.Version > 0, entry.PredatesVersions, c.batch}
			if entry.Kind == recordfile.SnapshotBatchEnd && entry.Shard != nil && isRollback(client.Cursor(entry.Value), client.Cursor(entry.Key)) {
				c.dropLostEdits(*entry.Shard, current)
			}
			if entry.Kind == recordfile.SnapshotBatchEnd && entry.Shard != nil && !current.precedes(c.snapshots[*entry.Shard]) {
				c.snapshots[*entry.Shard], c.lastSnapshot = current, current
			}
			if entry.Kind == recordfile.BatchEnd || entry.Kind == recordfile.SnapshotBatchEnd {
				c.batch++
				continue
			}
			shard := keyspace.LocateKey(entry.Key, c.shardCount)
			if current.hasVersion {
				c.highestVersions[shard] = max(c.highestVersions[shard], current.version)
			} else if !current.predatesVersions {
				current.version = c.highestVersions[shard]
			}
			if edits, isSelected := c.edits[shard]; isSelected {
				c.edits[shard] = append(edits, edit{bytes.Clone(entry.Key), tree.HashValue(entry.Value), entry.Kind == recordfile.Delete, current, entry.Shard})
			}
		}
		return nil
	})
}

// isRollback reports whether a snapshot is of an earlier root than the cursor that it replaces, as after a restore from disk images.
func isRollback(previousCursor, snapshotCursor client.Cursor) bool {
	if receipt, err := wire.ParseReceipt(string(snapshotCursor)); err == nil {
		snapshotCursor = client.Cursor(receipt.Cursor)
	}
	previous, previousError := client.ParseCursor(previousCursor)
	snapshot, snapshotError := client.ParseCursor(snapshotCursor)
	return previousError == nil && snapshotError == nil && previous.ClusterID == snapshot.ClusterID &&
		snapshot.GetOldestGeneration() < max(previous.Position.Generation, previous.TargetPosition.Generation)
}

// dropLostEdits removes what was loaded of streamShard before the batch that begins snapshot, since the shard uses those versions again.
func (c *Copy) dropLostEdits(streamShard uint32, snapshot sequence) {
	shard := streamShard % c.shardCount // A whole copy is checked as shard 0 of 1.
	if edits, isSelected := c.edits[shard]; isSelected {
		c.edits[shard] = slices.DeleteFunc(edits, func(earlier edit) bool {
			return earlier.batch < snapshot.batch && (earlier.streamShard == nil || *earlier.streamShard == streamShard)
		})
	}
	delete(c.snapshots, streamShard)
}

// ComputeStates returns the state of each of shards, which must be distinct, in the keys with prefixes.
func (c *Copy) ComputeStates(shards []uint32, prefixes [][]byte) ([]ShardState, error) {
	states := make([]ShardState, len(shards))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, shard := range shards {
		group.Go(func() (err error) {
			states[index], err = c.computeState(shard, prefixes)
			return err
		})
	}
	return states, group.Wait()
}

// isInEffect reports whether the copy holds the record of an edit. The shard's edits must be sorted.
func (c *Copy) isInEffect(shard uint32, index int) bool {
	edits := c.edits[shard]
	current, snapshot := &edits[index], c.snapshots[shard]
	if current.streamShard != nil {
		snapshot = c.snapshots[*current.streamShard]
	} else if c.shardCount == 1 {
		// The copy is checked as one shard, whatever number that shard has in the stream.
		snapshot = c.lastSnapshot
	}
	isReplaced := index+1 < len(edits) && bytes.Equal(current.key, edits[index+1].key)
	return !isReplaced && !current.isDelete && !current.precedes(snapshot)
}

func (c *Copy) computeState(shard uint32, prefixes [][]byte) (state ShardState, err error) {
	edits := c.edits[shard]
	slices.SortStableFunc(edits, func(first, second edit) int {
		return cmp.Or(bytes.Compare(first.key, second.key), cmp.Compare(first.version, second.version))
	})
	var builder tree.Builder
	for index, current := range edits {
		if !c.isInEffect(shard, index) || !keyspace.MatchesKey(prefixes, current.key) {
			continue
		}
		if err := builder.Add(current.key, current.valueHash); err != nil {
			return state, err
		}
		state.RecordCount++
	}
	state.Root = builder.Finish()
	return state, nil
}

// SavedProof is the output of "get --proof". Only Check establishes that Key, Found and Value are right.
type SavedProof struct {
	Key, Value []byte
	Found      bool
	// Root is the root that the file names, which proves nothing by itself.
	Root  tree.Hash
	proof tree.Proof
	// valueHash is the file's "value_hash", or nil.
	valueHash *tree.Hash
}

// ReadProof parses the output of "get --proof".
func ReadProof(input io.Reader) (saved SavedProof, err error) {
	var decoded struct {
		jsonform.Record
		Found     bool       `json:"found"`
		ValueHash *tree.Hash `json:"value_hash"`
		Proof     []byte     `json:"proof_base64"`
		Root      tree.Hash  `json:"root"`
	}
	data, err := io.ReadAll(io.LimitReader(recordfile.DecodeText(input), 32*wire.MaxValueBytes))
	if err != nil {
		return saved, err
	}
	if err := json.Unmarshal(data, &decoded); err != nil {
		return saved, apierror.New(apierror.InvalidArgument, `expected the output of "get --proof": %v`, err)
	}
	if decoded.Proof == nil {
		return saved, apierror.New(apierror.InvalidArgument, `expected the output of "get --proof": there is no field "proof_base64"`)
	}
	saved = SavedProof{Found: decoded.Found, Root: decoded.Root, proof: decoded.Proof, valueHash: decoded.ValueHash}
	saved.Key, err = decoded.GetKey()
	if err == nil && (decoded.Found || decoded.HasValue()) {
		saved.Value, err = decoded.GetValue()
	}
	return saved, err
}

// Check fails with tree.ErrInvalidProof unless the saved record, or its absence, is proven under root.
func (p *SavedProof) Check(root tree.Hash) error {
	if p.Root != root {
		return fmt.Errorf("%w: expected root %s, the file names %s", tree.ErrInvalidProof, root, p.Root)
	}
	valueHash, found, err := tree.VerifyProof(root, p.Key, p.proof)
	switch {
	case err != nil:
		return err
	case found != p.Found || !found && (p.Value != nil || p.valueHash != nil):
		return fmt.Errorf("%w: key %q: the proof shows found=%t, which the file contradicts", tree.ErrInvalidProof, p.Key, found)
	case found && (tree.HashValue(p.Value) != valueHash || p.valueHash != nil && *p.valueHash != valueHash):
		return fmt.Errorf("%w: key %q: the value does not have the proven hash %s", tree.ErrInvalidProof, p.Key, valueHash)
	}
	return nil
}
