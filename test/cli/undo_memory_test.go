package cli_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var liveHeapPattern = regexp.MustCompile(`\d+->\d+->(\d+) MB`)

func TestRepeatedUndoKeepsNoSkippedValueInMemory(t *testing.T) {
	const valueBytes, keyCount = 64 << 10, 1024
	s := newBulkShell(t)
	var input strings.Builder
	for index := range keyCount {
		fmt.Fprintf(&input, "{\"key\":\"large/%d\",\"value\":%q}\n", index, strings.Repeat("v", valueBytes))
	}
	path := s.writeFile("large.jsonl", input.String())
	s.runCommand("import", path, "--undo-file=undo")
	require.Equal(t, keyCount, s.runUndo("undo"))
	s.runCommand("import", path, "--undo-file=other")

	command := s.newCommand("undo", "undo", "--dry-run")
	command.Env = append(command.Environ(), "GODEBUG=gctrace=1", "GOGC=25")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	var peakMiB int
	for _, match := range liveHeapPattern.FindAllSubmatch(output, -1) {
		liveMiB, err := strconv.Atoi(string(match[1]))
		require.NoError(t, err)
		peakMiB = max(peakMiB, liveMiB)
	}
	t.Logf("the live heap reached %d MiB", peakMiB)
	require.Positive(t, peakMiB)
	require.Less(t, peakMiB, keyCount*valueBytes>>20, "the live heap exceeds the size of the skipped values")
}
