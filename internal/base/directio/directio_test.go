package directio

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestReadsMatchThoseOfAPlainFile(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range []int{1, alignment, 5*alignment + 17} {
		path, data := filepath.Join(t.TempDir(), "file"), make([]byte, size)
		_, _ = random.Read(data)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		file, err := FS{vfs.Default}.Open(path)
		require.NoError(t, err)
		for range 200 {
			offset, length := rand.New(random).Int64N(int64(size+100)), 1+rand.New(random).IntN(3*alignment)
			expected, actual := make([]byte, length), make([]byte, length)
			expectedCount, expectedErr := bytes.NewReader(data).ReadAt(expected, offset)
			count, err := file.ReadAt(actual, offset)
			require.Equal(t, expectedErr, err, "%d bytes at %d of %d", length, offset, size)
			require.Equal(t, expected[:expectedCount], actual[:count])
		}
		require.NoError(t, file.Close())
	}
}

func TestAppendsAreVisibleThroughAPlainHandle(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for _, filesystem := range []vfs.FS{vfs.Default, vfs.NewMem()} {
		path, expected := filepath.Join(t.TempDir(), "file"), make([]byte, alignment+56)
		_, _ = source.Read(expected)
		require.NoError(t, filesystem.MkdirAll(filepath.Dir(path), 0o700))
		plain, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = plain.WriteAt(bytes.Clone(expected), 0)
		require.NoError(t, err)
		handle, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		appender, buffer := NewAppender(handle, expected), new(Buffer)
		for _, size := range []int{1, alignment - 57, alignment, 17, 0, 5*alignment + 1, maxWriteBytes + 3, 100} {
			data := make([]byte, size)
			_, _ = source.Read(data)
			require.NoError(t, appender.Append(data, buffer))
			require.NoError(t, appender.SyncData())
			expected = append(expected, data...)
			require.EqualValues(t, len(expected), appender.GetEndOffset())
			actual := make([]byte, roundUp(len(expected)))
			_, err := plain.ReadAt(actual, 0)
			require.NoError(t, err)
			require.True(t, bytes.Equal(append(bytes.Clone(expected), make([]byte, len(actual)-len(expected))...), actual), "after %d bytes", size)
		}
		require.NoError(t, appender.Close())
		require.NoError(t, plain.Close())
	}
}
