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
