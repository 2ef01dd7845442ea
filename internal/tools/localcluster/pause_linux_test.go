package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

const busyChildVariable = "LOCALCLUSTER_TEST_BUSY_CHILD"

func TestPauseReturnsOnceEveryThreadHasStopped(t *testing.T) {
	for os.Getenv(busyChildVariable) != "" {
		runtime.Gosched()
	}
	process, err := StartProcess([]string{os.Args[0], "-test.run=^" + t.Name() + "$"}, []string{busyChildVariable + "=1"}, filepath.Join(t.TempDir(), "log"), func(error) {})
	require.NoError(t, err)
	defer process.Kill()
	for range 50 {
		require.NoError(t, process.Pause())
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", process.command.Process.Pid))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			status, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Contains(t, string(status), "State:\tT (stopped)")
		}
		require.NoError(t, process.Resume())
	}
}
