package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// fakeKeys has the keys of each shard.
type fakeKeys map[uint32][]string

func (f fakeKeys) hasKey(context.Context, [][]byte) (bool, error) { return len(f) > 0, nil }

func (f fakeKeys) readKeys(_ context.Context, cursor *client.CursorInfo, _ uint32) (*keySet, error) {
	var hashes []uint64
	for _, key := range f[cursor.Shard] {
		hashes = append(hashes, hashKey([]byte(key)))
	}
	return newKeySet(hashes), nil
}

// formatBatch returns the output of follow for a batch that adds key, in a source of two shards. A previous generation of 0 makes it a snapshot.
func formatBatch(shard uint32, previous, generation uint64, key string, prefixes ...string) string {
	formatCursor := func(generation uint64) client.Cursor {
		if generation == 0 {
			return ""
		}
		info := client.CursorInfo{Shard: shard, Position: client.Position{Epoch: 1, Generation: generation}, Root: tree.Hash{byte(generation)}}
		for _, prefix := range prefixes {
			info.Prefixes = append(info.Prefixes, []byte(prefix))
		}
		info.SetFilter(info.Prefixes)
		return info.GetCursor()
	}
	return fmt.Sprintf(`{"shard":%d,"kind":"add","key":%q,"value":"1","version":%d}`+"\n"+
		`{"shard":%[1]d,"cursor":%[4]q,"previous_cursor":%q,"snapshot_begin":%t,"shard_count":2}`+"\n",
		shard, key, generation, formatCursor(generation), formatCursor(previous), previous == 0)
}

func TestChangesContinueEveryOverlappingFilter(t *testing.T) {
	longPrefix := strings.Repeat("a", 300)
	formatChanges := func(previous uint64, prefixes ...string) string {
		return formatBatch(0, previous, previous+1, "key", prefixes...)
	}
	for name, testCase := range map[string]struct {
		input  string
		hasGap bool
	}{
		"wider filter after a gap":    {formatChanges(1, "a") + formatChanges(3, "a", "b"), true},
		"narrower filter after a gap": {formatChanges(1) + formatChanges(3, "a"), true},
		"digest after a gap":          {formatChanges(1, "a") + formatChanges(3, longPrefix), true},
		"gap of a resumed prefix":     {formatChanges(1, "a", "b") + formatChanges(2, "a") + formatChanges(3, "a", "b"), true},
		"gap beside a disjoint one":   {formatChanges(1, "a") + formatChanges(3, "b") + formatChanges(4), true},
		"disjoint filters":            {formatChanges(1, "a") + formatChanges(3, "b") + formatChanges(4, "b"), false},
		"wider filter and back":       {formatChanges(1, "a") + formatChanges(2, "a", "b") + formatChanges(3, "a", "b") + formatChanges(4, "a"), false},
		"narrower filters in turn":    {formatChanges(1) + formatChanges(2, "a") + formatChanges(3, "ab") + formatChanges(4, "abc"), false},
		"consecutive digest":          {formatChanges(1) + formatChanges(2, longPrefix) + formatChanges(3, longPrefix), false},
	} {
		err := ReadWrites(t.Context(), nil, strings.NewReader(testCase.input), &ImportOptions{}, func([]recordfile.Entry) error { return nil })
		if testCase.hasGap {
			require.ErrorContains(t, err, "expected consecutive changes", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestWritesOfAPipeWaitForTheVerdictOnItsSnapshots(t *testing.T) {
	const pause = 3 * time.Second
	first, second, addition := formatBatch(0, 0, 1, "a"), formatBatch(1, 0, 1, "b"), formatBatch(1, 1, 2, "c")
	for name, testCase := range map[string]struct {
		target fakeKeys
		// parts are written a pause apart, and then the pipe stays open.
		parts           []string
		expectedSeconds int
		isRefused       bool
	}{
		"records":                       {fakeKeys{0: {"a"}}, []string{`{"key":"a","value":"1"}` + "\n"}, 0, false},
		"changes without a cursor line": {fakeKeys{0: {"a"}}, []string{`{"kind":"delete","key":"a"}` + "\n"}, 1, false},
		"changes after a cursor":        {fakeKeys{0: {"a"}}, []string{addition}, 0, false},
		"empty cluster":                 {fakeKeys{}, []string{first}, 0, false},
		"all shards":                    {fakeKeys{0: {"a"}}, []string{first, second}, 3, false},
		"some shards":                   {fakeKeys{0: {"a"}}, []string{first}, 10, false},
		"key of a later line":           {fakeKeys{0: {"a"}, 1: {"c"}}, []string{first, second, addition}, 6, false},
		"stall before that line":        {fakeKeys{0: {"a"}, 1: {"c"}}, []string{first, second}, 13, true},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				reader, writer := io.Pipe()
				go func() {
					for index, part := range testCase.parts {
						if index > 0 {
							time.Sleep(pause)
						}
						_, _ = io.WriteString(writer, part)
					}
				}()
				pipe, startedAt := newRecordedPipe(t.Context(), reader), time.Now()
				_, refusal := checkLeadingSnapshots(t.Context(), testCase.target, pipe, recordfile.Options{IsStream: true})
				elapsed := time.Since(startedAt)
				replay, err := pipe.endRecording()
				require.NoError(t, err)
				go func() { _, _ = io.WriteString(writer, "rest"); writer.Close() }()
				input, err := io.ReadAll(replay)
				require.NoError(t, err)
				require.Equal(t, strings.Join(testCase.parts, "")+"rest", string(input))
				require.Equal(t, testCase.expectedSeconds, int(elapsed.Seconds()))
				if testCase.isRefused {
					require.ErrorIs(t, refusal, ErrInexactCopy)
				} else {
					require.NoError(t, refusal)
				}
			})
		})
	}
}

func TestRecordedPipeReplaysMoreThanItsMemory(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456789"), (maxRecordingMemoryBytes+10*pipeBlockBytes)/10)
	pipe := newRecordedPipe(t.Context(), bytes.NewReader(expected))
	_, err := io.CopyN(io.Discard, pipe, maxRecordingMemoryBytes+3*pipeBlockBytes/2)
	require.NoError(t, err)
	replay, err := pipe.endRecording()
	require.NoError(t, err)
	require.NotNil(t, pipe.file)
	actual, err := io.ReadAll(replay)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.Nil(t, pipe.file)
}
