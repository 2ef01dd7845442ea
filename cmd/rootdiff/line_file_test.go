package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestLineFileAcceptsNoWriteAfterAFailedOne(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "out"))
	require.NoError(t, err)
	defer file.Close()
	readOnlyFile, err := os.Open(file.Name())
	require.NoError(t, err)
	defer readOnlyFile.Close()
	output := &lineFile{file: readOnlyFile}
	_, firstError := output.Write([]byte("first\n"))
	require.Error(t, firstError)
	output.file = file
	_, err = output.Write([]byte("second\n"))
	require.ErrorIs(t, err, firstError)
}

// A follow of 0.1.0 takes no lock, and splits a large batch into several write calls.
func TestLineFileKeepsALineThatAnotherWriterSplitsAcrossWrites(t *testing.T) {
	const firstPart, secondPart = `{"shard":0,"kind":"add","key":"a",`, `"value":"v"}` + "\n"
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "out"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteString(firstPart)
	require.NoError(t, err)
	require.NoError(t, (&lineFile{file: file, reader: file}).repairEnd(true))
	_, err = file.WriteString(secondPart)
	require.NoError(t, err)
	content, err := os.ReadFile(file.Name())
	require.NoError(t, err)
	var violation error
	if string(content) != firstPart+secondPart {
		violation = fmt.Errorf("expected %q, actual %q", firstPart+secondPart, content)
	}
	knownbug.ExpectFailure(t, "tcmd-1", violation)
}
