package raftlog

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableSectorIsDamage(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	requireDiskState(t, Empty, fs, markerFS, func(log *Log) { writeEntries(t, log, 1, 3) })
	var isEnabled atomic.Bool
	isEnabled.Store(true)
	for cause, isDamage := range map[error]bool{syscall.EIO: true, syscall.ENOMEM: false} {
		injector := injectWhen(&isEnabled, cause, func(operation errorfs.Op) bool {
			return operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, logSuffix)
		})
		_, err := Open(newTestConfig(errorfs.Wrap(fs, injector), markerFS))
		require.ErrorIs(t, err, cause)
		require.Equal(t, isDamage, errors.Is(err, ErrDamaged), "%v", err)
	}
}
