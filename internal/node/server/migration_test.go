package server

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// An operation that fails, with all later ones, has the effect of a kill before it.
func TestMigrationThatIsInterruptedBeforeAnyOperationLosesNothing(t *testing.T) {
	for allowedCount, isComplete := 0, false; !isComplete; allowedCount++ {
		directory, remainingCount := t.TempDir(), allowedCount
		guardPath := filepath.Join(directory, downgradeGuardName)
		require.NoError(t, os.Mkdir(guardPath, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(guardPath, "membership"), []byte("identity"), 0o600))
		injectError := func(errorfs.Op) error {
			if remainingCount--; remainingCount < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}
		environment := &Environment{FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(injectError)), ExchangePaths: func(first, second string) error {
			if err := injectError(errorfs.Op{}); err != nil {
				return err
			}
			return exchangePaths(first, second)
		}}
		err := migrateDataDirectory(environment, directory)
		isComplete = err == nil
		require.True(t, isComplete || errors.Is(err, errorfs.ErrInjected), err)
		guard, err := os.Stat(guardPath)
		require.NoError(t, err)
		if guard.IsDir() {
			require.FileExists(t, filepath.Join(guardPath, "membership"))
		}

		require.NoError(t, migrateDataDirectory(newSystemEnvironment(nil), directory))
		require.FileExists(t, guardPath)
		identity, err := os.ReadFile(filepath.Join(directory, clusterDirectory, "membership"))
		require.NoError(t, err)
		require.Equal(t, "identity", string(identity))
	}
}

func TestMigrationKeepsTwoIdentitiesApart(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{downgradeGuardName, clusterDirectory} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o700))
	}
	require.ErrorContains(t, migrateDataDirectory(newSystemEnvironment(nil), directory), "an earlier release has run here")
}

func TestAdviceForAFilesystemWithoutExchangeLeavesTheGuard(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data directory")
	guardPath := filepath.Join(directory, downgradeGuardName)
	require.NoError(t, os.MkdirAll(guardPath, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(guardPath, "membership"), nil, 0o600))
	environment := &Environment{FS: vfs.Default, ExchangePaths: func(string, string) error { return errors.ErrUnsupported }}
	err := migrateDataDirectory(environment, directory)
	require.ErrorContains(t, err, "run: ")
	_, commands, _ := strings.Cut(err.Error(), "run: ")
	require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", commands).Run())
	require.Error(t, exec.CommandContext(t.Context(), "sh", "-c", commands).Run())
	require.FileExists(t, guardPath)
	require.FileExists(t, filepath.Join(directory, clusterDirectory, "membership"))
	require.NoError(t, migrateDataDirectory(environment, directory))
}
