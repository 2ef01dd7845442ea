package main

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestMain makes the test binary the server too.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == serveSubcommand {
		main()
		return
	}
	os.Exit(m.Run())
}

func measureCommandLine(t *testing.T, commandLine string) (result, error) {
	c, err := parseFlags(append(strings.Fields(commandLine), "--scale", "0.005", "--repeats", "2", "--work-dir", t.TempDir()))
	require.NoError(t, err)
	return measureReplays(t.Context(), c)
}

func TestReplayDeliversEveryWriteInOrder(t *testing.T) {
	for _, commandLine := range []string{"nats", "plain --keys zipf"} {
		measured, err := measureCommandLine(t, commandLine)
		require.NoError(t, err)
		require.Equal(t, 10_500, measured.WriteCount)
		require.Len(t, measured.CatchUpSeconds, 2)
	}
}

func TestServerBeyondItsMemoryLimitIsKilled(t *testing.T) {
	_, err := measureCommandLine(t, "nats --hours 100 --max-server-memory 1MiB")
	require.ErrorContains(t, err, "of resident memory, limit 1 MiB")
}
