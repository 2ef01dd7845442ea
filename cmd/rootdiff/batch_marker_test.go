package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLineFileRemovesOnlyTheUnfinishedPartOfAMarkedBatch(t *testing.T) {
	const (
		first      = `{"shard":0,"kind":"add","key":"a","value":"1"}` + "\n"
		second     = `{"shard":0,"kind":"add","key":"b","value":"2"}` + "\n"
		otherShard = `{"shard":1,"kind":"delete","key":"c"}` + "\n"
		changes    = first + second + second
		cursorLine = `{"shard":0,"cursor":"c"}` + "\n"
		batch      = changes + cursorLine
		diagnostic = "rootdiff: 0 shards are stale\n"
	)
	for name, testCase := range map[string]struct{ beforeWrite, afterKill, expected string }{
		"within a change":          {"", first + second[:20], ""},
		"at a line break":          {"", first + second, ""},
		"within the cursor line":   {"", changes + cursorLine[:15], ""},
		"before a diagnostic":      {"", first + second[:20] + "rootdiff: 0 shards are stale\n", ""},
		"before diagnostic lines":  {batch, batch + first + diagnostic + diagnostic, batch},
		"only a diagnostic":        {changes, changes + diagnostic, changes + diagnostic},
		"batch and diagnostic":     {"", batch + diagnostic, batch + diagnostic},
		"filtered and diagnostic":  {"", changes + diagnostic, changes + diagnostic},
		"after a batch":            {batch, batch + first, batch},
		"after filtered lines":     {changes, changes + first + second[:20], changes},
		"before the write":         {changes, changes, changes},
		"after the write":          {"", batch, batch},
		"before the last byte":     {"", batch[:len(batch)-1], batch},
		"filtered after the write": {"", changes, changes},
		"rewritten":                {"", second, second},
		"shortened":                {batch, first, first},
		"continued with a batch":   {"", first + cursorLine, first + cursorLine},
		"continued by other shard": {"", first + otherShard, first + otherShard},
	} {
		t.Run(name, func(t *testing.T) {
			file, err := os.OpenFile(filepath.Join(t.TempDir(), "out"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
			require.NoError(t, err)
			defer file.Close()
			if err := unix.Fsetxattr(int(file.Fd()), "user.test", []byte("1"), 0); err != nil {
				t.Skipf("set an extended attribute: %v", err)
			}
			requireNoMarker := func() {
				_, err := unix.Fgetxattr(int(file.Fd()), batchMarkerAttribute, nil)
				require.Error(t, err)
			}
			killed := &lineFile{file: file, reader: file}
			_, err = killed.Write([]byte(testCase.beforeWrite))
			require.NoError(t, err)
			requireNoMarker()
			require.True(t, killed.setBatchMarker([]byte(batch)))
			require.NoError(t, os.WriteFile(file.Name(), []byte(testCase.afterKill), 0))
			require.NoError(t, (&lineFile{file: file, reader: file}).repairEnd(true))
			actual, err := os.ReadFile(file.Name())
			require.NoError(t, err)
			require.Equal(t, testCase.expected, string(actual))
			requireNoMarker()
		})
	}
}
