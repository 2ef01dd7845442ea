package check

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

func (r *run) runProofReader(ctx context.Context) {
	random := r.newRandom("proof reader", 0)
	for wait.Sleep(ctx, r.scaleInterval(drawDuration(random, 0, 100*time.Millisecond))) {
		if r.isPaused.Load() {
			continue
		}
		shard := uint32(random.IntN(len(r.shards)))
		keyIndex := random.IntN([]int{16, smallKeyCount}[random.IntN(2)])
		if read := r.readProof(ctx, r.clients[random.IntN(clientCount)], shard, keyIndex); ctx.Err() == nil {
			r.recordProofRead(read)
		}
	}
}

// readSmallKeys reads every small key of each shard that answers. It replaces final contents that cannot be read.
func (r *run) readSmallKeys(ctx context.Context) {
	for _, shard := range r.shards {
		for keyIndex := range smallKeyCount {
			read := r.readProof(ctx, r.clients[0], shard, keyIndex)
			if read.Error != "" {
				break
			}
			r.recordProofRead(read)
		}
	}
}

func (r *run) readProof(ctx context.Context, store *client.Client, shard uint32, keyIndex int) ProofRead {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	read := ProofRead{Shard: shard, Key: r.formatPipelinedKey(shard, "small", keyIndex), Call: r.getTime()}
	record, err := store.GetWithProof(ctx, []byte(read.Key))
	read.Return = r.getTime()
	if err != nil {
		read.Error = err.Error()
		return read
	}
	read.Root, read.Proof = convertRoot(record.Root.Position, record.Root.Root), record.Proof
	if record.Found {
		read.Value = hashValue(record.Value)
	}
	return read
}

func (r *run) recordProofRead(read ProofRead) {
	r.record(func(h *History) {
		h.ProofReads = append(h.ProofReads, read)
		if read.Error == "" {
			h.RootReads = append(h.RootReads, RootRead{read.Shard, read.Root, read.Call, read.Return})
		}
	})
}

// parseProofNode reads the first node of proof. isValid is false if it is truncated.
func parseProofNode(proof []byte) (level byte, entries []treeEntry, remainder []byte, isValid bool) {
	if len(proof) < 2 {
		return 0, nil, nil, false
	}
	level, entries, remainder = proof[0], make([]treeEntry, proof[1]), proof[2:]
	for index := range entries {
		if len(remainder) < 2 || len(remainder) < 2+int(binary.BigEndian.Uint16(remainder)) {
			return 0, nil, nil, false
		}
		end := 2 + int(binary.BigEndian.Uint16(remainder))
		entries[index].key, remainder = string(remainder[2:end]), remainder[end:]
	}
	if len(remainder) < len(entries)*len(Hash{}) {
		return 0, nil, nil, false
	}
	for index := range entries {
		remainder = remainder[copy(entries[index].hash[:], remainder):]
	}
	return level, entries, remainder, true
}

// verifyProof follows docs/tree-format.md, and returns the value hash that proof gives key.
func verifyProof(expected Hash, key string, proof []byte) (value Hash, isValid bool) {
	if len(proof) == 0 || proof[0] != 1 {
		return Hash{}, false
	}
	for proof = proof[1:]; ; {
		level, entries, remainder, isValid := parseProofNode(proof)
		if !isValid || hashNode(level, entries) != expected {
			return Hash{}, false
		}
		index := slices.IndexFunc(entries, func(entry treeEntry) bool { return entry.key >= key })
		switch {
		case index < 0 || level == 0 && entries[index].key != key:
			return Hash{}, len(remainder) == 0
		case level == 0:
			return entries[index].hash, len(remainder) == 0
		}
		expected, proof = entries[index].hash, remainder
	}
}

func validateProofs(m *model, verdict *Verdict) {
	absentCount := 0
	for _, read := range m.ProofReads {
		if read.Error != "" {
			if !isUnavailability(read.Error) && m.isFaultFree(read.Call, read.Return) {
				verdict.addViolation("key %s at %s: the read failed without a fault: %s", read.Key, read.Call, read.Error)
			}
			continue
		}
		verdict.CheckedCount++
		if read.Value == (Hash{}) {
			absentCount++
		}
		if value, isValid := verifyProof(read.Root.Hash, read.Key, read.Proof); !isValid || value != read.Value {
			verdict.addViolation("key %s at %s: the proof does not lead from value %s to root %s", read.Key, read.Call, read.Value, read.Root)
		}
		s := m.shards[read.Shard]
		if index, found := s.findRoot(read.Root.Position); found && s.roots[index].isExplained && s.getValue(read.Key, index) != read.Value {
			verdict.addViolation("key %s at root %s: expected value %s, actual %s", read.Key, read.Root, s.getValue(read.Key, index), read.Value)
		}
	}
	verdict.Summary = fmt.Sprintf("%d proofs, %d of them of absence", verdict.CheckedCount, absentCount)
}
