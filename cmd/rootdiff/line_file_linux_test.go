package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Earlier releases append without the lock, and a file grows page by page during their write.
func TestLineFileKeepsTheBatchesOfAWriterWithoutTheLock(t *testing.T) {
	const batchCount, cursorLine = 40, `{"shard":0,"cursor":"c"}` + "\n"
	path := filepath.Join(t.TempDir(), "out")
	openFile := func() *os.File {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(t, err)
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	output, otherFile, result := &lineFile{file: openFile(), reader: openFile()}, openFile(), make(chan error, 1)
	batch := strings.Repeat(`{"shard":0,"kind":"add","key":"a","value":"`+strings.Repeat("v", 999)+`"}`+"\n", 500) + cursorLine
	go func() {
		var err error
		for index := 0; index < batchCount && err == nil; index++ {
			_, err = otherFile.WriteString(batch)
		}
		result <- err
	}()
	for len(result) == 0 {
		require.NoError(t, output.repairEnd(true))
	}
	require.NoError(t, <-result)
	info, err := otherFile.Stat()
	require.NoError(t, err)
	require.EqualValues(t, batchCount*len(batch), info.Size())
}
