package server

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledLogOutputBlocksNoCaller(t *testing.T) {
	reader, output := io.Pipe()
	defer reader.Close()
	writer := NewLogWriter(output)
	for index := range 2 * maxQueuedLogLines {
		_, err := fmt.Fprintln(writer, index)
		require.NoError(t, err)
	}
	lines := bufio.NewScanner(reader)
	for index := range maxQueuedLogLines {
		require.True(t, lines.Scan())
		require.Equal(t, fmt.Sprint(index), lines.Text())
	}
	_, err := fmt.Fprintln(writer, "resumed")
	require.NoError(t, err)
	require.True(t, lines.Scan())
	require.Equal(t, "resumed", lines.Text())
}
