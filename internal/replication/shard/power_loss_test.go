package shard

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// newManagerOn returns a Manager with the configuration of f, on another filesystem.
func (f *fixture) newManagerOn(filesystem vfs.FS) *Manager {
	config := f.manager.config
	config.FS, config.History = filesystem, history.NewEnvironment(history.Config{FS: filesystem})
	f.Cleanup(func() { require.NoError(f, config.History.Close()) })
	manager, err := NewManager(config)
	require.NoError(f, err)
	return manager
}

// Each power loss undoes every change that no fsync of its own directory has covered, renames included.
func TestPowerLossDuringAReplacementKeepsAllHistory(t *testing.T) {
	for name, replace := range map[string]func(*Manager) error{
		"partial snapshot": func(m *Manager) error { return m.installDirectory(0, fetchSuffix) },
		"retirement":       func(m *Manager) error { return m.Retire(0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			root := f.writeFlushedVersions()
			require.NoError(t, f.replica.Close())
			f.fetchPartialState()
			disk := vfs.NewCrashableMem()
			_, err := vfs.Clone(f.manager.config.FS, disk, "/", "/", vfs.CloneSync)
			require.NoError(t, err)
			var crashedDisks []*vfs.MemFS
			require.NoError(t, replace(f.newManagerOn(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{}))
				}
				return nil
			})))))
			require.Greater(t, len(crashedDisks), 5)
			for index, crashed := range append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{})) {
				restarted := &fixture{T: t, manager: f.newManagerOn(crashed)}
				replica, err := restarted.manager.openReplica(0, restarted)
				require.NoError(t, err)
				require.NoError(t, errors.Join(restarted.replayHistory(root), replica.Close()), "power loss before operation %d", index)
			}
		})
	}
}
