package shard

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// injectError makes the manager's own operations of one kind fail for the paths with suffix.
func (f *fixture) injectError(kind errorfs.OpKind, suffix string, err error) {
	f.manager.config.FS = errorfs.Wrap(f.manager.config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.HasSuffix(operation.Path, suffix) {
			return err
		}
		return nil
	}))
}

func TestUnreadableReplicaIsDamaged(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"unlistable directory":      func(f *fixture) { f.injectError(errorfs.OpList, "0000", syscall.EIO) },
		"progress instead of state": func(f *fixture) { require.NoError(f, f.manager.storeState(0, []byte{0})) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFlushedVersions()
			require.NoError(t, f.replica.Close())
			damage(f)
			_, err := f.manager.openReplica(0, f)
			require.ErrorIs(t, classifyError(0, err), multiraft.ErrDamaged)
		})
	}
}

func TestFlushIntoADeletedDirectoryDamagesOnlyTheReplica(t *testing.T) {
	f := newFixture(t)
	group := damageRecorder{f, make(chan error, 1)}
	f.replica.group, f.manager.config.OnFatal = group, group.ReportDamage
	f.execute(newCommand(1, 1, newPut("k", "v")))
	require.NoError(t, f.manager.config.FS.RemoveAll(f.manager.getPath(0, "")))
	f.replica.RequestFlush()
	select {
	case err := <-group.reports:
		require.ErrorIs(t, err, multiraft.ErrDamaged)
	case <-time.After(time.Minute):
		t.Fatal("the flush reported no error")
	}
}

func TestFailedInstallationStopsTheNode(t *testing.T) {
	f := newFixture(t)
	f.writeFlushedVersions()
	require.NoError(t, f.replica.Close())
	f.fetchPartialState()
	var fatalErr error
	f.manager.config.OnFatal = func(err error) { fatalErr = err }
	f.injectError(errorfs.OpFileSync, "shards", syscall.EIO)
	require.ErrorIs(t, f.manager.installDirectory(0, fetchSuffix), syscall.EIO)
	require.ErrorIs(t, fatalErr, syscall.EIO)
}

func TestRepairDiscardsTheCopyOfADivergedPeer(t *testing.T) {
	f, diverged := newFixture(t), newFixture(t)
	target := f.writeFlushedVersions()
	require.NoError(t, f.replica.Close())
	f.fetchPartialState()
	require.NoError(t, f.manager.installDirectory(0, fetchSuffix))
	f.openAsLeader()
	diverged.execute(newCommand(1, 1, newPut("k", "wrong")))
	task, divergedFetcher := &repairTask{manager: f.manager}, &historysync.Fetcher{Peers: []historysync.Source{diverged.replica.openSource()}}
	defer divergedFetcher.Close()
	builder, err := historysync.OpenBuilder(f.manager.config.History, task.getPath())
	require.NoError(t, err)
	builder.StartAt(wire.Root{})
	require.NoError(t, errors.Join(builder.Advance(t.Context(), divergedFetcher, diverged.replica.store.GetCurrentRoot()), builder.Close()))

	fetcher := &historysync.Fetcher{Local: f.replica.openSource(), Peers: []historysync.Source{f.manager.openRetiredSources(0)[0]}}
	defer fetcher.Local.Close()
	defer fetcher.Close()
	require.NoError(t, task.openBuilder(t.Context(), fetcher, target))
	require.NoError(t, errors.Join(task.builder.Advance(t.Context(), fetcher, target), task.closeBuilder()))
}
