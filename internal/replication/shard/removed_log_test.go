package shard

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// removalFixture is a member that has flushed lastRoot, and the disk and log of a removed replica that has flushed flushedRoot.
type removalFixture struct {
	*fixture
	disk                  *vfs.MemFS
	log                   multiraft.RemovedLog
	flushedRoot, lastRoot wire.Root
	// files are the member's. The removed replica lacks the last.
	files []history.FileInfo
}

// newRemovalFixture leaves a published write of each of values in the log, and then an unpublished one.
func newRemovalFixture(t *testing.T, values ...string) *removalFixture {
	f := &removalFixture{fixture: newFixture(t), disk: vfs.NewCrashableMem()}
	f.flushedRoot = f.writeFlushedVersions()
	_, err := vfs.Clone(f.manager.config.FS, f.disk, "/", "/", vfs.CloneSync)
	require.NoError(t, err)
	var entries []multiraft.Entry
	for index, value := range append(values, "unpublished") {
		header := entryHeader{version: wire.LatestFormatVersion, publish: index < len(values), clockMs: f.replica.clockMs}
		data := encodeEntry(header, wire.AppendCommand(nil, new(newCommand(2, uint64(index)+1, newPut("k", value)))))
		entries = append(entries, multiraft.Entry{Term: 1, Index: f.index + 1, Data: data})
		if header.publish {
			f.applyProposal(multiraft.Proposal{Data: data})
		}
	}
	f.flush()
	source := f.replica.openSource()
	defer source.Close()
	f.lastRoot, f.files = f.replica.store.GetCurrentRoot(), source.ListFiles()
	f.log = multiraft.RemovedLog{Voters: []uint32{1}, FirstIndex: entries[0].Index, LastIndex: f.index + 1}
	f.log.ReadEntries = func(firstIndex, _ uint64) ([]multiraft.Entry, error) {
		return entries[firstIndex-entries[0].Index:][:1], nil
	}
	f.published = nil
	return f
}

// rewriteFile durably replaces the contents of a file of shard 0 by the result of edit.
func (f *removalFixture) rewriteFile(filesystem vfs.FS, info history.FileInfo, edit func([]byte) []byte) {
	directory := f.manager.getPath(0, "")
	file, err := filesystem.Open(filesystem.PathJoin(directory, info.Name))
	require.NoError(f, err)
	data, err := io.ReadAll(file)
	require.NoError(f, errors.Join(err, file.Close()))
	file, err = filesystem.Create(filesystem.PathJoin(directory, info.Name), vfs.WriteCategoryUnspecified)
	require.NoError(f, err)
	_, err = file.Write(edit(data))
	require.NoError(f, errors.Join(err, file.Sync(), file.Close(), fsync.SyncDirectory(filesystem, directory)))
}

// newLastCopyFixture returns a fixture whose member has unread damage in a value of the log.
func newLastCopyFixture(t *testing.T) *removalFixture {
	value := make([]byte, 128<<10)
	_, err := rand.NewChaCha8([32]byte{}).Read(value)
	require.NoError(t, err)
	f := newRemovalFixture(t, string(value), "next")
	f.rewriteFile(f.manager.config.FS, f.files[len(f.files)-1], func(data []byte) []byte {
		data[len(data)/2] ^= 1
		return data
	})
	return f
}

// startRemovedNode returns the Manager of the removed replica's node.
func (f *removalFixture) startRemovedNode(filesystem vfs.FS, isDiskLow func() bool) *Manager {
	m := f.newManagerOn(filesystem)
	m.repairs.limiter = rate.NewLimiter(rate.Inf, 0)
	m.repairs.config = RepairConfig{
		NodeID: 2, IsDiskLow: isDiskLow, Logger: slog.New(slog.DiscardHandler),
		ListDesiredNodes: func(uint32) []uint32 { return f.log.Voters }, Yield: func(context.Context, time.Duration) {},
		NewPeerSource: func(uint32, uint32) historysync.Source {
			source, err := f.manager.openClosedSource(f.manager.getPath(0, ""))
			require.NoError(f, err)
			return source
		},
	}
	return m
}

// verifyLoggedVersions reads the versions of the log from what the node of m offers to its peers.
func (f *removalFixture) verifyLoggedVersions(m *Manager) error {
	source, err := m.OpenSource(0)
	require.NoError(f, err)
	fetcher := &historysync.Fetcher{Peers: []historysync.Source{source}}
	defer fetcher.Close()
	return fetcher.VerifyChanges(f.Context(), f.flushedRoot, f.lastRoot)
}

func TestRemovedReplicaKeepsTheLastReadableCopyOfAnUnflushedVersion(t *testing.T) {
	for name, isDamaged := range map[string]bool{"between two publishes": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			f := newLastCopyFixture(t)
			if isDamaged {
				f.rewriteFile(f.disk, f.files[1], func([]byte) []byte { return nil })
			}
			var mutex sync.Mutex
			var crashedDisks []*vfs.MemFS
			removeReplica := func(filesystem vfs.FS) {
				m := f.startRemovedNode(filesystem, func() bool { return false })
				require.NoError(t, m.flushOrVerifyEntries(t.Context(), f.log))
				require.NoError(t, m.Retire(0))
				require.NoError(t, f.verifyLoggedVersions(m))
			}
			removeReplica(errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					crashedDisks = append(crashedDisks, f.disk.CrashClone(vfs.CrashCloneCfg{}))
				}
				return nil
			})))
			mutex.Lock()
			defer mutex.Unlock()
			for _, crashed := range crashedDisks {
				removeReplica(crashed)
			}
			require.Empty(t, f.published)
		})
	}
}

func TestRemovedReplicaOnALowDiskDiscardsEntriesThatAMemberCanRead(t *testing.T) {
	for name, values := range map[string][]string{"last write changes a value": {"a", "b"}, "last write changes nothing": {"a", "a"}} {
		t.Run(name, func(t *testing.T) {
			f := newRemovalFixture(t, values...)
			m := f.startRemovedNode(f.disk, func() bool { return true })
			require.NoError(t, m.flushOrVerifyEntries(t.Context(), f.log))
			require.Zero(t, m.config.History.Stats().BytesWritten)
		})
	}
}

func TestRemovedReplicaOnALowDiskKeepsEntriesThatNoMemberCanRead(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newLastCopyFixture(t)
		freedAt := time.Now().Add(time.Minute)
		m := f.startRemovedNode(f.disk, func() bool { return time.Now().Before(freedAt) })
		var tasks sync.WaitGroup
		tasks.Go(func() { m.PreserveEntries(t.Context(), f.log) })
		synctest.Wait()
		require.NoError(t, (&fixture{T: t, manager: m}).replayHistory(f.flushedRoot), "the store is a source meanwhile")
		tasks.Wait()
		require.False(t, time.Now().Before(freedAt))
		require.NoError(t, m.Retire(0))
		require.NoError(t, f.verifyLoggedVersions(m))
	})
}
