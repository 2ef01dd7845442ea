package linefile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const notice = "rootdiff: 0 shards are stale\n"

func formatChange(shard uint32, version int, key string) string {
	return fmt.Sprintf(`{"shard":%d,"kind":"add","key":%q,"value":"rootdiff: \"cursor\":\"x\"","version":%d}`+"\n", shard, key, version)
}

func formatCursor(shard uint32, version int) string {
	return fmt.Sprintf(`{"shard":%d,"cursor":"c%d","version":%d}`+"\n", shard, version, version)
}

// repairText returns the content of a file after a repair, and after it the appending of suffix.
func repairText(t *testing.T, path, content string, resumption Resumption, suffix string) (string, error) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	locked, err := Lock(file)
	require.NoError(t, err)
	if err = locked.Repair(resumption); err == nil {
		_, err = locked.Write([]byte(suffix))
	}
	_ = locked.reader.Close()
	actual, readErr := os.ReadFile(path)
	require.NoError(t, readErr)
	return string(actual), err
}

func TestResumingAfterACutAtEveryOffsetPrintsEachChangeOnce(t *testing.T) {
	shards := []uint32{0, 1, 0, 0, 1}
	var batches []string
	for version, shard := range shards {
		batch := ""
		for index := range (version + 2) % 4 {
			batch += formatChange(shard, version, fmt.Sprint(version, "/", index))
		}
		batches = append(batches, batch+formatCursor(shard, version))
	}
	path, whole := filepath.Join(t.TempDir(), "out"), strings.Join(batches, "")
	for offset := range len(whole) + 1 {
		cursors, committedCount, committedBytes := map[uint32]client.Cursor{0: "", 1: ""}, 0, 0
		for ; committedCount < len(batches) && committedBytes+len(batches[committedCount])-1 <= offset; committedCount++ {
			cursors[shards[committedCount]] = client.Cursor(fmt.Sprint("c", committedCount))
			committedBytes += len(batches[committedCount])
		}
		for _, resumption := range []Resumption{{Cursors: cursors}, {HasStoredCursors: true}} {
			actual, err := repairText(t, path, whole[:offset], resumption, strings.Join(batches[committedCount:], ""))
			if committedCount == 0 && strings.Contains(whole[:offset], "\n") {
				require.ErrorIs(t, err, apierror.ConditionFailed, offset)
				require.Equal(t, whole[:offset], actual)
			} else {
				require.NoError(t, err, offset)
				require.Equal(t, whole, actual, offset)
			}
		}
	}
}

func TestRepairKeepsOtherText(t *testing.T) {
	change, path := formatChange(0, 2, "b"), filepath.Join(t.TempDir(), "out")
	batch := formatChange(0, 1, "a") + formatCursor(0, 1)
	longChange := formatChange(0, 2, strings.Repeat("k", 3*readBytes))
	for existing, expected := range map[string]string{
		batch + notice + change + change[:30]:                    batch + notice,
		batch + change + change[:30] + notice + notice:           batch + notice,
		batch + change + "restarting\n" + notice:                 batch + "restarting\n" + notice,
		batch + change + "unterminated":                          batch + "unterminated\n",
		batch + change + formatCursor(0, 2)[:20] + notice:        batch,
		batch + longChange + longChange + longChange[:readBytes]: batch,
		batch + notice:            batch + notice,
		"{}\n" + `{"shard":0,"ki`: "{}\n",
		"{\n}\n":                  "{\n}\n",
		`{"shard":0}`:             `{"shard":0}` + "\n",
		"foreign text":            "foreign text\n",
	} {
		actual, err := repairText(t, path, existing, Resumption{Cursors: map[uint32]client.Cursor{0: "c1"}}, "")
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestRepairRefusesLinesThatMayBeFinishedBatches(t *testing.T) {
	change, path := formatChange(0, 2, "b"), filepath.Join(t.TempDir(), "out")
	batch := formatChange(0, 1, "a") + formatCursor(0, 1)
	resumeFrom := func(shard uint32, cursor client.Cursor) Resumption {
		return Resumption{ShardCount: 1, Cursors: map[uint32]client.Cursor{shard: cursor}}
	}
	for _, testCase := range []struct {
		existing   string
		resumption Resumption
		expected   string
	}{
		{change + change + change[:30], resumeFrom(0, ""), "2 change lines and no cursor line"},
		{change + notice + change, Resumption{HasStoredCursors: true}, "2 change lines and no cursor line"},
		{batch + change + formatChange(0, 3, "c"), Resumption{HasStoredCursors: true}, "several batches"},
		{batch + change + formatChange(1, 2, "c"), resumeFrom(0, "c1"), "several batches"},
		{batch + change, resumeFrom(0, "c2"), `"c1", actual "c2"`},
		{batch + change, resumeFrom(0, ""), `"c1", actual ""`},
		{batch + formatChange(1, 2, "c"), resumeFrom(1, "c7"), `"", actual "c7"`},
		{batch + change, resumeFrom(1, ""), "would not print them again"},
		{batch + `{"kind":"delete","key":"d"}` + "\n", Resumption{ShardCount: 1}, "would not print them again"},
	} {
		actual, err := repairText(t, path, testCase.existing, testCase.resumption, "")
		require.ErrorIs(t, err, apierror.ConditionFailed)
		require.ErrorContains(t, err, testCase.expected)
		require.Equal(t, testCase.existing, actual)
	}
}

func TestFileAcceptsNoWriteAfterAFailedOne(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "out"))
	require.NoError(t, err)
	defer file.Close()
	readOnlyFile, err := os.Open(file.Name())
	require.NoError(t, err)
	defer readOnlyFile.Close()
	output := &File{file: readOnlyFile}
	_, firstError := output.Write([]byte("first\n"))
	require.Error(t, firstError)
	output.file = file
	_, err = output.Write([]byte("second\n"))
	require.ErrorIs(t, err, firstError)
}
