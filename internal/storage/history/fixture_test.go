package history

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/tree"
)

// formCollector names the forms of docs/storage-format.md that the records of a tree walk have.
type formCollector struct {
	t      *testing.T
	reader *reader
	forms  map[string]bool
}

func (c formCollector) ReadNode(ref tree.Ref) (*tree.Node, error) {
	record, err := c.reader.ReadRecord(ref.Locator)
	require.NoError(c.t, err)
	switch record[2] {
	case 0:
		c.forms["delta with the keys of its base"] = true
	case 255:
		var fields [4]uint64 // The base's locator, and the masks of the changed, inserted and kept entries.
		for index, input := 0, bytes.NewReader(record[3:]); index < len(fields); index++ {
			fields[index], err = binary.ReadUvarint(input)
			require.NoError(c.t, err)
		}
		base, err := c.reader.ReadRecord(tree.Locator(fields[0]))
		require.NoError(c.t, err)
		if fields[2] != 0 {
			c.forms["delta with an insert"] = true
		}
		if bits.OnesCount64(fields[3]) < int(base[2]) {
			c.forms["delta with a delete"] = true
		}
	default:
		c.forms["full record"] = true
	}
	return readVerifiedNode(c.reader, ref)
}

func (c formCollector) collectForms() {
	for _, file := range c.reader.view.files {
		if file.ChangeCount > 0 {
			c.forms["change sets"] = true
		}
		if file.Version == runFormatVersion {
			c.forms["segments without values"] = true
		}
		if file.End.IsCheckpoint && file.End.Number >= c.reader.view.baseNumber {
			require.NoError(c.t, tree.Walk(c, file.End.getTreeRef(), tree.Visitor{}))
		}
	}
	for _, run := range c.reader.view.runs {
		c.forms[runKindNames[run.Kind]+" run"] = true
	}
	if files := c.reader.view.files; !files[len(files)-1].End.IsCheckpoint {
		c.forms["segment after the last checkpoint"] = true
	}
}

// The compatibility test protects only the forms that its fixtures contain.
func TestCompatibilityFixturesHaveEveryStoredForm(t *testing.T) {
	paths, err := filepath.Glob("../../../test/compatibility/testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	environment := NewEnvironment(Config{FS: vfs.Default})
	defer environment.Close()
	for _, path := range paths {
		archive, err := zip.OpenReader(path)
		require.NoError(t, err)
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, archive))
		require.NoError(t, archive.Close())
		replicas, err := filepath.Glob(filepath.Join(directory, "node*", "shards", "*"))
		require.NoError(t, err)
		require.NotEmpty(t, replicas)
		for _, replica := range replicas {
			store, _, err := environment.Open(replica)
			require.NoError(t, err)
			forms := map[string]bool{}
			require.NoError(t, store.read(func(r *reader) error { formCollector{t, r, forms}.collectForms(); return nil }))
			require.NoError(t, store.Close())
			expected := []string{"change sets", "delta with a delete", "delta with an insert", "delta with the keys of its base", "full record", "segment after the last checkpoint"}
			if filepath.Base(path) != "v1.zip" {
				expected = append(expected, "base run", "forward run", "segments without values", "undo run")
			}
			require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(maps.Keys(forms)), "%s: %s", path, replica)
		}
	}
}
