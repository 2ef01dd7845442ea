package entrylog

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// readTree returns the contents of the files below the working directory, and "/" for each directory.
func readTree(t *testing.T) map[string]string {
	tree := map[string]string{}
	require.NoError(t, filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		data := []byte("/")
		if !entry.IsDir() {
			data, err = os.ReadFile(path)
		}
		tree[path] = string(data)
		return err
	}))
	return tree
}

func TestPowerLossUndoesWhatNoSyncCovers(t *testing.T) {
	initial := map[string]string{"a": "/", "a/replaced": "old", "a/removed": "old", "b": "/", "b/c": "/", "b/c/file": "old"}
	for name, testCase := range map[string]struct {
		syncedDirectories []string
		expected          map[string]string
	}{
		"no sync":                  {nil, initial},
		"the renamed directory":    {[]string{"moved"}, map[string]string{"a": "/", "a/replaced": "new", "b": "/", "b/c": "/", "b/c/file": "old"}},
		"the parent of a removal":  {[]string{"b"}, map[string]string{"a": "/", "a/replaced": "old", "a/removed": "old", "b": "/", "b/d": "/"}},
		"every existing directory": {[]string{".", "moved", "b", "b/d"}, map[string]string{"moved": "/", "moved/replaced": "new", "b": "/", "b/d": "/", "b/d/e": "/"}},
	} {
		t.Run(name, func(t *testing.T) {
			log, err := New(filepath.Join(t.TempDir(), "trash"))
			require.NoError(t, err)
			t.Chdir(t.TempDir())
			for _, path := range []string{"a/replaced", "a/removed", "b/c/file"} {
				require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
				require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
			}
			require.NoError(t, log.Create("a/new", func() error { return os.WriteFile("a/new", []byte("new"), 0o600) }))
			require.NoError(t, log.Rename("a/new", "a/replaced"))
			require.NoError(t, log.Remove("a/removed"))
			require.ErrorIs(t, log.Remove("a/removed"), fs.ErrNotExist)
			require.ErrorIs(t, log.Remove("b/c"), unix.ENOTEMPTY)
			require.NoError(t, log.Rename("a", "moved"))
			require.NoError(t, log.RemoveAll("b/c"))
			require.NoError(t, log.RemoveAll("missing/file"))
			require.NoError(t, log.MkdirAll("b/d/e", 0o700))
			sequence := log.GetSequence()
			require.NoError(t, log.MkdirAll("b/created during the sync", 0o700))
			for _, path := range testCase.syncedDirectories {
				var info unix.Stat_t
				require.NoError(t, unix.Stat(path, &info))
				log.CompleteSync(info.Ino, sequence)
			}
			log.Undo(func() bool { return true })
			require.Equal(t, testCase.expected, readTree(t))
		})
	}
}
