package segment

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableSectorIsCorruption(t *testing.T) {
	memory := vfs.NewMem()
	fileBytes := writeFile(t, memory, "file", []record{{1 << 32, []byte("value")}})
	for cause, isCorruption := range map[error]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EMFILE: false} {
		for _, kind := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileStat, errorfs.OpFileReadAt} {
			filesystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind {
					return cause
				}
				return nil
			}))
			var reader Reader
			readErr := reader.ReadAt(NewFileCache(filesystem, 1, 1<<20).NewFile("file", []byte("metadata")), 1<<32, make([]byte, 5))
			for _, err := range []error{readErr, CopyVerified(io.Discard, filesystem, "file", fileBytes)} {
				require.ErrorIs(t, err, cause)
				require.Equal(t, isCorruption, errors.Is(err, ErrCorrupt), "%v", err)
			}
		}
	}
}
