package bench

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// A consumer of billions of records cannot keep a copy. It reduces each diff to one sum of fingerprints
// for each key range, and the writers compute the same sums from their journal (journal.go).

// rangeStarts has the first key of each key range.
var rangeStarts = [...][]byte{
	nil, []byte("customs/"), []byte("parcel/"), []byte("parcel/CN"), []byte("parcel/FR"), []byte("parcel/IT"), []byte("parcel/PL"), []byte("{"),
}

// RangeDigests has the sum of some changes' fingerprints for each key range.
type RangeDigests [len(rangeStarts)]uint64

func findKeyRange(key []byte) int {
	return sort.Search(len(rangeStarts), func(index int) bool { return bytes.Compare(rangeStarts[index], key) > 0 }) - 1
}

// computeChangeFingerprint identifies a change. That of an add is the record's, so that a snapshot's
// digests are those of the shard's contents.
func computeChangeFingerprint(change *client.Change, hasOldValues bool) uint64 {
	keyHash := xxhash.Sum64(change.Key)
	fingerprint := computeFingerprint(keyHash, change.Value)
	if change.Kind == client.ChangeAdd {
		return fingerprint
	}
	fingerprint *= 2*uint64(change.Kind) + 3
	if hasOldValues {
		fingerprint += computeFingerprint(^keyHash, change.OldValue)
	}
	return fingerprint
}

// DiffDigest describes one diff that a consumer has received.
type DiffDigest struct {
	KeySet
	Consumer int
	// FromGeneration is 0 for a snapshot.
	FromGeneration, ToGeneration uint64
	HasOldValues                 bool
	Digests                      RangeDigests
}

// diffInProgress accumulates the batches of one diff.
type diffInProgress struct {
	digests  RangeDigests
	keyRange int
	lastKey  []byte
}

// addChanges returns the number of the dataset's keys in changes, and the first key that is out of order, if any.
func (d *diffInProgress) addChanges(data *dataset.Dataset, changes []client.Change, hasOldValues bool) (keyCount uint64, misplacedKey []byte) {
	lastKey := d.lastKey
	for index := range changes {
		change := &changes[index]
		if bytes.Compare(lastKey, change.Key) >= 0 && misplacedKey == nil {
			misplacedKey = change.Key
		}
		lastKey = change.Key
		if _, ok := data.ParseKey(change.Key); !ok {
			continue
		}
		for d.keyRange+1 < len(rangeStarts) && bytes.Compare(change.Key, rangeStarts[d.keyRange+1]) >= 0 {
			d.keyRange++
		}
		d.digests[d.keyRange] += computeChangeFingerprint(change, hasOldValues)
		keyCount++
	}
	d.lastKey = append(d.lastKey[:0], lastKey...)
	return keyCount, misplacedKey
}

// digestBatch needs state.mutex.
func (f *follower) digestBatch(state *shardCopy, batch *client.Batch) {
	keyCount, misplacedKey := state.diff.addChanges(f.run.data, batch.Changes, f.oldValues)
	f.run.deliveredKeyCount.Add(keyCount)
	if misplacedKey != nil {
		f.reportViolation(batch, "key %q is out of order", misplacedKey)
	}
	if !batch.Done {
		return
	}
	f.run.diffDigests.push(DiffDigest{KeySet{batch.Shard, f.group}, f.index, state.position.Generation, batch.Position.Generation, f.oldValues, state.diff.digests})
	state.diff = diffInProgress{lastKey: state.diff.lastKey[:0]}
}

// maxCheckedDiffCount bounds the message of one CheckDiffs call.
const maxCheckedDiffCount = 1 << 20

// checkDiffs has the writers check every diff since the last call. The load must have stopped.
func (r *run) checkDiffs() error {
	r.setStage("checking the diffs")
	for digests := range slices.Chunk(r.diffDigests.takeAll(), maxCheckedDiffCount) {
		exactCount, err := callWriters[int](r, "CheckDiffs", digests)
		if err != nil {
			return err
		}
		r.measurement.VerifiedDiffCount += exactCount
	}
	return nil
}
