package placement

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

func TestUnreadableMetadataFileDamagesOnlyItsReplica(t *testing.T) {
	failing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EIO }))
	_, err := directory{fs: failing, path: "/"}.readMetadata()
	require.ErrorIs(t, err, multiraft.ErrDamaged)
}
