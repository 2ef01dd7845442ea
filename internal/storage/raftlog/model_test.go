package raftlog

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testDirectory  = "/data/log"
	testMarkerPath = "/run/marker"
	testGroupCount = 5
)

// newTestConfig uses files and a cache so small that a few batches cause
// rotation, recycling, rewriting and disk reads.
func newTestConfig(fs, markerFS vfs.FS) Config {
	return Config{
		FS: fs, Directory: testDirectory, MarkerFS: markerFS, MarkerPath: testMarkerPath, Logger: slog.New(slog.DiscardHandler),
		CacheBytes: 8 << 10, MaxFileBytes: 32 << 10, RetentionBytes: 128 << 10, ManualSync: true,
	}
}

func openLog(t testing.TB, config Config) *Log {
	t.Helper()
	log, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func cloneSyncedData(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func listLogFiles(t *testing.T, fs vfs.FS) []string {
	names, err := fs.List(testDirectory)
	require.NoError(t, err)
	var paths []string
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, logSuffix) {
			paths = append(paths, fs.PathJoin(testDirectory, name))
		}
	}
	return paths
}

func newEntry(index, term uint64, data string) *raftpb.Entry {
	return &raftpb.Entry{Index: new(index), Term: new(term), Type: new(raftpb.EntryType(index % 3)), Data: []byte(data)}
}

// model is the expected content of a log. Its updates copy what they change, so
// earlier values remain valid.
type model struct {
	nodeMetadata string
	groups       map[GroupID]modelGroup
}

type modelGroup struct {
	hardState           [3]uint64
	metadata            string
	baseIndex, baseTerm uint64
	entries             []modelEntry
}

type modelEntry struct {
	term uint64
	data string
}

func (m model) isEqual(other model) bool {
	return m.nodeMetadata == other.nodeMetadata && maps.EqualFunc(m.groups, other.groups, func(a, b modelGroup) bool {
		return a.hardState == b.hardState && a.metadata == b.metadata && a.baseIndex == b.baseIndex &&
			a.baseTerm == b.baseTerm && slices.Equal(a.entries, b.entries)
	})
}

// generateBatch returns a random valid batch and the model after it. Group 0
// changes rarely, so its entries get rewritten.
func (m model) generateBatch(random *rand.Rand) (*Batch, model) {
	next := model{nodeMetadata: m.nodeMetadata, groups: map[GroupID]modelGroup{}}
	maps.Copy(next.groups, m.groups)
	batch := &Batch{}
	for range 1 + random.IntN(4) {
		id, maxDataLength := GroupID(1+random.IntN(testGroupCount-1)), 400
		if random.IntN(100) == 0 {
			id, maxDataLength = 0, 4
		}
		group := next.groups[id]
		token := fmt.Sprintf("%016x", random.Uint64())
		switch choice := random.IntN(100); {
		case choice < 55:
			keptCount := len(group.entries)
			if choice < 8 {
				keptCount = random.IntN(keptCount + 1)
			}
			group.entries = slices.Clone(group.entries[:keptCount])
			var entries []*raftpb.Entry
			for range 1 + random.IntN(3) {
				entry := modelEntry{random.Uint64N(1000), strings.Repeat(token, max(0, random.IntN(maxDataLength)-maxDataLength/2))}
				group.entries = append(group.entries, entry)
				entries = append(entries, newEntry(group.baseIndex+uint64(len(group.entries)), entry.term, entry.data))
			}
			batch.AppendEntries(id, entries)
		case choice < 78:
			count := random.IntN(len(group.entries) + 1)
			if count > 0 {
				group.baseTerm = group.entries[count-1].term
			}
			group.baseIndex, group.entries = group.baseIndex+uint64(count), group.entries[count:]
			batch.Truncate(id, group.baseIndex)
		case choice < 88:
			group.hardState = [3]uint64{random.Uint64(), random.Uint64(), random.Uint64()}
			batch.SetHardState(id, &raftpb.HardState{Term: new(group.hardState[0]), Vote: new(group.hardState[1]), Commit: new(group.hardState[2])})
		case choice < 93:
			group.metadata = token
			batch.SetMetadata(id, []byte(token))
		case choice < 96:
			group.baseIndex, group.baseTerm, group.entries = random.Uint64N(1<<40), random.Uint64(), nil
			batch.Reset(id, group.baseIndex, group.baseTerm)
		case choice < 98:
			next.nodeMetadata = token
			batch.SetNodeMetadata([]byte(token))
			continue
		default:
			delete(next.groups, id)
			batch.Remove(id)
			continue
		}
		next.groups[id] = group
	}
	return batch, next
}

// readModel reads the whole log through its public methods.
func readModel(t testing.TB, log *Log) model {
	t.Helper()
	actual := model{nodeMetadata: string(log.GetNodeMetadata()), groups: map[GroupID]modelGroup{}}
	for _, id := range log.ListGroups() {
		group := log.GetGroup(id)
		first, _ := group.FirstIndex()
		last, _ := group.LastIndex()
		baseTerm, err := group.Term(first - 1)
		require.NoError(t, err)
		hardState := group.GetHardState()
		state := modelGroup{
			hardState: [3]uint64{hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit()},
			metadata:  string(group.GetMetadata()), baseIndex: first - 1, baseTerm: baseTerm,
		}
		entries, err := group.Entries(first, last+1, math.MaxUint64)
		require.NoError(t, err)
		for offset, entry := range entries {
			index := first + uint64(offset)
			term, err := group.Term(index)
			require.True(t, err == nil && entry.GetIndex() == index && entry.GetTerm() == term && entry.GetType() == raftpb.EntryType(index%3),
				"group %d, index %d: term %d, error %v, entry %v", id, index, term, err, entry)
			state.entries = append(state.entries, modelEntry{term, string(entry.Data)})
		}
		actual.groups[id] = state
	}
	return actual
}

func writeRandomBatches(t *testing.T, log *Log, current model, seed uint64, count int) model {
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		var batch *Batch
		batch, current = current.generateBatch(random)
		require.NoError(t, log.Write(batch))
	}
	return current
}

// writeEntries appends count entries of 1,000 bytes to a group, one frame each.
func writeEntries(t *testing.T, log *Log, id GroupID, count int) {
	for range count {
		last, _ := log.GetGroup(id).LastIndex()
		var batch Batch
		batch.AppendEntries(id, []*raftpb.Entry{newEntry(last+1, 1, fmt.Sprintf("%01000d", last+1))})
		require.NoError(t, log.Write(&batch))
	}
}
