package history

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestSmallTreeGetsACheckpointAfterChangesToHalfOfItsKeysAndAPeriod(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		environment := newTestEnvironment(t, Config{FS: vfs.NewMem()}, defaultPolicy)
		w := newWorkload(t, environment, "store", 20_000)
		requireCheckpointCount := func(expected uint64) {
			t.Helper()
			w.flush()
			require.Equal(t, expected, environment.Stats().CheckpointCount)
		}
		w.loadKeys()
		requireCheckpointCount(0)
		time.Sleep(defaultPolicy.smallTreePeriod)
		w.write(writesPerRoot)
		requireCheckpointCount(1)
		time.Sleep(defaultPolicy.smallTreePeriod)
		w.write(5000)
		requireCheckpointCount(1)
		w.write(15_000)
		requireCheckpointCount(2)
	})
}
